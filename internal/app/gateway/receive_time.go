package gateway

import (
	"net"
	"sync"
	"time"

	"github.com/pion/rtp"
	piontransport "github.com/pion/transport/v5"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// minSocketDelay is the shortest wait in a socket's receive buffer that is recorded.
	minSocketDelay = 10 * time.Millisecond
	// maxReceiveTimeCount exceeds the packets in a full receive buffer. It bounds the entries that no track takes.
	maxReceiveTimeCount = 1 << 15
)

type packetID struct {
	ssrc, timestamp uint32
	sequence        uint16
}

func getPacketID(header *rtp.Header) packetID {
	return packetID{header.SSRC, header.Timestamp, header.SequenceNumber}
}

// receiveTimes has the kernel's receive times of a publisher's packets that this process has read late. They prove
// that a frame precedes a command that was given during a stall of this process.
type receiveTimes struct {
	mutex sync.Mutex
	times map[packetID]clock.Instant
}

func (table *receiveTimes) addPacket(packet []byte, receiveTime clock.Instant) {
	var header rtp.Header // SRTP does not encrypt it.
	if _, err := header.Unmarshal(packet); err != nil {
		return
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.times == nil || len(table.times) >= maxReceiveTimeCount {
		table.times = map[packetID]clock.Instant{}
	}
	table.times[getPacketID(&header)] = receiveTime
}

// takeSocketDelay returns the time since the kernel received the packet with header, or 0 if that is not recorded.
func (table *receiveTimes) takeSocketDelay(now clock.Instant, header *rtp.Header) time.Duration {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	id := getPacketID(header)
	receiveTime, isRecorded := table.times[id]
	if !isRecorded {
		return 0
	}
	delete(table.times, id)
	return now.Sub(receiveTime)
}

// timestampingSocket fills the receiveTimes of session.
type timestampingSocket struct {
	piontransport.UDPConn
	session *session
}

func (socket timestampingSocket) ReadFrom(packet []byte) (int, net.Addr, error) {
	var control [64]byte
	length, controlLength, _, source, err := socket.ReadMsgUDP(packet, control[:])
	if err != nil {
		return 0, nil, err
	}
	if delay := parseSocketDelay(control[:controlLength]); delay >= minSocketDelay {
		socket.session.receiveTimes.addPacket(packet[:length], socket.session.gateway.config.ReadClock().Add(-delay))
	}
	return length, source, nil
}
