package browsertest

import (
	"bytes"
	"image/png"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/makiuchi-d/gozxing"
	"github.com/makiuchi-d/gozxing/qrcode"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// scanQRCode returns the text of the QR code in a screenshot of the page.
func (page *page) scanQRCode() string {
	page.t.Helper()
	screenshot, err := chromedp.Run(page.ctx, chromedp.CaptureScreenshot())
	testutil.CheckNoError(page.t, err)
	decoded, err := png.Decode(bytes.NewReader(screenshot))
	testutil.CheckNoError(page.t, err)
	bitmap, err := gozxing.NewBinaryBitmapFromImage(decoded)
	testutil.CheckNoError(page.t, err)
	result, err := qrcode.NewQRCodeReader().Decode(bitmap, map[gozxing.DecodeHintType]any{gozxing.DecodeHintType_TRY_HARDER: true})
	testutil.CheckNoError(page.t, err)
	return result.GetText()
}

func TestRoomDisplayShowsOnlyPictureCaptionsAndCodeAndRecoversByItself(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: enableSignIn(t)})
	producer := newProducerClient(t, cluster)
	var reply struct{ ID string }
	callAPI := func(method, path string, body any) {
		t.Helper()
		waitUntil(t, func() error { return producer.Call(t.Context(), method, path, body, &reply) }) // A server that has stalled asks for a repetition.
	}
	callAPI(http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	callAPI(http.MethodPost, "console/polls", eventtext.PollRequest{Text: "Which floor?", Options: []string{"1", "2"}, Nonce: "0123456789abcdef"})
	callAPI(http.MethodPatch, "console/polls", map[string]any{"id": reply.ID, "state": "open"})

	// The first load is refused for good, as by a server that has not learned of the link's key yet.
	room := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims)+"&display=room&qr", `const send = fetch;
		window.fetch = (url, options) => {
			if (url !== "/api/meeting" || localStorage.wasRefused) return send(url, options);
			localStorage.wasRefused = true;
			return Promise.resolve(Response.json({detail: "token signature is invalid"}, {status: 401}));
		}`)
	room.run(chromedp.EmulateViewport(1280, 720))
	room.waitForText("#slate", "Waiting for a speaker")
	room.checkTrue("localStorage.wasRefused")
	if actual, expected := room.scanQRCode(), cluster.Deployment.GetServerURLs()[0]+"/sign-in?meeting=all-hands"; actual != expected {
		t.Errorf("the QR code is %q, expected %q", actual, expected)
	}

	room.run(chromedp.EmulateViewport(640, 360))
	expected := startClipSpeaker(t, cluster)
	room.waitForPicture("#stage", expected)
	room.waitForSound()
	callAPI(http.MethodPost, "captions", eventtext.CaptionRequest{Language: "de", Text: "Guten Morgen", DurationMs: 30_000})
	room.waitForText("#captions", "Guten Morgen")
	room.checkTrue(`![...document.querySelectorAll("button, a, input, select, textarea, summary")].some((element) => element.checkVisibility())`)
	room.checkTrue(`!document.body.innerText.includes("Which floor?") && document.documentElement.scrollHeight <= innerHeight`)
	room.checkNoOverlap("#stage", "#sign-in-code")
	room.saveScreenshot("room")
	room.run(chromedp.KeyEvent("f"))
	room.waitForTrue("document.fullscreenElement")

	cluster.Processes[0].Kill()
	room.waitForText("#slate", "Reconnecting")
	testutil.CheckNoError(t, cluster.StartProcesses(t.Context()))
	room.waitForPicture("#stage", expected)
	room.waitForSound()
	room.checkTrue("document.fullscreenElement")
}
