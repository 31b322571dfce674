package browsertest

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// newForwarder returns a reverse proxy's handler for upstreamURL.
func newForwarder(t *testing.T, upstreamURL string) *httputil.ReverseProxy {
	t.Helper()
	upstream, err := url.Parse(upstreamURL)
	testutil.CheckNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(upstream)
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	return forwarder
}

func TestPagesRetryEachErrorOfAProxy(t *testing.T) {
	t.Parallel()
	var statuses sync.Map // The status of the next response, by the last element of its path.
	var proxy *httptest.Server
	cluster := startClusterBehindProxy(t, func(upstreamURL string) string {
		forwarder := newForwarder(t, upstreamURL)
		proxy = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if status, isFound := statuses.LoadAndDelete(path.Base(request.URL.Path)); isFound {
				http.Error(writer, "the proxy refuses this request", status.(int))
				return
			}
			forwarder.ServeHTTP(writer, request)
		}))
		t.Cleanup(proxy.Close)
		t.Cleanup(proxy.CloseClientConnections)
		return proxy.URL
	})
	// runWithErrors fails the next request for each of names once, and checks that action has made them all.
	runWithErrors := func(names map[string]int, action func()) {
		t.Helper()
		for name, status := range names {
			statuses.Store(name, status)
		}
		action()
		for name := range statuses.Range {
			t.Errorf("the page did not request %s, expected it to", name)
		}
	}
	browser := startBrowser(t)
	openLink := func(link string, scripts ...string) *page {
		opened := browser.openTab(scripts...)
		opened.isPolicyErrorExpected.Store(true)                                         // The proxy's text is no style sheet.
		opened.execute("setTimeout(() => location.assign(" + strconv.Quote(link) + "))") // loadURL would wait for the style sheet that fails.
		return opened
	}
	runWithErrors(map[string]int{"attendee.js": 503, "attendee.css": 429, "meeting": 429, "peer": 403}, func() {
		viewer := openLink(issueLink(t, cluster, viewerClaims))
		viewer.click("#join")
		viewer.waitForText("#source", "Receiving from a server")
		viewer.closePage()
	})
	runWithErrors(map[string]int{"page_program.js": 429}, func() {
		speaker := openLink(strings.Replace(issueLink(t, cluster, auth.Claims{Subject: "eve", Role: auth.Speaker, Speaker: 1}), "/#", "/speaker#", 1))
		speaker.waitForText("#phase", "Not joined")
		speaker.closePage()
	})

	runWithErrors(map[string]int{"rehearsal_worker.js": 429, "peer.wasm": 503}, func() {
		// The attendee's token stands in for an admission, so the page attends the running meeting.
		const admitToMeeting = `const sendRequest = fetch;
			window.fetch = async (url, options) => url === "/api/rehearsal/join"
				? Response.json({meeting: "rehearsal", token: options.headers.Authorization.split(" ")[1], remaining_seconds: 600})
				: sendRequest(url, options)`
		rehearsal := startBrowser(t).openPage(strings.Replace(issueLink(t, cluster, viewerClaims), "/#", config.RehearsalPagePath+"#", 1), admitToMeeting)
		rehearsal.waitForText("#detail", "received from colleagues")
		rehearsal.closePage()
	})

	direct := openLink(issueLink(t, cluster, askerClaims), withoutWebCodecs)
	direct.click("#join")
	direct.waitForText("#phase", "Live")
	runWithErrors(map[string]int{"events": 429}, func() {
		proxy.CloseClientConnections()
		submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.SetBanner, Text: "Welcome"})
		direct.waitForText("#banner", "Welcome")
	})
}

// sharedAddressCluster has two servers whose names lead to one address and port. The first hangs for browsers.
type sharedAddressCluster struct {
	link string
	// hungDialTime and otherDialTime are the Unix milliseconds of the first WebSocket request to each server, or 0.
	hungDialTime, otherDialTime atomic.Int64
}

