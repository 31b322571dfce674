package archive

import (
	"crypto/ed25519"
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
)

// retentionAudience is the meeting claim of the token with which a server asks all to delete an expired meeting.
const retentionAudience = "(retention)"

// IssueRetentionToken returns a token for DeleteMeeting, signed with the key of the server with name. It permits only the deletion of
// a meeting for which control.Schedule.IsDueForDeletion is true.
func IssueRetentionToken(key ed25519.PrivateKey, name string) (string, error) {
	return issueServerToken(key, name, retentionAudience, refillTokenLifetime)
}

func issueServerToken(key ed25519.PrivateKey, name, audience string, lifetime time.Duration) (string, error) {
	return auth.IssueToken(suite.Standard{}, key, auth.Claims{Meeting: audience, Subject: name, Role: auth.Operator, Expiry: time.Now().Add(lifetime)})
}

// requireDeletionAccess is requireAccess that also admits a token of IssueRetentionToken.
func (api handler) requireDeletionAccess(next func(http.ResponseWriter, *http.Request, auth.Claims) error) httpapi.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		claims, isServer := authenticateServer(request, api.Deployment, retentionAudience)
		if !isServer {
			return api.requireAccess(next)(writer, request)
		}
		snapshot := api.GetControl()
		if snapshot == nil {
			return httpapi.ErrUnavailable
		}
		isDeleted := func(name string) bool { return IsMeetingDeleted(api.Files, name) }
		if meeting, _ := snapshot.Schedule.FindMeeting(request.PathValue("meeting")); !snapshot.Schedule.IsDueForDeletion(time.Now(), meeting, isDeleted) {
			return httpapi.NewProblem(http.StatusConflict, "the retention of meeting %q has not passed on this server", meeting.Name)
		}
		return next(writer, request, claims)
	}
}

// authenticateServer accepts a token of issueServerToken for audience.
func authenticateServer(request *http.Request, servers *deployment.Deployment, audience string) (claims auth.Claims, isServer bool) {
	claims, _ = auth.ReadClaims(httpapi.GetBearerToken(request)) // requireAccess reports a malformed token.
	for _, region := range servers.Regions {
		for _, server := range region.IterateServers() {
			if claims.Meeting == audience && claims.Subject == server.Name {
				_, err := httpapi.Authenticate(request, []ed25519.PublicKey{server.SigningKey}, auth.Operator)
				return claims, err == nil
			}
		}
	}
	return claims, false
}
