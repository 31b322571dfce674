package browsertest

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording"
)

const (
	deviceMainWidth      = 640
	deviceThumbnailWidth = 320
	screenWidth          = 1280
)

var (
	screenColor   = color{240, 224, 32}
	nameCardColor = color{29, 38, 58}
)

// waitForSilence waits until the page has played nothing for a second.
func (page *page) waitForSilence() {
	page.t.Helper()
	waitUntil(page.t, func() error {
		page.execute("probe.soundBlockCount = 0")
		time.Sleep(time.Second)
		if count := getValue[int](page, "probe.soundBlockCount"); count > 0 {
			return fmt.Errorf("the page played %d blocks of sound in 1 s, expected 0", count)
		}
		return nil
	})
}

func TestSpeakerPageControlsWhatIsPublished(t *testing.T) {
	runInParallel(t)
	const frequency = 1000
	cameraColor := color{200, 40, 160}
	relay := startDirectRelay(t)
	relay.update(func() { relay.speakerStatus.IsOnStage, relay.speakerStatus.View.Phase = false, control.Waiting })
	browser := startBrowser(t)
	viewer := browser.openPage(relay.getAttendeeLink())
	publisher := browser.openPage(relay.getSpeakerLink(), getDeviceScript(cameraColor.String(), frequency))
	publisher.waitForPicture("#preview-stage", picture{name: "Speaker One (you)", width: deviceMainWidth, color: cameraColor})
	publisher.waitForText("#phase", "Not joined")
	if status := relay.speakerSite.Ingest.GetStatus(); status.SessionID != "" {
		t.Fatalf("ingest status before joining is %+v, expected no session", status)
	}
	publisher.execute("devices.isTalking = true")
	publisher.click("#join")
	publisher.waitForText("#phase", "Backstage")
	relay.update(func() {
		status := &relay.speakerStatus
		status.IsOnStage, status.View.Phase = true, control.Live
		status.Recording.SavedUpTo, status.Recording.SavedChunkCount = native.ReadClock(), 1
		status.Recording.Servers = []recording.Health{recording.Healthy, recording.DiskFailing}
	})
	publisher.waitForText("#phase", "Live")
	publisher.waitForText("#saved", "Saved up to")
	publisher.waitForText("#warnings", "disk full or failing")

	camera := picture{name: "Speaker One", width: deviceMainWidth, color: cameraColor}
	viewer.waitForPicture("#stage", camera)
	viewer.waitForTone(frequency)
	relay.fanout.SetReducedQuality(native.ReadClock(), true)
	viewer.waitForPicture("#stage", picture{name: "Speaker One", width: deviceThumbnailWidth, color: cameraColor})
	relay.fanout.SetReducedQuality(native.ReadClock(), false)

	publisher.run(chromedp.KeyEvent("m"))
	viewer.waitForSilence()
	publisher.click("#mute")
	viewer.waitForTone(frequency)

	// The screen never changes, so the joiner's picture comes from a repeated key frame.
	publisher.click("#share")
	screen := picture{name: "Speaker One", width: screenWidth, color: screenColor, isStill: true}
	viewer.waitForPicture("#stage", screen)
	time.Sleep(2 * time.Second)
	joiner := browser.openPage(relay.getAttendeeLink())
	joiner.waitForPicture("#stage", screen)
	joiner.closePage()
	publisher.click("#share")
	viewer.waitForPicture("#stage", camera)

	publisher.click("#camera-off")
	viewer.waitForPicture("#stage", picture{name: "Speaker One", width: deviceMainWidth, color: nameCardColor, isStill: true})

	// A reload is an encoder restart: new SSRCs, sequence numbers and timestamps.
	publisher.run(reloadDocument())
	publisher.waitForText("#join", "Leave")
	publisher.click("#camera-off")
	viewer.waitForPicture("#stage", camera)
	publisher.execute("devices.isTalking = true")
	viewer.waitForTone(frequency)

	// The older page gives way and does not take the session back.
	second := browser.openPage(relay.getSpeakerLink(), getDeviceScript(screenColor.String(), frequency))
	second.click("#join")
	publisher.waitForText("#warnings", "has taken over")
	viewer.waitForPicture("#stage", picture{name: "Speaker One", width: deviceMainWidth, color: screenColor})
}

func TestSpeakerPageSelectsDevicesAndTheScreen(t *testing.T) {
	runInParallel(t)
	relay := startDirectRelay(t)
	browser := startBrowser(t, chromedp.Flag("use-fake-device-for-media-stream", "device-count=2"))
	publisher := browser.openPage(relay.getSpeakerLink())
	publisher.waitForTrue("document.querySelector('#camera').options.length === 2 && document.querySelector('#preview').videoWidth === 1280")
	publisher.saveScreenshot("speaker-preview")
	publisher.run(chromedp.EmulateViewport(375, 720, chromedp.EmulateMobile))
	publisher.waitForTrue("document.documentElement.scrollWidth <= 375")
	publisher.saveScreenshot("speaker-phone")
	publisher.execute(`const select = document.querySelector("#camera"); select.selectedIndex = 1; window.selectedID = select.value; select.dispatchEvent(new Event("change"))`)
	publisher.waitForTrue("document.querySelector('#preview').srcObject.getVideoTracks()[0].getSettings().deviceId === selectedID")

	publisher.run(chromedp.EmulateReset())
	publisher.pressButton("#join") // A click could miss while the layout follows the viewport.
	publisher.pressButton("#share")
	publisher.waitForText("#preview-stage", "Your screen")
	browser.openPage(relay.getAttendeeLink()).waitForPicture("#stage", picture{name: "Speaker One", width: 1920, color: fakeCameraColor})
}
