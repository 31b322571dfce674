package console

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	// PeerPathPrefix starts the path of every request between consoles.
	PeerPathPrefix = "/api/peer/1/"
	// maxClockDifference bounds the age of a signed request.
	maxClockDifference = 5 * time.Minute
	// queryTimeout bounds a request with a small response, which includes TLS on the longest link.
	// transferTimeout bounds that of a whole Part.
	queryTimeout    = 4 * time.Second
	transferTimeout = 30 * time.Second
	// maxPeerRequestBytes is far above the largest request, a Rehearsal.
	maxPeerRequestBytes = 64 << 10
)

// signatureOptions selects Ed25519ctx, so that no signature is also valid for a manifest.
var signatureOptions = &ed25519.Options{Context: "meshrelay peer request 1"}

// peer is one server of the deployment, which may be this one.
type peer struct {
	deployment.Server
	id     deployment.ServerID
	region string
	// wakeup requests one poll of the status.
	wakeup chan struct{}

	mutex sync.Mutex
	poll  pollResult
}

// procedure is a function of a Console that other servers may call.
type procedure[Request, Response any] struct {
	name    string
	timeout time.Duration
	handle  func(console *Console, request Request) (Response, error)
}

func buildSignedMessage(caller, callee, name, timeText string, body []byte) []byte {
	return append([]byte(strings.Join([]string{caller, callee, name, timeText, ""}, "\n")), body...)
}

// call runs the procedure on target.
func (remote procedure[Request, Response]) call(ctx context.Context, console *Console, target *peer, request Request) (response Response, err error) {
	if target == console.self {
		return remote.handle(console, request)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	timeText := strconv.FormatInt(time.Now().Unix(), 10)
	signature, err := console.SigningKey.Sign(nil, buildSignedMessage(console.self.Name, target.Name, remote.name, timeText, body), signatureOptions)
	if err != nil {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, remote.timeout)
	defer cancel()
	client := Client{HTTPClient: console.HTTPClient, Token: strings.Join([]string{console.self.Name, timeText, base64.RawURLEncoding.EncodeToString(signature)}, "~")}
	err = client.exchangeJSON(ctx, http.MethodPost, target.URL+PeerPathPrefix+remote.name, bytes.NewReader(body), &response)
	if failure, isTransport := errors.AsType[*url.Error](err); isTransport {
		err = failure.Err // Every report of the error names the server, so its URL adds nothing.
	}
	return response, err
}

// peerResult is one server's answer to callAll.
type peerResult[Response any] struct {
	server   *peer
	response Response
	err      error
}

// callAll runs the procedure on each of targets at once.
func (remote procedure[Request, Response]) callAll(ctx context.Context, console *Console, targets []*peer, request Request) []peerResult[Response] {
	results := make([]peerResult[Response], len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() {
			response, err := remote.call(ctx, console, target, request)
			results[index] = peerResult[Response]{server: target, response: response, err: err}
		})
	}
	calls.Wait()
	return results
}

func (remote procedure[Request, Response]) mountHandler(console *Console, mux *http.ServeMux) {
	mux.Handle("POST "+PeerPathPrefix+remote.name, httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxPeerRequestBytes))
		if err != nil {
			return httpapi.NewProblem(http.StatusBadRequest, "read the request body: %v", err)
		}
		if err := console.authenticatePeer(httpapi.GetBearerToken(request), remote.name, body); err != nil {
			return err
		}
		var decoded Request
		if err := json.Unmarshal(body, &decoded); err != nil {
			return httpapi.NewProblem(http.StatusBadRequest, "the request body is not the expected JSON: %v", err)
		}
		response, err := remote.handle(console, decoded)
		if err == nil {
			httpapi.WriteJSON(writer, response)
		}
		return err
	}))
}

// authenticatePeer accepts a credential "SERVER~UNIX_TIME~SIGNATURE" that a server of the deployment
// made for this server, procedure and body.
func (console *Console) authenticatePeer(credential, name string, body []byte) error {
	caller, rest, _ := strings.Cut(credential, "~")
	timeText, signatureText, _ := strings.Cut(rest, "~")
	signature, _ := base64.RawURLEncoding.DecodeString(signatureText) // An invalid one fails the verification.
	index := slices.IndexFunc(console.peers, func(candidate *peer) bool { return candidate.Name == caller })
	if index < 0 || ed25519.VerifyWithOptions(console.peers[index].SigningKey, buildSignedMessage(caller, console.self.Name, name, timeText, body), signature, signatureOptions) != nil {
		return httpapi.NewProblem(http.StatusUnauthorized, "the request has no valid signature, expected that of a server of this deployment")
	}
	second, _ := strconv.ParseInt(timeText, 10, 64) // 0 is out of range.
	if difference := time.Since(time.Unix(second, 0)).Abs(); difference > maxClockDifference {
		return httpapi.NewProblem(http.StatusUnauthorized, "the clocks of %s and %s differ by %v, expected at most %v", caller, console.self.Name, difference.Round(time.Second), maxClockDifference)
	}
	return nil
}

// getPeersExceptSelf returns the other servers.
func (console *Console) getPeersExceptSelf() []*peer {
	return slices.DeleteFunc(slices.Clone(console.peers), func(candidate *peer) bool { return candidate == console.self })
}
