package browsertest

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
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

func TestAttendeePageKeepsItsMuteAndNamesAFinalStateAtOnce(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	producer, browser := newProducerClient(t, cluster), startBrowser(t)
	otherToken, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, auth.Claims{Meeting: "other", Subject: "viewer", Role: auth.Attendee, Expiry: time.Now().Add(time.Hour)})
	testutil.CheckNoError(t, err)
	browser.openPage(config.FormatLink(cluster.Deployment.GetServerURLs()[0], otherToken)).waitForText("#slate", "This link is for another meeting")

	submitAction(t, producer, control.Action{Kind: control.SetBanner, Text: "Questions"})
	for _, step := range []struct {
		subject, expected string
		action            control.Action
	}{
		{"removed", "removed", control.Action{Kind: control.RevokeSubject, Text: "removed"}},
		{"viewer", "The meeting has ended", control.Action{Kind: control.EndMeeting}},
	} {
		link := issueLink(t, cluster, auth.Claims{Subject: step.subject, Role: auth.Attendee})
		viewer := browser.openPage(link)
		viewer.click("#join")
		viewer.waitForText("#banner", "Questions")
		viewer.run(chromedp.KeyEvent("m"), reloadDocument())
		viewer.waitForText("#banner", "Questions")
		viewer.waitForTrue(`document.querySelector("#mute").ariaPressed === "true" && probe.output.node.gain.value === 0`)
		viewer.run(chromedp.KeyEvent("f"))
		viewer.waitForTrue("document.fullscreenElement")
		submitAction(t, producer, step.action)
		viewer.waitForText("#slate", step.expected)
		viewer.waitForTrue(`document.querySelector("#banner").hidden && !document.fullscreenElement`)
		late := browser.openPage(link)
		late.waitForText("#slate", step.expected)
		late.checkTrue(`document.querySelector("#join").hidden`)
	}
}

func TestPageWithoutAServerNamesTheCauseAndClaimsNoSource(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	viewer.waitForText("#source", "Receiving from a server")
	cluster.Processes[0].Kill()
	viewer.waitForText("#slate", "No server in europe answers")
	viewer.checkTrue(`document.querySelector("#source").hidden`)
	viewer.execute(`Object.defineProperty(navigator, "onLine", {value: false})`)
	viewer.waitForText("#slate", "This device has no network connection")
}
