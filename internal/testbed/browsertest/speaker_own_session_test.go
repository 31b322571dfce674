package browsertest

import "testing"

// The page never learns that its session has connected, and its DELETE never reaches the program.
const delayedSessionEventsScript = `
	Object.defineProperty(RTCPeerConnection.prototype, "connectionState", { get: () => "connecting" });
	const sendFetch = fetch, startTimer = setTimeout;
	window.fetch = (url, options) => (options?.method === "DELETE" ? new Promise(() => {}) : sendFetch(url, options));
	window.setTimeout = (action, delayMs) => (delayMs >= 10_000 ? 0 : startTimer(action, delayMs));`

func TestSpeakerPageDoesNotTakeItsOwnSessionForAnotherPublisher(t *testing.T) {
	runInParallel(t)
	relay, browser, deviceScript := startDirectRelay(t), startBrowser(t), getDeviceScript(screenColor.String(), 1000)
	checkCameraShownAsOff := func(studio *page, description string) {
		studio.waitForText("#phase", "Live")
		if actual := getValue[string](studio, `document.querySelector("#camera-off").ariaPressed`); actual != "true" {
			t.Errorf("%s, ariaPressed of Camera off is %q, expected true", description, actual)
		}
	}
	studio := browser.openPage(relay.getSpeakerLink(), deviceScript+delayedSessionEventsScript)
	studio.waitForText("#phase", "Not joined")
	studio.pressButton("#camera-off")
	studio.pressButton("#join")
	checkCameraShownAsOff(studio, "while only the program reports the connection")

	studio.execute(`dispatchEvent(new Event("pagehide"))`)
	checkCameraShownAsOff(browser.openPage(relay.getSpeakerLink(), deviceScript), "while the program reports the session of an unloaded page")
}
