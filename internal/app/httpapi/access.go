package httpapi

import (
	"crypto/ed25519"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/connlimit"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// GetBearerToken returns the token of the Authorization header (RFC 6750), or "".
func GetBearerToken(request *http.Request) string {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// Authenticate returns the claims of the request's bearer token if one of keys signed it, it has not
// expired and its role is one of roles. The caller then calls CheckMeeting and CheckRevocation.
// The connection of an authenticated request is not evicted at the connection limit.
func Authenticate(request *http.Request, keys []ed25519.PublicKey, roles ...auth.Role) (auth.Claims, error) {
	return AuthenticateAt(request, keys, time.Now(), roles...)
}

// AuthenticateAt is Authenticate for an agent, whose own clock may be wrong. No token has expired at a zero serverTime.
func AuthenticateAt(request *http.Request, keys []ed25519.PublicKey, serverTime time.Time, roles ...auth.Role) (auth.Claims, error) {
	token := GetBearerToken(request)
	if token == "" {
		return auth.Claims{}, NewProblem(http.StatusUnauthorized, "the request has no token, expected the header \"Authorization: Bearer TOKEN\"")
	}
	claims, err := auth.VerifyToken(suite.Standard{}, keys, token, serverTime)
	if err != nil {
		return auth.Claims{}, NewProblem(http.StatusUnauthorized, "%v", err)
	}
	if !slices.Contains(roles, claims.Role) {
		return auth.Claims{}, NewProblem(http.StatusForbidden, "the token's role is %v, expected one of %v", claims.Role, roles)
	}
	connlimit.ProtectRequest(request.Context())
	return claims, nil
}

// CheckMeeting refuses claims of another meeting than the current one.
func CheckMeeting(claims auth.Claims, meeting string) error {
	if claims.Role == auth.Relay && claims.Meeting == "" {
		return NewProblem(http.StatusForbidden, "this link is for an office relay and does not play the meeting; pass it to `meshrelay relay`")
	}
	if claims.Meeting != meeting {
		return NewProblem(http.StatusForbidden, "the token is for the meeting %q, expected the current meeting %q", claims.Meeting, meeting)
	}
	return nil
}

// CheckRevocation refuses a person whom a producer has removed, a revoked operator or relay, a producer or sign-in whose meeting has long
// ended, and a link for another region than those of a rebroadcast. It returns ErrUnavailable if snapshot is nil.
func CheckRevocation(claims auth.Claims, snapshot *control.Snapshot) error {
	switch {
	case snapshot == nil:
		return ErrUnavailable
	case snapshot.IsRevoked(claims.Subject):
		return NewProblem(http.StatusForbidden, "a producer has removed you from the meeting")
	case (claims.Role == auth.Operator || claims.Role == auth.Relay) && snapshot.IsOperatorRevoked(claims.Subject):
		return NewProblem(http.StatusForbidden, "the %v's links of %q are revoked", claims.Role, claims.Subject)
	case hasExpiredAfterEnd(claims, snapshot):
		return NewProblem(http.StatusUnauthorized, "%v: its meeting has ended; sign in again", auth.ErrExpired)
	case isProducerExpired(claims, snapshot):
		return NewProblem(http.StatusUnauthorized, "%v: its meeting ended more than %.0f days ago", auth.ErrExpired, producerGraceDuration.Hours()/24)
	}
	if err := snapshot.Rebroadcast.CheckRegion(&claims, ""); err != nil {
		return NewProblem(http.StatusForbidden, "%v", err)
	}
	return nil
}

// NoContentHandler answers 204 to any origin, as a CORS preflight request expects.
var NoContentHandler = AllowCrossOrigin(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) }))

// AllowCrossOrigin lets pages of any origin call handler. That is safe for endpoints that take their
// authority from a bearer token, because browsers never add one by themselves.
func AllowCrossOrigin(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "Location, Retry-After")
		if request.Method == http.MethodOptions {
			header.Set("Access-Control-Allow-Methods", "GET, POST, PATCH, DELETE")
			header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match")
			header.Set("Access-Control-Max-Age", "7200")
		}
		handler.ServeHTTP(writer, request)
	})
}
