package doctor

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/strictyaml"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
)

const newLinkRemedy = "Ask the operator for a new link, or sign in again."

// tokenAnswer is what one server says about a token. Its severity is empty if the server has not judged the token.
type tokenAnswer struct {
	severity Severity
	reason   string
}

// fetchTokenAnswer asks the server at serverURL, since only servers know the current meeting and the revocations.
func fetchTokenAnswer(ctx context.Context, checkConfig *Config, client *http.Client, serverURL string) tokenAnswer {
	claims, err := auth.VerifyToken(suite.Standard{}, auth.SelectTokenKeys(&checkConfig.Deployment.Deployment, checkConfig.Token), checkConfig.Token, time.Time{})
	if err != nil || claims.Meeting == config.RehearsalTokenMeeting {
		return tokenAnswer{} // The token of another deployment is not sent.
	}
	if claims.Role == auth.Relay { // Its link is for no meeting. A relay polls this endpoint, which checks the revocations.
		_, err := console.Client{ServerURL: serverURL, Token: checkConfig.Token, HTTPClient: client}.JoinRehearsal(ctx, console.AgentIdentity{Subject: auth.Relay.String()})
		return classifyTokenError(err)
	}
	answer := requestTokenAnswer(ctx, client, serverURL+"/api/meeting", checkConfig.Token, claims.Role)
	if answer.severity == Warning && claims.Role == auth.Operator {
		// During a rehearsal, only the console verifies an operator's token.
		if consoleAnswer := requestTokenAnswer(ctx, client, serverURL+"/api/console/session", checkConfig.Token, claims.Role); consoleAnswer.severity != "" {
			return consoleAnswer
		}
	}
	return answer
}

// classifyTokenError returns the answer in err, the result of a request with the token.
func classifyTokenError(err error) tokenAnswer {
	problem, isProblem := errors.AsType[*httpapi.Problem](err)
	switch {
	case err == nil, isProblem && problem.Extensions["has_replay"] == true:
		return tokenAnswer{severity: Passed}
	case !isProblem:
		return tokenAnswer{}
	}
	switch problem.Status {
	case http.StatusConflict, http.StatusServiceUnavailable: // The meeting has not started, or a rehearsal runs.
		return tokenAnswer{Warning, problem.Detail}
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusGone:
		return tokenAnswer{Failed, problem.Detail}
	}
	return tokenAnswer{}
}

// requestTokenAnswer sends token to endpointURL, and classifies the response.
func requestTokenAnswer(ctx context.Context, client *http.Client, endpointURL, token string, role auth.Role) tokenAnswer {
	response, err := httpapi.SendRequest(ctx, client, http.MethodGet, endpointURL, token, nil)
	if err != nil {
		return classifyTokenError(err)
	}
	defer response.Body.Close()
	var meeting struct {
		Refusal   string `json:"refusal"`
		HasEnded  bool   `json:"has_ended"`
		HasReplay bool   `json:"has_replay"`
	}
	switch err := json.NewDecoder(io.LimitReader(response.Body, strictyaml.MaxDocumentBytes)).Decode(&meeting); {
	case err != nil:
		return tokenAnswer{}
	case meeting.Refusal != "":
		return tokenAnswer{Failed, meeting.Refusal}
	case meeting.HasEnded && !meeting.HasReplay && (role == auth.Attendee || role.CanPublish()):
		return tokenAnswer{Failed, "the meeting has ended"}
	default:
		return tokenAnswer{severity: Passed}
	}
}

func checkToken(current *config.Deployment, token string, serverTime time.Time, results []webResult) Finding {
	const retryRemedy = "Run this check again when a server answers."
	claims, err := auth.VerifyToken(suite.Standard{}, auth.SelectTokenKeys(&current.Deployment, token), token, serverTime)
	if err == nil && claims.Region != "" && claims.Role != auth.Operator {
		_, err = current.FindUnparkedRegion(claims.Region)
	}
	if err != nil {
		return newFinding(Failed, "token", newLinkRemedy, "%v", err)
	}
	findAnswer := func(severity Severity) int {
		return slices.IndexFunc(results, func(result webResult) bool { return result.token.severity == severity })
	}
	finding := newFinding(Passed, "token", "", "%v %s, %s", claims.Role, claims.Subject, claims.DescribeValidity())
	switch refusedIndex, acceptedIndex, deferredIndex := findAnswer(Failed), findAnswer(Passed), findAnswer(Warning); {
	case refusedIndex >= 0:
		return newFinding(Failed, "token", newLinkRemedy, "%s: %s", results[refusedIndex].serverName, results[refusedIndex].token.reason)
	case serverTime.IsZero() && claims.HasExpiry():
		return newFinding(Warning, "token", retryRemedy,
			"%v %s, expires at %s by the servers' clocks, which are unknown", claims.Role, claims.Subject, claims.Expiry.Format(time.RFC3339))
	case claims.Meeting == config.RehearsalTokenMeeting:
		finding.Detail += ", only for " + claims.Meeting
	case acceptedIndex >= 0:
	case deferredIndex >= 0:
		return newFinding(Warning, "token", "Check that the link is for the intended meeting, and run this check again when that is open.",
			"%s, but %s", finding.Detail, results[deferredIndex].token.reason)
	default:
		return newFinding(Warning, "token", retryRemedy, "%s, but no server has said whether it admits the link", finding.Detail)
	}
	return finding
}
