package gateway_test

import (
	"bytes"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/gateway"
)

// slowHandshakeSocket is a client's socket that drops the first ClientHello, as ffmpeg does, and delays the gateway's last flight.
type slowHandshakeSocket struct {
	net.PacketConn
	lastFlightDelay time.Duration
	mutex           sync.Mutex
	clientHellos    [][]byte
	// lostHelloCount is the number of further ClientHellos to drop, as lost on the path.
	lostHelloCount int
	// helloTime is when the second ClientHello was read, which precedes the gateway's last flight.
	helloTime       time.Time
	lastFlightTimes []time.Time
}

func (socket *slowHandshakeSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	const handshakeRecord, messageTypeOffset, clientHello = 22, 13, 1
	length, source, err := socket.PacketConn.ReadFrom(buffer)
	if length <= messageTypeOffset || buffer[0] != handshakeRecord {
		return length, source, err
	}
	socket.mutex.Lock()
	isHello := buffer[messageTypeOffset] == clientHello
	if !isHello {
		socket.lastFlightTimes = append(socket.lastFlightTimes, time.Now())
	} else if socket.clientHellos = append(socket.clientHellos, bytes.Clone(buffer[:length])); len(socket.clientHellos) == 2 {
		socket.helloTime = time.Now()
	}
	isDropped, isDelayed := isHello && len(socket.clientHellos) <= 1+socket.lostHelloCount, !isHello && len(socket.lastFlightTimes) == 1
	socket.mutex.Unlock()
	if isDropped {
		return socket.ReadFrom(buffer)
	}
	if isDelayed {
		time.Sleep(socket.lastFlightDelay)
	}
	return length, source, err
}

// A DTLS record after the end of its handshake slows ffmpeg to one packet for each that it receives.
func TestSlowPublisherReceivesNoEarlyHandshakeRetransmission(t *testing.T) {
	for name, config := range map[string]gateway.Config{"session socket": {}, "shared socket": serverConfig} {
		t.Run(name, func(t *testing.T) {
			test := newFixture(t, config)
			client, socket := test.newSlowPublisher(300 * time.Millisecond)
			test.connectClient(client, "/whip")

			socket.mutex.Lock()
			defer socket.mutex.Unlock()
			for _, repeatTime := range socket.lastFlightTimes[1:] {
				if delay := repeatTime.Sub(socket.helloTime); delay < time.Second {
					t.Errorf("the last flight was repeated within %v, expected at least 1s", delay)
				}
			}
			if !bytes.Equal(socket.clientHellos[0], socket.clientHellos[1]) {
				t.Error("the second ClientHello is a retransmission after a timeout, expected a copy of the first")
			}
		})
	}
}

func TestLostClientHelloNeedsNoRetransmissionTimeout(t *testing.T) {
	for name, config := range map[string]gateway.Config{"session socket": {}, "shared socket": serverConfig} {
		t.Run(name, func(t *testing.T) {
			test := newFixture(t, config)
			client, socket := test.newSlowPublisher(0)
			socket.mutex.Lock()
			socket.lostHelloCount = 1
			socket.mutex.Unlock()
			test.connectClient(client, "/whip")

			socket.mutex.Lock()
			defer socket.mutex.Unlock()
			// A retransmission has a new record sequence number.
			if !bytes.Equal(socket.clientHellos[0], socket.clientHellos[2]) {
				t.Error("the third ClientHello is a retransmission after a timeout, expected a copy of the first")
			}
		})
	}
}

func (test *fixture) newSlowPublisher(lastFlightDelay time.Duration) (*webrtc.PeerConnection, *slowHandshakeSocket) {
	socket := &slowHandshakeSocket{lastFlightDelay: lastFlightDelay, PacketConn: getResult(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	mux := ice.NewUDPMuxDefault(ice.UDPMuxParams{UDPConn: socket})
	test.t.Cleanup(func() { _ = mux.Close() })
	client := test.newClient(webrtc.NetworkTypeUDP4, func(settings *webrtc.SettingEngine) {
		settings.SetICEUDPMux(mux)
		settings.SetDTLSInsecureSkipHelloVerify(true)
	})
	getResult(client.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	return client, socket
}
