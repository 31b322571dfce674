package browsertest

import (
	"net/http"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestPageWithBlockedCookiesPlaysAndReloads(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	startClipSpeaker(t, cluster)
	profileDirectory := filepath.Join(t.ArtifactDir(), "chromium", "Default")
	testutil.CheckNoError(t, os.MkdirAll(profileDirectory, 0o700))
	preferences := `{"profile": {"default_content_setting_values": {"cookies": 2}}}`
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(profileDirectory, "Preferences"), []byte(preferences), 0o600))
	browser := startBrowser(t, chromedp.UserDataDir(filepath.Dir(profileDirectory)))
	t.Cleanup(func() { _ = chromedp.Cancel(browser.ctx) }) // The children of a killed browser would write to the directory during its removal.
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.checkTrue(`await Promise.try(() => sessionStorage).then(() => false, ({name}) => name === "SecurityError")`)
	viewer.click("#join")
	viewer.waitForSound()
	viewer.selectSharing("off")
	viewer.run(reloadDocument())
	viewer.waitForSound()
	viewer.checkTrue(`location.hash === "" && document.querySelector("#upload-limit").value === "off"`)
}

func TestModuleWithAnotherContentTypeIsDownloadedOnce(t *testing.T) {
	runInParallel(t)
	var downloadCount atomic.Int32
	cluster := startClusterBehindProxy(t, func(upstreamURL string) string {
		return startModifyingProxy(t, upstreamURL, func(response *http.Response) {
			if path.Base(response.Request.URL.Path) == "peer.wasm" {
				downloadCount.Add(1)
				response.Header.Set("Content-Type", "application/octet-stream")
				response.Header.Set("Cache-Control", "no-store")
			}
		})
	})
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	viewer.waitForTrue(`probe.status?.state === "joined"`)
	if count := downloadCount.Load(); count != 1 {
		t.Errorf("the page downloaded the module %d times, expected 1", count)
	}
}

// A live track excludes a page from the cache, so this one draws on canvases.
func TestPageJoinsAgainAfterTheBackForwardCache(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	expected := startClipSpeaker(t, cluster)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), "delete window.MediaStreamTrackGenerator")
	viewer.click("#join")
	viewer.waitForTrue(`probe.status?.state === "joined"`)
	// Whether Chromium caches a page depends on its free memory, so the test sends the two events itself.
	viewer.execute(`dispatchEvent(new PageTransitionEvent("pagehide", {persisted: true}))`)
	viewer.waitForTrue(`probe.status.state === "left"`)
	viewer.execute(`setTimeout(() => dispatchEvent(new PageTransitionEvent("pageshow", {persisted: true})))`)
	viewer.waitForTrue(`probe.status?.state === "joined"`)
	viewer.waitForSound()
	viewer.waitForPicture("#stage", expected)
}
