package browsertest

import (
	"net/http"
	"testing"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSecondLinkOfAnAskerShowsTheirInvitationAndAnotherPersonsDoesNot(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	settings := eventtext.SettingsRequest{AcceptsQuestions: true}
	testutil.CheckNoError(t, newProducerClient(t, cluster).Call(t.Context(), http.MethodPost, "console/audience", settings, &settings))
	producer, first := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims))), browser.openPage(issueLink(t, cluster, askerClaims))
	first.click("#join")
	first.askQuestion("May I?", false)
	first.closePage()
	secondClaims := askerClaims
	secondClaims.Region = "europe" // Any other claim gives another signature, as the expiry of a later sign-in does.
	second, other := browser.openPage(issueLink(t, cluster, secondClaims)), browser.openPage(issueLink(t, cluster, viewerClaims))
	second.click("#join")
	other.click("#join")
	producer.pressLabeledButton("Invite on air: May I?")
	second.waitForText("#invitation", "invites you")
	other.waitForTrue(`document.querySelector("#toggle-audience").checkVisibility()`)
	other.checkTrue(`!document.querySelector("#invitation").checkVisibility()`)
}
