package browsertest

import (
	"fmt"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// Only this page cannot reach its servers, so none of them and none of the fallback region starts its return.
func TestDirectViewerReturnsFromTheFallbackRegion(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"west", "east"}, ServersPerRegion: 2, FallbackRegions: []string{"west=east"}})
	expected, serverURLs := startClipSpeaker(t, cluster), cluster.Deployment.GetServerURLs()
	token, err := cluster.IssueToken(auth.Claims{Subject: "viewer", Role: auth.Attendee, Region: "west"})
	testutil.CheckNoError(t, err)
	blockHomeServers := fmt.Sprintf(`
		window.isHomeBlocked = true;
		window.isHomeURL = (url) => %q.split(" ").includes(new URL(url, location.href).origin);
		const fetchFromServer = window.fetch;
		window.fetch = (url, options) => isHomeBlocked && isHomeURL(url) ? Promise.reject(new TypeError("Failed to fetch")) : fetchFromServer(url, options);`,
		strings.Join(serverURLs[:2], " "))
	viewer := startBrowser(t).openPage(config.FormatLink(serverURLs[2], token), withoutWebCodecs, recordSessions+blockHomeServers)
	viewer.click("#join")
	viewer.waitForPicture("#stage", expected)
	viewer.checkTrue("!isHomeURL(sessions.at(-1).url)")
	viewer.execute("isHomeBlocked = false")
	viewer.waitForTrue("isHomeURL(sessions.at(-1).url)")
	viewer.waitForPicture("#stage", expected)
}
