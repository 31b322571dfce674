package browsertest

import (
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const annFrequency = 1000

var annCamera = picture{name: "Ann", width: deviceMainWidth, color: color{200, 40, 160}}

func getTalkingScript(cameraColor color) string {
	return getDeviceScript(cameraColor.String(), annFrequency) + "devices.isTalking = true;"
}

// waitUntilSavedAdvances returns once the page has shown two further "Saved up to" times without a warning.
func (page *page) waitUntilSavedAdvances() {
	page.t.Helper()
	page.execute("window.savedTexts = new Set()")
	page.waitForTrue(`savedTexts.add(document.querySelector("#saved[data-tone=good]").textContent).size > 2`)
}

// killTabs ends the processes of all tabs, so that no handler runs.
func (browser *browser) killTabs() {
	browser.t.Helper()
	browser.killProcesses(func(processType string) bool { return processType == "renderer" })
}

func (browser *browser) killProcesses(isSelected func(processType string) bool) {
	browser.t.Helper()
	result, err := chromedp.CallBrowser(browser.ctx, systeminfo.GetProcessInfo, struct{}{})
	testutil.CheckNoError(browser.t, err)
	for _, process := range result.ProcessInfo {
		if isSelected(process.Type) {
			_ = syscall.Kill(int(process.ID), syscall.SIGKILL) // A spare process can have ended.
		}
	}
}

func TestSpeakerWithoutAnAgentOutlastsAReloadAndAKilledServer(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3}), startBrowser(t)
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	publisher := browser.openPage(issueLink(t, cluster, annClaims), getTalkingScript(annCamera.color))
	publisher.waitForText("#explanation", "joining puts you on air at once")
	viewer.checkTrue(`probe.soundBlockCount === 0 && probe.getTiles("body").length === 0`)
	for _, runStep := range []func(){
		func() { publisher.click("#join") },
		func() { publisher.run(reloadDocument()) },
		cluster.Processes[1].Kill,
	} {
		runStep()
		publisher.waitUntilSavedAdvances()
		viewer.waitForPicture("#stage", annCamera)
		viewer.waitForTone(annFrequency)
	}
	publisher.saveScreenshot("page-speaker")
	viewer.checkTrue(`!performance.getEntriesByType("resource").some(({name}) => name.includes("speaker"))`)
}

func TestUnsavedMediaOfAKilledTabReachesTheRecording(t *testing.T) {
	runInParallel(t)
	const outageDuration, minFrameCount = 3 * time.Second, 10
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	link := issueLink(t, cluster, annClaims)
	publisher := browser.openPage(link, getTalkingScript(annCamera.color))
	publisher.click("#join")
	publisher.waitForText("#saved", "Saved up to")
	for _, process := range cluster.Processes {
		process.Kill()
	}
	publisher.execute(`devices.color = "` + screenColor.String() + `"`)
	publisher.waitForText("#phase", "Reconnecting")
	savedText := getValue[string](publisher, `document.querySelector("#saved").textContent`)
	time.Sleep(outageDuration)
	publisher.checkTrue(`document.querySelector("#saved").textContent === "` + savedText + `"`)
	browser.killTabs()

	testutil.CheckNoError(t, cluster.StartProcesses(t.Context()))
	reopened := browser.openPage(link, getTalkingScript(annCamera.color))
	reopened.waitForText("#saved", "Saved up to")
	reopened.waitForText("#phase", "Not joined")
	colors := decodeColors(t, filepath.Join(exportMeeting(t, cluster), "speakers", "Ann.mkv"))
	if count := len(slices.DeleteFunc(colors, func(actual color) bool { return !actual.isNear(screenColor) })); count < minFrameCount {
		t.Errorf("the export has %d frames of the outage of %v, expected at least %d", count, outageDuration, minFrameCount)
	}
}

