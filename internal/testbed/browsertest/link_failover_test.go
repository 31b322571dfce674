package browsertest

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// linkProxy is a reverse proxy of a cluster's first server. It replaces the other servers in the link worker by itself under another name.
type linkProxy struct {
	link string
	// originHandler and otherHandler, unless they are nil, answer in place of the server under the link's host name and the other one.
	originHandler, otherHandler atomic.Pointer[http.HandlerFunc]
	// isEarly makes the link's server answer as before the link's meeting has opened.
	isEarly atomic.Bool
}

func startLinkProxy(t *testing.T) *linkProxy {
	t.Helper()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	serverURL, err := url.Parse(cluster.Deployment.Regions[0].Servers[0].URL)
	testutil.CheckNoError(t, err)
	proxy, forwarder := &linkProxy{}, httputil.NewSingleHostReverseProxy(serverURL)
	site := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler := proxy.originHandler.Load()
		if strings.HasPrefix(request.Host, "localhost") {
			handler = proxy.otherHandler.Load()
		}
		switch {
		case handler != nil:
			(*handler)(writer, request)
		case request.URL.Path == "/api/meeting" && proxy.isEarly.Load():
			writer.Header().Set("Retry-After", "1")
			http.Error(writer, `{"meeting_title": "Q3"}`, http.StatusConflict)
		case request.URL.Path == "/link_worker.js":
			request.Header.Del("Accept-Encoding")
			response := httptest.NewRecorder()
			forwarder.ServeHTTP(response, request)
			writer.Header().Set("Content-Type", "text/javascript")
			_, _ = writer.Write([]byte(strings.ReplaceAll(response.Body.String(), serverURL.Host, strings.Replace(request.Host, "127.0.0.1", "localhost", 1))))
		default:
			forwarder.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(site.Close)
	proxy.link = strings.Replace(issueLink(t, cluster, viewerClaims), serverURL.String(), site.URL, 1)
	return proxy
}

// stopOrigin makes the proxy answer as one without a healthy server.
func (proxy *linkProxy) stopOrigin(status int) {
	proxy.originHandler.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, "no healthy upstream", status) })))
}

func TestLinkThatWasOpenedEarlyOutlastsItsServer(t *testing.T) {
	runInParallel(t)
	proxy, browser := startLinkProxy(t), startBrowser(t)
	proxy.isEarly.Store(true)
	early := browser.openPage(proxy.link)
	early.waitForText("#slate", "Q3")
	early.waitForTrue("navigator.serviceWorker.controller")
	proxy.stopOrigin(http.StatusBadGateway)
	proxy.isEarly.Store(false)
	early.waitForText("#join", "Join the meeting")
	browser.openPage(proxy.link).waitForText("#join", "Join the meeting")
}

func TestLinkOpensBehindAProxyThatAnswers503AndAfterABusyServer(t *testing.T) {
	runInParallel(t)
	proxy, browser := startLinkProxy(t), startBrowser(t)
	first := browser.openPage(proxy.link)
	first.waitForText("#join", "Join the meeting")
	first.execute("await navigator.serviceWorker.ready")
	proxy.stopOrigin(http.StatusServiceUnavailable)
	proxy.otherHandler.Store(new(http.HandlerFunc(web.BusyHandler.ServeHTTP)))
	second := browser.openPage(proxy.link)
	second.waitForText("h1", "The server is busy")
	proxy.otherHandler.Store(nil)
	second.waitForText("#join", "Join the meeting")
}
