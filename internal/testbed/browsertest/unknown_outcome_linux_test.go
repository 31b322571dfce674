package browsertest

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// interceptedMeeting is a live meeting that takes questions, and whose three servers are behind reverse proxies.
type interceptedMeeting struct {
	*localcluster.Cluster
	t            *testing.T
	forwarders   []http.Handler
	interception atomic.Pointer[interception]
	// isFirstServerCutOff drops the HTTP requests between the first server and the others.
	isFirstServerCutOff atomic.Bool
}

// interception gives handler, unless that is nil, the pages' POST requests whose paths end with pathSuffix.
type interception struct {
	pathSuffix string
	handler    http.HandlerFunc
}

func startInterceptedMeeting(t *testing.T) *interceptedMeeting {
	t.Helper()
	meeting := &interceptedMeeting{t: t}
	meeting.interception.Store(&interception{})
	meeting.Cluster = startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3, EditCluster: func(files *config.Cluster) {
		servers := files.Deployment.Regions[0].Servers
		for index := range servers {
			forwarder := newForwarder(t, servers[index].URL)
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				sender, _, isFromServer := strings.Cut(httpapi.GetBearerToken(request), "~")
				isCut := isFromServer && (sender == "europe-1") != (index == 0)
				isFromPage := request.Header.Get("Origin") != ""
				switch current := meeting.interception.Load(); {
				case isCut && meeting.isFirstServerCutOff.Load():
					writer.WriteHeader(http.StatusBadGateway)
				case current.handler != nil && isFromPage && request.Method == http.MethodPost && strings.HasSuffix(request.URL.Path, current.pathSuffix):
					current.handler(writer, request)
				default:
					forwarder.ServeHTTP(writer, request)
				}
			}))
			t.Cleanup(proxy.Close)
			t.Cleanup(proxy.CloseClientConnections)
			meeting.forwarders = append(meeting.forwarders, forwarder)
			files.Servers[index].Listen.HTTP, servers[index].URL = strings.TrimPrefix(servers[index].URL, "http://"), proxy.URL
		}
		files.Agent.Servers = files.Deployment.GetServerURLs()
	}})
	meeting.setQuestionsOpen(true)
	return meeting
}

// callAPI sends a producer's request to the last server until it succeeds.
func (meeting *interceptedMeeting) callAPI(method, path string, body, reply any) {
	meeting.t.Helper()
	producer := newProducerClient(meeting.t, meeting.Cluster)
	producer.ServerURL = meeting.Deployment.GetServerURLs()[2]
	waitUntil(meeting.t, func() error { return producer.Call(meeting.t.Context(), method, path, body, reply) })
}

func (meeting *interceptedMeeting) setQuestionsOpen(isOpen bool) {
	meeting.t.Helper()
	meeting.callAPI(http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: isOpen}, &struct{}{})
}

// openPoll returns a function that sets the state of a new, open poll.
func (meeting *interceptedMeeting) openPoll() (setState func(state board.PollState)) {
	meeting.t.Helper()
	var poll eventtext.Receipt
	meeting.callAPI(http.MethodPost, "console/polls", eventtext.PollRequest{Text: "Lunch?", Options: []string{"Yes", "No"}, Nonce: "0123456789abcdef"}, &poll)
	setState = func(state board.PollState) {
		meeting.callAPI(http.MethodPatch, "console/polls", map[string]any{"id": poll.ID, "state": state}, &struct{}{})
	}
	setState(board.Open)
	return setState
}

// waitForOverview returns the producers' overview once isSatisfied is true of it.
func (meeting *interceptedMeeting) waitForOverview(description string, isSatisfied func(overview eventtext.Overview) bool) (overview eventtext.Overview) {
	meeting.t.Helper()
	testutil.WaitUntil(meeting.t, description, func() bool {
		overview = eventtext.Overview{}
		meeting.callAPI(http.MethodGet, "console/audience", nil, &overview)
		return isSatisfied(overview)
	})
	return overview
}

// withholdResponses lets the last server process the pages' requests for pathSuffix, and never answers them.
func (meeting *interceptedMeeting) withholdResponses(pathSuffix string) {
	meeting.interception.Store(&interception{pathSuffix, func(_ http.ResponseWriter, request *http.Request) {
		meeting.forwarders[2].ServeHTTP(httptest.NewRecorder(), request)
		<-request.Context().Done()
	}})
}

