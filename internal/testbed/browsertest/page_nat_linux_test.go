package browsertest

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// addReverseProxy puts the first server behind a proxy, whose connections come from loopback. It puts forwardedPrefix before each client's address.
func addReverseProxy(t *testing.T, files *config.Cluster, forwardedPrefix string) {
	t.Helper()
	address := files.Deployment.Regions[0].Servers[0].IngestAddress
	upstream := &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", address.Port())}
	files.Servers[0].Listen.HTTP, files.Servers[0].TrustForwardedFor = upstream.Host, true
	listener, err := net.Listen("tcp", address.String())
	testutil.CheckNoError(t, err)
	handler := &httputil.ReverseProxy{ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError), Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(upstream)
		request.SetXForwarded()
		request.Out.Header.Set("X-Forwarded-For", forwardedPrefix+request.Out.Header.Get("X-Forwarded-For"))
	}}
	proxy := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ReadHeaderTimeout: waitTimeout}}
	proxy.Start()
	t.Cleanup(proxy.Close)
}

func TestPagesConnectThroughTwoNATsAndAReverseProxy(t *testing.T) { checkHomesShare(t, "") }

// The server sees each WebSocket come from an IPv6 address of its own, and STUN uses IPv4.
func TestHomesWithIPv4AndIPv6Share(t *testing.T) { checkHomesShare(t, "2001:db8::") }

func checkHomesShare(t *testing.T, forwardedPrefix string) {
	t.Helper()
	runInParallel(t)
	if !enterNamespace(t) {
		return
	}
	network := startInternet(t, 0)
	startHomeBrowser := func() *browser {
		return network.addRouter(routerSpec{delay: time.Millisecond, uplinkMbps: 100}).addLaptop().startBrowser(t, withoutCapturePermission)
	}
	meeting := startCoreMeeting(t, localcluster.Config{
		RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: func(files *config.Cluster) {
			moveServers(serverAddress)(files)
			addReverseProxy(t, files, forwardedPrefix)
		},
	})
	meeting.browser = startHomeBrowser()
	supplier := meeting.openCore(meeting.issueToken("first"), 0)
	meeting.browser = startHomeBrowser()
	supplier.waitForFrames()
	meeting.openCore(meeting.issueToken("second"), -1).waitForFramesFromPeers()
	supplier.waitForTrue("core.consumer_count === 1 && core.has_udp")
}
