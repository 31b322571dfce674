package export_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/testutil"
)

// writeVoice records packets of packetDuration from start on.
func writeVoice(writer *directoryWriter, speaker media.SpeakerID, start, packetDuration time.Duration, packets [][]byte) {
	for index, payload := range packets {
		own := time.Duration(index) * packetDuration
		live := history.LiveChunk{Stream: media.StreamID{Speaker: speaker}, Timestamp: uint32(own / media.TimestampUnit), IsOnAir: true}
		writer.addFrame(start+own, live, media.Frame{Kind: media.Audio, Codec: media.Opus, IsKey: true, Level: 20, Payload: payload})
	}
}

func decodeSamples(t *testing.T, directory string, arguments ...string) []float32 {
	encoded := runProgram(t, directory, "ffmpeg", append(arguments, "-ac", "1", "-ar", "48000", "-f", "f32le", "-")...)
	samples := make([]float32, len(encoded)/4)
	testutil.CheckNoError(t, binary.Read(bytes.NewReader(encoded), binary.LittleEndian, samples))
	return samples
}

// A segment lasts 61.44 s. One voice crosses both joins, and the other is silent in the first segment.
func TestMP4SoundEqualsTheSumOfTheVoicesAcrossItsSegments(t *testing.T) {
	t.Parallel()
	const blockSampleCount, maxErrorShare = 480, 0.1
	writer := newDirectoryWriter(t, observer{end: time.Hour})
	encodeSweep := func(frequency, seconds int, packetDuration time.Duration) [][]byte {
		source := fmt.Sprintf("aevalsrc=0.2*sin(2*PI*(%d+t)*t):s=48000:d=%d", frequency, seconds)
		return encodePackets(t, source, "-t", fmt.Sprint(seconds), "-c:a", "libopus", "-compression_level", "0", "-frame_duration", fmt.Sprint(packetDuration.Milliseconds()))
	}
	writeVoice(writer, 1, 0, 20*time.Millisecond, encodeSweep(300, 125, 20*time.Millisecond))
	writeVoice(writer, 2, 62*time.Second, 60*time.Millisecond, encodeSweep(900, 62, 60*time.Millisecond))
	writer.flushNotes(126 * time.Second)
	directory, _ := writer.exportFiles(export.Options{FFmpegPath: testutil.FindProgram(t, "ffmpeg")})

	expected := decodeSamples(t, directory, "-i", "speakers/speaker-1.webm", "-i", "speakers/speaker-2.webm", "-filter_complex", "amix=normalize=0")
	actual := decodeSamples(t, directory, "-i", export.MixedFileName)
	if excess := len(actual) - len(expected); len(expected) < 125*48000 || excess < 0 || excess > 2048 {
		t.Fatalf("the MP4 has %d samples and the voices %d, expected at least 125 s, and at most two AAC frames more in the MP4", len(actual), len(expected))
	}
	for start := blockSampleCount; start < 124*48000; start += blockSampleCount {
		var signalEnergy, errorEnergy float64
		for index := start; index < start+blockSampleCount; index++ {
			signalEnergy += math.Pow(float64(expected[index]), 2)
			errorEnergy += math.Pow(float64(actual[index]-expected[index]), 2)
		}
		if share := math.Sqrt(errorEnergy / signalEnergy); !(share <= maxErrorShare) {
			t.Fatalf("at %.2f s the MP4 differs from the voices by %.2f of their amplitude, expected at most %v", float64(start)/48000, share, maxErrorShare)
		}
	}
}