// cutOffFirstAttempt sends the pages' first request for pathSuffix to the first server, which is cut off and stores it alone. Once the
// page has that server's 503, it calls closeSubmissions, and then lets the last server answer the retries.
func (meeting *interceptedMeeting) cutOffFirstAttempt(pathSuffix string, submit, closeSubmissions func()) {
	meeting.t.Helper()
	var hasAttempt atomic.Bool
	firstStatus := make(chan int, 1)
	closed, markClosed := context.WithCancel(meeting.t.Context())
	meeting.isFirstServerCutOff.Store(true)
	meeting.interception.Store(&interception{pathSuffix, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A request that the page has abandoned is refused.
		request = request.WithContext(meeting.t.Context())
		request.Body = io.NopCloser(bytes.NewReader(body))
		if hasAttempt.Swap(true) {
			<-closed.Done()
			meeting.forwarders[2].ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		meeting.forwarders[0].ServeHTTP(response, request)
		firstStatus <- response.Code
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.WriteHeader(response.Code)
	}})
	submit()
	if status := <-firstStatus; status != http.StatusServiceUnavailable {
		meeting.t.Fatalf("the cut-off server answered %d, expected 503", status)
	}
	closeSubmissions()
	markClosed()
}

func (meeting *interceptedMeeting) endFaults() {
	meeting.interception.Store(&interception{})
	meeting.isFirstServerCutOff.Store(false)
}

func (meeting *interceptedMeeting) joinAsAsker(scripts ...string) *page {
	meeting.t.Helper()
	opened := startBrowser(meeting.t).openPage(issueLink(meeting.t, meeting.Cluster, askerClaims), scripts...)
	opened.click("#join")
	return opened
}

// typeQuestion opens the panel, and sends text by keyboard.
func (page *page) typeQuestion(text string) {
	page.t.Helper()
	page.pressButton("#toggle-audience[aria-expanded=false]")
	page.waitForTrue(`(document.querySelector("#question-text").focus(), document.activeElement.id === "question-text")`)
	page.run(chromedp.KeyEvent(text))
	page.pressButton("#send-question")
}

func TestReloadSettlesAVoteWhoseResponseWasSlow(t *testing.T) {
	t.Parallel()
	meeting := startInterceptedMeeting(t)
	setPollState, voter := meeting.openPoll(), meeting.joinAsAsker()
	changeVoteAndReload := func(selector string, choice int, beforeReload func()) {
		meeting.withholdResponses("/votes")
		voter.pressButton(selector)
		meeting.waitForOverview("the changed vote is counted", func(overview eventtext.Overview) bool { return overview.Polls[0].Counts[choice] == 1 })
		beforeReload()
		voter.run(reloadDocument())
		voter.waitForText("#polls", "ending your vote")
		voter.checkTrue(`!document.querySelector("#polls").innerText.includes("is counted")`)
		meeting.endFaults()
		voter.run(reloadDocument())
	}
	voter.pressButton("#polls button:first-child")
	voter.waitForText("#polls", "“Yes” is counted")
	changeVoteAndReload("#polls button:last-child", 1, func() {})
	voter.waitForText("#polls", "“No” is counted")
	changeVoteAndReload("#polls button:first-child", 0, func() { setPollState(board.Closed) })
	voter.waitForText("#polls", "Voting has closed. Your vote for “Yes” is counted")
}

func TestVoteThatOnlyACutOffServerHasIsNotCalledRefused(t *testing.T) {
	t.Parallel()
	meeting := startInterceptedMeeting(t)
	setPollState, voter := meeting.openPoll(), meeting.joinAsAsker()
	voter.pressButton("#polls button:first-child")
	voter.waitForText("#polls", "“Yes” is counted")
	meeting.cutOffFirstAttempt("/votes", func() { voter.pressButton("#polls button:last-child") }, func() { setPollState(board.Closed) })
	voter.waitForText("#polls", "Your vote for “No” was not confirmed, but it may still count")
	voter.checkTrue(`!document.querySelector("#polls").innerText.includes("is counted")`)
	voter.checkLayouts("vote-unknown")
	meeting.endFaults()
	meeting.waitForOverview("the cut-off server's vote is counted", func(overview eventtext.Overview) bool {
		return overview.Polls[0].Counts[1] == 1 && len(overview.Polls[0].PendingServers) == 0
	})
	voter.run(reloadDocument())
	voter.waitForText("#polls", "Your vote for “No” is counted")
}

func TestInvitationAndItsAcceptanceOutlastReloadsDuringSending(t *testing.T) {
	t.Parallel()
	meeting := startInterceptedMeeting(t)
	ann := meeting.joinAsAsker(getTalkingScript(annCamera.color))
	meeting.withholdResponses("/questions")
	ann.typeQuestion("May I?")
	overview := meeting.waitForOverview("the question is stored", func(overview eventtext.Overview) bool { return len(overview.Questions) > 0 })
	meeting.callAPI(http.MethodPost, "console/invitations", eventtext.InvitationRequest{QuestionID: overview.Questions[0].ID}, &struct{}{})
	ann.waitForText("#question-status", "ending")
	meeting.withholdResponses("/replies")
	ann.run(reloadDocument())
	ann.waitForText("#invitation", "invites you")
	ann.waitForText("#question-status", "was received")

	ann.pressButton("#accept-invitation")
	overview = meeting.waitForOverview("the invitation is accepted", func(overview eventtext.Overview) bool { return overview.Guests[0].State == board.Accepted })
	if len(overview.Questions) != 1 {
		t.Errorf("the producers have %d questions, expected 1", len(overview.Questions))
	}
	ann.waitForText("#invitation", "Sending your reply")
	ann.checkLayouts("reply-sending")
	meeting.endFaults()
	ann.execute("setTimeout(() => location.reload())")
	ann.waitForText("#explanation", "off air")
}

