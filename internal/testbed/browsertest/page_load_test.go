package browsertest

import (
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

func TestAttendeePageFinishesLoadingWithNobodyOnAir(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	// One image after another keeps the document loading, as a slow link does, until the page has created its player.
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), `const Generator = MediaStreamTrackGenerator;
		window.MediaStreamTrackGenerator = function (options) {
			window.stateAtPlayer = document.readyState;
			return new Generator(options);
		};
		const loadImage = () => {
			if (window.stateAtPlayer) return;
			Object.assign(new Image(), {onload: loadImage, onerror: loadImage, src: "/api/events/probe?" + Math.random()});
		};
		loadImage();
		loadImage()`)
	viewer.waitForTrue(`window.stateAtPlayer && document.readyState === "complete"`)
	viewer.checkTrue(`stateAtPlayer === "interactive"`)
}

func TestWHEPPageFinishesLoadingWithNobodyOnAir(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	// A frame whose document is open keeps the page loading until it has created its player.
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), withoutWebCodecs, `if (window === top) addEventListener("DOMContentLoaded", () => {
			const {contentDocument} = document.body.appendChild(Object.assign(document.createElement("iframe"), {hidden: true}));
			contentDocument.open();
			new MutationObserver(() => {
				if (window.stateAtPlayer || !document.querySelector("audio")) return;
				window.stateAtPlayer = document.readyState;
				contentDocument.close();
			}).observe(document.body, {childList: true});
		})`)
	viewer.click("#join")
	viewer.waitForText("#phase", "Live")
	viewer.waitForTrue(`document.readyState === "complete"`)
	viewer.checkTrue(`stateAtPlayer === "interactive"`)
}

func TestSpeakerPageSaysWhyItIsStillLoading(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	browser, link := startBrowser(t), issueLink(t, cluster, cluster.AddSpeaker("Ann", 0))
	browser.openPage(strings.Replace(link, "/#", "/speaker#", 1), "window.fetch = () => new Promise(() => {})").waitForText("#loading", "slow or does not answer")
	// The servers stop answering once the page has its meeting.
	speaker := browser.openPage(link, `const sendRequest = fetch;
		window.fetch = (url, options) => window.areServersUp || String(url).endsWith("/api/meeting") ? sendRequest(url, options) : Promise.reject(new TypeError("Failed to fetch"))`)
	speaker.waitForText("#loading", "The servers do not answer")
	speaker.execute("areServersUp = true")
	speaker.waitForText("#join", "Join the meeting")
}
