package browsertest

import "testing"

func TestConsoleShowsWhatACommandStillLacks(t *testing.T) {
	runInParallel(t)
	cluster := startProducedCluster(t)
	page := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	page.waitForText("#tiles", "3 of 3 disks healthy")
	page.submitText("search-text", "Eve.Adams@Example.com")
	page.pressLabeledButton("Block Eve.Adams@Example.com")
	page.waitForText("#confirmation", "Nobody is connected as")
	page.pressButton("#confirm")
	page.waitForText("#participants", "Blocked")
	page.waitForTrue(`/blocked links for “eve.adams@example.com”; nobody was found connected with one$/.test(document.querySelector("#log").innerText.trim())`)

	cluster.Processes[2].Kill()
	page.submitText("banner-text", "Welcome")
	page.waitForText("#pending", "1 command is pending. Not confirmed by europe-3")
	page.waitForText("#log", "“Welcome” (pending)")

	cluster.Processes[1].Kill()
	page.waitForText("#alerts", "Server europe-2 does not answer")
	page.pressButton("#go-live")
	page.pressButton("#confirm")
	page.waitForText("#action-error", "enough reachable servers")
	page.pressButton("#clear-banner")
	page.waitForText("#pending", "Not yet stored in europe")
	page.waitForText("#phase", "Not live yet")
}