func startSharedAddressCluster(t *testing.T, claims auth.Claims, isDelayingHandshakes bool) *sharedAddressCluster {
	t.Helper()
	shared := &sharedAddressCluster{}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2, EditCluster: func(files *config.Cluster) {
		servers := files.Deployment.Regions[0].Servers
		forwarders := []http.Handler{newForwarder(t, servers[0].URL), newForwarder(t, servers[1].URL)}
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			index, dialTime := 1, &shared.otherDialTime
			if strings.HasPrefix(request.Host, "localhost") {
				index, dialTime = 0, &shared.hungDialTime
			}
			if strings.HasPrefix(request.URL.Path, "/stream/") {
				dialTime.CompareAndSwap(0, time.Now().UnixMilli())
			}
			switch {
			case index == 0 && request.Header.Get("Origin") != "":
				<-request.Context().Done()
			case request.URL.Path == "/api/handshakes" && isDelayingHandshakes:
				writer.WriteHeader(http.StatusServiceUnavailable)
			default:
				forwarders[index].ServeHTTP(writer, request)
			}
		}))
		t.Cleanup(proxy.Close)
		t.Cleanup(proxy.CloseClientConnections)
		_, port, _ := net.SplitHostPort(proxy.Listener.Addr().String()) // A listener's address has both.
		for index, host := range []string{"localhost", "127.0.0.1"} {
			files.Servers[index].Listen.HTTP, servers[index].URL = strings.TrimPrefix(servers[index].URL, "http://"), "http://"+net.JoinHostPort(host, port)
		}
		files.Agent.Servers = files.Deployment.GetServerURLs()
	}})
	shared.link = strings.Replace(issueLink(t, cluster, claims), "localhost", "127.0.0.1", 1)
	return shared
}

func TestHungServerDoesNotBlockTheWebSocketToAnotherAtItsAddress(t *testing.T) {
	t.Parallel()
	// The core gives up on its first dial after 15 s. The second follows the first after 0.5 s, and should not wait much longer.
	const maxDelay = 10 * time.Second
	shared := startSharedAddressCluster(t, viewerClaims, false)
	viewer := startBrowser(t).openPage(shared.link)
	viewer.click("#join")
	viewer.waitForText("#source", "Receiving from a server")
	if delay := time.Duration(shared.otherDialTime.Load()-shared.hungDialTime.Load()) * time.Millisecond; delay < 0 || delay > maxDelay {
		t.Errorf("the second server got its WebSocket %v after the hung one, expected 0 to %v", delay, maxDelay)
	}
}

func TestSpeakerConnectsBesideAHungServerAtTheSameAddress(t *testing.T) {
	t.Parallel()
	const maxDelay = 10 * time.Second
	shared := startSharedAddressCluster(t, auth.Claims{Subject: "eve", Role: auth.Speaker, Speaker: 1}, false)
	startBrowser(t).openPage(shared.link, `localStorage["camera-off"] = "true"`).waitForText("#phase", "Not joined")
	delay := time.Duration(shared.otherDialTime.Load()-shared.hungDialTime.Load()) * time.Millisecond
	if t.Logf("the second server got its WebSocket %v after the hung one", delay); delay < 0 || delay > maxDelay {
		t.Errorf("expected 0 to %v", maxDelay)
	}
}

func TestPageKeepsItsPendingWebSocketWhileServersDelayHandshakes(t *testing.T) {
	t.Parallel()
	const minDelay = 3 * time.Second
	shared := startSharedAddressCluster(t, viewerClaims, true)
	startBrowser(t).openPage(shared.link).click("#join")
	testutil.WaitUntil(t, "the page dials the first server", func() bool { return shared.hungDialTime.Load() != 0 })
	time.Sleep(minDelay)
	if dialTime := shared.otherDialTime.Load(); dialTime != 0 && dialTime-shared.hungDialTime.Load() < minDelay.Milliseconds() {
		t.Errorf("the page gave up its first WebSocket after %d ms, expected at least %v", dialTime-shared.hungDialTime.Load(), minDelay)
	}
}
