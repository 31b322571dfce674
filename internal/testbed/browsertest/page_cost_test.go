package browsertest

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestLinkThatWasOpenedEarlyJoinsWithoutADownload(t *testing.T) {
	runInParallel(t)
	var isOpen atomic.Bool
	var downloadedPaths sync.Map
	cluster := startClusterBehindProxy(t, func(upstreamURL string) string {
		return startModifyingProxy(t, upstreamURL, func(response *http.Response) {
			switch path := response.Request.URL.Path; {
			case !isOpen.Load() && path == "/api/meeting":
				response.StatusCode, response.Header = http.StatusConflict, http.Header{"Retry-After": {"1"}}
				_ = response.Body.Close()
				response.Body = io.NopCloser(strings.NewReader(`{"meeting_title": "Q3"}`))
			case isOpen.Load() && (strings.HasPrefix(path, "/assets/") || strings.HasPrefix(path, "/module/")):
				downloadedPaths.Store(path, true)
			}
		})
	})
	expected, browser, link := startClipSpeaker(t, cluster), startBrowser(t), issueLink(t, cluster, viewerClaims)
	early := browser.openPage(link)
	early.waitForText("#slate", "Q3")
	// A file is listed once its body has arrived.
	early.waitForTrue(`(async () => {
		const {page_files: paths} = await (await fetch("/api/options")).json();
		window.hasAllFiles = paths.every((path) => performance.getEntriesByName(location.origin + path).length > 0);
	})() && window.hasAllFiles`)
	early.closePage()

	isOpen.Store(true)
	viewer := browser.openPage(link)
	viewer.click("#join")
	viewer.waitForPicture("#stage", expected)
	viewer.waitForSound()
	viewer.checkTrue("!" + hasRequestedWHEP)
	for path := range downloadedPaths.Range {
		t.Errorf("the join requested %s from the server, expected it in the browser's cache", path)
	}
}

func TestHiddenPageDecodesNoVideoAndShowsTheCurrentSlideWhenVisible(t *testing.T) {
	runInParallel(t)
	const countDecodes = `const {decode} = VideoDecoder.prototype, channel = new BroadcastChannel("decoded");
		VideoDecoder.prototype.decode = function (chunk) { channel.postMessage(0); decode.call(this, chunk); };`
	cluster := startClusterBehindProxy(t, func(upstreamURL string) string { return startWorkerProxy(t, upstreamURL, countDecodes) })
	agent, link, err := cluster.StartSpeaker(t.Context(), "Slides", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	sendSlide := startSlidePublisher(t, link)
	sendSlide(0, 0)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims),
		`window.decodeCount = 0; (window.channel = new BroadcastChannel("decoded")).onmessage = () => decodeCount++`)
	viewer.click("#join")
	slide := picture{name: "Slides", width: clipMainWidth, color: clipColors[0], isStill: true}
	viewer.waitForPicture("#stage", slide)
	viewer.waitForTrue("decodeCount > 0")

	viewer.minimizeWindow()
	time.Sleep(time.Second) // The worker learns of it, and its last messages arrive.
	viewer.execute("decodeCount = 0")
	sendSlide(1, 0)
	time.Sleep(2 * time.Second)
	viewer.waitForSound()
	if count := getValue[int](viewer, "decodeCount"); count != 0 {
		t.Errorf("the hidden page decoded %d frames, expected 0", count)
	}

	viewer.setWindowState(cdpbrowser.WindowStateNormal)
	slide.color = clipColors[1]
	viewer.waitForPicture("#stage", slide)
}