func TestQuestionKeepsItsTextAndReasonAfterTheQuestionsClose(t *testing.T) {
	t.Parallel()
	const hasText = `((input) => input.checkVisibility() && input.value === "May I?" && !input.readOnly)(document.querySelector("#question-text"))`
	meeting := startInterceptedMeeting(t)
	ann := meeting.joinAsAsker()
	meeting.cutOffFirstAttempt("/questions", func() { ann.typeQuestion("May I?") }, func() { meeting.setQuestionsOpen(false) })
	for range 2 {
		ann.waitForText("#question-status", "may still get it. The producers are not taking questions")
		ann.waitForTrue(hasText)
		ann.checkLayouts("question-unknown")
		ann.run(reloadDocument())
	}
	ann.waitForText("#question-status", "may still get it")
	meeting.endFaults()
	overview := meeting.waitForOverview("the cut-off server's question arrives", func(overview eventtext.Overview) bool { return len(overview.Questions) > 0 })
	meeting.callAPI(http.MethodPost, "console/invitations", eventtext.InvitationRequest{QuestionID: overview.Questions[0].ID}, &struct{}{})
	ann.waitForText("#invitation", "invites you")
	ann.waitForText("#question-note", "Questions are closed")

	ann.execute(`document.querySelector("#question-text").select()`)
	ann.run(chromedp.KeyEvent("And?"))
	ann.pressButton("#send-question")
	ann.waitForText("#question-status", "Your question was not received. The producers are not taking questions")
}

func TestAnonymityAndDraftOutlastAReload(t *testing.T) {
	t.Parallel()
	meeting := startInterceptedMeeting(t)
	ann := meeting.joinAsAsker()
	ann.pressButton("#toggle-audience")
	ann.waitForTrue(`(document.querySelector("#question-text").focus(), document.activeElement.id === "question-text")`)
	ann.run(chromedp.KeyEvent("Is the office \t "))
	ann.waitForText("#question-note", "Your name is not stored")
	ann.run(reloadDocument())
	meeting.withholdResponses("/questions")
	ann.typeQuestion("closing?")
	question := meeting.waitForOverview("the question is stored", func(overview eventtext.Overview) bool { return len(overview.Questions) > 0 }).Questions[0]
	if question.Name != "" || question.Text != "Is the office closing?" {
		t.Errorf("the question is %+v, expected the whole text without a name", question)
	}
	ann.checkTrue(`!JSON.stringify(localStorage).includes("office")`)
	meeting.endFaults()
	ann.run(reloadDocument())
	ann.waitForText("#question-status", "was received")
	ann.checkTrue(`document.querySelector("#anonymous").checked && !JSON.stringify([localStorage, sessionStorage]).includes("office")`)
}

func TestConsoleSettlesAPollAndNamesACommandThatAReloadInterrupted(t *testing.T) {
	t.Parallel()
	meeting := startInterceptedMeeting(t)
	producer := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, meeting.Cluster, producerClaims)))
	producer.waitForText("#toggle-questions", "Stop taking questions")
	meeting.withholdResponses("/polls")
	producer.execute(`document.querySelector("#new-poll").open = true; document.querySelector("#poll-options").value = "Soup\nSalad"`)
	producer.submitText("poll-text", "Lunch?")
	meeting.waitForOverview("the poll is stored", func(overview eventtext.Overview) bool { return len(overview.Polls) > 0 })
	producer.run(reloadDocument())
	producer.waitForText("#poll-status", "Saving the poll")
	producer.checkLayouts("poll-saving")
	meeting.endFaults()
	producer.run(reloadDocument())
	producer.waitForTrue(`document.querySelector("#polls").children.length === 1 && document.querySelector("#poll-text").value === "" && document.querySelector("#poll-status").hidden`)

	meeting.withholdResponses("/actions")
	producer.submitText("banner-text", "Welcome")
	producer.waitForText("#log", "Welcome")
	producer.run(reloadDocument())
	producer.waitForTrue(`document.querySelector("#action-error").textContent.includes("reloaded before the server answered")`)

	meeting.interception.Store(&interception{"/actions", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.WriteHeader(http.StatusGatewayTimeout)
	}})
	producer.pressButton("#clear-banner")
	producer.waitForText("#action-error", "The server did not answer. A command may still take effect")
}
