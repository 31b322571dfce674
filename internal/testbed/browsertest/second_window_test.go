package browsertest

import (
	"testing"

	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

func TestSecondSpeakerPageHidesCuesWhileTheFirstSharesAScreen(t *testing.T) {
	runInParallel(t)
	relay, browser := startDirectRelay(t), startBrowser(t)
	relay.update(func() { relay.speakerStatus.Cues = []speakerwire.Cue{{ID: 1, Text: "2 minutes"}} })
	presenter := browser.openPage(relay.getSpeakerLink(), getDeviceScript(annCamera.color.String(), 0))
	second := browser.openPage(relay.getSpeakerLink(), getDeviceScript(annCamera.color.String(), 0))
	second.waitForText("#cues", "2 minutes")
	presenter.pressButton("#share")
	second.waitForText("#privacy-note", "You have a cue")
	second.checkTrue(`!document.querySelector("#cues").textContent && document.querySelector("#green-room").hidden`)
	second.pressButton("#show-private")
	second.waitForText("#cues", "2 minutes")

	third := browser.openPage(relay.getSpeakerLink(), getDeviceScript(annCamera.color.String(), 0),
		`new MutationObserver(() => window.hasShownCue ||= Boolean(document.querySelector("#cues")?.textContent)).observe(document, {subtree: true, childList: true})`)
	third.waitForText("#privacy-note", "You have a cue")
	third.checkTrue(`!window.hasShownCue`)
	presenter.closePage()
	third.waitForText("#cues", "2 minutes")
}
