package rtpoutput_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/app/gateway/rtpoutput"
	"example.com/meshrelay/internal/protocol/media"
)

func TestQuietTalkerTakesATrackFromSteadyNoise(t *testing.T) {
	const talker, firstTalkerCounter, endCounter = 4, 100, 600
	for _, trackCount := range []int{1, 3} {
		sentCount := 0
		writer := rtpoutput.NewAudioWriter(trackCount, func(_ int, packet *rtp.Packet) {
			if packet.CSRC[0] == talker {
				sentCount++
			}
		})
		for counter := range uint32(endCounter) {
			levels := []uint32{39 + counter%3, 40, 41 - counter%3}
			if counter >= firstTalkerCounter {
				levels = append(levels, 36+counter%20/15*25) // Every fourth 100 ms is a pause.
			}
			for index, level := range levels {
				frame := newFrame(media.SpeakerID(index+1), media.Audio, counter, time.Duration(counter)*20*time.Millisecond, []byte{0xf8, 0})
				frame.Header = media.Header{Codec: media.Opus, Level: uint8(level)}
				writer.WriteFrame(frame.CaptureTime, frame)
			}
		}
		if expected := endCounter - firstTalkerCounter; sentCount != expected {
			t.Errorf("with %d tracks, %d of the talker's packets were sent, expected %d", trackCount, sentCount, expected)
		}
	}
}
