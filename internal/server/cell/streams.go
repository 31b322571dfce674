package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/egress"
)

// streamHandshakeBytes is a server's part of the TCP, TLS and WebSocket handshakes with a short certificate.
const streamHandshakeBytes = 1700

// streamState is a client's TCP connection.
type streamState struct {
	endpoint node.Endpoint
	// overheadBytes is the acknowledgments and retransmissions of about the last second.
	overheadBytes int
	// closeTime is when the cell closed it, or 0. The client's next packets open another and move the session there.
	closeTime clock.Instant
	// isConserving is that of the last wire.Status.
	isConserving bool
}

// GetHandshakeBytes returns the egress of a new connection with a certificate chain of certificateBytes.
func GetHandshakeBytes(certificateBytes int) int { return streamHandshakeBytes + certificateBytes }

func (cell *Cell) getHandshakeBytes() int { return GetHandshakeBytes(cell.config.CertificateBytes) }

// getRedialTime returns the time in which half of rate, in bytes per second, pays for a new connection of every member on TCP.
func (cell *Cell) getRedialTime(rate float64) time.Duration {
	return time.Duration(float64(cell.streamCount*cell.getHandshakeBytes()) / max(rate/2, 1) * float64(time.Second))
}

// updateConserving returns wire.Status.IsConserving for a client. It starts for all while the income is small for the members on
// TCP and does not grow by their delivery. It ends for one at a time, since each then costs about three handshakes.
func (cell *Cell) updateConserving(attendee *client) bool {
	state, isPublishing := &attendee.stream, cell.ledger.GetPublishedRate(stripe.FullLevel) > 0
	switch {
	case cell.getRedialTime(cell.budget.GetRate()) > time.Second && (!isPublishing || cell.isShort() || cell.tracker.GetWaitingCount() > cell.streamCount/2):
		state.isConserving = state.endpoint.IsStream
	case state.isConserving && cell.budget.GetSpareBytes(cell.now, egress.LeafPriority) > 0:
		state.isConserving = !cell.releaseLimiter.ConsumeTokens(cell.now, cell.getRefillTime(3*cell.getHandshakeBytes(), handshakeShare), tickInterval)
	}
	return state.isConserving
}

func (cell *Cell) getUnsentBytes(attendee *client) int {
	if endpoint := attendee.link.Session.GetEndpoint(); endpoint.IsStream {
		return cell.env.Network.GetUnsentBytes(endpoint)
	}
	return 0
}

// hasRoomForVideo reports whether a client's connection takes more video after unsentBytes. One that has been retransmitting
// will go on for about as long, and has as little room for leases and rescues as one with that queue.
func (cell *Cell) hasRoomForVideo(attendee *client, unsentBytes int) bool {
	if attendee.getPlannedStripes() == 0 {
		unsentBytes += attendee.stream.overheadBytes
	}
	return unsentBytes < maxUnsentVideoBytes || unsentBytes < maxUnsentFrameBytes && cell.store.GetGrace() > 0
}

// debitSentBytes pays for bytes that TCP has sent on its own.
func (cell *Cell) debitSentBytes(byteCount int) {
	cell.budget.DebitSentBytes(cell.now, byteCount)
	cell.counters.EgressBytes += uint64(byteCount)
	cell.counters.ControlBytes += uint64(byteCount)
}

// takeStreamOverhead returns the bytes of the acknowledgments and retransmissions to a client since its last call.
func (cell *Cell) takeStreamOverhead(attendee *client) int {
	if cell.env.TakeStreamOverhead == nil {
		return 0
	}
	return cell.env.TakeStreamOverhead(attendee.link.Session.GetEndpoint())
}

// accountStreams debits what TCP has sent on its own, and returns the bytes that its connections have yet to send.
// Only closing a connection stops those bytes. So it closes those that cause many while the budget is overdrawn, and
// any that causes more than a slow link explains.
func (cell *Cell) accountStreams() (queuedBytes int) {
	isOverdrawn, totalBytes := cell.budget.GetSpareBytes(cell.now, egress.EssentialPriority) < 0, 0
	cell.streamCount, cell.serverFedCount = 0, 0
	for _, attendee := range cell.clients {
		endpoint := attendee.link.Session.GetEndpoint()
		if !endpoint.IsStream {
			continue
		}
		if endpoint != attendee.stream.endpoint {
			attendee.stream, totalBytes = streamState{endpoint: endpoint}, totalBytes+cell.getHandshakeBytes() // The session has moved.
		}
		byteCount := cell.takeStreamOverhead(attendee)
		totalBytes += byteCount
		attendee.stream.overheadBytes = attendee.stream.overheadBytes*(ticksPerSecond-1)/ticksPerSecond + byteCount
		if attendee.stream.overheadBytes > maxUnsentBytes || isOverdrawn && attendee.stream.overheadBytes > maxUnsentVideoBytes/2 {
			cell.env.Network.CloseStream(endpoint)
			attendee.stream.overheadBytes, attendee.stream.closeTime, attendee.granted = 0, cell.now, 0
		}
		queuedBytes += cell.getUnsentBytes(attendee) + attendee.stream.overheadBytes
		if attendee.member != nil {
			cell.streamCount++
		}
		if attendee.isServerFed {
			cell.serverFedCount++
		}
	}
	cell.debitSentBytes(totalBytes)
	return queuedBytes
}
