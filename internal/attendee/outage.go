package attendee

import (
	"time"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// Attendees whose part of the redial spread is below scoutSpread dial like seeds. That is everybody in a small meeting, and
	// enough others to measure the new timeline in a large one.
	scoutSpread = 60 * time.Millisecond
	// A report of payingBytes earns the budget more than a handshake costs. Those who have played that much dial within payingSpread.
	payingBytes, payingSpread = 24_000, 1000 * time.Millisecond
	// videoStartDelay spans a key frame interval and the playout delay. Until then the floor is needed for seeds.
	videoStartDelay = 3 * time.Second
	// An attendee without any sign of a server dials after blindDialDelay, in case only its neighbors are cut off.
	blindDialDelay = 20 * time.Second
	// A seed dials anew after minSearchInterval, or 1/searchBackoffDivisor of the outage. TCP's own retries would be seconds apart,
	// and browsers delay new connections after many failures.
	minSearchInterval, searchBackoffDivisor = 800 * time.Millisecond, 10
	// deliverySampleInterval is the resolution of outage.deliveredBytes.
	deliverySampleInterval = 200 * time.Millisecond
)

// outage is the time from the loss of all servers to the next membership, for an attendee that keeps its neighbors.
// A restarted region has only its floor, so its attendees return in the order in which they raise the budget.
type outage struct {
	// startTime is 0 without an outage. waitStart is the end of the last attempt, and 0 during an attempt.
	startTime, waitStart clock.Instant
	// rank is this attendee's random position among those that dial for the same reason, from 0 to 1.
	rank float64
	// signTime is when neighbors first passed on a timeline or a manifest since waitStart, or 0. signer is that server's index.
	signTime clock.Instant
	signer   uint8
	// lacksTimeline is true while they pass on manifests of an unknown timeline.
	lacksTimeline bool
	// payingTime is when deliveredBytes first reached payingBytes, or 0.
	payingTime clock.Instant
	// deliveredBytes holds the last samples of delivery, which the first Report adds.
	deliveredBytes [4]int
	// rejectedSuppliers have sent a timeline with a wrong signature.
	rejectedSuppliers []*mesh.Supplier
}

func (state *outage) isActive() bool  { return state.startTime != 0 }
func (state *outage) isWaiting() bool { return state.waitStart != 0 }

func (state *outage) noteServerSign(now clock.Instant, signer uint8) {
	if state.signer = signer; state.signTime == 0 {
		state.signTime = now
	}
}

func (state *outage) sumDeliveredBytes() (sum int) {
	for _, byteCount := range state.deliveredBytes {
		sum += byteCount
	}
	return sum
}

// getDialTime returns when to dial. spread is the time in which the floor pays for the handshakes of all.
func (state *outage) getDialTime(need mesh.ServerNeed, spread time.Duration) clock.Instant {
	getPart := func(duration time.Duration) time.Duration { return time.Duration(state.rank * float64(duration)) }
	if need == mesh.RelayNeed || getPart(spread) < scoutSpread {
		return state.waitStart
	}
	dialTime := state.waitStart.Add(blindDialDelay + getPart(4*spread))
	if need == mesh.AudioNeed {
		dialTime = state.waitStart.Add(getPart(spread))
	}
	if state.signTime != 0 {
		dialTime = min(dialTime, state.signTime.Add(min(videoStartDelay, spread)+getPart(spread)))
	}
	if state.lacksTimeline {
		dialTime = min(dialTime, state.signTime.Add(redialDelay+getPart(spread)))
	}
	if state.payingTime != 0 {
		dialTime = min(dialTime, state.payingTime.Add(getPart(min(payingSpread, spread))))
	}
	return dialTime
}

// handleLossOfServers closes the sessions to the servers, or ends an attempt to open one. Links to neighbors that answer stay.
func (attendee *Attendee) handleLossOfServers() {
	state := &attendee.outage
	attendee.connection.search.answeredServers = 0
	if !attendee.mesh.HasAnsweringNeighbor() {
		attendee.reconnectAlone()
		return
	}
	if !state.isActive() {
		attendee.env.Logger.Debug("all servers lost")
		state.startTime, state.rank = attendee.now, attendee.env.Random.Float64()
	}
	state.waitStart, state.signTime, state.payingTime, state.lacksTimeline = attendee.now, 0, 0, false
	attendee.closeServers()
}

