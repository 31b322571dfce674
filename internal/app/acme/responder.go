package acme

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/mholt/acmez/v3/acme"
	"golang.org/x/time/rate"
)

const (
	challengePathPrefix = "/.well-known/acme-challenge/"
	// relayHeader marks a sibling's request, which is not passed on again. signatureHeader authenticates its answer,
	// since siblings have no certificates yet.
	relayHeader     = "Meshrelay-Relay"
	signatureHeader = "Meshrelay-Signature"
	relayTimeout    = 4 * time.Second
	// Anybody can cause a lookup, which sends one request to each sibling. The burst fits 32 servers that a CA validates from 6 networks at once.
	lookupsPerSecond = 20
	lookupBurst      = 200
	maxAnswerBytes   = 1 << 10
)

var (
	tokenPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,256}$`)
	// signatureOptions selects Ed25519ctx, so that no signature is also valid for another message of a server.
	signatureOptions = &ed25519.Options{Context: "meshrelay ACME challenge 1"}
)

// responder answers HTTP-01 challenges (RFC 8555, 8.3). It implements acmez.Solver.
type responder struct {
	getMembers func() *Members
	client     *http.Client
	limiter    *rate.Limiter
	// answers maps each pending token to its key authorization.
	answers sync.Map
}

func (responder *responder) initialize(getMembers func() *Members) {
	responder.getMembers, responder.limiter = getMembers, rate.NewLimiter(lookupsPerSecond, lookupBurst)
	responder.client = &http.Client{
		Transport:     &http.Transport{DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Present implements acmez.Solver.
func (responder *responder) Present(_ context.Context, challenge acme.Challenge) error {
	responder.answers.Store(challenge.Token, challenge.KeyAuthorization)
	return nil
}

// CleanUp implements acmez.Solver.
func (responder *responder) CleanUp(_ context.Context, challenge acme.Challenge) error {
	responder.answers.Delete(challenge.Token)
	return nil
}

// ServeHTTP answers this server's challenges, and under the shared name also its siblings'.
func (responder *responder) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	members := responder.getMembers()
	token, isChallenge := strings.CutPrefix(request.URL.Path, challengePathPrefix)
	if !isChallenge || !tokenPattern.MatchString(token) {
		http.NotFound(writer, request)
		return
	}
	stored, _ := responder.answers.Load(token)
	answer, _ := stored.(string)
	isRelayed := request.Header.Get(relayHeader) != ""
	// Relaying for the own name would let a sibling get a certificate for it.
	isSharedName := members.SharedName != "" && strings.EqualFold((&url.URL{Host: request.Host}).Hostname(), members.SharedName)
	switch {
	case answer != "" && isRelayed:
		signature, _ := members.SigningKey.Sign(nil, []byte(answer), signatureOptions) // It fails only for invalid options.
		writer.Header().Set(signatureHeader, base64.RawURLEncoding.EncodeToString(signature))
	case answer != "" || isRelayed || !isSharedName:
	case responder.limiter.Allow():
		answer = responder.findAnswer(request.Context(), members.Siblings, token)
	default:
		http.Error(writer, "too many unknown tokens", http.StatusTooManyRequests)
		return
	}
	if answer == "" {
		http.NotFound(writer, request)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = io.WriteString(writer, answer) // It fails only if the client has gone.
}

// findAnswer returns the first key authorization for token that one of siblings has signed, or an empty string.
func (responder *responder) findAnswer(ctx context.Context, siblings []Sibling, token string) string {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	answers := make(chan string, len(siblings))
	for _, sibling := range siblings {
		go func() { answers <- responder.fetchAnswer(ctx, sibling, token) }()
	}
	for range siblings {
		if answer := <-answers; answer != "" {
			return answer
		}
	}
	return ""
}

func (responder *responder) fetchAnswer(ctx context.Context, sibling Sibling, token string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+sibling.Address.String()+challengePathPrefix+token, nil)
	if err != nil {
		return ""
	}
	request.Header.Set(relayHeader, "1")
	response, err := responder.client.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	// A partial body or an undecodable signature fails the verification.
	answer, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	signature, _ := base64.RawURLEncoding.DecodeString(response.Header.Get(signatureHeader))
	if !strings.HasPrefix(string(answer), token+".") || ed25519.VerifyWithOptions(sibling.SigningKey, answer, signature, signatureOptions) != nil {
		return ""
	}
	return string(answer)
}
