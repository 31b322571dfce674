package browsertest

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

// Chromium stops a device's frames while two of them are open, so a page must work with one that it cannot close.
func TestCameraKeepsMovingOverSeveralJoinsWhileOneOfItsFramesIsOpen(t *testing.T) {
	runInParallel(t)
	const joinCount = 3
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	publisher := browser.openPage(issueLink(t, cluster, annClaims), captureProbeScript)
	publisher.waitForTrue(`getSentKinds() === "audio,video"`)
	publisher.execute(`window.frameReader = new MediaStreamTrackProcessor({track: capturedTracks.find(({kind}) => kind === "video")}).readable.getReader();
		window.openFrame = await frameReader.read()`)
	for range joinCount {
		publisher.click("#join")
		publisher.waitForText("#phase", "Live")
		viewer.waitForPicture("#stage", picture{name: "Ann", width: 1280, color: fakeCameraColor})
		time.Sleep(doubleClickInterval)
		publisher.click("#join")
		publisher.waitForText("#phase", "Not joined")
		time.Sleep(doubleClickInterval)
	}
	// The encoder refines a repeated picture, which the viewer counts as movement. The fake camera's disc grows and shrinks.
	frames := decodeWithFFmpeg(t, filepath.Join(exportMeeting(t, cluster), "speakers", "Ann.mkv"), "-an -vf scale=64:36,mpdecimate,scale=1:1 -fps_mode passthrough -pix_fmt gray -f rawvideo")
	if expected := 2 * joinCount; len(frames) < expected {
		t.Errorf("the export has %d distinct pictures, expected at least %d", len(frames), expected)
	}
}

func TestStoppedCameraIsNotRepeatedAndIsNamedToItsSpeaker(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	producer := newProducerClient(t, cluster)
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	publisher := browser.openPage(issueLink(t, cluster, annClaims), getTalkingScript(screenColor))
	publisher.waitForText("#phase", "Not joined")
	submitAction(t, producer, control.Action{Kind: control.MoveBackstage, Subject: annClaims.Subject})
	publisher.waitForText("#explanation", "You then start off air")
	publisher.click("#join")
	publisher.waitForText("#phase", "Backstage")
	publisher.waitUntilSavedAdvances()
	publisher.execute("devices.isCameraStopped = true")
	publisher.waitUntilSavedAdvances()
	submitAction(t, producer, control.Action{Kind: control.MoveOnStage, Subject: annClaims.Subject})
	publisher.waitForText("#warnings", "Your camera has stopped")
	viewer.waitForPicture("#stage", picture{name: "Ann", width: deviceMainWidth, color: nameCardColor, isStill: true})

	publisher.execute(`Object.assign(devices, {isCameraStopped: false, color: "` + annCamera.color.String() + `"})`)
	viewer.waitForPicture("#stage", annCamera)
	publisher.waitForTrue(`!document.querySelector("#warnings").textContent.includes("camera")`)
	publisher.waitUntilSavedAdvances()
	colors := decodeColors(t, filepath.Join(exportMeeting(t, cluster), "speakers", "Ann.mkv"))
	if slices.ContainsFunc(colors, screenColor.isNear) || !slices.ContainsFunc(colors, annCamera.color.isNear) {
		t.Errorf("the export has the colors %v, expected the on-air camera's %v and not the backstage picture's %v", slices.Compact(colors), annCamera.color, screenColor)
	}
}

func TestFirefoxNamesAStoppedCamera(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	publisher := startFirefox(t)(issueLink(t, cluster, annClaims), "{"+getDeviceScript(annCamera.color.String(), 0)+"}")
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	publisher.waitForTrue(`document.querySelector("#preview")?.videoWidth > 0`)
	publisher.clickJoin()
	viewer.waitForPicture("#stage", annCamera)
	publisher.waitForTrue("(devices.isCameraStopped = true)")
	publisher.waitForTrue(`document.querySelector("#warnings").textContent.includes("Your camera has stopped")`)
	viewer.waitForPicture("#stage", picture{name: "Ann", width: deviceMainWidth, color: nameCardColor, isStill: true})
}
