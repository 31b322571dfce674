package browsertest

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// Only the servers' clocks tell this step from a sleep. A fix must also make them advance in TestSpeakerPageLeavesAfterALongSleepThatItsSessionSurvives.
func TestSpeakerPageStaysJoinedWhenItsClockIsSetForward(t *testing.T) {
	runInParallel(t)
	publisher := startBrowser(t).openPage(startDirectRelay(t).getSpeakerLink(), getDeviceScript(screenColor.String(), 1000))
	publisher.waitForText("#phase", "Not joined")
	publisher.click("#join")
	publisher.waitForText("#phase", "Live")
	publisher.execute(`const readClock = Date.now; Date.now = () => readClock() + 50_000; setTimeout(() => window.hasWaited = true, 2000)`)
	const hasLeft = `document.querySelector("#warnings").textContent.includes("this computer was asleep")`
	publisher.waitForTrue("window.hasWaited === true || " + hasLeft)
	bug := knownbug.ExpectFailure(t, "S12", "^the page has left the meeting as after a sleep")
	if getValue[bool](publisher, hasLeft) {
		bug.Errorf("the page has left the meeting as after a sleep, expected it to stay joined after a step of 50s")
		return
	}
	publisher.waitForText("#phase", "Live")
}
