package browsertest

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const departureWarning, crashWarning = "without a connection at the end of that time", "has sent all that remains"

// acceptLoss waits until the export of the ended meeting has one warning, which contains one of causes, and accepts the loss that it names.
func acceptLoss(t *testing.T, cluster *localcluster.Cluster, causes ...string) {
	t.Helper()
	link, subject := issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator}), ""
	waitUntil(t, func() error {
		output, err := exec.CommandContext(t.Context(), getProgram(t), "recording", "export", link, "--no-mp4", "--out", t.TempDir()).CombinedOutput()
		_, remedy, _ := strings.Cut(string(output), "accept the loss of ")
		hasCause := slices.ContainsFunc(causes, func(cause string) bool { return strings.Contains(string(output), cause) })
		if _, scanErr := fmt.Sscanf(remedy, "%q", &subject); err == nil || scanErr != nil || strings.Count(string(output), "Warning:") != 1 || !hasCause {
			return fmt.Errorf("the export ended with %w, expected only a warning with one of %q: %s", err, causes, output)
		}
		return nil
	})
	_, err := newProducerClient(t, cluster).AcceptLoss(t.Context(), "all-hands", subject)
	testutil.CheckNoError(t, err)
}

func TestProducerAcceptsTheLossOfASpeakerWhoLeftOnAirAndPublishes(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	producer := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	agent, _, err := cluster.StartSpeaker(t.Context(), "Speaker A", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	testutil.WaitUntil(t, "the speaker is on air", func() bool { return agent.GetStatus().IsLive })
	clip.PlayAudioDuration(t.Context(), 0, 2*time.Second, native.ReadClock, agent.PublishFrame)
	agent.Stop()
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.EndMeeting})

	producer.pressButton("#publish-replay")
	producer.confirmDialog()
	producer.waitForText("#replay-problems", departureWarning)
	producer.checkLayouts("console-loss")
	producer.execute(`document.querySelector("#loss-subject").value = /the loss of "([^"]*)"/.exec(document.querySelector("#replay-problems").textContent)[1]`)
	producer.pressButton("#accept-loss")
	producer.confirmDialog()
	producer.waitForText("#replay-outcome", "no longer waits")
	producer.pressButton("#publish-replay")
	producer.confirmDialog()
	producer.waitForText("#replay-state", "Published")
	producer.waitForText("#replay-problems", "has accepted that loss")
}
