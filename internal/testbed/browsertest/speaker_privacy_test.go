package browsertest

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/speaker"
)

// captureProbeScript records the tracks of Chromium's fake devices. While isOpenBlocked, a request waits for finishOpen.
const captureProbeScript = `window.capturedTracks = [];
	window.pendingOpens = [];
	window.finishOpen = async () => {
		window.isOpenBlocked = false;
		for (const resume of pendingOpens.splice(0)) resume();
		await new Promise((resolve) => setTimeout(resolve, 100));
	};
	window.getOpenKinds = () => capturedTracks.filter((track) => track.readyState === "live").map((track) => track.kind).sort().join();
	window.getSentKinds = () => capturedTracks.filter((track) => track.readyState === "live" && track.enabled).map((track) => track.kind).sort().join();
	for (const name of navigator.mediaDevices ? ["getUserMedia", "getDisplayMedia"] : []) {
		const openStream = navigator.mediaDevices[name].bind(navigator.mediaDevices);
		navigator.mediaDevices[name] = async (constraints) => {
			const stream = await openStream(constraints);
			capturedTracks.push(...stream.getTracks());
			if (window.isOpenBlocked) await new Promise((resolve) => pendingOpens.push(resolve));
			return stream;
		};
	}`

// openCapturingPage returns a speaker page whose microphone and one of two cameras are open.
func openCapturingPage(t *testing.T, relay *directRelay) *page {
	t.Helper()
	browser := startBrowser(t, chromedp.Flag("use-fake-device-for-media-stream", "device-count=2"))
	opened := browser.openPage(relay.getSpeakerLink(), captureProbeScript)
	opened.waitForTrue(`getSentKinds() === "audio,video" && document.querySelector("#camera").options.length === 2`)
	return opened
}

func (page *page) selectLastDevice(id string) {
	page.t.Helper()
	page.execute(fmt.Sprintf(`const select = document.getElementById(%q);
		select.focus();
		select.selectedIndex = select.options.length - 1;
		select.dispatchEvent(new Event("change"))`, id))
}

// checkStaysTrue fails unless expression is true after the time in which a device opens.
func (page *page) checkStaysTrue(expression string) {
	page.t.Helper()
	time.Sleep(700 * time.Millisecond)
	if !getValue[bool](page, "Boolean("+expression+")") {
		page.t.Fatalf("%s is false, expected true", expression)
	}
}

func getPressedExpression(id string) string {
	return fmt.Sprintf(`(document.getElementById(%q).ariaPressed === "true")`, id)
}

func TestSpeakerPageKeepsSourcesOff(t *testing.T) {
	runInParallel(t)
	testCases := []struct {
		name              string
		operate           func(page *page, relay *directRelay)
		expectedSentKinds string
	}{
		{name: "reload", operate: func(page *page, _ *directRelay) {
			page.run(chromedp.KeyEvent("mv"), reloadDocument())
			page.click("#join")
			page.waitForText("#phase", "Live")
		}},
		{name: "link opened again", operate: func(page *page, relay *directRelay) {
			page.run(chromedp.KeyEvent("mv"), loadURL("about:blank"), loadURL(relay.getSpeakerLink()))
			page.waitForTrue("capturedTracks.length > 0")
		}},
		{name: "other devices selected", operate: func(page *page, _ *directRelay) {
			page.run(chromedp.KeyEvent("mv"))
			page.selectLastDevice("camera")
			page.selectLastDevice("microphone")
		}},
		{name: "V pressed twice while the camera opens", expectedSentKinds: "audio", operate: func(page *page, _ *directRelay) {
			page.run(chromedp.KeyEvent("v"))
			time.Sleep(doubleClickInterval)
			page.execute("window.isOpenBlocked = true")
			page.run(chromedp.KeyEvent("vv"))
			page.waitForTrue("pendingOpens.length > 0")
			page.execute("await finishOpen()")
		}},
		{name: "M pressed while a selected microphone opens", expectedSentKinds: "video", operate: func(page *page, _ *directRelay) {
			page.execute("window.isOpenBlocked = true")
			page.selectLastDevice("microphone")
			page.waitForTrue("pendingOpens.length > 0")
			page.run(chromedp.KeyEvent("m"))
			page.execute("await finishOpen()")
		}},
		{name: "Camera off while another camera opens", expectedSentKinds: "audio", operate: func(page *page, _ *directRelay) {
			page.execute("window.isOpenBlocked = true")
			page.selectLastDevice("camera")
			page.waitForTrue("pendingOpens.length > 0")
			page.click("#camera-off")
			page.execute("await finishOpen()")
		}},
		{name: "Leave double-clicked while sharing the screen", operate: func(page *page, _ *directRelay) {
			page.run(chromedp.KeyEvent("mv"))
			page.click("#join")
			page.waitForText("#phase", "Live")
			page.pressButton("#share")
			page.waitForText("#preview-stage", "Your screen")
			time.Sleep(doubleClickInterval)
			page.doubleClick("#join", func() {})
			page.waitForText("#phase", "Not joined")
			page.checkStaysTrue(`document.querySelector("#join").innerText === "Join the meeting"`)
		}},
		{name: "double clicks", operate: func(page *page, _ *directRelay) {
			page.doubleClick("#mute", func() {})
			page.doubleClick("#camera-off", func() {})
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			relay := startDirectRelay(t)
			page := openCapturingPage(t, relay)
			testCase.operate(page, relay)
			page.checkStaysTrue(fmt.Sprintf("getSentKinds() === %q", testCase.expectedSentKinds))
			page.waitForTrue(getPressedExpression("mute") + ` !== getSentKinds().includes("audio")`)
			page.waitForTrue(getPressedExpression("camera-off") + ` !== getSentKinds().includes("video")`)
		})
	}
}

