package browsertest

import (
	"fmt"
	"testing"

	"example.com/meshrelay/internal/protocol/auth"
)

// postAction sends the JavaScript object action with the page's token, as a second console would.
func (page *page) postAction(action string) {
	page.t.Helper()
	page.execute(fmt.Sprintf(`const script = document.querySelector("script[src$='console.js']");
		await (await import(new URL("console_api.js", script.src))).callServer("POST", "actions", %s)`, action))
}

func TestConsoleRefusesAConfirmationOfAnEarlierState(t *testing.T) {
	runInParallel(t)
	cluster := startProducedCluster(t)
	startClipSpeaker(t, cluster)
	producer := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	producer.waitForText("#tiles", "3 of 3 disks healthy")
	producer.waitForText("#speakers", "Speaker A")
	producer.pressButton("#go-live")
	producer.waitForText("#confirmation", "Nobody is on stage yet")
	producer.postAction(`{kind: "move_on_stage", speaker: 1}`)
	producer.waitForTrue(`document.querySelector("[aria-label='Move backstage: Speaker A']") !== null`)
	producer.confirmDialog()
	producer.waitForText("#action-error", "another speaker has come on stage")

	operator := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, auth.Claims{Subject: "olga", Role: auth.Operator})))
	operator.pressLabeledButton("End all-hands")
	operator.waitForText("#confirmation", "End all-hands?")
	producer.postAction(`{kind: "go_live"}`)
	operator.waitForText("#phase", "Live")
	operator.confirmDialog()
	operator.waitForText("#action-error", "has changed since the prompt")
}
