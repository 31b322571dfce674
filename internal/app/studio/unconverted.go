package studio

import (
	"slices"
	"sync"

	"example.com/meshrelay/internal/base/clock"
)

// unconvertedInputs has the connection times of the encoders of which no frame has reached the gateway yet.
type unconvertedInputs struct {
	mutex sync.Mutex
	times []clock.Instant
}

// addUnconvertedInput reports a connection to Config.SetUnconvertedTime until the first call of removeInput.
func (server *Server) addUnconvertedInput(connectTime clock.Instant) (removeInput func()) {
	inputs := &server.unconverted
	updateTimes := func(update func()) {
		inputs.mutex.Lock()
		defer inputs.mutex.Unlock()
		if update(); server.SetUnconvertedTime != nil {
			server.SetUnconvertedTime(slices.Min(append(slices.Clip(inputs.times), clock.Never)))
		}
	}
	updateTimes(func() { inputs.times = append(inputs.times, connectTime) })
	return sync.OnceFunc(func() {
		updateTimes(func() {
			index := slices.Index(inputs.times, connectTime)
			inputs.times = slices.Delete(inputs.times, index, index+1)
		})
	})
}
