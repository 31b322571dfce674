package rtpinput_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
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
	link.addSenders(kinds)
	link.carryFrames(3*time.Second, 100)
	return link
}

func (link *queuedLink) addSenders(kinds []media.Kind) {
	for _, kind := range kinds {
		if kind == media.Audio {
			link.senders = append(link.senders, link.test.addVoiceSender())
		} else {
			link.senders = append(link.senders, link.test.addSender(kind, 0, 0))
		}
	}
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

// The packets are those of an encoder whose clock has stopped.
func TestBacklogThatNeverCatchesUpKeepsItsEarliestSourceTimes(t *testing.T) {
	for _, kinds := range [][]media.Kind{{media.Audio}, {media.MainVideo}, {media.Audio, media.MainVideo}} {
		for _, speedPercent := range []time.Duration{85, 99, 100, 105, 115} {
			for _, stallDuration := range []time.Duration{0, 300 * time.Millisecond, 3 * time.Second} {
				link := newQueuedLink(t, kinds...)
				link.carryFrames(stallDuration, 0)
				link.carryFrames(time.Minute, speedPercent)
				for _, sender := range link.senders {
					if beforeEarliest, afterLatest, _ := link.getSourceErrors(sender); max(beforeEarliest, afterLatest) > media.MaxErrorBound {
						t.Errorf("at %d%% after a stall of %v, %v was captured up to %v before its source time and %v after its latest one, expected at most %v each",
							speedPercent, stallDuration, sender.kind, beforeEarliest, afterLatest, media.MaxErrorBound)
					}
				}
				if warnings := link.test.getWarnings(); speedPercent == 100 && strings.Contains(warnings, "reconnect the encoder") != (stallDuration > 2*time.Second) {
					t.Errorf("after a stall of %v the warnings are %q, expected one to reconnect only from 2s on", stallDuration, warnings)
				}
			}
		}
	}
}
