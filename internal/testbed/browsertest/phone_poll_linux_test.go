package browsertest

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestPhoneFitsItsControlsAndAnswersPollInFullScreen(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	producer := newProducerClient(t, cluster)
	var reply struct{ ID string }
	callAPI := func(method, path string, body any) {
		t.Helper()
		testutil.CheckNoError(t, producer.Call(t.Context(), method, path, body, &reply))
	}
	callAPI(http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	callAPI(http.MethodPost, "console/polls", map[string]any{"text": "Which floor?", "options": []string{"1", "2", "3", "4", "5", "6", "7", "8"}, "nonce": "0123456789abcdef"})
	callAPI(http.MethodPatch, "console/polls", map[string]any{"id": reply.ID, "state": "open"})
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	viewer.waitForText("#polls", "Which floor?")
	callAPI(http.MethodPost, "captions", map[string]any{"language": "pt-BR", "text": "Bom dia"})
	viewer.waitForText("#caption-language", "Brasil")

	viewer.run(chromedp.EmulateViewport(667, 375))
	viewer.waitForTrue(`innerWidth === 667 && document.documentElement.scrollWidth <= 667 && document.querySelector("#upload-limit").offsetWidth >= 100`)

	viewer.run(chromedp.EmulateViewport(375, 667))
	viewer.pressButton("#fullscreen")
	viewer.waitForTrue(`document.fullscreenElement && innerWidth === 375`)
	viewer.checkTrue(`document.querySelector("#stage").getBoundingClientRect().bottom <= document.querySelector("#audience").getBoundingClientRect().top`)
	viewer.click("#polls button:last-child")
	viewer.waitForText("#polls", "“8” is counted")
	viewer.click("#close-audience")
	viewer.waitForTrue(`document.fullscreenElement && !document.querySelector("#audience").checkVisibility()`)
}
