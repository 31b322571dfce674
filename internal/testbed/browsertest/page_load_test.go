package browsertest

import (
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
