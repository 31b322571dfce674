package systemtest_test

import (
	"bufio"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestCaptionThatWaitedInAPausedServerAcrossAnUnmuteIsRefused(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	paused := startServers(t, meeting, cluster)[0]
	captioner, producer := newConsoleClient(t, meeting, cluster, 0, "captioner", "cap"), waitForMeeting(t, meeting, cluster, 1)
	for _, pauseDuration := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond} {
		submitActions(t, producer, control.Action{Kind: control.MuteSpeaker, Subject: "bob"})
		suspendServer(t, paused)
		connection := queueAPIRequest(t, captioner, http.MethodPost, "captions", `{"language": "en", "speaker": "bob", "text": "muted words"}`)
		time.AfterFunc(pauseDuration, func() { _ = paused.command.Process.Signal(unix.SIGCONT) }) // It fails only for a process that has exited.
		submitActions(t, producer, control.Action{Kind: control.UnmuteSpeaker, Subject: "bob"})
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, response.Body.Close())
		if response.StatusCode < http.StatusBadRequest {
			t.Errorf("the caption has the status %d after a pause of %v, expected a refusal", response.StatusCode, pauseDuration)
		}
		testutil.WaitUntil(t, "the resumed server accepts a new caption", func() bool {
			return captioner.Call(t.Context(), http.MethodPost, "captions", eventtext.CaptionRequest{Language: "en", Speaker: "bob", Text: "on air"}, &struct{}{}) == nil
		})
	}
}

func TestCaptionAfterTheLastFrameIsExported(t *testing.T) {
	t.Parallel()
	for name, hasMedia := range map[string]bool{"with media": true, "without media": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
			startServers(t, meeting, cluster)
			producer, directory := waitForMeeting(t, meeting, cluster, 0), t.TempDir()
			if hasMedia {
				recordClips(t, meeting, cluster, producer, time.Second)
			} else {
				submitActions(t, producer, control.Action{Kind: control.GoLive})
			}
			caption := eventtext.CaptionRequest{Language: "en", ID: "1", Text: "Goodbye", StartTime: time.Now().Add(time.Second)}
			testutil.WaitUntil(t, "the caption is confirmed", func() bool {
				return producer.Call(t.Context(), http.MethodPost, "captions", caption, &struct{}{}) == nil
			})
			time.Sleep(time.Until(caption.StartTime))
			submitActions(t, producer, control.Action{Kind: control.EndMeeting})
			runCommand(t, "", executable, "recording", "export", issueLink(t, meeting.directory, "operator", "olga"), "--no-mp4", "--out", directory)
			if captions, err := os.ReadFile(filepath.Join(directory, "captions.en.vtt")); !strings.Contains(string(captions), caption.Text) {
				t.Errorf("the captions are %q (%v), expected %q", captions, err, caption.Text)
			}
		})
	}
}
