package browsertest

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/testbed/testutil"
)

// delayProxy forwards datagrams between one client and a port on loopback.
type delayProxy struct {
	port int
	// The delays are time.Duration values.
	uplinkDelay, downlinkDelay atomic.Int64
}

func startDelayProxy(t *testing.T, serverPort uint16) *delayProxy {
	t.Helper()
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	proxy := &delayProxy{port: socket.LocalAddr().(*net.UDPAddr).Port}
	type datagram struct {
		data        []byte
		destination netip.AddrPort
		sendTime    time.Time
	}
	uplink, downlink := make(chan datagram, delayLineLength), make(chan datagram, delayLineLength)
	for _, queue := range []chan datagram{uplink, downlink} {
		go func() {
			for next := range queue {
				time.Sleep(time.Until(next.sendTime))
				_, _ = socket.WriteToUDPAddrPort(next.data, next.destination) // An error is a lost datagram.
			}
		}()
	}
	go func() {
		defer close(uplink)
		defer close(downlink)
		server, client := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), serverPort), netip.AddrPort{}
		for {
			buffer := make([]byte, 1500)
			byteCount, source, err := socket.ReadFromUDPAddrPort(buffer)
			switch {
			case err != nil:
				return
			case source == server:
				downlink <- datagram{buffer[:byteCount], client, time.Now().Add(time.Duration(proxy.downlinkDelay.Load()))}
			case source == client || !client.IsValid():
				client = source
				uplink <- datagram{buffer[:byteCount], server, time.Now().Add(time.Duration(proxy.uplinkDelay.Load()))}
			}
		}
	}()
	return proxy
}

// routeThroughProxy is a script that holds each SDP answer until the test has called connectDelayProxy.
const routeThroughProxy = `const {setRemoteDescription} = RTCPeerConnection.prototype;
	const proxyPort = new Promise((resolve) => (window.setProxyPort = resolve));
	RTCPeerConnection.prototype.setRemoteDescription = async function ({type, sdp}) {
		window.serverPort ??= Number(sdp.match(/ udp \d+ 127.0.0.1 (\d+)/)[1]);
		return setRemoteDescription.call(this, {type, sdp: sdp.replace(/^a=candidate.*/gm, "a=candidate:1 1 udp 1 127.0.0.1 " + (await proxyPort) + " typ host")});
	};`

func (page *page) connectDelayProxy() *delayProxy {
	page.t.Helper()
	page.waitForTrue("window.serverPort")
	proxy := startDelayProxy(page.t, getValue[uint16](page, "serverPort"))
	page.execute(fmt.Sprintf("setProxyPort(%d)", proxy.port))
	return proxy
}

// Both steps have the same round trip.
func TestGatewayTellsChromiumsDownlinkDelayFromItsUplinkDelay(t *testing.T) {
	runInParallel(t)
	const addedDelay, tolerance = 400 * time.Millisecond, 50 * time.Millisecond
	relay := startDirectRelay(t)
	relay.playClips(t)
	server, err := gateway.Open(gateway.Config{IsLocalOnly: true, ReadClock: native.ReadClock, Logger: slog.New(slog.DiscardHandler)})
	testutil.CheckNoError(t, err)
	t.Cleanup(server.Close)
	var pathDelay atomic.Int64
	var hasQueue atomic.Bool
	mux := http.NewServeMux()
	mux.Handle("/", web.NewAttendeeSite(relay, server, &relay.fanout.AgentPlayer))
	server.MountEgress(mux, "/whep", func(*http.Request) (gateway.SubscribeFunc, error) {
		return func(viewer *gateway.Viewer) (gateway.Subscription, error) {
			subscription := relay.fanout.AddViewer(viewer)
			subscription.SetPathDelay = func(delay time.Duration, hasUplinkQueue bool) {
				pathDelay.Store(int64(delay))
				hasQueue.Store(hasUplinkQueue)
			}
			return subscription, nil
		}, nil
	})
	site := httptest.NewServer(mux)
	t.Cleanup(site.Close)
	t.Cleanup(site.CloseClientConnections)
	viewer := startBrowser(t).openPage(site.URL+"/#token="+relay.attendeeToken, withoutWebCodecs, routeThroughProxy)
	proxy := viewer.connectDelayProxy()
	viewer.waitForSound()
	for _, downlinkDelay := range []time.Duration{addedDelay, 0} {
		proxy.downlinkDelay.Store(int64(downlinkDelay))
		proxy.uplinkDelay.Store(int64(addedDelay - downlinkDelay))
		waitUntil(t, func() error {
			if actual := time.Duration(pathDelay.Load()); (actual-downlinkDelay).Abs() > tolerance || hasQueue.Load() != (downlinkDelay == 0) {
				return fmt.Errorf("the path delay is %v and hasQueue is %t, expected %v and %t", actual, hasQueue.Load(), downlinkDelay, downlinkDelay == 0)
			}
			return nil
		})
	}
}
