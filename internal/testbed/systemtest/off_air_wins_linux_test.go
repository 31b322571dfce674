package systemtest_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The servers that take the off-air and the on-air requests. They are in different regions.
const offAirServerIndex, onAirServerIndex = 0, 3

// apiRequest is sent by the producer ann, unless it names an attendee.
type apiRequest struct {
	method, path string
	body         any
	attendee     string
}

func (event *faultyEvent) newRequestClient(serverIndex int, request apiRequest) console.Client {
	client := event.newClient(serverIndex, auth.Producer, "ann")
	if request.attendee != "" {
		client = event.newClient(serverIndex, auth.Attendee, request.attendee)
	}
	client.HTTPClient = http.DefaultClient
	return client
}

// confirmRequests repeats each of requests on the server with serverIndex until that accepts it.
func (event *faultyEvent) confirmRequests(serverIndex int, requests ...apiRequest) {
	event.t.Helper()
	for _, request := range requests {
		testutil.WaitUntil(event.t, fmt.Sprintf("server %d accepts %+v", serverIndex, request), func() bool {
			return event.newRequestClient(serverIndex, request).Call(event.t.Context(), request.method, request.path, request.body, &struct{}{}) == nil
		})
	}
}

// raceInAPartition has the on-air requests accepted later than the off-air ones, by a region that lacks those.
func (event *faultyEvent) raceInAPartition(offAir, onAir []apiRequest) {
	endPartition := event.partitionServers(3, 4, 5)
	event.confirmRequests(offAirServerIndex, offAir...)
	event.confirmRequests(onAirServerIndex, onAir...)
	endPartition()
}

// raceInAPause has the on-air requests wait in a paused server, which reads them after the others have accepted the off-air ones.
func (event *faultyEvent) raceInAPause(offAir, onAir []apiRequest) {
	t, paused := event.t, event.servers[onAirServerIndex]
	suspendServer(t, paused)
	var connections []net.Conn
	for _, request := range onAir {
		body, err := json.Marshal(request.body)
		testutil.CheckNoError(t, err)
		connections = append(connections, queueAPIRequest(t, event.newRequestClient(onAirServerIndex, request), request.method, request.path, string(body)))
	}
	time.Sleep(time.Second) // The least length of the pause.
	event.confirmRequests(offAirServerIndex, offAir...)
	testutil.CheckNoError(t, paused.command.Process.Signal(unix.SIGCONT))
	for _, connection := range connections {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, response.Body.Close())
	}
}

// synchronizeServers returns once every server has the commands and the text that the two servers of a race have accepted.
func (event *faultyEvent) synchronizeServers(marker string) {
	for _, source := range []int{offAirServerIndex, onAirServerIndex} {
		var outcome console.CommandOutcome
		producer, text := event.newRequestClient(source, apiRequest{}), fmt.Sprint(marker, source)
		event.confirmRequests(source, apiRequest{method: http.MethodPost, path: "console/polls", body: eventtext.PollRequest{Text: text, Options: []string{"a", "b"}}})
		testutil.WaitUntil(event.t, "a later command is complete", func() (isComplete bool) {
			outcome, _ = producer.SubmitCommand(event.t.Context(), control.Action{Kind: control.RevokeSubject, Text: text}) // A failure has no state.
			return outcome.State == console.CompleteState
		})
		for index := range event.servers {
			testutil.WaitUntil(event.t, "the server has a later record", func() bool {
				return slices.ContainsFunc(fetchOverview(event.t, event.newRequestClient(index, apiRequest{})).Polls, func(poll board.PollStatus) bool { return poll.Text == text })
			})
		}
	}
}

func (event *faultyEvent) submitForID(request apiRequest) board.ID {
	event.t.Helper()
	id, err := submitText(event.t.Context(), event.newRequestClient(offAirServerIndex, request), request.method, request.path, request.body)
	testutil.CheckNoError(event.t, err)
	return id
}

func newCaptionRequest(caption eventtext.CaptionRequest) apiRequest {
	caption.Language = "en"
	return apiRequest{method: http.MethodPost, path: "captions", body: caption}
}

func newCommandRequest(kind control.ActionKind, subject string) apiRequest {
	return apiRequest{method: http.MethodPost, path: "console/actions", body: control.Action{Kind: kind, Subject: subject}}
}

func newStateRequest(path string, id board.ID, state string) apiRequest {
	return apiRequest{method: http.MethodPatch, path: path, body: eventtext.StateRequest[string]{ID: id, State: state}}
}

