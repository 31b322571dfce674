package rtpinput_test

import (
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestWholeFramesContinueTheRTPPacketsWithoutAGapOrADuplicate(t *testing.T) {
	const deliveredCount, totalCount, firstTimestamp = keyFrameDistance, 6 * keyFrameDistance, math.MaxUint32 - 100_000
	test := newFixture(t)
	audio, video := test.addSender(media.Audio, 7, firstTimestamp), test.addSender(media.MainVideo, 9, firstTimestamp)
	for range deliveredCount {
		test.deliverPackets(video.packetizeNext()...)
		test.sendFrames(2, audio)
	}
	test.deliverPackets(video.packetizeNext()[:2]...)
	test.advanceTime((totalCount - deliveredCount) * videoInterval)
	var expected [media.RecordedKindCount][][]byte
	for range totalCount {
		for _, sender := range []*sender{video, audio, audio} {
			index, payloads := len(expected[sender.kind]), clipPayloads[sender.kind]
			payload := payloads[index%len(payloads)]
			expected[sender.kind] = append(expected[sender.kind], payload)
			testutil.CheckNoError(t, test.receiver.HandleFrame(test.now, sender.header.SSRC, firstTimestamp+uint32(index)*sender.frameTicks, payload))
		}
	}
	test.advanceTime(100 * time.Millisecond)
	test.checkPayloads(media.Audio, 0, expected[media.Audio])
	test.checkPayloads(media.MainVideo, 0, expected[media.MainVideo])
	test.checkCaptureTimes(test.frames[media.Audio], startTime.Add(-audioInterval), audioInterval)
	test.checkCaptureTimes(test.frames[media.MainVideo], startTime, videoInterval)
}
