package browsertest

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestPagesOfARehearsalLinkSupplyEachOtherAndEnterItsReport(t *testing.T) {
	if !enterLAN(t) {
		return
	}
	cluster := startProducedCluster(t)
	testutil.CheckNoError(t, cluster.EnableRehearsals())
	link, browser := config.FormatLink(cluster.Deployment.Regions[0].Servers[0].URL, cluster.Agent.RehearsalToken), startBrowser(t)
	first := browser.openPage(link)
	first.waitForText("#state", "No rehearsal is running")
	console := browser.openPage(convertToConsoleLink(issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})))
	console.pressButton("#rehearse")
	console.pressButton("#confirm")
	console.waitForText("#speakers", "Synthetic speaker 5")

	first.execute("location.reload()") // Its next request for admission is up to 38 s away.
	first.waitForText("#detail", "received from colleagues")
	second := browser.openPage(link)
	waitUntil(t, func() error { // The tracker may make either page the supplier.
		for _, candidate := range []*page{first, second} {
			if isSupplied, _ := evaluate[bool](candidate, `parseInt(document.querySelector("#detail").textContent) >= 50`); isSupplied {
				return nil
			}
		}
		return errors.New("neither page has received 50% from colleagues, expected one")
	})
	second.saveScreenshot("rehearsal-page")

	console.waitForTrue(`/Audience\s+2\s.*Audio on time\s+\d/s.test(document.querySelector("#tiles").innerText)`)
	console.pressButton("#stop-rehearsal")
	console.waitForText("#phase", "Not live yet")
	console.waitForText("#tiles", "3 of 3 disks healthy")
	console.pressButton("#reports")
	console.waitForText("#attendee-count", "Showing 2 of 2")
	console.waitForText("#reasons", "Shared")

	console.waitForText("#attendees", "agents")
	operatorLink := issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	if output, err := exec.CommandContext(t.Context(), getProgram(t), "erase", "agents", operatorLink).CombinedOutput(); err != nil {
		t.Fatalf("erase failed with %v, expected success: %s", err, output)
	}
	console.execute("location.reload()")
	console.waitForTrue(`((text) => text.match(/erased-/g)?.length >= 2 && !text.includes("agents"))(document.querySelector("#attendees").innerText)`)
}

func TestRehearsalPageFollowsTheStoredSharingChoice(t *testing.T) {
	runInParallel(t)
	// The attendee's token stands in for an admission, so the page attends the running meeting.
	const admitToMeeting = `const sendRequest = fetch, {postMessage} = Worker.prototype;
		window.fetch = async (url, options) => url === "/api/rehearsal/join"
			? Response.json({meeting: "rehearsal", token: options.headers.Authorization.split(" ")[1], remaining_seconds: 600})
			: sendRequest(url, options);
		Worker.prototype.postMessage = function (start, transfer) {
			window.sharing = [Boolean(start.linkPort), start.uploadLimit].join();
			postMessage.call(this, start, transfer);
		};`
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	browser, link := startBrowser(t), issueLink(t, cluster, viewerClaims)
	lobby := browser.openPage(link)
	lobby.selectSharing("server-only")
	rehearsal := browser.openPage(strings.Replace(link, "/#", config.RehearsalPagePath+"#", 1), admitToMeeting)
	rehearsal.waitForTrue(`window.sharing === "false,-1"`)
	// A server without a common domain has neither the cookie nor the storage, and only its own copy of the choice.
	lobby.execute(`const {getJSON, sleep} = await import("/assets/api.js"); while (!(await getJSON("/api/meeting")).is_server_only) await sleep(50)`)
	rehearsal.execute(`window.sharing = ""; localStorage.clear(); document.cookie = "meshrelay_sharing=; Max-Age=0"; location.reload()`)
	rehearsal.waitForTrue(`window.sharing === "false,-1"`)
	lobby.selectSharing("off")
	rehearsal.waitForTrue(`window.sharing === "true,-1"`)
	lobby.selectSharing("2Mbps")
	rehearsal.waitForTrue(`window.sharing === "true,2000000"`)
}