func TestSecondTabOfASpeakerPublishesOnlyAfterItsJoin(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	link, secondCamera := issueLink(t, cluster, annClaims), picture{name: "Ann", width: deviceMainWidth, color: screenColor}
	viewer, first := browser.openPage(issueLink(t, cluster, viewerClaims)), browser.openPage(link, getTalkingScript(annCamera.color))
	viewer.pressButton("#join")
	first.click("#join")
	first.waitForText("#phase", "Live")
	second := browser.openPage(link, getTalkingScript(secondCamera.color))
	second.waitForText("#phase", "Joined elsewhere")
	viewer.waitForPicture("#stage", annCamera)
	second.click("#join")
	first.waitForText("#join", "Join the meeting")
	viewer.waitForPicture("#stage", secondCamera)
	second.closePage()
	first.waitForText("#phase", "Not joined")
	first.click("#join")
	viewer.waitForPicture("#stage", annCamera)
	first.waitForText("#saved", "Saved up to")

	first.closePage()
	browser.openPage(link, getTalkingScript(annCamera.color)).waitForText("#phase", "Not joined")
	standby := browser.openPage(link, getTalkingScript(annCamera.color))
	standby.waitForText("#monitor-empty", "Another tab")
	standby.waitForText("#phase", "Not joined")
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.EndMeeting})
	standby.waitForText("#phase", "Ended")
	operatorLink := issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	if output, err := exec.CommandContext(t.Context(), getProgram(t), "recording", "export", operatorLink, "--no-mp4", "--out", t.TempDir()).CombinedOutput(); err != nil {
		t.Errorf("the export after two tabs were closed on air ended with %v, expected it to be complete: %s", err, output)
	}
}

func TestSpeakerPageDescribesAPinAndReplacesAnUnpluggedCamera(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	pinned := startClipSpeaker(t, cluster)
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.PinSpeaker, Speaker: 1})
	publisher := startBrowser(t).openPage(issueLink(t, cluster, cluster.AddSpeaker("Ann", 0)), getTalkingScript(annCamera.color), captureProbeScript)
	publisher.click("#join")
	publisher.waitForText("#explanation", "see you in a small picture. Speaker A stays on their main screen")
	publisher.waitForPicture("#monitor-stage", pinned)
	publisher.waitForSound()

	publisher.execute(`capturedTracks.find(({kind}) => kind === "video").dispatchEvent(new Event("ended"))`)
	publisher.waitForTrue(`getSentKinds() === "audio" && document.querySelector("#camera").selectedOptions[0].text === "Select a camera"`)
	publisher.selectLastDevice("camera")
	publisher.waitForTrue(`getSentKinds() === "audio,video"`)
	publisher.pressButton("#share")
	publisher.waitForText("#share", "Stop sharing")
}

func TestFirefoxSpeaksWithoutAnAgent(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	// Firefox's fake microphone plays annFrequency.
	const useFakeMicrophone = `const {mediaDevices} = navigator, openGenerated = mediaDevices.getUserMedia;
		mediaDevices.getUserMedia = (constraints) => (constraints.audio ? MediaDevices.prototype.getUserMedia : openGenerated).call(mediaDevices, constraints);`
	publisher := startFirefox(t)(issueLink(t, cluster, annClaims), "{"+getDeviceScript(annCamera.color.String(), 0)+useFakeMicrophone+"}")
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	publisher.waitForTrue(`document.querySelector("#preview")?.videoWidth > 0`)
	publisher.clickJoin()
	viewer.waitForPicture("#stage", annCamera)
	viewer.waitForTone(annFrequency)
	publisher.waitForTrue(`document.querySelector("#saved").textContent.includes("Saved up to")`)

	publisher.waitForTrue("(window.isFirstLoad = setTimeout(() => location.reload(), 100))")
	publisher.waitForTrue(`!window.isFirstLoad && document.querySelector("#saved")?.textContent.includes("Saved up to") && document.querySelector("#level").value > 0`)
	viewer.waitForTone(annFrequency)
}
