package rtpinput_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The export recognizes a skip by two packets within it, and would drop the audio of a shorter one.
func TestDelayOfUnderTwoPacketsIsNotSkipped(t *testing.T) {
	const packetCount, packetDuration, queueDelay = 200, 120 * time.Millisecond, 230 * time.Millisecond
	test := newFixture(t)
	test.receiver.StartSession(test.now, rtpinput.Publisher{})
	test.receiver.AddAudioTrack(1, 1)
	header, startTime := rtp.Header{SSRC: 1}, test.now
	testutil.CheckNoError(t, header.SetExtension(1, []byte{20}))
	for index := range time.Duration(packetCount) {
		arrivalOffset := index * packetDuration
		if arrivalOffset >= 8*time.Second && arrivalOffset < 12*time.Second {
			arrivalOffset += queueDelay
		}
		test.advanceTime(max(startTime.Add(arrivalOffset).Sub(test.now), 0))
		// The payload has six Opus frames of 20 ms.
		testutil.CheckNoError(t, test.receiver.HandlePacket(test.now, &rtp.Packet{Header: header, Payload: []byte{0xfb, 6, 1, 1, 1, 1, 1, 1}}))
		header.SequenceNumber, header.Timestamp = header.SequenceNumber+1, header.Timestamp+5760
	}
	test.advanceTime(2 * packetDuration)
	test.checkSkippedAudio(0)
	test.checkCount(media.Audio, packetCount)
}
