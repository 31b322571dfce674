package systemtest_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestClosingAPollIsPendingUntilEveryServerHasConfirmedItsTotals(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers := startServers(t, meeting, cluster)
	producer := waitForMeeting(t, meeting, cluster, 0)
	poll := openPoll(t, producer)
	_, err := submitText(t.Context(), producer, http.MethodPost, "audience/votes", eventtext.VoteRequest{ID: poll, Choice: new(1)})
	testutil.CheckNoError(t, err)
	killProcesses(t, servers[2])
	listPendingServers := func() []string {
		var receipt eventtext.PollReceipt
		testutil.WaitUntil(t, "the closing is saved", func() bool {
			return producer.Call(t.Context(), http.MethodPatch, "console/polls", eventtext.StateRequest[board.PollState]{ID: poll, State: board.Closed}, &receipt) == nil
		})
		return receipt.PendingServers
	}
	if pending := listPendingServers(); !slices.Contains(pending, "lab-3") {
		t.Errorf("the pending servers are %q, expected the killed lab-3", pending)
	}
	meeting.startServer(t, nil, 2)
	testutil.WaitUntil(t, "the totals are final", func() bool { return listPendingServers() == nil })
	if counts := fetchOverview(t, producer).Polls[0].Counts; !slices.Equal(counts, []int{0, 1}) {
		t.Errorf("the totals are %v, expected [0 1]", counts)
	}
}

func TestExportOmitsACaptionWhoseServerLackedTheMute(t *testing.T) {
	t.Parallel()
	// The second region has wrong static keys of the first, so it gets text by HTTP and no command.
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2)
	farDirectory, regions := t.TempDir(), cluster.Deployment.Regions
	for index := range regions[0].Servers {
		regions[0].Servers[index].StaticKey[0] ^= 1
	}
	testutil.CheckNoError(t, cluster.Write(farDirectory))
	for index, directory := range []string{meeting.directory, farDirectory} {
		for _, server := range regions[index].Servers {
			startProcess(t, nil, "server", "--config", config.GetServerConfigPath(directory, server.Name))
		}
	}
	producer := waitForMeeting(t, meeting, cluster, 0)
	meeting.startSpeaker(t, nil)
	_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.MuteSpeaker, Subject: "eve"})
	testutil.CheckNoError(t, err)
	producer.ServerURL = regions[1].Servers[0].URL
	link := issueLink(t, meeting.directory, "operator", "olga")
	var captions []byte
	testutil.WaitUntil(t, "the export has a caption", func() bool {
		for _, speaker := range []string{"eve", "bob"} {
			caption := eventtext.CaptionRequest{Language: "en", Speaker: speaker, Text: "words of " + speaker}
			if producer.Call(t.Context(), http.MethodPost, "captions", caption, &eventtext.Receipt{}) != nil {
				return false
			}
		}
		directory := t.TempDir()
		_ = exec.CommandContext(t.Context(), executable, "recording", "export", link, "--no-mp4", "--out", directory).Run() // A live meeting is unverified.
		captions, err = os.ReadFile(filepath.Join(directory, "captions.en.vtt"))
		return err == nil
	})
	if strings.Contains(string(captions), "eve") || !strings.Contains(string(captions), "bob") {
		t.Errorf("the captions are %q, expected only those of bob", captions)
	}
}
