package rtpinput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
)

// sendWithLead sends 6 s of sound after a first burst of lead, and returns the number of audio frames.
func (test *fixture) sendWithLead(publisher rtpinput.Publisher, lead time.Duration) (audioCount int) {
	test.receiver.StartSession(test.now, publisher)
	audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
	test.sendBurst(lead, audio, video)
	test.sendInterleaved(6*time.Second, audio, video)
	return audio.frameIndex
}

func TestReplacingPublisherInheritsNoDelay(t *testing.T) {
	const lead, publisherCount = 480 * time.Millisecond, 5
	for isFile, maxDelay := range map[bool]time.Duration{false: videoInterval, true: lead + videoInterval} {
		test, sentCount := newFixture(t), 0
		for index := range publisherCount {
			sentCount += test.sendWithLead(rtpinput.Publisher{IsFile: isFile, IsReplacement: true}, lead)
			if delay := time.Duration(sentCount-len(test.frames[media.Audio])) * audioInterval; delay > maxDelay {
				t.Errorf("with isFile %t, publisher %d has a delay of %v, expected at most %v", isFile, index, delay, maxDelay)
			}
		}
		test.advanceTime(time.Second)
		test.checkCount(media.Audio, sentCount)
		// Within one epoch, the export would shift the earlier publishers' media by each skip.
		if test.epochChangeCount != publisherCount-1 {
			t.Errorf("with isFile %t, the epoch changed %d times, expected %d", isFile, test.epochChangeCount, publisherCount-1)
		}
	}
}

func TestLongSequenceOfFilesIsRecordedWhole(t *testing.T) {
	test, sentCount := newFixture(t), 0
	for range 10 {
		sentCount += test.sendWithLead(rtpinput.Publisher{IsFile: true}, 480*time.Millisecond)
	}
	test.advanceTime(3 * time.Second)
	test.checkCount(media.Audio, sentCount)
}

func TestPageThatReplacesAPageKeepsTheEpoch(t *testing.T) {
	test := newFixture(t)
	for range 2 {
		test.runQueue(3*time.Second, 0, 0, test.startSession(rtpinput.Publisher{IsPage: true, IsReplacement: true}))
	}
	if test.epochChangeCount != 0 {
		t.Errorf("the epoch changed %d times, expected 0", test.epochChangeCount)
	}
}
