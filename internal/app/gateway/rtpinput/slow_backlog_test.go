package rtpinput_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// queuedLink carries the frames of an encoder whose clock started at startTime and never stops.
type queuedLink struct {
	test    *fixture
	senders []*sender
	// sentTime is the media time up to which it has delivered.
	sentTime time.Duration
}

// carryFrames runs the link for duration at speedPercent of the media's rate.
func (link *queuedLink) carryFrames(duration time.Duration, speedPercent time.Duration) {
	const stepDuration = 5 * time.Millisecond
	for range duration / stepDuration {
		link.sentTime = min(link.sentTime+stepDuration*speedPercent/100, link.test.now.Sub(startTime))
		for _, sender := range link.senders {
			for time.Duration(sender.frameIndex)*sender.interval <= link.sentTime {
				link.test.deliverPackets(sender.packetizeNext()...)
			}
		}
		link.test.advanceTime(stepDuration)
	}
}

func newQueuedLink(t *testing.T, kinds ...media.Kind) *queuedLink {
	link := &queuedLink{test: newFixture(t)}
	for _, kind := range kinds {
		if kind == media.Audio {
			link.senders = append(link.senders, link.test.addVoiceSender())
		} else {
			link.senders = append(link.senders, link.test.addSender(kind, 0, 0))
		}
	}
	link.carryFrames(3*time.Second, 100)
	return link
}

// getSourceErrors returns by how much any frame's capture precedes its SourceTime and follows its LatestSourceTime, and the last frame's span.
func (link *queuedLink) getSourceErrors(sender *sender) (beforeEarliest, afterLatest, lastSpan time.Duration) {
	frames := slices.DeleteFunc(link.test.frames[sender.kind], func(frame publishedFrame) bool { return frame.Repeat != media.Original })
	if len(frames) < sender.frameIndex*9/10 {
		link.test.t.Fatalf("%d %v frames were published, expected about %d", len(frames), sender.kind, sender.frameIndex)
	}
	for index, frame := range frames {
		captureTime := startTime.Add(time.Duration(index) * sender.interval)
		if sender.kind == media.Audio {
			captureTime = captureTime.Add(-audioInterval)
		}
		latest := max(frame.LatestSourceTime, frame.GetSourceTime())
		beforeEarliest, afterLatest = max(beforeEarliest, frame.GetSourceTime().Sub(captureTime)), max(afterLatest, captureTime.Sub(latest))
		lastSpan = latest.Sub(frame.GetSourceTime())
	}
	return beforeEarliest, afterLatest, lastSpan
}

func TestSlowBacklogKeepsItsEarliestSourceTimes(t *testing.T) {
	kindSets := [][]media.Kind{{media.Audio}, {media.MainVideo}, {media.Audio, media.MainVideo}}
	for seed := range 150 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, link := rand.New(rand.NewPCG(uint64(seed), 1)), newQueuedLink(t, kindSets[seed%len(kindSets)]...)
			for range 3 {
				link.carryFrames(time.Duration(1+random.IntN(6))*time.Second, []time.Duration{0, 0, 40, 60, 90}[random.IntN(5)])
				link.carryFrames(14*time.Second, []time.Duration{150, 200, 400, 10_000}[random.IntN(4)])
			}
			link.carryFrames(10*time.Second, 100)
			for _, sender := range link.senders {
				if beforeEarliest, afterLatest, lastSpan := link.getSourceErrors(sender); max(beforeEarliest, afterLatest, lastSpan) > media.MaxErrorBound {
					t.Errorf("%v was captured up to %v before its source time and %v after its latest one, and ends with a span of %v, expected at most %v each",
						sender.kind, beforeEarliest, afterLatest, lastSpan, media.MaxErrorBound)
				}
			}
		})
	}
}

// The packets are those of an encoder whose clock has stopped, for which TestVideoAfterAPauseOfAllTracksHasItsTrueTime expects the opposite.
func TestBacklogThatNeverCatchesUpKeepsItsEarliestSourceTimes(t *testing.T) {
	link := newQueuedLink(t, media.Audio)
	link.carryFrames(2*time.Second, 0)
	link.carryFrames(10*time.Second, 100)
	mark := knownbug.ExpectFailure(t, "n-dating10", "before its source time")
	if beforeEarliest, _, _ := link.getSourceErrors(link.senders[0]); beforeEarliest > media.MaxErrorBound {
		mark.Errorf("audio was captured up to %v before its source time, expected at most %v", beforeEarliest, media.MaxErrorBound)
	}
}
