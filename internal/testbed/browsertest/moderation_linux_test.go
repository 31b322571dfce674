package browsertest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// startQuestionMeeting returns a live meeting that takes questions, and a function that calls its API as a producer and returns the answer's ID.
func startQuestionMeeting(t *testing.T) (*localcluster.Cluster, func(method, path string, body any) string) {
	t.Helper()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	producer := newProducerClient(t, cluster)
	callAPI := func(method, path string, body any) string {
		t.Helper()
		var reply struct{ ID string }
		waitUntil(t, func() error { return producer.Call(t.Context(), method, path, body, &reply) })
		return reply.ID
	}
	callAPI(http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	return cluster, callAPI
}

// checkNoOverlap fails if the elements that two selectors match share a point, or if one of them is not visible.
func (page *page) checkNoOverlap(first, second string) {
	page.t.Helper()
	page.checkTrue(fmt.Sprintf(`(([a, b]) => a.height > 0 && b.height > 0 && (a.bottom <= b.top || b.bottom <= a.top || a.right <= b.left || b.right <= a.left))(
		[%q, %q].map((selector) => document.querySelector(selector).getBoundingClientRect()))`, first, second))
}

func TestModerationDoesWhatTheProducerSawOrAsksFirst(t *testing.T) {
	runInParallel(t)
	cluster, callAPI := startQuestionMeeting(t)
	for index := range 4 {
		callAPI(http.MethodPost, "audience/questions", eventtext.QuestionRequest{Text: fmt.Sprint("Question ", index), Nonce: "0123456789abcdef"})
	}
	pollID := callAPI(http.MethodPost, "console/polls", eventtext.PollRequest{Text: "Lunch?", Options: []string{"Soup", "Salad"}})
	for _, state := range []string{"open", "closed"} {
		callAPI(http.MethodPatch, "console/polls", map[string]string{"id": pollID, "state": state})
	}
	producer := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	producer.waitForText("#questions", "Question 3")
	// Only the dismissals move the rows, whichever alerts appear.
	producer.execute(`Object.assign(document.querySelector("#questions").style, {position: "fixed", top: "0", left: "0", width: "600px", zIndex: 9})`)
	click := producer.pointAtButton("Dismiss: Question 0")
	for index := range 3 {
		time.Sleep(doubleClickInterval) // With the wait of click, this exceeds the reaction time.
		click()
		producer.waitForTrue(fmt.Sprintf(`!document.querySelector("#questions").innerText.includes("Question %d") || !document.querySelector("#action-error").hidden`, index))
		producer.checkTrue(`document.querySelector("#action-error").hidden`)
	}

	producer.pressLabeledButton("Hide: Lunch?")
	producer.waitForText("#confirmation", "cannot be shown again")
	producer.pressButton("#cancel")
	producer.pressLabeledButton("Show results: Lunch?")
	producer.waitForText("#polls", "Results shown")

	producer.submitText("search-text", "Vic Viewer")
	producer.waitForText("#search-status", "A name cannot be blocked")
	producer.checkTrue(`!document.querySelector("#participants button")`)
	producer.submitText("search-text", "Vic")
	producer.pressLabeledButton("Block Vic")
	producer.waitForText("#confirmation", "A person with this name is not blocked")
}

func TestRemovalOfAFoundParticipantIsNoBlockAfterTheirServerHasFailed(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america"}, ServersPerRegion: 2}), startBrowser(t)
	speaker, _, err := cluster.StartSpeaker(t.Context(), "Eve", 1, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(speaker.Stop)
	producer := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	producer.waitForText("#speakers", "Eve")
	producer.submitText("search-text", "Eve")
	producer.waitForText("#participants", "america")
	cluster.Processes[2].Kill()
	cluster.Processes[3].Kill()
	producer.pressLabeledButton("Remove Eve")
	producer.pressButton("#confirm")
	producer.waitForText("#log", "Eve")
	producer.checkTrue(`document.querySelector("#log").innerText.includes("removed Eve")`)
}

func TestVoteInvitationAndGuestShowTheirTrueState(t *testing.T) {
	runInParallel(t)
	cluster, _ := startQuestionMeeting(t)
	browser := startBrowser(t)
	producer, ann := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims))), browser.openPage(issueLink(t, cluster, askerClaims))
	ann.run(chromedp.EmulateViewport(390, 500))
	ann.click("#join")
	ann.askQuestion("May I?", false)
	producer.pressLabeledButton("Publish: May I?")
	ann.doubleClick("#questions button", func() { ann.waitForText("#questions button", "Voted") })
	ann.checkTrue(`document.querySelector("#questions button").ariaPressed === "true" && scrollY > 200`)

	producer.selectOption("#question-state", "published")
	producer.pressLabeledButton("Invite on air: May I?")
	ann.waitForText("#invitation", "invites you")
	ann.checkTrue(`((button, {x, y, width, height} = button.getBoundingClientRect()) => document.elementFromPoint(x + width / 2, y + height / 2) === button)(
		document.querySelector("#accept-invitation"))`)
	ann.pressButton("#accept-invitation")
	ann.waitForText("#explanation", "off air")
	ann.pressButton("#join") // The next pressButton then waits until the page no longer takes it for a double click.
	producer.waitForText("#guests", "Bring them on stage")
	producer.execute(`document.querySelector("#cue-speaker").selectedIndex = 1`)
	producer.submitText("cue-text", "Two minutes")
	ann.waitForText("#cues", "Two minutes")
	for _, scrollY := range []int{0, 400} {
		ann.execute(fmt.Sprintf("scrollTo(0, %d)", scrollY))
		ann.checkNoOverlap("#cue-panel", ".top-bar")
		ann.checkTrue(`(({top, bottom}) => top >= 0 && bottom <= innerHeight)(document.querySelector("#cue-panel").getBoundingClientRect())`)
	}
	// A page that is not saving leaves without a prompt. It prompts from a lag of 1 s on, so only 3 s without one show that all is saved.
	ann.pressButton("#join")
	ann.waitForText("#phase", "Not joined")
	ann.execute(`for (let quietCount = 0; quietCount < 30; await new Promise((resolve) => setTimeout(resolve, 100))) {
			quietCount = dispatchEvent(new Event("beforeunload", {cancelable: true})) ? quietCount + 1 : 0;
		}`)
	ann.pressButton("#leave-stage")
	producer.waitForText("#guests", "not connected as a speaker")
	producer.pressLabeledButton("Return to the audience: Ann")
	producer.waitForTrue(`document.querySelector("#speakers").children.length === 0 && document.querySelector("#cue-speakers").children.length === 0`)
}

