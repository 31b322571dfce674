package rtpoutput_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/app/gateway/rtpoutput"
	"example.com/meshrelay/internal/protocol/media"
)

func TestSpeechAndTheActiveSpeakerDisplaceSteadyNoise(t *testing.T) {
	const talker, startCounter, endCounter, speechPacketCount = 4, 200, 600, 300
	for _, testCase := range []struct {
		name                     string
		trackCount               int
		activeSpeaker            media.SpeakerID
		steadyLevel, speechLevel uint8
		expectedCount            int
	}{
		{"slightly louder speech", 3, 0, 40, 35, speechPacketCount},
		{"slightly quieter speech", 3, 0, 35, 39, speechPacketCount},
		{"one track", 1, 0, 40, 35, speechPacketCount},
		{"one track and a noisy active speaker", 1, 1, 40, 35, speechPacketCount},
		{"much quieter active speaker", 3, talker, 10, 50, speechPacketCount},
		{"faint clicks beside loud music", 1, 0, 20, 50, 0},
	} {
		var isSpeech bool
		sentCount := 0
		writer := rtpoutput.NewAudioWriter(testCase.trackCount, func(_ int, packet *rtp.Packet) {
			if packet.CSRC[0] == talker && isSpeech {
				sentCount++
			}
		})
		writer.SetActiveSpeaker(testCase.activeSpeaker)
		for counter := range uint32(endCounter) {
			offset := time.Duration(counter) * 20 * time.Millisecond
			for speaker := media.SpeakerID(1); speaker < talker; speaker++ {
				writeAudio(writer, speaker, counter, offset, testCase.steadyLevel)
			}
			if isSpeech = counter%20 < 15; counter >= startCounter && isSpeech {
				writeAudio(writer, talker, counter, offset, testCase.speechLevel)
			} else if counter >= startCounter {
				writeAudio(writer, talker, counter, offset, 70)
			}
		}
		if sentCount != testCase.expectedCount {
			t.Errorf("%s: %d speech packets were sent, expected %d", testCase.name, sentCount, testCase.expectedCount)
		}
	}
}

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
