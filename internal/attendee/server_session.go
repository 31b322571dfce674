package attendee

import (
	"time"

	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/wire"
)

// packetBurst is the time of the allowance that an attendee may spend on packets at once.
const packetBurst = time.Second

// serverSession is the peerlink.Session to a server. It joins packets that exceed the allowance into batches, because the server
// cannot refuse to acknowledge them. A seed's packets do not wait, since its subtree depends on them.
type serverSession struct {
	*session.Session
	attendee *Attendee
	// batch is the plaintext that waits for the limiter.
	batch   []byte
	limiter ratelimit.Limiter
}

// Send implements peerlink.Session. No media goes to a server, so the counter is not used.
func (server *serverSession) Send(plaintext []byte, _ bool) (counter uint32) {
	if len(server.batch)+len(plaintext) > session.MaxPlaintextBytes {
		server.sendBatch()
	}
	if len(server.batch) == 0 {
		server.batch = append(server.batch, plaintext...)
	} else {
		server.batch = append(server.batch, plaintext[wire.PacketHeaderBytes:]...)
	}
	if isUrgent(plaintext) {
		server.sendBatch()
	}
	server.sendDueBatch()
	return 0
}

// isUrgent reports whether plaintext has a message that is timed, or the last one of the session.
func isUrgent(plaintext []byte) bool {
	packet := wire.NewPacketReader(plaintext)
	for messageType, _, isPresent := packet.ReadMessage(); isPresent; messageType, _, isPresent = packet.ReadMessage() {
		if messageType == wire.PingType || messageType == wire.ReportType || messageType == wire.TrainPacketType || messageType == wire.GoodbyeType {
			return true
		}
	}
	return false
}

func (server *serverSession) sendDueBatch() {
	if len(server.batch) == 0 {
		return
	}
	attendee := server.attendee
	if server.limiter.ConsumeTokens(attendee.now, attendee.connection.allowance.getPacketInterval(), packetBurst) || attendee.mesh.IsSeed() {
		server.sendBatch()
	}
}

func (server *serverSession) sendBatch() {
	if len(server.batch) > 0 {
		server.Session.Send(server.batch, false)
		server.batch = server.batch[:0]
	}
}
