package archive

import (
	"crypto/ed25519"
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	// replayAudience is the meeting claim of the token with which a server builds or copies a replay.
	replayAudience = "(replay)"
	// replayTokenLifetime exceeds the time to read a long recording from distant regions.
	replayTokenLifetime = 12 * time.Hour
)

// IssueReplayToken returns a token signed with the key of the server with name. It permits only reading the recording and the
// replay of a meeting whose publication a producer has requested.
func IssueReplayToken(key ed25519.PrivateKey, name string) (string, error) {
	return issueServerToken(key, name, replayAudience, replayTokenLifetime)
}

// HasReplayToken reports whether request has a token of IssueReplayToken from one of servers.
func HasReplayToken(request *http.Request, servers *deployment.Deployment) bool {
	_, isServer := authenticateServer(request, servers, replayAudience)
	return isServer
}

// requireReadAccess is requireAccess that also admits a token of IssueReplayToken.
func (api handler) requireReadAccess(next func(http.ResponseWriter, *http.Request, auth.Claims) error) httpapi.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		claims, isServer := authenticateServer(request, api.Deployment, replayAudience)
		if !isServer {
			return api.requireAccess(next)(writer, request)
		}
		// The producer's request can reach the caller before this server.
		err := httpapi.AwaitResume(request.Context(), func() bool {
			snapshot := api.GetControl()
			if snapshot == nil {
				return true
			}
			meeting, _ := snapshot.Schedule.FindMeeting(request.PathValue("meeting"))
			return !meeting.Replay.IsRequested()
		})
		if err != nil {
			return err
		}
		return next(writer, request, claims)
	}
}
