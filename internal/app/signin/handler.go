// Package signin exchanges an OpenID Connect sign-in for a meeting token. It uses the authorization
// code flow with PKCE, state and nonce. A sign-in in progress is held in a cookie of the browser, so
// the server stores nothing and survives a restart.
package signin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

const (
	// StartPath begins a sign-in. Its query parameter "role" defaults to attendee, and "meeting" names the link's meeting.
	// With "popup", an attendee's page hands its token to the framed page that has opened it.
	StartPath = "/sign-in"
	// CallbackPath is the redirect URI's path.
	CallbackPath = "/sign-in/callback"
	// providerTimeout bounds all requests to the provider for one request of the browser.
	providerTimeout = 15 * time.Second
)

// adviceKeys has the message that tells a person what to do after a refusal, by the refusal's status.
var adviceKeys = map[int]string{
	http.StatusBadRequest: "sign_in_again", http.StatusForbidden: "sign_in_refused", http.StatusNotFound: "sign_in_wrong_link", http.StatusConflict: "sign_in_early",
}

// Config holds the inputs of New.
type Config struct {
	SignIn     config.SignIn
	Deployment *config.Deployment
	// ServerURL is the advertised base URL of this server.
	ServerURL string
	// GetControl returns nil while the server starts.
	GetControl func() *control.Snapshot
	// ReachesMajority is false while the schedule can be outdated, because the server reaches at most half of the servers.
	ReachesMajority func() bool
	// Secrets, if it is nil, is loaded from the files that SignIn names.
	Secrets *Secrets
	// HTTPClient reaches the provider.
	HTTPClient *http.Client
	Logger     *slog.Logger
}

// Handler serves StartPath and CallbackPath.
type Handler struct {
	config       Config
	serverURL    *url.URL
	clientSecret string
	authorityKey ed25519.PrivateKey
	// provider is discovered on first use, so that a provider outage does not stop a server's start.
	provider atomic.Pointer[discoveredProvider]
	monitor  *outageMonitor
}

// discoveredProvider keeps client, because that remembers the provider's method of client authentication.
// A new one would send a rejected authorization code again with the other method.
type discoveredProvider struct {
	*oidc.Provider
	client *oauth2.Config
}

// New reads the secrets that handlerConfig names. It does not contact the provider.
func New(handlerConfig Config) (handler *Handler, err error) {
	client := *handlerConfig.HTTPClient
	monitor := &outageMonitor{transport: cmp.Or(client.Transport, http.DefaultTransport)}
	client.Transport, handlerConfig.HTTPClient = monitor, &client
	handler = &Handler{config: handlerConfig, monitor: monitor}
	if handler.serverURL, err = url.Parse(handlerConfig.ServerURL); err != nil {
		return nil, fmt.Errorf("parse server URL: %w", err)
	}
	secrets := handlerConfig.Secrets
	if secrets == nil {
		if secrets, err = LoadSecrets(handlerConfig.SignIn, handlerConfig.Deployment); err != nil {
			return nil, err
		}
	}
	handler.authorityKey, handler.clientSecret = secrets.authorityKey, secrets.clientSecret
	return handler, nil
}

func (handler *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("Referrer-Policy", "no-referrer")
	ctx, cancel := context.WithTimeout(oidc.ClientContext(request.Context(), handler.config.HTTPClient), providerTimeout)
	defer cancel()
	handle := handler.startSignIn
	if request.URL.Path == CallbackPath {
		handle = handler.finishSignIn
	}
	location, err := handle(ctx, writer, request)
	if err == nil {
		writer.Header().Set("Location", location)
		writer.WriteHeader(http.StatusSeeOther)
		return
	}
	if outage, isOutage := errors.AsType[*outageError](err); isOutage {
		handler.config.Logger.Warn("sign-in delayed, because the identity provider is unavailable", "error", err)
		outage.writeRetryPage(writer, request)
		return
	}
	problem, isProblem := errors.AsType[*httpapi.Problem](err)
	if isProblem {
		handler.config.Logger.Info("sign-in refused", "reason", problem.Detail)
	} else {
		// The error can quote the provider's response, so only the operator sees it.
		handler.config.Logger.Error("sign-in failed", "error", err)
		problem = httpapi.NewProblem(http.StatusBadGateway, "the server could not verify the sign-in with the identity provider; its log has the cause")
	}
	web.WriteFailure(writer, request, problem.Status, "sign_in_failed", cmp.Or(adviceKeys[problem.Status], "sign_in_later"), problem.Detail)
}

