package browsertest

import (
	"fmt"
	"net/http"
	"testing"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestGuestStaysOnTheOriginOfTheirLink(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	settings := eventtext.SettingsRequest{AcceptsQuestions: true}
	testutil.CheckNoError(t, newProducerClient(t, cluster).Call(t.Context(), http.MethodPost, "console/audience", settings, &settings))
	producer, ann := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims))), browser.openPage(issueLink(t, cluster, askerClaims))
	ann.click("#join")
	ann.askQuestion("May I?", false)
	origin := getValue[string](ann, "location.origin")
	// Only the other server gets the acceptance.
	ann.execute(`const realFetch = fetch;
		window.fetch = (url, options) => String(url).startsWith(location.origin + "/api/audience/replies") ? Promise.reject(new TypeError("refused")) : realFetch(url, options)`)
	producer.pressLabeledButton("Invite on air: May I?")
	ann.waitForText("#invitation", "invites you")
	ann.pressButton("#accept-invitation")
	ann.waitForText("#explanation", "off air")
	producer.pressLabeledButton("Return to the audience: Ann")
	ann.waitForText("#slate-title", "Waiting for a speaker")
	ann.checkTrue(fmt.Sprintf("location.origin === %q", origin))
}

func TestGuestStaysOnTheOriginOfALinkWhoseServerIsDown(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3}), startBrowser(t)
	settings := eventtext.SettingsRequest{AcceptsQuestions: true}
	testutil.CheckNoError(t, newProducerClient(t, cluster).Call(t.Context(), http.MethodPost, "console/audience", settings, &settings))
	producer, ann := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims))), browser.openPage(issueLink(t, cluster, askerClaims))
	ann.click("#join")
	ann.askQuestion("May I?", false)
	ann.execute("await navigator.serviceWorker.ready")
	origin := getValue[string](ann, "location.origin")
	producer.pressLabeledButton("Invite on air: May I?")
	ann.waitForText("#invitation", "invites you")
	cluster.Processes[0].Kill()
	ann.pressButton("#accept-invitation")
	ann.waitForText("#explanation", "off air")
	ann.checkTrue(fmt.Sprintf("location.origin === %q", origin))
}
