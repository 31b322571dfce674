package systemtest_test

import (
	"log/slog"
	"net/http"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

// startGuestProgram runs the speaker program of a guest's page, with the current deployment file.
func (meeting *meeting) startGuestProgram(t *testing.T, token string) *daemon.Speaker {
	t.Helper()
	directory, err := config.OpenDirectory(meeting.directory)
	testutil.CheckNoError(t, err)
	claims, err := auth.ReadClaims(token)
	testutil.CheckNoError(t, err)
	participant := &daemon.Participant{Agent: config.GetAgentDefaults(), Deployment: directory.Deployment, Token: token, Claims: claims, HTTPClient: http.DefaultClient}
	program, err := daemon.StartSpeaker(participant, daemon.SpeakerOptions{DataDirectory: t.TempDir()}, slog.New(slog.DiscardHandler))
	testutil.CheckNoError(t, err)
	t.Cleanup(program.Stop)
	return program
}

// Retirement also excludes a stolen server, so the tokens that its key signs afterwards must be refused.
func TestGuestTokenStaysValidAfterItsSignerIsRetired(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers := startServers(t, meeting, cluster)
	producer := waitForMeeting(t, meeting, cluster, 0)
	_, err := submitText(t.Context(), producer, http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	testutil.CheckNoError(t, err)
	guest := inviteGuest(t, producer, newConsoleClient(t, meeting, cluster, 0, "attendee", "eve"))
	runCommand(t, "", executable, "deployment", "retire-server", meeting.directory, "lab-1")
	killProcesses(t, servers[0])
	reopenRegions(t, servers[1:])

	claims, err := auth.ReadClaims(guest.Token)
	testutil.CheckNoError(t, err)
	claims.Expiry = auth.NoExpiry
	forger := guest
	forger.Token, err = auth.IssueToken(suite.Standard{}, cluster.Servers[0].Secrets.SigningKey, claims)
	testutil.CheckNoError(t, err)
	for _, serverURL := range cluster.Deployment.GetServerURLs()[1:] {
		guest.ServerURL, forger.ServerURL = serverURL, serverURL
		checkStatus(t, guest, http.MethodGet, "meeting", "", http.StatusOK)
		checkStatus(t, forger, http.MethodGet, "meeting", "", http.StatusUnauthorized)
	}
	forgedProgram, guestProgram := meeting.startGuestProgram(t, forger.Token), meeting.startGuestProgram(t, guest.Token)
	testutil.WaitUntil(t, "the guest has a session to both servers", func() bool { return guestProgram.GetStatus().ConnectedServerCount == 2 })
	if count := forgedProgram.GetStatus().ConnectedServerCount; count != 0 {
		t.Errorf("the forged token has sessions to %d servers, expected 0", count)
	}
}
