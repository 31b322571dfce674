package native

import "time"

const (
	// loadWindow spans several batches of media, and one tick of a cell.
	loadWindow = 100 * time.Millisecond
	// A loop's writes take up to half of its time. So the shares differ by more than that factor, and delegating the writes does not
	// end the saturation by itself.
	saturatedShare, unsaturatedShare = 0.55, 0.25
)

// loadMeter classifies the share of time for which a loop is busy.
type loadMeter struct {
	isSaturated bool
	// The current window began at startTime, when the loop had been busy for startBusyTime.
	startTime, startBusyTime time.Duration
}

// addSample takes the loop's total busyTime at now.
func (meter *loadMeter) addSample(now, busyTime time.Duration) {
	if elapsed := now - meter.startTime; elapsed >= loadWindow {
		share := float64(busyTime-meter.startBusyTime) / float64(elapsed)
		*meter = loadMeter{isSaturated: share >= saturatedShare || meter.isSaturated && share >= unsaturatedShare, startTime: now, startBusyTime: busyTime}
	}
}
