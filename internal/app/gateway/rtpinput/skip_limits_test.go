package rtpinput_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

const longPacketCount, longPacketDuration = 200, 120 * time.Millisecond

// getStandingDelay sends long packets through a queue that has queueDelay for queueDuration, and returns by how much the last one is later than the first.
func getStandingDelay(t *testing.T, queueDelay, queueDuration time.Duration) time.Duration {
	t.Helper()
	test := newFixture(t)
	test.receiver.StartSession(test.now, rtpinput.Publisher{})
	test.receiver.AddAudioTrack(1, 1)
	header := rtp.Header{SSRC: 1}
	testutil.CheckNoError(t, header.SetExtension(1, []byte{20}))
	for index := range time.Duration(longPacketCount) {
		arrivalOffset := index * longPacketDuration
		if arrivalOffset >= 8*time.Second && arrivalOffset < 8*time.Second+queueDuration {
			arrivalOffset += queueDelay
		}
		test.advanceTime(max(startTime.Add(arrivalOffset).Sub(test.now), 0))
		// The payload has six Opus frames of 20 ms.
		testutil.CheckNoError(t, test.receiver.HandlePacket(test.now, &rtp.Packet{Header: header, Payload: []byte{0xfb, 6, 1, 1, 1, 1, 1, 1}}))
		header.SequenceNumber, header.Timestamp = header.SequenceNumber+1, header.Timestamp+5760
	}
	test.advanceTime(2 * longPacketDuration)
	test.checkCount(media.Audio, longPacketCount)
	live := slices.DeleteFunc(slices.Clone(test.frames[media.Audio]), func(frame publishedFrame) bool { return frame.IsRecordingOnly })
	if skipped := time.Duration(longPacketCount-len(live)) * longPacketDuration; skipped > queueDelay+longPacketDuration {
		t.Errorf("after a queue of %v, the live path skipped %v, expected at most %v", queueDelay, skipped, queueDelay+longPacketDuration)
	}
	test.checkSkippedAudio(queueDelay) // It also checks the spacing of the live frames.
	return live[len(live)-1].GetLiveTime().Sub(live[0].GetLiveTime()) - (longPacketCount-1)*longPacketDuration
}

func TestQueueOfUnderTwoPacketsLeavesNoStandingDelay(t *testing.T) {
	for queueDelay := 150 * time.Millisecond; queueDelay <= 300*time.Millisecond; queueDelay += 10 * time.Millisecond {
		if delay := getStandingDelay(t, queueDelay, 4*time.Second); delay > audioInterval {
			t.Errorf("a queue of %v leaves a delay of %v, expected at most %v", queueDelay, delay, audioInterval)
		}
	}
}

func TestQueueOfUnderOnePacketLeavesNoStandingDelay(t *testing.T) {
	for queueDelay := 50 * time.Millisecond; queueDelay < 150*time.Millisecond; queueDelay += 10 * time.Millisecond {
		if delay := getStandingDelay(t, queueDelay, 10*time.Second); delay > audioInterval {
			t.Errorf("a queue of %v leaves a delay of %v, expected at most %v", queueDelay, delay, audioInterval)
		}
	}
}
