package browsertest

import (
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

// Chromium resamples a shared tab's sound after a stall of a page that has an output device open.
func TestCaptureHasNoOutputDeviceWhileItSharesATabsSound(t *testing.T) {
	runInParallel(t)
	const findCaptureContext = `const createSource = AudioContext.prototype.createMediaStreamSource;
		AudioContext.prototype.createMediaStreamSource = function (stream) { return createSource.call(window.captureContext = this, stream); };`
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	presenter := browser.openPage(issueLink(t, cluster, cluster.AddSpeaker("Ann", 0)), getDeviceScript(annCamera.color.String(), 0), tabSoundScript, findCaptureContext)
	presenter.click("#join")
	for _, hasExpectedSink := range []string{`captureContext.sinkId.type === "none"`, `captureContext.sinkId === ""`} {
		presenter.click("#share")
		presenter.waitForTrue(hasExpectedSink)
		presenter.execute(`window.switchTime = captureContext.currentTime`)
		presenter.waitForTrue(`captureContext.currentTime > switchTime + 1`) // It also outlasts the guard against double clicks.
	}
}