func (handler *Handler) discoverProvider(ctx context.Context) (*discoveredProvider, error) {
	if discovered := handler.provider.Load(); discovered != nil {
		return discovered, nil
	}
	settings := &handler.config.SignIn
	provider, err := oidc.NewProvider(ctx, settings.Issuer)
	if err != nil {
		return nil, fmt.Errorf("discover sign_in.issuer %s: %w", settings.Issuer, err)
	}
	handler.provider.CompareAndSwap(nil, &discoveredProvider{Provider: provider, client: &oauth2.Config{
		ClientID: settings.ClientID, ClientSecret: handler.clientSecret, Endpoint: provider.Endpoint(),
		RedirectURL: handler.config.ServerURL + CallbackPath, Scopes: append([]string{oidc.ScopeOpenID}, settings.Scopes...),
	}})
	return handler.provider.Load(), nil
}

// startSignIn returns the provider's authorization URL.
func (handler *Handler) startSignIn(ctx context.Context, writer http.ResponseWriter, request *http.Request) (location string, err error) {
	query := request.URL.Query()
	pending := attempt{state: rand.Text(), nonce: rand.Text(), verifier: oauth2.GenerateVerifier(), role: auth.Attendee, meeting: query.Get("meeting")}
	if query.Has("popup") {
		pending.state = popupStatePrefix + pending.state
	}
	if query.Has("meeting") {
		if err := config.CheckName("meeting", pending.meeting); err != nil {
			return "", httpapi.NewProblem(http.StatusBadRequest, "%v", err)
		}
	}
	if query.Has("role") {
		if pending.role, err = auth.ParseRole(query.Get("role")); err != nil {
			return "", httpapi.NewProblem(http.StatusBadRequest, "%v", err)
		}
	}
	// Under another host name, such as a load balancer's, the cookie would not reach the callback. The
	// parameter ends the redirects behind a proxy that rewrites the Host header.
	if !strings.EqualFold(request.Host, handler.serverURL.Host) && !query.Has("redirected") {
		return handler.config.ServerURL + StartPath + "?redirected&" + pending.getStartQuery(), nil
	}
	startTime := time.Now()
	provider, err := handler.discoverProvider(ctx)
	if err != nil {
		return "", handler.monitor.classifyError(err, startTime)
	}
	http.SetCookie(writer, handler.buildCookie(pending.state, pending.encode(), attemptLifetimeSeconds))
	return provider.client.AuthCodeURL(pending.state, oidc.Nonce(pending.nonce), oauth2.S256ChallengeOption(pending.verifier)), nil
}

// finishSignIn returns the meeting link of the person who signed in.
func (handler *Handler) finishSignIn(ctx context.Context, writer http.ResponseWriter, request *http.Request) (location string, err error) {
	pending, err := handler.takeAttempt(writer, request)
	if err != nil {
		return "", err
	}
	person, err := handler.identifyPerson(ctx, &pending, request.URL.Query())
	if _, isOutage := errors.AsType[*outageError](err); isOutage {
		pending.isRetry = true
		http.SetCookie(writer, handler.buildCookie(pending.state, pending.encode(), attemptLifetimeSeconds))
	} else if err != nil && pending.isRetry {
		// The new attempt is not a retry, so a permanent failure is reported there.
		return handler.config.ServerURL + StartPath + "?" + pending.getStartQuery(), nil
	}
	if err != nil {
		return "", err
	}
	claims, err := handler.authorizePerson(person, pending.role)
	if err == nil {
		err = handler.assignMeeting(&claims, pending.meeting)
	}
	if err != nil {
		return "", err
	}
	if claims.Role != auth.Operator { // An operator's link is for all meetings.
		claims.Expiry, claims.ExpiryAfterEnd = auth.NoExpiry, claims.Expiry
	}
	token, err := auth.IssueToken(suite.Standard{}, handler.authorityKey, claims)
	if err != nil {
		return "", httpapi.NewProblem(http.StatusForbidden, "%v", err)
	}
	handler.config.Logger.Info("signed in", "subject", claims.Subject, "role", claims.Role, "meeting", claims.Meeting, "expiry", claims.Expiry, "expiry_after_end", claims.ExpiryAfterEnd)
	location = config.FormatLink(cmp.Or(handler.config.Deployment.LinkURL, handler.config.ServerURL), token)
	if pending.isPopup() && claims.Role == auth.Attendee {
		location += "&popup"
	}
	return location, nil
}

// identifyPerson returns the identity that the callback's query proves.
func (handler *Handler) identifyPerson(ctx context.Context, pending *attempt, query url.Values) (identity, error) {
	switch {
	case pending.verifier == "":
		return nil, errors.New("the attempt has no authorization code to redeem")
	case query.Get("error") == "temporarily_unavailable": // RFC 6749, section 4.1.2.1.
		pending.verifier = ""
		return nil, &outageError{cause: errors.New("the authorization endpoint answered temporarily_unavailable")}
	case query.Get("code") == "":
		return nil, httpapi.NewProblem(http.StatusForbidden, "the identity provider answered %.100q (%.300q)",
			query.Get("error"), query.Get("error_description"))
	}
	startTime := time.Now()
	person, err := handler.fetchIdentity(ctx, pending, query.Get("code"))
	if err != nil {
		return nil, handler.monitor.classifyError(err, startTime)
	}
	return person, nil
}
