package signin

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
)

// attemptLifetimeSeconds is the time that a person has at the provider's pages.
const attemptLifetimeSeconds = 15 * 60

// popupStatePrefix starts the state of a sign-in in the pop-up of a framed page.
const popupStatePrefix = "popup-"

// attempt is a sign-in in progress. Its cookie is not signed: the browser that owns it may choose
// any value, since role and meeting are only requests and the other fields protect that browser.
type attempt struct {
	state, nonce, verifier string
	role                   auth.Role
	// meeting is empty if the sign-in URL names none.
	meeting string
	// isRetry is set after the provider was unavailable. The authorization code may have expired since.
	// A retry without a verifier has no code that can be sent again.
	isRetry bool
}

func (pending attempt) isPopup() bool { return strings.HasPrefix(pending.state, popupStatePrefix) }

func (pending attempt) encode() string {
	return strings.Join([]string{pending.nonce, pending.verifier, pending.role.String(), strconv.FormatBool(pending.isRetry), pending.meeting}, ".")
}

// getStartQuery returns the query of StartPath that requests the same sign-in.
func (pending attempt) getStartQuery() string {
	query := url.Values{"role": {pending.role.String()}}
	if pending.meeting != "" {
		query.Set("meeting", pending.meeting)
	}
	if pending.isPopup() {
		query.Set("popup", "")
	}
	return query.Encode()
}

// buildCookie names the cookie after state, so that sign-ins in several tabs do not conflict. The
// __Host- prefix stops a sibling domain from setting it.
func (handler *Handler) buildCookie(state, value string, maxAgeSeconds int) *http.Cookie {
	cookie := &http.Cookie{
		Name: "meshrelay-sign-in-" + state, Value: value, Path: "/", MaxAge: maxAgeSeconds,
		Secure: handler.serverURL.Scheme == "https", HttpOnly: true, SameSite: http.SameSiteLaxMode,
	}
	if cookie.Secure {
		cookie.Name = "__Host-" + cookie.Name
	}
	return cookie
}

// takeAttempt returns the attempt that the request's state parameter names, and deletes its cookie.
func (handler *Handler) takeAttempt(writer http.ResponseWriter, request *http.Request) (attempt, error) {
	state := request.URL.Query().Get("state")
	deletion := handler.buildCookie(state, "", -1)
	if cookie, err := request.Cookie(deletion.Name); err == nil {
		http.SetCookie(writer, deletion)
		if fields := strings.SplitN(cookie.Value, ".", 5); len(fields) == 5 && fields[0] != "" {
			if role, err := auth.ParseRole(fields[2]); err == nil {
				return attempt{state: state, nonce: fields[0], verifier: fields[1], role: role, isRetry: fields[3] == "true", meeting: fields[4]}, nil
			}
		}
	}
	return attempt{}, httpapi.NewProblem(http.StatusBadRequest, "this sign-in has expired, is already complete or was started in another browser; open your sign-in link again with cookies enabled")
}
