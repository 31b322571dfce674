package browsertest

import (
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// A link that everybody shares names no person, and a server without a common domain has neither the cookie nor the storage.
func TestSharedRehearsalLinkOfAnotherDomainKeepsTheChoiceOfServersOnly(t *testing.T) {
	runInParallel(t)
	const admitToMeeting = `localStorage.clear(); document.cookie = "meshrelay_sharing=; Max-Age=0";
		const sendRequest = fetch;
		window.fetch = async (url, options) => url === "/api/rehearsal/join"
			? Response.json({meeting: "rehearsal", token: options.headers.Authorization.split(" ")[1], remaining_seconds: 600})
			: sendRequest(url, options);
		Worker.prototype.postMessage = (start) => { window.allowsPeers = Boolean(start.linkPort); };`
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	browser := startBrowser(t)
	lobby := browser.openPage(issueLink(t, cluster, viewerClaims))
	lobby.selectSharing("server-only")
	lobby.execute(`const {getJSON, sleep} = await import("/assets/api.js"); while (!(await getJSON("/api/meeting")).is_server_only) await sleep(50)`)
	link := issueLink(t, cluster, auth.Claims{Subject: "staff", Role: auth.Attendee})
	rehearsal := browser.openPage(strings.Replace(link, "/#", config.RehearsalPagePath+"#", 1), admitToMeeting)
	rehearsal.waitForTrue(`"allowsPeers" in window`)
	allowsPeers, err := evaluate[bool](rehearsal, `window.allowsPeers`)
	testutil.CheckNoError(t, err)
	if bug := knownbug.ExpectFailure(t, "J-11", "allows peers"); allowsPeers {
		bug.Error("the rehearsal page allows peers, expected servers only")
	}
}
