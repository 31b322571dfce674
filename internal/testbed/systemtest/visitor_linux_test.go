package systemtest_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/signin"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/testbed/testutil"
)

const signInClientID = "relay"

// startIdentityProvider returns the issuer of an OpenID provider that signs in a new person each time. Its authorization code is the nonce.
func startIdentityProvider(tb testing.TB) string {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testutil.CheckNoError(tb, err)
	provider := httptest.NewTLSServer(httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		switch issuer, code := "https://"+request.Host, request.FormValue("code"); request.URL.Path {
		case "/authorize":
			http.Redirect(writer, request, request.FormValue("redirect_uri")+"?code="+request.FormValue("nonce")+"&state="+request.FormValue("state"), http.StatusSeeOther)
		case "/token":
			token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
				"iss": issuer, "aud": signInClientID, "sub": code, "nonce": code, "email": code + "@example.com", "email_verified": true,
				"iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix(),
			}).SignedString(privateKey)
			httpapi.WriteJSON(writer, map[string]string{"access_token": code, "token_type": "Bearer", "id_token": token})
			return err
		case "/keys":
			httpapi.WriteJSON(writer, map[string]any{"keys": []map[string]string{{"kty": "OKP", "crv": "Ed25519", "x": base64.RawURLEncoding.EncodeToString(publicKey)}}})
		default:
			httpapi.WriteJSON(writer, map[string]any{
				"issuer": issuer, "authorization_endpoint": issuer + "/authorize", "token_endpoint": issuer + "/token", "jwks_uri": issuer + "/keys",
				"id_token_signing_alg_values_supported": []string{"EdDSA"},
			})
		}
		return nil
	}))
	tb.Cleanup(provider.Close)
	return provider.URL
}

// visitor sends the requests of one browser.
type visitor struct {
	tb           testing.TB
	deployment   *config.Deployment
	token        string
	client       *http.Client
	refusalCount atomic.Int64
	// cache maps a path to the http.Header of its last response.
	cache sync.Map
}

func (load *load) newVisitor(transport *http.Transport, hasSharedAddress bool) *visitor {
	var dialer net.Dialer
	if !hasSharedAddress {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(getAttendeeAddress(load.attendeeCount))
	}
	const chromiumFrameBytes = 16 << 10
	transport = transport.Clone()
	transport.Proxy, transport.DialContext = nil, dialer.DialContext
	transport.ForceAttemptHTTP2, transport.HTTP2, transport.TLSHandshakeTimeout = true, &http.HTTP2Config{MaxReadFrameSize: chromiumFrameBytes}, 0
	cookies, err := cookiejar.New(nil)
	testutil.CheckNoError(load.b, err)
	return &visitor{tb: load.b, deployment: load.cluster.Deployment, token: load.issueAttendeeToken(), client: &http.Client{Transport: transport, Jar: cookies}}
}

// fetchPath reads the response to path unless the cache has it, and repeats the request after the delay of each Retry-After.
func (visitor *visitor) fetchPath(ctx context.Context, path string) error {
	cached, _ := visitor.cache.Load(path)
	cachedHeader, _ := cached.(http.Header)
	if strings.Contains(cachedHeader.Get("Cache-Control"), "immutable") {
		return nil
	}
	for {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, visitor.deployment.Regions[0].Servers[0].URL+path, nil)
		if err != nil {
			return err
		}
		request.Header = http.Header{"Accept": {"text/html"}, "Accept-Encoding": {"gzip, br"}, "Authorization": {"Bearer " + visitor.token}}
		if entityTag := cachedHeader.Get("ETag"); entityTag != "" {
			request.Header.Set("If-None-Match", entityTag)
		}
		response, err := visitor.client.Do(request)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil || response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNotModified {
			visitor.cache.Store(path, response.Header)
			return err
		}
		seconds, err := strconv.Atoi(response.Header.Get("Retry-After"))
		if err != nil {
			return fmt.Errorf("GET %s returned %s without Retry-After, expected status 200", path, response.Status)
		}
		visitor.refusalCount.Add(1)
		timeutil.SleepUnlessDone(ctx, time.Duration(seconds)*time.Second)
		path = response.Request.URL.RequestURI()
	}
}

func (visitor *visitor) downloadPage(ctx context.Context) error { return visitor.openPage(ctx, "/") }

func (visitor *visitor) signIn(ctx context.Context) error {
	return visitor.openPage(ctx, signin.StartPath)
}

// openPage navigates to path, and fetches everything that the attendee's page needs before it joins.
func (visitor *visitor) openPage(ctx context.Context, path string) error {
	defer visitor.client.CloseIdleConnections()
	if err := visitor.fetchPath(ctx, path); err != nil {
		return err
	}
	filePaths := web.ListPageFiles()
	failures := make([]error, len(filePaths))
	var requests sync.WaitGroup
	for index, filePath := range filePaths {
		requests.Go(func() { failures[index] = visitor.fetchPath(ctx, filePath) })
	}
	requests.Wait()
	for _, path := range []string{"/api/meeting", "/api/peer?region=lab"} {
		if err := visitor.fetchPath(ctx, path); err != nil {
			return err
		}
	}
	return cmp.Or(failures...)
}

// streamNetwork is the node.Network of a page: it drops datagrams.
type streamNetwork struct{ streams *native.Streams }

func (network *streamNetwork) SendPacket(destination node.Endpoint, packet []byte) {
	if destination.IsStream {
		network.streams.SendPacket(destination.Address, packet)
	}
}

func (network *streamNetwork) GetUnsentBytes(destination node.Endpoint) int {
	return network.streams.GetUnsentBytes(destination.Address)
}

func (network *streamNetwork) CloseStream(destination node.Endpoint) {
	network.streams.CloseStream(destination.Address)
}

func (*streamNetwork) GetLocalAddress() (address netip.AddrPort, prefixBits int) {
	return netip.AddrPort{}, 0
}

// joinWithoutSharing runs the core of a page without data channels until the benchmark ends. It returns at the first audio.
func (visitor *visitor) joinWithoutSharing(ctx context.Context) error {
	servers, network, totals := &visitor.deployment.Deployment, &streamNetwork{}, &playoutTotals{}
	loop := native.NewLoop(nil, func() { network.streams.Flush() })
	network.streams = native.NewStreams(native.StreamConfig{
		HandlePackets: loop.HandlePackets, HTTPClient: visitor.client, IsAttendee: true,
		GetURL: func(address netip.AddrPort) (string, bool) { return streamwire.GetStreamURL(servers, address) },
	})
	visitor.tb.Cleanup(network.streams.Close)
	visitor.tb.Cleanup(loop.Stop)
	environment := native.NewEnvironment(network, loop, nil)
	environment.Suite, environment.GetStreamState = unverifiedSuite{}, network.streams.GetState
	loop.Start(attendee.New(native.ReadClock(), environment, attendee.Config{
		Deployment: servers, Token: visitor.token, Settings: visitor.deployment.Settings, Player: &totalingPlayer{playoutTotals: totals}, UploadLimit: -1,
	}))
	for totals.joinedCount.Load() == 0 {
		if !timeutil.SleepUnlessDone(ctx, 250*time.Millisecond) {
			return fmt.Errorf("wait for the first audio: %w", ctx.Err())
		}
	}
	return nil
}
