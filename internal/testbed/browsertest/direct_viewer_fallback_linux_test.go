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

// interceptAnswers lists the page's connections. While isMediaBlocked is true, the answers of its own servers name no candidate.
const interceptAnswers = `
	window.connections = [];
	window.isMediaBlocked = false;
	window.listOpenConnections = (isHome) => connections.filter((other) => other.isHome === isHome && other.connectionState !== "closed");
	const {setRemoteDescription} = RTCPeerConnection.prototype;
	RTCPeerConnection.prototype.setRemoteDescription = function ({type, sdp}) {
		this.isHome = isHomeURL(sessions.at(-1).url);
		connections.push(this);
		return setRemoteDescription.call(this, {type, sdp: isMediaBlocked && this.isHome ? sdp.replace(/^a=candidate:.*\r\n/gm, "") : sdp});
	};`

// startViewerInFallbackRegion returns a page that plays, and whose requests to its own servers fail while isHomeBlocked is true.
func startViewerInFallbackRegion(t *testing.T) (viewer *page, expected picture) {
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"west", "east"}, ServersPerRegion: 2, FallbackRegions: []string{"west=east"}})
	expected = startClipSpeaker(t, cluster)
	serverURLs := cluster.Deployment.GetServerURLs()
	token, err := cluster.IssueToken(auth.Claims{Subject: "viewer", Role: auth.Attendee, Region: "west"})
	testutil.CheckNoError(t, err)
	blockHomeServers := fmt.Sprintf(`
		window.isHomeBlocked = true;
		window.isHomeURL = (url) => %q.split(" ").includes(new URL(url, location.href).origin);
		const fetchFromServer = window.fetch;
		window.fetch = (url, options) => isHomeBlocked && isHomeURL(url) ? Promise.reject(new TypeError("Failed to fetch")) : fetchFromServer(url, options);`,
		strings.Join(serverURLs[:2], " "))
	viewer = startBrowser(t).openPage(config.FormatLink(serverURLs[2], token), withoutWebCodecs, recordSessions+blockHomeServers+interceptAnswers)
	viewer.click("#join")
	viewer.waitForPicture("#stage", expected)
	viewer.checkTrue("!isHomeURL(sessions.at(-1).url)")
	return viewer, expected
}

// Only this page cannot reach its servers, so none of them and none of the fallback region starts its return.
func TestDirectViewerReturnsFromTheFallbackRegion(t *testing.T) {
	runInParallel(t)
	viewer, expected := startViewerInFallbackRegion(t)
	viewer.execute("isHomeBlocked = false")
	viewer.waitForTrue("listOpenConnections(false).length === 0 && listOpenConnections(true)[0]?.connectionState === 'connected'")
	viewer.waitForPicture("#stage", expected)
}

func TestDirectViewerKeepsItsSessionWhileItsOwnServersAnswerOnlyByHTTP(t *testing.T) {
	runInParallel(t)
	viewer, expected := startViewerInFallbackRegion(t)
	viewer.execute("isHomeBlocked = false, isMediaBlocked = true")
	// The fallback region may itself renew the session once, when its guest cells go on standby 20 s after the start.
	viewer.waitForTrue("listOpenConnections(true).length > 0 && listOpenConnections(false)[0]?.connectionState === 'connected'")
	viewer.waitForTrue("listOpenConnections(true).length === 0 && listOpenConnections(false)[0]?.connectionState === 'connected'")
	viewer.waitForPicture("#stage", expected)
}
