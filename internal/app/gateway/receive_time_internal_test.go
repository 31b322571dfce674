//go:build linux || darwin

package gateway

import (
	"net"
	"testing"
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestPublisherSocketRecordsTheKernelReceiveTime(t *testing.T) {
	publisher := &session{gateway: &Gateway{config: Config{ReadClock: native.ReadClock}}, isPublisher: true}
	socket, err := sessionNetwork{session: publisher}.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.CheckNoError(t, err)
	defer socket.Close()
	sender, err := net.Dial("udp4", socket.LocalAddr().String())
	testutil.CheckNoError(t, err)
	defer sender.Close()
	header := rtp.Header{Version: 2, SSRC: 1, SequenceNumber: 2, Timestamp: 3}
	packet, err := header.Marshal()
	testutil.CheckNoError(t, err)
	// Linux enables receive timestamps asynchronously, so the first packets can have the time of the read.
	testutil.WaitUntil(t, "a packet that is read late has a socket delay", func() bool {
		_, err := sender.Write(packet)
		testutil.CheckNoError(t, err)
		time.Sleep(5 * minSocketDelay)
		_, _, err = socket.ReadFrom(make([]byte, len(packet)))
		testutil.CheckNoError(t, err)
		return publisher.receiveTimes.takeSocketDelay(native.ReadClock(), &header) >= 4*minSocketDelay
	})
}
