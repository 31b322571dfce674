package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"
)

func TestReturnedGuestSeesAndHearsTheMeetingWithoutAClick(t *testing.T) {
	runInParallel(t)
	cluster, _ := startQuestionMeeting(t)
	programme := startClipSpeaker(t, cluster)
	producer := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	ann := startBrowser(t, chromedp.Flag("autoplay-policy", "document-user-activation-required")).openPage(issueLink(t, cluster, askerClaims))
	ann.click("#join")
	ann.askQuestion("May I?", false)
	producer.pressLabeledButton("Invite on air: May I?")
	ann.pressButton("#accept-invitation")
	ann.waitForText("#explanation", "off air")
	ann.pressButton("#join")
	ann.waitForText("#phase", "Backstage")
	producer.pressLabeledButton("Return to the audience: Ann")
	ann.waitForTrue(`location.pathname === "/" && probe.soundBlockCount > 10 && probe.getTiles("#stage").length > 0`)
	ann.checkTrue(`["#join", "#start-sound", "#sharing-note"].every((selector) => !document.querySelector(selector).checkVisibility())`)
	ann.waitForPicture("#stage", programme)
}
