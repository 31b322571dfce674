package browsertest

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestReplacingEncoderInheritsNoDelay(t *testing.T) {
	const encoderCount, fileSeconds = 3, 8
	runInParallel(t)
	meeting := startEncoderMeeting(t, "europe")
	path := encodeFile(t, fmt.Sprintf("-f lavfi -i testsrc2=s=160x90:r=25:d=%d %s -c:a pcm_s16le", fileSeconds, getToneInput(fileSeconds)))
	var wait func() error
	for index := range int64(encoderCount) {
		previousID := meeting.speaker.Ingest.GetStatus().SessionID
		_, wait = startEncoder(t, meeting.speakerLink, "-re -readrate_initial_burst 1 -i "+path+" "+ffmpegVideoOptions)
		testutil.WaitUntil(t, "the encoder has a session", func() bool { return meeting.speaker.Ingest.GetStatus().SessionID != previousID })
		testutil.WaitUntil(t, "the attendee has played 2s of the encoder", func() bool {
			return meeting.attendee.GetStatus().PlayedFrameCounts[media.Audio] > (index+1)*2*audioFramesPerSecond
		})
	}
	testutil.WaitUntil(t, "the third encoder runs with a delay under 200ms", func() bool {
		status := meeting.speaker.Ingest.GetStatus()
		return status.IsConnected && status.OldestHeldTime > native.ReadClock().Add(-200*time.Millisecond)
	})
	testutil.CheckNoError(t, wait())
	files := meeting.exportFiles()
	if actual, expected := len(decodeColors(t, files[1])), len(decodeColors(t, files[0])); actual < expected {
		t.Errorf("the programme has %d pictures, expected the %d of the speaker's file", actual, expected)
	}
	paths, err := filepath.Glob(strings.Replace(files[0], ".mkv", "*.mkv", 1))
	testutil.CheckNoError(t, err)
	var recordedCount int64
	for _, path := range paths {
		if !strings.Contains(filepath.Base(path), "thumbnail") {
			recordedCount += int64(len(listRecordedAudioTimes(t, path)))
		}
	}
	status := meeting.attendee.GetStatus()
	// The export corrects an overlap of under one packet like clock drift, which can drop one at each replacement.
	if expected := status.PlayedFrameCounts[media.Audio] + status.SkippedChunkCounts[media.Audio] - (encoderCount - 1); recordedCount < expected {
		t.Errorf("the speaker's files have %d audio packets, expected at least %d", recordedCount, expected)
	}
}
