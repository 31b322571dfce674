package browsertest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

var askerClaims = auth.Claims{Subject: "ann@example.com", Name: "Ann", Role: auth.Attendee}

func (page *page) askQuestion(text string, isAnonymous bool) {
	page.t.Helper()
	page.pressButton("#toggle-audience[aria-expanded=false]")
	page.waitForTrue(`document.querySelector("#question-text").checkVisibility()`)
	page.execute(fmt.Sprintf(`document.querySelector("#anonymous").checked = %t`, isAnonymous))
	page.submitText("question-text", text)
	page.waitForText("#question-status", "was received")
}

func TestQuestionsAndPollsOutlastAKilledServer(t *testing.T) {
	runInParallel(t)
	const namedText, anonymousText = "=1+1 <img src=x> When is the launch?", "Is the office closing?"
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3}), startBrowser(t)
	startClipSpeaker(t, cluster)
	agent, agentLink, err := cluster.StartAttendee(t.Context(), "whistleblower", 0, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	producer := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	ann, anonymous := browser.openPage(issueLink(t, cluster, askerClaims)), browser.openPage(agentLink)
	ann.click("#join")
	producer.pressButton("#toggle-questions")
	producer.execute(`document.querySelector("#new-poll").open = true; document.querySelector("#poll-options").value = "Soup\n\nSalad\n"`)
	producer.submitText("poll-text", "Lunch?")
	ann.askQuestion(namedText, false)
	anonymous.askQuestion(anonymousText, true)
	producer.waitForText("#questions", anonymousText)
	producer.pressLabeledButton("Publish: " + namedText)
	producer.pressLabeledButton("Open voting: Lunch?")
	anonymous.pressButton("#questions button")
	anonymous.waitForText("#questions", "Voted")
	ann.pressButton("#polls button:first-child")
	ann.waitForText("#polls", "“Soup” is counted")

	voteURL := getValue[string](ann, `performance.getEntriesByType("resource").findLast(({name}) => name.endsWith("/votes")).name`)
	var survivorURL string
	for index, server := range cluster.Deployment.Regions[0].Servers {
		if strings.HasPrefix(voteURL, server.URL+"/") {
			cluster.Processes[index].Kill()
		} else {
			survivorURL = server.URL
		}
	}
	cluster.Deployment.Regions[0].Servers[0].URL = survivorURL // issueLink uses it.
	late := browser.openPage(issueLink(t, cluster, viewerClaims))
	late.click("#join")
	for _, voter := range []*page{anonymous, late} {
		voter.pressButton("#polls button:last-child")
		voter.waitForText("#polls", "“Salad” is counted")
	}
	producer.waitForText("#polls", "33% (1)")
	ann.pressButton("#polls button:last-child")
	ann.waitForText("#polls", "“Salad” is counted")
	late.waitForText("#questions", "Ann · 1 vote")
	late.checkTrue(`!document.body.textContent.includes("office closing")`)
	ann.checkLayouts("audience")
	producer.waitForText("#polls", "100% (3)")
	producer.checkLayouts("moderation")
	producer.pressLabeledButton("Close voting: Lunch?")
	producer.pressLabeledButton("Show results: Lunch?")
	late.waitForText("#polls", "100% (3)")
	late.waitForText("#polls", "3 votes so far; the result is not final. Your vote for “Salad” is counted, unless you changed it on another device.")
	producer.waitForText("#polls", "Not final: waiting for europe-") // The killed server can have more votes.
	late.run(chromedp.EmulateViewport(740, 360))
	late.saveScreenshot("poll-results-landscape")

	readFile := exportLiveMeeting(t, cluster)
	exported := readFile("questions.csv") + readFile("polls.csv")
	for _, expected := range []string{",'" + namedText + ",Ann,ann@example.com,published,1", anonymousText + ",,,pending,0", "Lunch?,Soup,0", "Lunch?,Salad,3"} {
		if !strings.Contains(strings.ReplaceAll(exported, `"`, ""), expected) {
			t.Errorf("the export is %q, expected it to contain %q", exported, expected)
		}
	}
}

func TestAttendeeGoesOnAirWithConsentAndReturns(t *testing.T) {
	runInParallel(t)
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	settings := eventtext.SettingsRequest{AcceptsQuestions: true}
	testutil.CheckNoError(t, newProducerClient(t, cluster).Call(t.Context(), http.MethodPost, "console/audience", settings, &settings))
	producer := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	ann, viewer := browser.openPage(issueLink(t, cluster, askerClaims), getTalkingScript(annCamera.color)), browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	ann.click("#join")
	ann.askQuestion("May I?", false)
	producer.pressLabeledButton("Invite on air: May I?")
	ann.waitForText("#invitation", "invites you")
	ann.checkLayouts("invitation")
	viewer.checkTrue(`!document.querySelector("#invitation").checkVisibility()`)
	ann.pressButton("#accept-invitation")
	ann.waitForText("#explanation", "off air")
	ann.click("#join")
	ann.waitForText("#phase", "Backstage")
	ann.saveScreenshot("guest")
	viewer.checkTrue(`probe.soundBlockCount === 0 && probe.getTiles("body").length === 0`)
	producer.pressLabeledButton("Bring on stage: Ann")
	viewer.waitForPicture("#stage", annCamera)
	viewer.waitForTone(annFrequency)
	producer.pressLabeledButton("Return to the audience: Ann")
	ann.waitForText("#slate-title", "Waiting for a speaker")
	viewer.waitForText("#slate-title", "Waiting for a speaker")
	ann.waitForText("#phase", "Live")
}
