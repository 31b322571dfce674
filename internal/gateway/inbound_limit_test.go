package gateway_test

import (
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"testing"

	"github.com/pion/ice/v4"
	"github.com/pion/rtcp"
	"github.com/pion/stun/v4"
	"github.com/pion/webrtc/v4"
)

func TestViewerThatFloodsRTCPIsDisconnected(t *testing.T) {
	for name, testCase := range map[string]struct {
		packetCount int
		buildReport func(ssrc uint32) *rtcp.ReceiverReport
	}{
		"reports on unknown streams": {10, func(ssrc uint32) *rtcp.ReceiverReport {
			return &rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: ssrc}}}
		}},
		"reports from new senders": {100, func(ssrc uint32) *rtcp.ReceiverReport {
			return &rtcp.ReceiverReport{SSRC: ssrc, ProfileExtensions: make([]byte, 1000)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			test := newFixture(t, serverConfig)
			viewer, ssrc := test.connectViewer(webrtc.NetworkTypeUDP4), uint32(0)
			repeatUntilReceived(t, "the subscription is canceled", test.cancellations, func() {
				for range testCase.packetCount {
					ssrc++
					_ = viewer.WriteRTCP([]rtcp.Packet{testCase.buildReport(ssrc)}) // It fails once the gateway has closed the session.
				}
			})
		})
	}
}

func TestViewerWithManyAddressesIsDisconnected(t *testing.T) {
	test := newFixture(t, serverConfig)
	viewer := test.connectViewer(webrtc.NetworkTypeUDP4)
	offer, answer := viewer.LocalDescription().SDP, viewer.RemoteDescription().SDP
	findValue := func(description, pattern string) string {
		return regexp.MustCompile(pattern).FindStringSubmatch(description)[1]
	}
	address := net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:" + findValue(answer, `udp \d+ 127.0.0.1 (\d+)`)))
	repeatUntilReceived(t, "the subscription is canceled", test.cancellations, func() {
		if code := test.sendRequest(http.MethodGet, viewer.sessionURL, validToken, "", "").Code; code == http.StatusNotFound {
			return
		}
		socket := getResult(net.DialUDP("udp4", nil, address))
		defer socket.Close()
		getResult(socket.Write(stun.MustBuild(
			stun.TransactionID, stun.BindingRequest, stun.NewUsername(findValue(answer, `ice-ufrag:(\S+)`)+":"+findValue(offer, `ice-ufrag:(\S+)`)),
			ice.AttrControlling(1), ice.PriorityAttr(1), stun.NewShortTermIntegrity(findValue(answer, `ice-pwd:(\S+)`)), stun.Fingerprint,
		).Raw))
	})
}
