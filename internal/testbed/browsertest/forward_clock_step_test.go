package browsertest

import (
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

// Only the clock of the agent or the server tells this step from a sleep.
func TestSpeakerPageStaysJoinedWhenItsClockIsSetForward(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	for _, link := range []string{startDirectRelay(t).getSpeakerLink(), issueLink(t, cluster, annClaims)} {
		publisher := browser.openPage(link, getDeviceScript(screenColor.String(), 1000))
		publisher.waitForText("#phase", "Not joined")
		publisher.click("#join")
		publisher.waitForText("#phase", "Live")
		publisher.pressButton("#share")
		publisher.waitForText("#preview-stage", "Your screen")
		publisher.execute(`const readClock = Date.now; Date.now = () => readClock() + 50_000; setTimeout(() => window.hasWaited = true, 2000)`)
		const hasLeft = `document.querySelector("#warnings").textContent.includes("this computer was asleep")`
		publisher.waitForTrue("window.hasWaited === true || " + hasLeft)
		if getValue[bool](publisher, hasLeft) {
			t.Fatal("the page has left the meeting as after a sleep, expected it to stay joined after a step of 50s")
		}
		publisher.waitForText("#phase", "Live")
		publisher.waitForText("#preview-stage", "Your screen")
		publisher.closePage()
	}
}