// checkOffAirWins runs race once for a caption, a mute, a move backstage, a question, a poll and a guest, and after the end for the replay.
func checkOffAirWins(t *testing.T, race func(event *faultyEvent, offAir, onAir []apiRequest)) {
	testutil.FindProgram(t, "ffmpeg")
	event := newFaultyEvent(t)
	event.hasOwnNamespaces = true
	event.startServers(0, 1, 2, 3, 4, 5)
	event.waitForServers()
	event.confirmRequests(offAirServerIndex,
		newCommandRequest(control.GoLive, ""), newCommandRequest(control.MoveOnStage, "muted"), newCommandRequest(control.MuteSpeaker, "muted"),
		apiRequest{method: http.MethodPost, path: "console/audience", body: eventtext.SettingsRequest{AcceptsQuestions: true}})
	question := event.submitForID(apiRequest{http.MethodPost, "audience/questions", eventtext.QuestionRequest{Text: "May I?", Nonce: "0123456789abcdef"}, "eve"})
	invitation := event.submitForID(apiRequest{method: http.MethodPost, path: "console/invitations", body: eventtext.InvitationRequest{QuestionID: question}})
	poll := event.submitForID(apiRequest{method: http.MethodPost, path: "console/polls", body: eventtext.PollRequest{Text: "Lunch?", Options: []string{"a", "b"}}})
	event.synchronizeServers("before")

	race(event, []apiRequest{
		newCaptionRequest(eventtext.CaptionRequest{ID: "1", Revision: 2}),
		newCommandRequest(control.UnmuteSpeaker, "muted"), newCommandRequest(control.MuteSpeaker, "muted"),
		newCommandRequest(control.MoveOnStage, "moved"), newCommandRequest(control.MoveBackstage, "moved"),
		newStateRequest("console/questions", question, string(board.Dismissed)),
		newStateRequest("console/polls", poll, string(board.Hidden)),
		newStateRequest("console/invitations", invitation, string(board.Ended)),
	}, []apiRequest{
		newCaptionRequest(eventtext.CaptionRequest{ID: "1", Revision: 1, Text: "off air"}),
		newCommandRequest(control.UnmuteSpeaker, "muted"), newCommandRequest(control.MoveOnStage, "moved"),
		newCaptionRequest(eventtext.CaptionRequest{ID: "2", Speaker: "muted", Text: "off air"}),
		newStateRequest("console/questions", question, string(board.Published)),
		newStateRequest("console/polls", poll, string(board.Open)),
		{http.MethodPost, "audience/replies", eventtext.StateRequest[board.InvitationState]{ID: invitation, State: board.Accepted}, "eve"},
	})
	event.synchronizeServers("after")
	for index := range event.servers {
		producer := event.newRequestClient(index, apiRequest{})
		overview := fetchOverview(t, producer)
		pollState := overview.Polls[slices.IndexFunc(overview.Polls, func(status board.PollStatus) bool { return status.ID == poll })].State
		if overview.Questions[0].State != board.Dismissed || pollState != board.Hidden || len(overview.Guests) > 0 {
			t.Errorf("server %d has %+v, expected a dismissed question, the hidden poll %v and no guest", index, overview, poll)
		}
		for _, subject := range []string{"muted", "moved"} {
			checkStatus(t, producer, http.MethodPost, "captions", fmt.Sprintf(`{"language": "en", "text": "off air", "speaker": %q}`, subject), http.StatusConflict)
		}
		var response struct {
			Refusal string `json:"refusal"`
		}
		guest := event.newClient(index, auth.Attendee, board.Invitation{ID: invitation}.GetGuestSubject())
		if testutil.CheckNoError(t, guest.Call(t.Context(), http.MethodGet, "meeting", nil, &response)); response.Refusal == "" {
			t.Errorf("server %d admits the guest, expected a refusal", index)
		}
	}
	event.confirmRequests(offAirServerIndex, newCaptionRequest(eventtext.CaptionRequest{ID: "3", Text: "on air"}), newCommandRequest(control.EndMeeting, ""))
	event.synchronizeServers("ended")
	directory := t.TempDir()
	// The speakers who were on stage have never connected, so the export is unverified.
	startProcess(t, nil, "recording", "export", issueLink(t, event.directory, "operator", "olga"), "--no-mp4", "--out", directory).expectExit(t, 3, "")
	captions, err := os.ReadFile(filepath.Join(directory, "captions.en.vtt"))
	if testutil.CheckNoError(t, err); strings.Contains(string(captions), "off air") || !strings.Contains(string(captions), "on air") {
		t.Errorf("the captions are %q, expected only the one that was on air", captions)
	}

	publication := apiRequest{method: http.MethodPost, path: replayPath, body: console.ReplayRequest{AllowsIncomplete: true}}
	race(event, []apiRequest{publication, {method: http.MethodDelete, path: replayPath}}, []apiRequest{publication})
	event.synchronizeServers("withdrawn")
	for index := range event.servers {
		var status console.ReplayStatus
		if err := event.newRequestClient(index, apiRequest{}).Call(t.Context(), http.MethodGet, replayPath, nil, &status); status.State != console.ReplayUnpublished {
			t.Errorf("the replay of server %d is %+v with the error %v, expected it to be unpublished", index, status, err)
		}
	}
}

func TestOffAirRequestsWinAgainstThoseOfAPartition(t *testing.T) {
	if t.Parallel(); testutil.EnterNamespacesAsRoot(t) {
		checkOffAirWins(t, (*faultyEvent).raceInAPartition)
	}
}

func TestOffAirRequestsWinAgainstThoseOfAPausedServer(t *testing.T) {
	if t.Parallel(); testutil.EnterNamespacesAsRoot(t) {
		checkOffAirWins(t, (*faultyEvent).raceInAPause)
	}
}
