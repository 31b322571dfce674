package browsertest

import (
	"net/http"
	"testing"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestGuestFromAnAgentsPageKeepsTheirSharingChoice(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	settings := eventtext.SettingsRequest{AcceptsQuestions: true}
	testutil.CheckNoError(t, newProducerClient(t, cluster).Call(t.Context(), http.MethodPost, "console/audience", settings, &settings))
	agent, agentLink, err := cluster.StartAttendee(t.Context(), "Ann", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	producer, ann := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims))), browser.openPage(agentLink)
	ann.selectSharing("off")
	ann.askQuestion("May I?", false)
	producer.pressLabeledButton("Invite on air: May I?")
	ann.waitForText("#invitation", "invites you")
	ann.pressButton("#accept-invitation")
	ann.waitForText("#explanation", "off air")
	ann.pressButton("#leave-stage")
	ann.waitForText("#slate-title", "Waiting for a speaker")
	if actual := getValue[string](ann, `document.querySelector("#upload-limit").value`); actual != "off" {
		t.Errorf("the sharing choice is %q after the return, expected off", actual)
	}
}
