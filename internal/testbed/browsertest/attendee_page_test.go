package browsertest

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	clipMainWidth      = 640
	clipThumbnailWidth = 256
)

func TestAttendeePageShowsEveryState(t *testing.T) {
	runInParallel(t)
	relay := startDirectRelay(t)
	relay.setView(control.View{Phase: control.Waiting})
	relay.playClips(t)
	viewer := startBrowser(t).openPage(relay.getAttendeeLink())
	viewer.waitForText("#slate", "The meeting will start soon")
	viewer.waitForTrue(`location.hash === ""`)
	viewer.saveScreenshot("attendee-waiting")

	const markup = `<img src=x onerror="window.isInjected=true">`
	names := map[media.SpeakerID]string{1: "Speaker A", 2: "Speaker B", 3: markup, 4: "スピーカー D"}
	relay.setView(control.View{Phase: control.Live, SpeakerNames: names, Banner: "Questions & <b>answers</b> start at 10:30"})
	mainPicture := picture{name: names[1], width: clipMainWidth, color: clipColors[0]}
	viewer.waitForPicture("#stage", mainPicture)
	for id := media.SpeakerID(2); id <= 4; id++ {
		viewer.waitForPicture("#thumbnails", picture{name: names[id], width: clipThumbnailWidth, color: clipColors[id-1]})
	}
	viewer.waitForSound()
	viewer.waitForText("#banner", "Questions & <b>answers</b>")
	viewer.waitForTrue("!window.isInjected && !document.querySelector('main img, #banner b')")
	viewer.saveScreenshot("attendee-live")

	relay.fanout.SetReducedQuality(native.ReadClock(), true)
	viewer.waitForPicture("#stage", picture{name: names[1], width: clipThumbnailWidth, color: clipColors[0]})
	viewer.waitForText("#notice", "quality is reduced")
	viewer.run(chromedp.EmulateViewport(375, 720, chromedp.EmulateMobile, chromedp.EmulateTouch))
	viewer.waitForTrue("[...document.querySelectorAll('.tile, button, select')].every((element) => element.getBoundingClientRect().right <= 375)")
	viewer.saveScreenshot("attendee-phone")
	viewer.run(chromedp.EmulateViewport(1280, 760))
	relay.fanout.SetReducedQuality(native.ReadClock(), false)
	viewer.waitForPicture("#stage", mainPicture)
	viewer.waitForTrue("document.querySelector('#notice').hidden")

	// A restarted agent has no session and no meeting.
	relay.update(func() { relay.attendeeState.Token = "" })
	relay.fanout.CloseViewers()
	waitUntil(t, func() error {
		if relay.GetState().Token == "" {
			return fmt.Errorf("the page has not joined again")
		}
		return nil
	})
	viewer.waitForSound()
	viewer.waitForPicture("#stage", mainPicture)

	relay.setView(control.View{Phase: control.Ended})
	viewer.waitForText("#slate", "The meeting has ended")
	viewer.saveScreenshot("attendee-ended")
}

func TestAttendeePageWorksByKeyboardWhenAutoplayIsBlocked(t *testing.T) {
	runInParallel(t)
	relay := startDirectRelay(t)
	relay.playClips(t)
	viewer := startBrowser(t, useDefaultPolicies...).openPage(relay.getAttendeeLink())
	viewer.waitForPicture("#stage", picture{name: "Speaker One", width: clipMainWidth, color: clipColors[0]})
	viewer.waitForText("#start-sound", "Turn on sound")
	viewer.waitForTrue("probe.soundBlockCount === 0 && document.activeElement.id === 'start-sound'")
	viewer.saveScreenshot("attendee-autoplay")
	viewer.run(chromedp.KeyEvent(kb.Enter))
	viewer.waitForSound()
	viewer.waitForTrue("document.querySelector('#start-sound').hidden")

	viewer.run(chromedp.KeyEvent("m"))
	viewer.waitForTrue("probe.output.node.gain.value === 0 && document.querySelector('#mute').ariaPressed === 'true'")
	viewer.run(chromedp.KeyEvent("m"))
	viewer.waitForSound()

	waitUntil(t, func() error {
		viewer.run(chromedp.KeyEvent(kb.Tab))
		if id := getValue[string](viewer, "document.activeElement.id"); id != "upload-limit" {
			return fmt.Errorf("the focus is on %q, expected Tab to reach the sharing control", id)
		}
		return nil
	})
	viewer.run(chromedp.KeyEvent(kb.End))
	waitUntil(t, func() error {
		if limit := relay.GetState().UploadLimit; limit >= 0 {
			return fmt.Errorf("upload limit is %d, expected a negative value after selecting \"off\"", limit)
		}
		return nil
	})
}

func TestAttendeePageExplainsRefusals(t *testing.T) {
	runInParallel(t)
	relay := startDirectRelay(t)
	browser := startBrowser(t)
	browser.openPage(relay.attendeeURL).waitForText("#slate", "Open your meeting link")
	browser.openPage(relay.attendeeURL+"/#token="+relay.speakerToken).waitForText("#slate", "role is speaker")
	viewer := browser.openPage(relay.getAttendeeLink())
	viewer.waitForText("#slate", "Waiting for a speaker")
	relay.update(func() { relay.attendeeState.Refusal = "a producer has removed you" })
	viewer.waitForText("#slate", "A producer has removed you.")
	viewer.saveScreenshot("attendee-refused")
}
