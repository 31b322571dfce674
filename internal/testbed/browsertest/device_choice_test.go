package browsertest

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// openLabelsExpression is the labels of the open devices, with the microphone's first.
const openLabelsExpression = `["audio", "video"].map((kind) => capturedTracks.find((track) => track.kind === kind && track.readyState === "live")?.label).join()`

func TestSpeakerPageReopensTheSelectedDevices(t *testing.T) {
	runInParallel(t)
	const hasSelectedDevices = openLabelsExpression + ` === "Fake Audio Input 2,fake_device_1"`
	relay := startDirectRelay(t)
	browser := startBrowser(t, chromedp.Flag("use-fake-device-for-media-stream", "device-count=2"))
	studio := browser.openPage(relay.getSpeakerLink(), captureProbeScript)
	studio.waitForTrue(`getSentKinds() === "audio,video" && document.querySelector("#camera").options.length === 2`)
	studio.selectLastDevice("camera")
	studio.selectLastDevice("microphone")
	studio.waitForTrue(hasSelectedDevices)

	studio.run(chromedp.KeyEvent("v"))
	time.Sleep(doubleClickInterval)
	studio.run(chromedp.KeyEvent("v"))
	studio.waitForTrue(`getSentKinds() === "audio,video"`)
	studio.checkTrue(hasSelectedDevices)

	other := browser.openPage(relay.getSpeakerLink(), captureProbeScript)
	other.waitForTrue(`getSentKinds() === "audio,video" && document.querySelector("#camera").options.length === 2`)
	other.checkTrue(hasSelectedDevices)
	other.execute(`Object.assign(document.querySelector("#camera"), {selectedIndex: 0}).dispatchEvent(new Event("change"))`)
	other.closePage()
	studio.run(reloadDocument())
	studio.waitForTrue(`getSentKinds() === "audio,video"`)
	studio.checkTrue(hasSelectedDevices)

	studio.execute(`for (const storage of [localStorage, sessionStorage]) storage.camera = "unplugged"`)
	studio.run(reloadDocument())
	studio.waitForText("#warnings", "The selected camera is not connected")
	studio.checkTrue(`getSentKinds() === "audio"`)
	studio.waitForTrue(`document.querySelector("#camera").selectedOptions[0].text === "Select a camera"`)
	studio.selectLastDevice("camera")
	studio.waitForTrue(hasSelectedDevices)

	studio.execute(`capturedTracks.findLast(({kind}) => kind === "video").dispatchEvent(new Event("ended"))`)
	studio.run(reloadDocument())
	studio.waitForTrue(getPressedExpression("camera-off") + ` && getSentKinds() === "audio"`)
	studio.waitForTrue(`document.querySelector("#camera").options.length === 2`)
	studio.selectLastDevice("camera")
	studio.checkTrue(getPressedExpression("camera-off"))
	studio.run(reloadDocument())
	studio.waitForTrue(`getSentKinds().includes("audio")`)
	studio.checkTrue(getPressedExpression("camera-off"))
}

func TestCameraThatWasPreviewedReturnsAfterTheDefaultHasChanged(t *testing.T) {
	runInParallel(t)
	// While isLastDefault, a request that names no camera gets the last one.
	const changeableDefault = `const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
		navigator.mediaDevices.getUserMedia = async (constraints) => {
			const lastID = (await navigator.mediaDevices.enumerateDevices()).findLast(({kind}) => kind === "videoinput").deviceId;
			if (sessionStorage.isLastDefault && constraints.video) constraints.video.deviceId ??= {exact: lastID};
			return getUserMedia(constraints);
		}`
	const hasFirstCamera = openLabelsExpression + `.endsWith(",fake_device_0")`
	browser := startBrowser(t, chromedp.Flag("use-fake-device-for-media-stream", "device-count=2"))
	studio := browser.openPage(startDirectRelay(t).getSpeakerLink(), changeableDefault, captureProbeScript)
	studio.waitForTrue(hasFirstCamera)
	studio.pressButton("#camera-off")
	studio.waitForTrue(`getSentKinds() === "audio"`)
	studio.execute(`sessionStorage.isLastDefault = true`)
	studio.pressButton("#camera-off")
	studio.waitForTrue(`getSentKinds() === "audio,video"`)
	studio.checkTrue(hasFirstCamera)
	studio.run(reloadDocument())
	studio.waitForTrue(`getSentKinds() === "audio,video"`)
	studio.checkTrue(hasFirstCamera)
}

func TestSourcesStayOffThroughAReloadAfterAnotherTabTurnedThemOn(t *testing.T) {
	runInParallel(t)
	isShownOff := getPressedExpression("mute") + " && " + getPressedExpression("camera-off")
	relay, browser := startDirectRelay(t), startBrowser(t)
	first := browser.openPage(relay.getSpeakerLink(), captureProbeScript)
	first.waitForTrue(`getSentKinds() === "audio,video"`)
	first.run(chromedp.KeyEvent("mv"))
	second := browser.openPage(relay.getSpeakerLink(), captureProbeScript)
	second.waitForTrue(isShownOff)
	second.run(chromedp.KeyEvent("mv"))
	second.waitForTrue(`getSentKinds() === "audio,video"`)
	second.closePage()

	first.click("#join")
	first.waitForText("#phase", "Live")
	first.run(reloadDocument())
	first.waitForText("#phase", "Live")
	first.checkStaysTrue(`getSentKinds() === ""`)
	first.waitForTrue(isShownOff)
}

func TestMissingStoredCameraDoesNotPreventThePermission(t *testing.T) {
	runInParallel(t)
	// As before a prompt, cameras are listed only after a request that names none.
	const withoutPermission = `for (const storage of [localStorage, sessionStorage]) storage.camera = "unplugged";
		const {mediaDevices} = navigator, [getUserMedia, enumerateDevices] = ["getUserMedia", "enumerateDevices"].map((name) => mediaDevices[name].bind(mediaDevices));
		let isPermitted = false;
		mediaDevices.getUserMedia = (constraints) => {
			isPermitted ||= Boolean(constraints.video && !constraints.video.deviceId);
			return getUserMedia(constraints);
		};
		mediaDevices.enumerateDevices = async () => (await enumerateDevices()).filter(({kind}) => isPermitted || kind !== "videoinput")`
	studio := startBrowser(t).openPage(startDirectRelay(t).getSpeakerLink(), captureProbeScript, withoutPermission)
	studio.waitForText("#warnings", "The selected camera is not connected")
	studio.waitForTrue(`getSentKinds() === "audio" && document.querySelector("#camera").selectedOptions[0].text === "Select a camera"`)
	studio.selectLastDevice("camera")
	studio.waitForTrue(`getSentKinds() === "audio,video"`)
}
