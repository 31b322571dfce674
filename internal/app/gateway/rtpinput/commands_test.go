package rtpinput_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// Each frame is published once, with a span that holds its capture. So no command airs it wrongly, and an export has it or names it.
func TestEachFrameIsDatedThroughStopsBacklogsAndLateTracksAcrossCommands(t *testing.T) {
	const maxError = 2 * videoInterval
	for seed := range 100 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, test := rand.New(rand.NewPCG(uint64(seed), 2)), newFixture(t)
			sources := []*liveSource{{sender: test.addVoiceSender(), maxSendCount: 1000}, {sender: test.addSender(media.MainVideo, 0, 0), maxSendCount: 1000}}
			test.onAirStart = clock.Never
			test.runSources(time.Duration(random.IntN(3))*2*time.Second, sources[seed%2:][:1])
			test.runSources(time.Second, sources)
			hasClockStops := seed%4 < 2
			for index := range 12 {
				isStopped, maxSendCount := hasClockStops && random.IntN(3) == 0, []int{0, 0, 1, 2, 1000}[random.IntN(5)]
				for _, source := range sources {
					source.isStopped, source.maxSendCount = isStopped, maxSendCount
				}
				test.runSources(audioInterval<<random.IntN(8), sources)
				test.onAirStart = [...]clock.Instant{test.now, clock.Never}[index%2]
				test.runSources(audioInterval<<random.IntN(8), sources)
			}
			for _, source := range sources {
				source.isStopped, source.maxSendCount = false, 1000
			}
			test.runSources(5*time.Second, sources)
			test.advanceTime(30 * time.Second)
			for _, source := range sources {
				frames := slices.DeleteFunc(slices.Clone(test.frames[source.kind]), func(frame publishedFrame) bool { return frame.Repeat != media.Original })
				test.checkLatestSourceTimes(source)
				for index, frame := range frames {
					if excess := frame.GetSourceTime().Sub(source.captureTimes[index]); excess > maxError {
						t.Fatalf("%v frame %d was captured %v before its source time, expected at most %v", frame.Kind, index, excess, maxError)
					}
				}
				if last := frames[len(frames)-1]; !hasClockStops && last.LatestSourceTime.Sub(last.SourceTime) > maxError {
					t.Errorf("the last %v frame has a span of %v, expected at most %v", last.Kind, last.LatestSourceTime.Sub(last.SourceTime), maxError)
				}
			}
		})
	}
}
