package browsertest

import (
	"fmt"
	"testing"
)

// checkScriptResult runs body as an async function in the page at link, and checks that it returns expected.
func checkScriptResult(t *testing.T, link, body, expected string) {
	t.Helper()
	page := startBrowser(t).openPage(link)
	page.execute(fmt.Sprintf(`void (async () => { %s })().catch(String).then((result) => (window.scriptResult = result))`, body))
	page.waitForTrue(`"scriptResult" in window`)
	page.execute(fmt.Sprintf(`if (scriptResult !== %q) throw new Error("scriptResult is " + scriptResult + ", expected " + %[1]q)`, expected))
}

func TestSpeakerPageSaysNotJoinedOnlyWithoutASessionOrAJoin(t *testing.T) {
	runInParallel(t)
	checkScriptResult(t, startDirectRelay(t).getSpeakerLink(), `
		const {renderState} = await import("/assets/speaker_view.js");
		return [["session", false], ["", true], ["", false]].map(([sessionID, isJoined]) => {
			renderState({state: "connected", view: {phase: "live"}, session_id: sessionID, is_publishing: false}, true, isJoined, []);
			return document.querySelector("#phase").textContent;
		}).join();`, "Joining,Joining,Not joined")
}

func TestErrorStatusOfAReverseProxyIsNoAnswerToAPing(t *testing.T) {
	runInParallel(t)
	checkScriptResult(t, startDirectRelay(t).getSpeakerLink(), `
		const {findAnsweringServer} = await import("/assets/regions.js");
		const sendRequest = fetch, statuses = {"/stopped/api/ping": 502, "/running/api/ping": 204};
		window.fetch = async (url, options) => (statuses[url] ? new Response(null, {status: statuses[url]}) : sendRequest(url, options));
		return findAnsweringServer(["/stopped", "/running"]);`, "/running")
}