func TestBackspaceReturnsToACaptionLineThatHasEndedByItself(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	startClipSpeaker(t, cluster)
	captioner := startBrowser(t).openPage(issueLink(t, cluster, auth.Claims{Subject: "captioner", Role: auth.Captioner, Region: "europe"}))
	captioner.click("#join")
	captioner.selectOption("#caption-form-language", "en")
	captioner.waitForTrue(`document.activeElement.id === "caption-text"`)
	start := strings.Repeat("word ", 14)
	captioner.execute(fmt.Sprintf(`document.querySelector("#caption-text").value = %q`, start))
	captioner.run(chromedp.KeyEvent("wrong n" + strings.Repeat(kb.Backspace, len("wrong n")) + "right next\r"))
	captioner.selectOption("#caption-language", "en")
	captioner.waitForTrue(fmt.Sprintf(`[...document.querySelectorAll("#captions p")].map((line) => line.textContent).join("|") === %q`, start+"right|next"))

	// A reload shows this button over the captions, which the test holds in place.
	captioner.execute(`window.stage = document.querySelector("#stage"); stage.after(stage.cloneNode(true)); stage.id = ""; stage.hidden = true; stage.nextSibling.id = "copy";
		document.querySelector("#copy .captions > div").innerHTML = "<p><span>First line</span></p><p><span>Second line</span></p><p><span>Third line</span></p>";
		document.querySelector("#copy .slate").hidden = true;
		document.querySelector("#copy .start-sound").hidden = false`)
	for _, size := range [][2]int64{{390, 720}, {740, 360}, {1280, 720}} {
		captioner.run(chromedp.EmulateViewport(size[0], size[1]))
		captioner.waitForTrue(fmt.Sprint("innerWidth === ", size[0]))
		captioner.checkNoOverlap("#copy .start-sound", "#copy .captions > div")
		captioner.saveScreenshot(fmt.Sprint("start-sound-", size[0]))
	}
}