func TestSpeakerPageEndsCaptureWithTheMeeting(t *testing.T) {
	runInParallel(t)
	for phase, changeStatus := range map[string]func(status *speaker.Status){
		"Ended":   func(status *speaker.Status) { status.View.Phase = control.Ended },
		"Refused": func(status *speaker.Status) { status.State = speaker.Refused },
	} {
		t.Run(phase, func(t *testing.T) {
			relay := startDirectRelay(t)
			page := openCapturingPage(t, relay)
			page.pressButton("#share")
			page.waitForText("#preview-stage", "Your screen")
			relay.update(func() { changeStatus(&relay.speakerStatus) })
			page.waitForText("#phase", phase)
			page.run(chromedp.KeyEvent("mvs"))
			page.checkStaysTrue(`getOpenKinds() === ""`)
			page.run(reloadDocument())
			page.waitForText("#phase", phase)
			page.checkStaysTrue("capturedTracks.length === 0")
		})
	}
}

func TestSecondSpeakerPageNeverShowsMutedWhileTheFirstIsOnAir(t *testing.T) {
	runInParallel(t)
	const frequency = 1000
	cameraColor := color{200, 40, 160}
	devices := getDeviceScript(cameraColor.String(), frequency)
	isShownOn := "!" + getPressedExpression("mute") + " && !" + getPressedExpression("camera-off")
	relay, browser := startDirectRelay(t), startBrowser(t)
	viewer, first := browser.openPage(relay.getAttendeeLink()), browser.openPage(relay.getSpeakerLink(), devices)
	first.execute("devices.isTalking = true")
	first.click("#join")
	viewer.waitForTone(frequency)

	// Like an encoder, a page of another browser shares no storage with the first.
	foreign := startBrowser(t).openPage(relay.getSpeakerLink(), devices)
	foreign.waitForText("#phase", "Live")
	foreign.click("#mute")
	foreign.click("#camera-off")
	foreign.checkStaysTrue(isShownOn)
	foreign.waitForText("#other-publisher", "Another page or an encoder")
	foreign.run(reloadDocument())
	foreign.waitForText("#phase", "Live")
	foreign.checkStaysTrue(isShownOn)
	viewer.waitForTone(frequency)
	foreign.closePage()

	second := browser.openPage(relay.getSpeakerLink(), devices)
	second.waitForText("#phase", "Live")
	second.click("#mute")
	second.click("#camera-off")
	viewer.waitForSilence()
	viewer.waitForPicture("#stage", picture{name: "Speaker One", width: deviceMainWidth, color: nameCardColor, isStill: true})
	first.waitForTrue(getPressedExpression("mute") + " && " + getPressedExpression("camera-off"))
	first.click("#mute")
	viewer.waitForTone(frequency)
	second.checkStaysTrue(isShownOn)
}
