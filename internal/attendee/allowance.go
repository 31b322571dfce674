package attendee

import (
	"time"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/wire"
)

// An egressCost is the bytes that an action of an attendee on TCP makes its server send, divided by the share of the allowance that
// all actions of its kind may take.
type egressCost float64

const (
	// packetCost is for TCP's acknowledgment of a packet that is no Report or Ping.
	packetCost egressCost = 52 * 4
	// requestCost is for the answer to a packet of requests, which is about one full packet. The audience seldom uses this share.
	requestCost egressCost = 1500
	// statusCost is for a wire.Status and the acknowledgment of its Ping.
	statusCost egressCost = 200 * 15
	// standbyDialCost is for the handshakes of a backup while the primary answers, and failoverDialCost while it does not.
	standbyDialCost, failoverDialCost egressCost = 2000 * 12, 2000 * 2
	// trainCost is for the acknowledgments of a measurement of the uplink that the cell has not requested.
	trainCost egressCost = 2600 * 12
	// associationCost is for the signals and STUN answers of the further associations of all its links.
	associationCost egressCost = 5000 * 7
)

const (
	// maxStatusInterval bounds the drift of the clock, and the time in which a connection that has failed silently is noticed.
	maxStatusInterval = 10 * time.Second
	// maxPacketInterval keeps the signals of a dial within its timeout.
	maxPacketInterval = 300 * time.Millisecond
)

// allowance scales what an attendee on TCP sends to servers with the size of its audience, as RFC 3550 section 6.2 does for
// RTCP. A server cannot refuse acknowledgments and handshakes, so the whole audience must be able to do the same at once.
// The zero value has no limit.
type allowance struct {
	// rate and floorRate are the current manifest.Allowance and wire.Status.FloorAllowance, in bytes per second.
	rate, floorRate float64
	// rank is this attendee's position among those that defer the same action, from 0 to 1.
	rank float64
	// scarceTime is when isScarce was last true.
	scarceTime clock.Instant
	// isSteady is true if rate is that of manifest.SteadyAllowance.
	isSteady bool
}

func getPaymentTime(cost egressCost, rate float64) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(cost) / rate * float64(time.Second))
}

// isScarce reports whether rate is below wire.ScarceAllowanceRate.
func (own *allowance) isScarce() bool { return own.rate != 0 && own.rate < wire.ScarceAllowanceRate }

// getDeferral returns how long after the need for it an action of cost may start. It shrinks as the rate rises. Needs arise
// with reports, whose phases already spread them over reportInterval.
func (own *allowance) getDeferral(cost egressCost) time.Duration {
	return time.Duration(own.rank * float64(max(getPaymentTime(cost, own.rate)-reportInterval, 0)))
}

// isDeferringAssociations is true from the start of a scarcity until this attendee's turn after its end.
func (own *allowance) isDeferringAssociations(now clock.Instant) bool {
	return own.isScarce() || own.scarceTime != 0 && now.Sub(own.scarceTime) <= own.getDeferral(associationCost)
}

func (own *allowance) getPacketInterval() time.Duration {
	return min(getPaymentTime(packetCost, own.rate), maxPacketInterval)
}

// getRequestInterval returns the mean time between a leaf's packets of requests for rescues. It is 0 unless the allowance is scarce.
func (own *allowance) getRequestInterval() time.Duration {
	if !own.isScarce() {
		return 0
	}
	return getPaymentTime(requestCost, own.rate)
}

// getStatusInterval returns the time between the answers of a primary whose wire.Status does not change. It depends only on the
// floor, so a loss of credit needs no change of it.
func (own *allowance) getStatusInterval() time.Duration {
	return min(max(getPaymentTime(statusCost, own.floorRate), reportInterval), maxStatusInterval)
}

func (own *allowance) getBackupPingInterval() time.Duration {
	return min(max(backupPingInterval, 2*own.getStatusInterval()), maxBackupPingInterval)
}

// updateAllowance takes the primary's allowance from its manifests, and otherwise from its last wire.Status. It is that of the
// floor while the source has stopped, since nobody earns credit then.
func (attendee *Attendee) updateAllowance() {
	connection := &attendee.connection
	own, primary, current := &connection.allowance, connection.primary, connection.statusAllowance
	signed, hasManifests := attendee.mesh.GetAllowance()
	isSigner := hasManifests && primary.isEstablished() && primary.cell.Server == attendee.mesh.GetSigner()
	if isSigner {
		primary.signTime = attendee.now.Add(-attendee.mesh.GetManifestAge())
	}
	switch {
	case attendee.mesh.IsSourceStopped():
		current = 0
	case isSigner && !deployment.IsFallbackServer(primary.cell.Server): // Its manifests have the allowance of its own region's attendees.
		current = signed
	}
	if own.rate, own.floorRate = 0, 0; connection.isStream && connection.floorAllowance != 0 {
		own.rate, own.floorRate = max(current, connection.floorAllowance).GetRate(), connection.floorAllowance.GetRate()
	}
	if own.isSteady = own.rate != 0 && current == manifest.SteadyAllowance && current == signed; own.isScarce() {
		own.scarceTime = attendee.now
	}
	attendee.mesh.SetServerLimits(mesh.ServerLimits{
		IsScarce: own.isScarce(), IsExhausted: own.isScarce() && isSigner && signed <= manifest.ExhaustedAllowance,
		TrainDeferral: own.getDeferral(trainCost), RequestInterval: own.getRequestInterval(),
	})
}
