package browsertest

import (
	"fmt"
	"net/http"
	"os/exec"
	"syscall"
	"testing"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// waitForSpeakerItems waits until the speaker's page has exactly the questions and polls with texts, visible or not.
func (page *page) waitForSpeakerItems(texts string) {
	page.t.Helper()
	page.waitForTrue(fmt.Sprintf(`[...document.querySelectorAll("#speaker-text > li > :first-child")].map((text) => text.textContent).join() === %q`, texts))
}

func TestSpeakersSeeSentQuestionsAndPollsUntilTheyAreTakenBack(t *testing.T) {
	runInParallel(t)
	const markup = "<img src=x> 残り?"
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america"}, ServersPerRegion: 2, FallbackRegions: []string{"america=europe"}})
	browser, client := startBrowser(t), newClientAs(t, cluster, moderatorClaims)
	callUntilAccepted(t, client, http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	moderator, ann := browser.openPage(issueLink(t, cluster, moderatorClaims)), browser.openPage(issueLink(t, cluster, cluster.AddSpeaker("Ann", 1)))
	for _, question := range [][2]string{{"anonymous", markup}, {"removed", "Removed?"}, {"erased", "Erased?"}, {"answered", "Answered?"}} {
		asker := newClientAs(t, cluster, auth.Claims{Subject: question[0], Role: auth.Attendee})
		id := callUntilAccepted(t, asker, http.MethodPost, "audience/questions", eventtext.QuestionRequest{Text: question[1], IsAnonymous: question[1] == markup, Nonce: "0123456789abcdef"})
		if question[1] == markup {
			moderator.pressLabeledButton("Send to speakers: " + markup)
			ann.waitForText("#speaker-text", "Anonymous")
		} else {
			callUntilAccepted(t, client, http.MethodPatch, "console/speaker-questions", eventtext.SendingRequest{ID: id, IsSent: true})
		}
	}
	poll := callUntilAccepted(t, client, http.MethodPost, "console/polls", eventtext.PollRequest{Text: "Lunch?", Options: []string{"Soup", "Salad"}, Nonce: "0123456789abcdef"})
	setPollState := func(state board.PollState) {
		callUntilAccepted(t, client, http.MethodPatch, "console/polls", eventtext.StateRequest[board.PollState]{ID: poll, State: state})
	}
	setPollState(board.Open)
	callUntilAccepted(t, newClientAs(t, cluster, viewerClaims), http.MethodPost, "audience/votes", eventtext.VoteRequest{ID: poll, Choice: new(1)})
	ann.waitForText("#speaker-text", "Voting is open")
	setPollState(board.Shared)
	ann.reload()
	ann.waitForText("#speaker-text", "100% (1)")
	ann.waitForSpeakerItems(markup + ",Removed?,Erased?,Answered?,Lunch?")
	ann.checkLayouts("speaker-questions")
	moderator.checkLayouts("sent-questions")

	ann.pressButton("#share")
	ann.waitForText("#preview-stage", "Your screen")
	ann.waitForText("#privacy-note", "You have a question")
	ann.waitForSpeakerItems("Lunch?")
	ann.pressButton("#show-private")
	moderator.pressLabeledButton("Mark answered: Answered?")
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.RevokeSubject, Text: "removed"})
	output, err := exec.CommandContext(t.Context(), getProgram(t), "erase", "erased", issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})).CombinedOutput()
	if err != nil {
		t.Fatalf("erase failed with %v: %s", err, output)
	}
	ann.waitForSpeakerItems(markup + ",Lunch?")
	ann.pressButton("#share")

	// Only the fallback region can tell the speaker of the withdrawal, and of the second sending.
	testutil.CheckNoError(t, cluster.Processes[2].SendSignal(syscall.SIGSTOP))
	cluster.Processes[3].Kill()
	moderator.pressLabeledButton("Withdraw: " + markup)
	ann.waitForSpeakerItems("Lunch?")
	setPollState(board.Hidden)
	moderator.pressLabeledButton("Send to speakers: " + markup)
	ann.waitForSpeakerItems(markup)
	agent, link, err := cluster.StartSpeaker(t.Context(), "Bo", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	browser.openPage(link).waitForSpeakerItems(markup)
}
