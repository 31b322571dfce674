package systemtest_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// inviteGuest returns the client of attendee as a guest. The meeting must accept questions.
func inviteGuest(t *testing.T, producer, attendee console.Client) (guest console.Client) {
	t.Helper()
	question, err := submitText(t.Context(), attendee, http.MethodPost, "audience/questions", eventtext.QuestionRequest{Text: "May I?", Nonce: "0123456789abcdef"})
	testutil.CheckNoError(t, err)
	invitation, err := submitText(t.Context(), producer, http.MethodPost, "console/invitations", eventtext.InvitationRequest{QuestionID: question})
	testutil.CheckNoError(t, err)
	var link eventtext.GuestLink
	testutil.WaitUntil(t, "the consent is saved", func() bool {
		return attendee.Call(t.Context(), http.MethodPost, "audience/replies", eventtext.StateRequest[board.InvitationState]{ID: invitation, State: board.Accepted}, &link) == nil
	})
	guest = attendee
	guest.Token = link.Token
	return guest
}

func TestRemovalOfAGuestOrOfTheAttendeeRemovesBoth(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	producer := waitForMeeting(t, meeting, cluster, 0)
	_, err := submitText(t.Context(), producer, http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	testutil.CheckNoError(t, err)
	for removedIndex, name := range []string{"eve", "bob"} {
		attendee := newConsoleClient(t, meeting, cluster, 0, "attendee", name)
		clients := []console.Client{attendee, inviteGuest(t, producer, attendee)}
		claims, err := auth.ReadClaims(clients[removedIndex].Token)
		testutil.CheckNoError(t, err)
		submitActions(t, producer, control.Action{Kind: control.RevokeSubject, Text: claims.Subject})
		for index, client := range clients {
			var response struct {
				Refusal string `json:"refusal"`
			}
			if err := client.Call(t.Context(), http.MethodGet, "meeting", nil, &response); err != nil || !strings.Contains(response.Refusal, "removed") {
				t.Errorf("after the removal of %s, link %d has the refusal %q and the error %v, expected a removal", claims.Subject, index, response.Refusal, err)
			}
		}
	}
}

func TestRemovalOfAReturnedGuestLeavesTheAttendee(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	producer, attendee := waitForMeeting(t, meeting, cluster, 0), newConsoleClient(t, meeting, cluster, 0, "attendee", "eve")
	_, err := submitText(t.Context(), producer, http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	testutil.CheckNoError(t, err)
	claims, err := auth.ReadClaims(inviteGuest(t, producer, attendee).Token)
	testutil.CheckNoError(t, err)
	var audience struct {
		Guests []eventtext.Guest `json:"guests"`
	}
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodGet, "console/audience", nil, &audience))
	_, err = submitText(t.Context(), producer, http.MethodPatch, "console/invitations", eventtext.StateRequest[board.InvitationState]{ID: audience.Guests[0].ID, State: board.Ended})
	testutil.CheckNoError(t, err)
	submitActions(t, producer, control.Action{Kind: control.RevokeSubject, Text: claims.Subject})
	var response struct {
		Refusal string `json:"refusal"`
	}
	if err := attendee.Call(t.Context(), http.MethodGet, "meeting", nil, &response); err != nil || response.Refusal != "" {
		t.Errorf("the attendee has the refusal %q and the error %v, expected none", response.Refusal, err)
	}
}

func TestReplayRefusesAGuestsTokenANameAndASecondPublication(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	startServers(t, meeting, cluster)
	producer, viewer := waitForMeeting(t, meeting, cluster, 0), newConsoleClient(t, meeting, cluster, 0, "attendee", "val")
	recordClips(t, meeting, cluster, producer, 3*time.Second)
	_, err := submitText(t.Context(), producer, http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	testutil.CheckNoError(t, err)
	guest := inviteGuest(t, producer, viewer)
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{}, &struct{}{}))
	_, videoPath := downloadReplay(t, viewer)
	pathWithoutTicket, _, _ := strings.Cut(videoPath, "ticket=")
	checkStatus(t, viewer, http.MethodGet, pathWithoutTicket+"ticket="+guest.Token, "", http.StatusUnauthorized)
	checkStatus(t, producer, http.MethodPost, replayPath+"/removals", `{"subject": "Vic Viewer"}`, http.StatusBadRequest)
	checkStatus(t, producer, http.MethodPost, replayPath, "{}", http.StatusConflict)
	checkStatus(t, viewer, http.MethodGet, videoPath, "", http.StatusOK)
}
