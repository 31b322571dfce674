package cell

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/tokenbucket"
)

const (
	// Each kind of reply may always use its share of the budget's rate, in bursts of sessionlessBurst, and
	// more while the bucket is nearly full. A flood of one kind leaves the others their shares.
	handshakeShare, probeShare, mtuProbeShare = 0.15, 0.15, 0.02
	sessionlessBurst                          = 800 * time.Millisecond
	// maxJoinReplyBytes holds the replies of one kind that a join needs. A longer one answers an MTU probe.
	maxJoinReplyBytes = 512
	// streamHandshakeBytes is a server's part of the TCP, TLS and WebSocket handshakes with a short certificate.
	streamHandshakeBytes = 1700
	// An attendee's part of the floor covers deferredHandshakeBytes in any window that its handshake is in, so
	// those are charged over installmentCount ticks. A burst of them would otherwise stop all answers, and
	// the attendees would dial again.
	deferredHandshakeBytes = 1250
	installmentCount       = 5 * ticksPerSecond
)

// sessionlessLimiters bound the replies that any host can request without a token, which would otherwise
// take the budget from the attendees' media.
type sessionlessLimiters struct{ handshakes, probes, mtuProbes tokenbucket.Limiter }

func (cell *Cell) admitSessionlessPacket(packet []byte, wireBytes int) bool {
	if cell.budget.AdmitSurplus(cell.now, wireBytes) {
		return true
	}
	limiter, share := &cell.sessionless.handshakes, handshakeShare
	if wireBytes > maxJoinReplyBytes {
		limiter, share = &cell.sessionless.mtuProbes, mtuProbeShare
	} else if session.IsProbeReply(packet) {
		limiter, share = &cell.sessionless.probes, probeShare
	}
	return limiter.ConsumeTokens(cell.now, cell.getRefillTime(wireBytes, share), sessionlessBurst)
}

// accountHandshake runs once a client at endpoint has proved its token. The limiters get its replies back,
// so that a join burst is not limited like a flood: each attendee whose probes are dropped dials TCP, at ten
// times the cost. The driver has sent such a handshake already, so it is charged afterwards.
func (cell *Cell) accountHandshake(endpoint node.Endpoint) {
	cell.sessionless.handshakes.RefundTokens(cell.getRefillTime(maxJoinReplyBytes, handshakeShare))
	cell.sessionless.probes.RefundTokens(cell.getRefillTime(maxJoinReplyBytes, probeShare))
	if endpoint.IsStream {
		byteCount := streamHandshakeBytes + cell.config.CertificateBytes
		cell.budget.Charge(cell.now, byteCount-deferredHandshakeBytes)
		cell.unpaidHandshakeTicks = append(cell.unpaidHandshakeTicks, cell.tickCount)
		cell.counters.EgressBytes += uint64(byteCount)
		cell.counters.ControlBytes += uint64(byteCount)
	}
}

// chargeInstallments starts a tick.
func (cell *Cell) chargeInstallments() {
	paidCount, _ := slices.BinarySearch(cell.unpaidHandshakeTicks, cell.tickCount-installmentCount)
	cell.unpaidHandshakeTicks = cell.unpaidHandshakeTicks[paidCount:]
	if handshakeCount := len(cell.unpaidHandshakeTicks); handshakeCount > 0 {
		cell.budget.Charge(cell.now, handshakeCount*deferredHandshakeBytes/installmentCount)
	}
}
