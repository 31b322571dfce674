package browsertest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const hasRequestedWHEP = `performance.getEntriesByType("resource").some(({name}) => name.endsWith("/whep"))`

var viewerClaims = auth.Claims{Subject: "viewer", Role: auth.Attendee}

func submitAction(t *testing.T, client console.Client, action control.Action) {
	t.Helper()
	waitUntil(t, func() error { return client.Call(t.Context(), http.MethodPost, "console/actions", action, &struct{}{}) })
}

func (page *page) checkTrue(expression string) {
	page.t.Helper()
	if !getValue[bool](page, "(async () => Boolean("+expression+"))()") {
		page.t.Errorf("%s is false, expected true", expression)
	}
}

// minimizeWindow hides the page.
func (page *page) minimizeWindow() {
	page.t.Helper()
	_, err := chromedp.Call(page.ctx, emulation.SetFocusEmulationEnabled, emulation.SetFocusEmulationEnabledParams{})
	testutil.CheckNoError(page.t, err)
	page.setWindowState(cdpbrowser.WindowStateMinimized)
	page.waitForTrue("document.hidden")
}

func (page *page) setWindowState(state cdpbrowser.WindowState) {
	page.t.Helper()
	window, err := chromedp.Call(page.ctx, cdpbrowser.GetWindowForTarget, cdpbrowser.GetWindowForTargetParams{})
	testutil.CheckNoError(page.t, err)
	bounds := &cdpbrowser.Bounds{WindowState: state}
	_, err = chromedp.Call(page.ctx, cdpbrowser.SetWindowBounds, cdpbrowser.SetWindowBoundsParams{WindowID: window.WindowID, Bounds: bounds})
	testutil.CheckNoError(page.t, err)
}

// The link's host differs from the agent's, so a click on the link's page would not count on the agent's.
func TestOneClickBeforeTheStartPlaysInThePage(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2, EditCluster: disableStartLive})
	expected, producer := startClipSpeaker(t, cluster), newProducerClient(t, cluster)
	link := strings.Replace(issueLink(t, cluster, viewerClaims), "127.0.0.1", "localhost", 1)
	browser := startBrowser(t, useDefaultPolicies...)
	viewer := browser.openPage(link, "window.open = () => { throw new Error('the page opened a window') }")
	viewer.waitForText("#sharing-note", "can see your network address")
	viewer.saveScreenshot("page-lobby")
	viewer.click("#join")
	viewer.waitForText("#slate", "The meeting will start soon")
	consolePage := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	consolePage.waitForTrue(`/Audience\s+1\s/.test(document.querySelector("#tiles").innerText)`)
	consolePage.closePage()
	submitAction(t, producer, control.Action{Kind: control.MoveOnStage, Speaker: 1})
	submitAction(t, producer, control.Action{Kind: control.GoLive})
	viewer.waitForSound()
	viewer.waitForPicture("#stage", expected)
	viewer.waitForText("#source", "Receiving from a server in europe")
	viewer.checkTrue(`document.querySelector("#start-sound").hidden && !` + hasRequestedWHEP)

	viewer.run(chromedp.KeyEvent("m"))
	waitUntil(t, func() error {
		viewer.execute("probe.soundBlockCount = 0")
		time.Sleep(500 * time.Millisecond)
		if count := getValue[int](viewer, "probe.soundBlockCount"); count > 0 {
			return fmt.Errorf("the muted page played %d blocks, expected 0", count)
		}
		return nil
	})
	viewer.run(chromedp.KeyEvent("m"))

	viewer.minimizeWindow()
	viewer.checkTrue("(await navigator.locks.query()).held.length === 1")
	viewer.waitForSound()

	submitAction(t, producer, control.Action{Kind: control.RevokeSubject, Text: viewerClaims.Subject})
	viewer.waitForText("#slate", "removed")
	viewer.waitForTrue("probe.audioContext.state === 'closed'")
}

func TestPageShowsEverySpeakerAndTheBannerOnEveryScreen(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	producer := newProducerClient(t, cluster)
	for index := range clip.Count {
		agent, _, err := cluster.StartSpeaker(t.Context(), fmt.Sprintf("Speaker with a long name %d", index), 0, nil, quietLogger)
		testutil.CheckNoError(t, err)
		t.Cleanup(agent.Stop)
		go clip.Play(t.Context(), index, native.ReadClock, func(frame media.Frame) { _ = agent.PublishFrame(frame) })
	}
	submitAction(t, producer, control.Action{Kind: control.PinSpeaker, Speaker: 1})
	banner := strings.Repeat("質疑応答は十時半です", 10)
	submitAction(t, producer, control.Action{Kind: control.SetBanner, Text: banner})
	// Without a track generator, the page draws on canvases.
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), "delete window.MediaStreamTrackGenerator")
	viewer.click("#join")
	viewer.waitForPicture("#stage", picture{name: "Speaker with a long name 0", width: clipMainWidth, color: clipColors[0]})
	viewer.waitForPicture("#thumbnails", picture{name: "Speaker with a long name 3", width: clipThumbnailWidth, color: clipColors[3]})
	viewer.checkTrue(`document.querySelector("#stage canvas") && !` + hasRequestedWHEP)
	viewer.waitForText("#banner", banner)

	viewer.click("#fullscreen")
	viewer.waitForTrue(`document.fullscreenElement?.contains(document.querySelector("#banner"))`)
	viewer.saveScreenshot("page-full-screen")
	viewer.execute("await document.exitFullscreen()")

	viewer.run(chromedp.EmulateViewport(740, 340, chromedp.EmulateMobile, chromedp.EmulateTouch))
	viewer.waitForTrue("innerWidth === 740")
	viewer.saveScreenshot("page-landscape")
	viewer.checkTrue(`document.querySelector("#stage").offsetHeight >= 200 && document.documentElement.scrollWidth <= 740`)
	viewer.checkTrue(`[...document.querySelectorAll("#thumbnails .tile-label")]
		.every((label) => label.offsetHeight <= label.parentNode.offsetHeight / 3)`)

	// A phone only receives, unless its user turns sharing on.
	viewer.run(reloadDocument())
	viewer.waitForSound()
	viewer.checkTrue(`document.querySelector("#upload-limit").value === "off"`)

	submitAction(t, producer, control.Action{Kind: control.EndMeeting})
	viewer.waitForText("#slate", "The meeting has ended")
}

func TestPageThatJoinsLateShowsAStillSlideUntilTheNext(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	agent, link, err := cluster.StartSpeaker(t.Context(), "Slides", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	sendSlide := startSlidePublisher(t, link)
	sendSlide(0, 0)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	slide := picture{name: "Slides", width: clipMainWidth, color: clipColors[0], isStill: true}
	viewer.waitForPicture("#stage", slide)
	time.Sleep(5 * time.Second) // A tile without a frame or a keep-alive is hidden after 4 s.
	viewer.waitForPicture("#stage", slide)
	sendSlide(1, 0)
	slide.color = clipColors[1]
	viewer.waitForPicture("#stage", slide)
	viewer.checkTrue("!" + hasRequestedWHEP)
}
