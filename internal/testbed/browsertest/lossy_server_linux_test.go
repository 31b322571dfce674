package browsertest

import (
	"fmt"
	"os/exec"
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// recordSessions is a script that lists the URL and the media port of each WHEP answer in window.sessions.
const recordSessions = `
	window.sessions = [];
	const {text} = Response.prototype;
	Response.prototype.text = async function () {
		const body = await text.call(this);
		const port = body.match(/ udp \d+ \S+ (\d+) typ host/)?.[1];
		if (port) sessions.push({url: this.url, port});
		return body;
	};`

// startViewerOfLossyServer returns a direct viewer whose server, the second of serverURLs, has begun to lose 20% of its media packets.
func startViewerOfLossyServer(t *testing.T, script string) (viewer *page, serverURLs []string, expected picture) {
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	expected, serverURLs = startClipSpeaker(t, cluster), cluster.Deployment.GetServerURLs()
	viewer = startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), withoutWebCodecs, recordSessions+script)
	viewer.click("#join")
	viewer.waitForPicture("#stage", expected)
	viewer.execute("window.lossySession = sessions.at(-1); sessions.length = 0")
	if getValue[bool](viewer, fmt.Sprintf("lossySession.url.startsWith(%q)", serverURLs[0]+"/")) {
		serverURLs[0], serverURLs[1] = serverURLs[1], serverURLs[0]
	}
	rules := fmt.Sprintf(`add table inet loss; add chain inet loss input { type filter hook input priority 0; };
		add rule inet loss input meta l4proto { tcp, udp } th sport %s numgen random mod 10 < 2 drop`, getValue[string](viewer, "lossySession.port"))
	if output, err := exec.Command(testutil.FindProgram(t, "nft"), rules).CombinedOutput(); err != nil {
		t.Fatalf("nft: %v: %s", err, output)
	}
	return viewer, serverURLs, expected
}

func TestDirectViewerLeavesAServerThatLosesItsPackets(t *testing.T) {
	t.Parallel()
	if !enterLAN(t) {
		return
	}
	viewer, serverURLs, expected := startViewerOfLossyServer(t, "")
	viewer.waitForTrue(fmt.Sprintf("sessions.at(-1)?.url.startsWith(%q)", serverURLs[0]+"/"))
	viewer.waitForPicture("#stage", expected)
}

func TestDirectViewerReturnsToALossyServerIfTheOtherRefusesIt(t *testing.T) {
	t.Parallel()
	if !enterLAN(t) {
		return
	}
	viewer, _, _ := startViewerOfLossyServer(t, `
		const realFetch = fetch;
		window.fetch = async (url, options) => {
			const {origin, pathname} = new URL(url, location.href);
			if (!window.lossySession || pathname !== "/whep" || origin === new URL(lossySession.url).origin) return realFetch(url, options);
			window.refusedSessionCount ??= sessions.length;
			return new Response("{}", {status: 503});
		};`)
	viewer.waitForTrue("sessions.length > window.refusedSessionCount")
}

func TestDirectViewerOnTCPLeavesAServerThatLosesItsPackets(t *testing.T) {
	t.Parallel()
	if !enterLAN(t) {
		return
	}
	viewer, serverURLs, _ := startViewerOfLossyServer(t, `
		const recordText = Response.prototype.text;
		Response.prototype.text = async function () {
			return (await recordText.call(this)).replace(/^a=candidate.* udp .*\r\n/gm, "");
		};`)
	viewer.waitForTrue(fmt.Sprintf("sessions.at(-1)?.url.startsWith(%q)", serverURLs[0]+"/"))
}
