package gateway_test

import (
	"net/http"
	"testing"

	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/protocol/media"
)

func TestViewerCountsThePacketsThatItSends(t *testing.T) {
	for _, networkType := range []webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeTCP4} {
		test, viewers := newFixture(t, serverConfig), make(chan *gateway.Viewer, 1)
		var subscribe gateway.SubscribeFunc = func(viewer *gateway.Viewer) (gateway.Subscription, error) {
			subscription := test.fanout.AddViewer(viewer)
			return gateway.Subscription{Cancel: subscription.Cancel, Start: func() bool {
				defer func() { viewers <- viewer }()
				return subscription.Start()
			}}, nil
		}
		test.gateway.MountEgress(test.mux, "/metered", func(*http.Request) (gateway.SubscribeFunc, error) { return subscribe, nil })
		client := test.newViewer(networkType)
		test.connectClient(client.PeerConnection, "/metered")
		viewer := repeatUntilReceived(t, "the subscription starts", viewers, func() {})
		packet := repeatUntilReceived(t, "video arrives", client.video, func() { test.playKeyFrame(media.MainVideo, newKeyFrame(500)) })
		traffic := viewer.TakeTraffic()
		isStream := networkType == webrtc.NetworkTypeTCP4
		if (traffic.StreamPacketCount > 0) != isStream || (traffic.DatagramCount > 0) == isStream ||
			traffic.PacketBytes <= packet.MarshalSize() || traffic.PayloadBytes == 0 || traffic.PayloadBytes%len(packet.Payload) != 0 {
			t.Errorf("traffic is %+v, expected %v packets of over %d bytes with payloads of %d", traffic, networkType, packet.MarshalSize(), len(packet.Payload))
		}
	}
}
