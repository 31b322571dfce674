package rtpinput_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// connectWithQueue returns the link of an encoder that has captured for 6 s before its session.
func connectWithQueue(t *testing.T, onAirStart clock.Instant, kinds ...media.Kind) *queuedLink {
	link := &queuedLink{test: newFixture(t)}
	link.test.advanceTime(6 * time.Second)
	link.test.onAirStart = onAirStart
	link.test.receiver.StartSession(link.test.now, rtpinput.Publisher{})
	link.addSenders(kinds)
	return link
}

// checkEarliestTimes expects no frame to be dated after its capture, and none over maxAge before it.
func (link *queuedLink) checkEarliestTimes(maxAge time.Duration) {
	t := link.test.t
	t.Helper()
	for _, sender := range link.senders {
		if beforeEarliest, afterLatest, _ := link.getSourceErrors(sender); max(beforeEarliest, afterLatest) > 2*videoInterval {
			t.Errorf("%v was captured up to %v before its source time and %v after its latest one, expected at most %v each", sender.kind, beforeEarliest, afterLatest, 2*videoInterval)
		}
		if age := startTime.Sub(link.test.frames[sender.kind][0].SourceTime); age > maxAge {
			t.Errorf("the first %v frame is dated %v before its capture, expected at most %v", sender.kind, age, maxAge)
		}
	}
}

func TestQueueFromBeforeTheSessionHasTrueSourceTimes(t *testing.T) {
	for _, kinds := range [][]media.Kind{{media.Audio}, {media.MainVideo}, {media.Audio, media.MainVideo}} {
		for _, speedPercent := range []time.Duration{115, 150, 400, 100_000} {
			for _, pause := range []time.Duration{0, time.Second} {
				t.Run(fmt.Sprintf("%v %d %v", kinds, speedPercent, pause), func(t *testing.T) {
					link := connectWithQueue(t, startTime.Add(5*time.Second), kinds...)
					link.carryFrames(time.Second, min(speedPercent, 400))
					link.carryFrames(pause, 0)
					link.carryFrames(time.Second, max(speedPercent, 300))
					link.carryFrames(90*time.Second, speedPercent)
					link.checkEarliestTimes(media.MaxErrorBound)
				})
			}
		}
	}
}

func TestQueueThatOutlastsItsSessionIsNotDatedAfterItsCapture(t *testing.T) {
	link := connectWithQueue(t, startTime.Add(5*time.Second), media.Audio)
	link.carryFrames(2*time.Second, 200)
	for link.test.receiver.HasHeldFrames() {
		link.test.receiver.PublishHeldFrames(link.test.now)
		link.test.now = link.test.now.Add(rtpinput.TimeoutInterval)
	}
	link.checkEarliestTimes(time.Minute)
}

func TestQueueDelaysNoFrameWithoutACommandNearIt(t *testing.T) {
	link := connectWithQueue(t, startTime.Add(-2*time.Minute), media.Audio)
	link.carryFrames(10*time.Second, 120)
	if count := len(link.test.frames[media.Audio]); count < int(10*time.Second/audioInterval) {
		t.Errorf("%d frames are published after 10s, expected at least %d", count, 10*time.Second/audioInterval)
	}
}

// ffmpeg makes up for its handshake at 105%.
func TestPublisherNearRealTimeIsLiveFromItsFirstFrameAfterACommand(t *testing.T) {
	const maxAge = 300 * time.Millisecond
	for _, speedPercent := range []time.Duration{100, 105} {
		link := connectWithQueue(t, startTime.Add(5*time.Second), media.Audio, media.MainVideo)
		link.carryFrames(20*time.Second, speedPercent)
		for _, sender := range link.senders {
			for index, frame := range link.test.frames[sender.kind] {
				if age := frame.publishTime.Sub(frame.GetLiveTime()); age > maxAge {
					t.Fatalf("at %d%%, %v frame %d was published %v after its live time, expected at most %v", speedPercent, sender.kind, index, age, maxAge)
				}
			}
		}
	}
}

func TestQueueAtTheRateOfFFmpegsCatchUpHasTrueSourceTimes(t *testing.T) {
	bug, link := knownbug.ExpectFailure(t, "n-input4", `^audio was captured up to [0-6](\.\d+)?s before`), connectWithQueue(t, startTime.Add(5*time.Second), media.Audio)
	link.carryFrames(130*time.Second, 105)
	if beforeEarliest, _, _ := link.getSourceErrors(link.senders[0]); beforeEarliest > media.MaxErrorBound {
		bug.Errorf("audio was captured up to %v before its source time, expected at most %v", beforeEarliest, media.MaxErrorBound)
	}
}
