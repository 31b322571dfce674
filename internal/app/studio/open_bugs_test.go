package studio

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// Until the demultiplexer passes a slide on, its predecessor is repeated as the current one.
func TestPictureThatFillsItsLastTransportPacketDoesNotWaitForTheNext(t *testing.T) {
	t.Parallel()
	data := runFFmpeg(t, nil, sourceOptions+"-an -frames:v 1 -f mpegts pipe:1")
	// The adaptation field of the last packet becomes trailing zero bytes, which H.264 permits after a NAL unit.
	const headerBytes, adaptationFlag, pause = 4, 0x20, 10 * time.Second
	if last := data[len(data)-transportPacketBytes:]; last[3]&adaptationFlag != 0 {
		payloadBytes := copy(last[headerBytes:], last[headerBytes+1+int(last[headerBytes]):])
		clear(last[headerBytes+payloadBytes:])
		last[3] &^= adaptationFlag
	}
	var delays []time.Duration
	synctest.Test(t, func(t *testing.T) {
		idleReader, writer := io.Pipe()
		time.AfterFunc(pause, func() { _ = writer.Close() })
		startTime := time.Now()
		testutil.CheckNoError(t, readMPEGTSPackets(t.Context(), io.MultiReader(bytes.NewReader(data), idleReader), func(inputPacket) error {
			delays = append(delays, time.Since(startTime))
			return nil
		}))
	})
	if len(delays) != 1 {
		t.Fatalf("there are %d pictures, expected 1", len(delays))
	}
	if bug := knownbug.ExpectFailure(t, "n-input7", "^the picture is demultiplexed 10s after"); delays[0] > time.Second {
		bug.Errorf("the picture is demultiplexed %v after its arrival, expected at most 1s", delays[0])
	}
}

// With -re, ffmpeg 9 sends the audio of a pause in a file's video at once, and then waits until the next picture is due.
func TestFileWhoseVideoPausesIsLiveAndSynchronized(t *testing.T) {
	const sceneDuration, pause, maxLiveAge = time.Second, 3 * time.Second, 200 * time.Millisecond
	test := newSimulatedStudio(t)
	test.selectLoudAudio()
	for range 4 * (sceneDuration + pause) / simulationStep {
		test.frameIntervals[videoTrack] = frameIntervals[videoTrack]
		if test.encoderTime%(sceneDuration+pause) >= sceneDuration {
			test.frameIntervals[videoTrack] = time.Hour
		}
		// The simulation captures in real time, so a file's lead is a delay of everything else.
		test.trackDelays = [trackCount]time.Duration{pause, pause}
		if test.encoderTime > 0 && test.encoderTime%(sceneDuration+pause) == 0 {
			test.trackDelays = [trackCount]time.Duration{simulationStep, simulationStep}
		}
		test.advanceTime(simulationStep)
	}
	bug := knownbug.ExpectFailure(t, "n-input8", `^(audio is published|a picture is recorded) up to [23](\.\d+)?s after`)
	if age := slices.Max(test.liveAges[audioTrack]); age > maxLiveAge {
		bug.Errorf("audio is published up to %v after its live time, expected at most %v", age, maxLiveAge)
	}
	var maxSkew time.Duration
	for index, picture := range test.frames[videoTrack] {
		audioIndex, _ := slices.BinarySearch(test.captureTimes[audioTrack], test.captureTimes[videoTrack][index])
		maxSkew = max(maxSkew, picture.CaptureTime.Sub(test.frames[audioTrack][audioIndex].CaptureTime))
	}
	if maxSkew > maxDatingError {
		bug.Errorf("a picture is recorded up to %v after its sound, expected at most %v", maxSkew, maxDatingError)
	}
}