// noteServerRestart follows a new timeline of the server at signer. Sessions from before it are dead.
func (attendee *Attendee) noteServerRestart(signer uint8) {
	if attendee.leaveTime == 0 && !attendee.outage.isActive() {
		attendee.handleLossOfServers()
	}
	attendee.outage.noteServerSign(attendee.now, signer)
	attendee.outage.lacksTimeline = false
}

// superviseOutage starts an attempt to reach a server when it is due, and ends one that has failed.
func (attendee *Attendee) superviseOutage() {
	state, connection := &attendee.outage, &attendee.connection
	if !connection.primary.isEstablished() {
		attendee.sampleDelivery()
	}
	if !state.isWaiting() {
		timeout := max(minSearchInterval, handshakeRoundTripCount*attendee.getDialRoundTrip(), attendee.now.Sub(state.startTime)/searchBackoffDivisor)
		hasNoAnswer := attendee.isConnecting(connection.primary) && (connection.backup == nil || attendee.isConnecting(connection.backup))
		if state.signTime != 0 || !hasNoAnswer || connection.discovery.expectsUDP || attendee.now.Sub(connection.primary.dialTime) < timeout {
			return
		}
		attendee.handleLossOfServers()
	}
	switch {
	case !state.isWaiting():
	case !attendee.mesh.HasAnsweringNeighbor():
		attendee.reconnectAlone()
	case attendee.now >= state.getDialTime(attendee.mesh.GetServerNeed(), connection.redialSpread):
		state.waitStart = 0
		attendee.startDiscovery(0)
	}
}

// sampleDelivery keeps the delivery of about the last second.
func (attendee *Attendee) sampleDelivery() {
	state, member := &attendee.outage, &attendee.membership
	elapsed := attendee.now.Sub(member.countTime)
	if elapsed < deliverySampleInterval {
		return
	}
	copy(state.deliveredBytes[1:], state.deliveredBytes[:])
	member.countTime, member.nextReport, state.deliveredBytes[0] = attendee.now, 0, attendee.playout.TakeCounts().DeliveredBytes
	if elapsed > 2*deliverySampleInterval {
		clear(state.deliveredBytes[:]) // Old delivery must not pay for new egress.
	}
	if state.payingTime == 0 && state.sumDeliveredBytes() >= payingBytes {
		state.payingTime = attendee.now
	}
}

// findServerSign looks for a manifest in a neighbor's packet. It is not verified, since it only causes a dial.
func (attendee *Attendee) findServerSign(plaintext []byte) {
	packet := wire.NewPacketReader(plaintext)
	for messageType, body, isPresent := packet.ReadMessage(); isPresent; messageType, body, isPresent = packet.ReadMessage() {
		var parsed manifest.Manifest
		if message, err := wire.ParseManifest(body); messageType == wire.ManifestType && err == nil && manifest.Parse(message.Encoded, &parsed) == nil {
			attendee.outage.noteServerSign(attendee.now, parsed.Signer)
			attendee.outage.lacksTimeline = parsed.ClockID != attendee.connection.clockID
		}
	}
}

// isLeavingSearchToSeeds reports whether the primary and the media are both silent, and neighbors supply everything. Another server
// can help only through the seeds then. If all servers have failed, a search by everybody would spend the floor on their return.
func (attendee *Attendee) isLeavingSearchToSeeds() bool {
	connection := &attendee.connection
	if backup := connection.backup; connection.suspectSince != 0 && backup.isEstablished() && backup.supplier.Link.LastReceive > connection.suspectSince.Add(streamStallTimeout) {
		return false // Its packets keep an outage from starting, and the neighbors' manifests may be of a timeline that only it can tell.
	}
	return connection.isStream && (connection.suspectSince != 0 || connection.primary == nil) && attendee.isAwaitingSeeds()
}

// isAwaitingSeeds reports whether the media has stopped above neighbors that supply everything.
func (attendee *Attendee) isAwaitingSeeds() bool {
	return !attendee.outage.isActive() && attendee.mesh.GetManifestAge() > attendee.playout.GetDelay() && attendee.mesh.GetServerNeed() == mesh.NoNeed
}

// areServersSilent reports whether no server has answered for twice as long as a failover takes.
func (attendee *Attendee) areServersSilent() bool {
	connection := &attendee.connection
	isAnswerOverdue := connection.suspectSince != 0 || !connection.primary.isEstablished()
	return attendee.state == Joined && isAnswerOverdue && attendee.now.Sub(max(connection.suspectSince, connection.lastContact)) > 2*failoverDelay
}
