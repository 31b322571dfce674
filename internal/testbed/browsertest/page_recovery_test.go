package browsertest

import (
	"fmt"
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

// recordConnections is a script that lists a page's peer connections in window.connections.
const recordConnections = `window.connections = [];
	window.RTCPeerConnection = class extends RTCPeerConnection { constructor(options) { super(options); connections.push(this); } }`

func TestOpenPageJoinsAndChangesSharingWithoutItsLinksServer(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	startClipSpeaker(t, cluster)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), `window.Worker = class extends Worker {
		constructor(url, options) {
			super(url, options);
			this.addEventListener("message", () => (window[url.includes("video") ? "videoWorker" : "coreWorker"] = this));
		}
	};
	window.AudioWorkletNode = class extends AudioWorkletNode { constructor(...values) { super(...values); window.hasMixer = true; } }`)
	viewer.waitForText("#join", "Join the meeting")
	viewer.waitForTrue("window.coreWorker && window.videoWorker && window.hasMixer")
	cluster.Processes[0].Kill()
	viewer.click("#join")
	viewer.waitForText("#source", "Receiving from a server in europe")
	for _, choice := range []string{"server-only", "unlimited"} {
		viewer.waitForTrue("probe.status.server_bytes > 200_000")
		viewer.execute(`window.hasRestarted = false;
			const earlierBytes = probe.status.server_bytes;
			coreWorker.addEventListener("message", ({data}) => (hasRestarted ||= data.status?.server_bytes < earlierBytes))`)
		viewer.selectSharing(choice)
		viewer.waitForTrue(`hasRestarted && probe.status.state === "joined"`)
		viewer.waitForSound()
	}
}

func TestDirectViewerSkipsAServerThatDropsPacketsAndReportsItsOutage(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	startClipSpeaker(t, cluster)
	// The page's random first server is the last one, whose requests never end.
	dropRequests := fmt.Sprintf(`Math.random = () => 0.9;
		const sendRequest = fetch;
		window.droppedURLs = [];
		window.fetch = (url, options) => {
			window.outageMs = Number(String(url).split("outage_ms=")[1] ?? window.outageMs);
			if (String(url).startsWith(%q)) return new Promise(() => droppedURLs.push(url));
			return sendRequest(url, String(url).endsWith("/api/ping") ? {} : options);
		};`, cluster.Deployment.GetServerURLs()[1]+"/")
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), withoutWebCodecs, dropRequests, recordConnections)
	viewer.click("#join")
	viewer.waitForSound()
	viewer.execute(`connections.at(-1).close(); connections.at(-1).dispatchEvent(new Event("connectionstatechange"))`)
	viewer.waitForTrue(`outageMs > 0 && connections.at(-1).connectionState === "connected"`)
	viewer.waitForSound()
	viewer.checkTrue(`droppedURLs.length > 0 && droppedURLs.every((url) => url.endsWith("/api/ping"))`)
}

func TestWHEPPageReplacesAnAudioBufferWithABacklog(t *testing.T) {
	runInParallel(t)
	// While hasBacklog is true, each sample appears to have waited 1 s longer. A new buffer's sample count begins at 0.
	const reportBacklog = `const {getStats} = RTCPeerConnection.prototype;
		window.sampleCount = 0;
		RTCPeerConnection.prototype.getStats = async function () {
			const report = new Map(await getStats.call(this));
			const streams = [...report.values()].filter(({type, kind}) => type === "inbound-rtp" && kind === "audio");
			const total = streams.reduce((sum, stream) => sum + stream.jitterBufferEmittedCount, 0);
			if (total < sampleCount) window.hasBacklog = false;
			sampleCount = total;
			if (window.hasBacklog) for (const stream of streams) stream.jitterBufferDelay += stream.jitterBufferEmittedCount;
			return report;
		};`
	relay := startDirectRelay(t)
	relay.playClips(t)
	viewer := startBrowser(t).openPage(relay.getAttendeeLink(), withoutWebCodecs, reportBacklog, recordConnections)
	viewer.waitForTrue("sampleCount > 144_000")
	viewer.execute("window.hasBacklog = true; window.expectedCount = connections.length")
	viewer.waitForTrue("!hasBacklog")
	viewer.waitForSound()
	viewer.checkTrue("connections.length === expectedCount")
}
