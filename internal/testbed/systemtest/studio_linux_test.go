package systemtest_test

import (
	"context"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

// startStudioEncoder sends a test picture and a tone with outputOptions. exited is closed when ffmpeg has exited.
func startStudioEncoder(tb testing.TB, outputOptions string) (kill func(), exited <-chan struct{}) {
	tb.Helper()
	ctx, cancel := context.WithCancel(tb.Context())
	command := exec.CommandContext(ctx, testutil.FindSRTEncoder(tb),
		strings.Fields("-loglevel error -re -f lavfi -i testsrc2=s=640x360:r=30 -re -f lavfi -i sine=sample_rate=44100 -threads 2 "+outputOptions)...)
	command.Stderr = tb.Output()
	testutil.CheckNoError(tb, command.Start())
	done := make(chan struct{})
	go func() {
		_ = command.Wait() // The source is endless, so every exit is a kill or a refusal.
		close(done)
	}()
	tb.Cleanup(func() { <-done })
	return cancel, done
}

func TestStudioEncodersPublishReconnectAndAreRefused(t *testing.T) {
	t.Parallel()
	// As with the defaults of OBS, the video has B-frames and a key frame every 250 frames.
	const codecs = "-c:v libx264 -preset veryfast -c:a aac "
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	arguments := []string{"speaker", meeting.issueLink(t, "speaker", "speaker"), "--data-directory", t.TempDir(), "--listen-http=127.0.0.1:0", "--listen-srt=127.0.0.1:0"}
	startProcess(t, nil, append(arguments, "--listen-rtmp=0.0.0.0:0")...).expectExit(t, 1, "--rtmp-no-tls")
	startProcess(t, []string{"env", "PATH=" + t.TempDir()}, arguments...).expectExit(t, 1, "need ffmpeg with libx264 and libopus")
	speaker, attendee := startProcess(t, nil, append(arguments, "--listen-rtmp=127.0.0.1:0")...), meeting.startAttendee(t, nil)
	speaker.waitForLog(t, "SRT input")
	urls := regexp.MustCompile(`(rtmp|srt)://\S+`).FindAllString(speaker.readLog(t), -1)
	rtmp, srt := "-f flv "+urls[0], "-f mpegts "+urls[1]
	countLogLines := func(fragment string) int { return strings.Count(speaker.readLog(t), fragment) }
	waitForLogLines := func(fragment string, expectedCount int) {
		t.Helper()
		testutil.WaitUntil(t, "the speaker logs "+fragment, func() bool { return countLogLines(fragment) >= expectedCount })
	}

	kill, _ := startStudioEncoder(t, codecs+rtmp)
	attendee.waitForPlayout(t)
	for options, expectedText := range map[string]string{
		codecs + rtmp + "0": "the stream key is wrong",
		codecs + strings.Replace(srt, "passphrase=", "passphrase=0", 1): "the passphrase is missing or wrong",
		codecs + strings.Split(srt, "?")[0]:                             "the passphrase is missing or wrong",
		"-c:v flv -c:a aac " + rtmp:                                     "set it to H.264 and AAC (unsupported video codec",
		"-vn -c:a libmp3lame " + rtmp:                                   "set it to H.264 and AAC (the audio codec is not AAC",
	} {
		previousCount := countLogLines(expectedText)
		_, exited := startStudioEncoder(t, options)
		testutil.Receive(t, "the refusal of "+options, exited)
		waitForLogLines(expectedText, previousCount+1)
	}
	if count := countLogLines("publisher session ended"); count != 0 {
		t.Errorf("%d sessions have ended, expected that no refused encoder replaces the publisher", count)
	}

	kill()
	waitForLogLines("publisher session ended", 1)
	_, exited := startStudioEncoder(t, codecs+srt)
	waitForLogLines("publisher session started", 2)
	attendee.waitForPlayout(t)
	startStudioEncoder(t, codecs+rtmp)
	testutil.Receive(t, "the disconnection of the replaced encoder", exited)
	attendee.waitForPlayout(t)
	speaker.sendTermination(t)
	speaker.expectExit(t, 0, "speaker stopped")
}
