package mesh

import (
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/wire"
)

// The paths out of an attendee. Each has its own pacer and queues, so that a site's slow uplink delays nothing on its LAN.
const (
	internetPath = iota
	lanPath
	uploadPathCount
)

// The jitter of Wi-Fi spreads the results of trains over one link by up to maxTrainErrorFactor.
const maxTrainErrorFactor = 3

// minChannelLANRate is in bytes per second. SCTP's congestion window keeps a slower link from being overloaded meanwhile.
const minChannelLANRate = 32_000_000 / 8

// uplinkState holds the rates at which this attendee may send, and charges the sent bytes against them.
type uplinkState struct {
	*sharedState

	pacers [uploadPathCount]congestion.Pacer
	// bookedUntil is the region time at which the uplink will have sent everything announced so far.
	bookedUntil clock.Instant
	// chargedBytes is how much of the sender's total the pacer has counted.
	chargedBytes int64
	controller   congestion.Controller
	prober       congestion.Prober
	site         sitePath
	// limit is the user's ceiling in bytes per second: 0 for none, negative for no sharing.
	limit int
	// limitPacer models a link with the rate limit.
	limitPacer congestion.Pacer
	// serverQueueDelay is the standing queue that pings to the server showed at serverQueueTime.
	serverQueueDelay time.Duration
	serverQueueTime  clock.Instant
	processor        processorState
}

// sitePath is what this attendee has measured of the paths to the members of its site. They do not cross the site's link.
type sitePath struct {
	controller congestion.Controller
	prober     congestion.Prober
	// roundTrip is the least handshake round trip with a member of the site, or 0.
	roundTrip       time.Duration
	lastMeasurement clock.Instant
}

// bookUplink adds byteCount to the forecast of the uplink if the bytes leave by the region time limit.
func (uplink *uplinkState) bookUplink(consumer *Consumer, byteCount int, limit clock.Instant) (isBooked bool) {
	// An overloaded uplink drops what is older than maxSendAge, so its backlog is never longer.
	finish := min(max(uplink.bookedUntil, uplink.regionNow), uplink.regionNow.Add(maxSendAge)).Add(time.Duration(byteCount) * time.Second / time.Duration(uplink.getSendRate(consumer)))
	if finish <= limit {
		uplink.bookedUntil = finish
	}
	return finish <= limit
}

func (uplink *uplinkState) noteSiteRoundTrip(link *peerlink.Link) {
	roundTrip := max(link.Session.GetHandshakeRoundTrip(), time.Millisecond)
	if uplink.site.roundTrip == 0 || roundTrip < uplink.site.roundTrip {
		uplink.site.roundTrip = roundTrip
	}
}

func (uplink *uplinkState) isOnLAN() bool {
	return uplink.site.roundTrip != 0 && uplink.site.roundTrip <= wire.MaxLANRoundTrip
}

// handleTrainMessage processes a neighbor's TrainPacket or TrainResult.
func (uplink *uplinkState) handleTrainMessage(link *peerlink.Link, train *peerlink.FlightReceiver, messageType wire.Type, body []byte) error {
	if messageType == wire.TrainPacketType {
		return wire.Dispatch(body, wire.ParseTrainPacket, func(packet wire.TrainPacket) {
			addPacket := train.AddPacket
			if isDataChannel(link) {
				addPacket = train.AddFlightPacket
			}
			if result, isComplete := addPacket(uplink.now, packet); isComplete {
				peerlink.Send(uplink.sender, link, result)
			}
		})
	}
	return wire.Dispatch(body, wire.ParseTrainResult, func(result wire.TrainResult) {
		// An interim result would make the tracker plan the site as homes, and then again as a LAN.
		if capacity := uplink.site.prober.HandleResult(uplink.now, result); capacity > 0 && !uplink.site.prober.IsRunning() {
			if rate := uplink.site.controller.GetMeasuredRate(); rate > 0 && uplink.isOnLAN() && uplink.site.prober.HasLoss() {
				capacity = min(capacity, rate)
			} else if !uplink.site.prober.IsWindowLimited && capacity > rate && capacity < maxTrainErrorFactor*rate {
				capacity = (rate + capacity) / 2 // A low rate is measured again, so the luckiest train would otherwise stay.
			}
			uplink.site.prober.ApplyCapacity(uplink.now, &uplink.site.controller, capacity)
		}
	})
}

// getController returns the controller of the paths within the site, or of those that leave it.
func (uplink *uplinkState) getController(isLocal bool) *congestion.Controller {
	if isLocal {
		return &uplink.site.controller
	}
	return &uplink.controller
}

// getLinkRate returns the rate of the paths within the site, or of those that leave it, without the user's ceiling. A train over a
// data channel gives only a lower bound, which is under a third of the rate for one page in ten on Wi-Fi. So within a LAN only
// congestion lowers the rate below minChannelLANRate.
func (uplink *uplinkState) getLinkRate(isLocal bool) int {
	controller := uplink.getController(isLocal)
	if isLocal && uplink.isOnLAN() && uplink.site.prober.IsWindowLimited && !controller.IsRecovering() {
		return max(controller.GetPacingRate(), minChannelLANRate)
	}
	return controller.GetPacingRate()
}

func (uplink *uplinkState) getPathRate(isLocal bool) int {
	rate := uplink.getLinkRate(isLocal)
	if limit := uplink.limit; limit > 0 {
		if uplink.limitPacer.GetBacklog(uplink.now) >= maxLimitBacklog {
			return min(rate, limit)
		}
		return min(rate, 2*limit) // The mean is booked; key frames need the rest.
	}
	return rate
}

func (uplink *uplinkState) getPacingRate() int { return uplink.getPathRate(false) }

// getSendRate returns the rate at which packets to consumer occupy the uplink.
func (uplink *uplinkState) getSendRate(consumer *Consumer) int {
	return uplink.getPathRate(consumer.isLocal)
}

// selectPath returns internetPath for all consumers under the user's ceiling, which applies to their sum.
func (uplink *uplinkState) selectPath(consumer *Consumer) int {
	if consumer.isLocal && uplink.isOnLAN() && uplink.limit == 0 {
		return lanPath
	}
	return internetPath
}

// chargeControl counts the packets that have passed no queue.
func (uplink *uplinkState) chargeControl() { uplink.chargePacer(internetPath, uplink.getPacingRate()) }

func (uplink *uplinkState) chargeConsumer(consumer *Consumer) {
	uplink.chargePacer(uplink.selectPath(consumer), uplink.getSendRate(consumer))
}

// chargePacer counts every packet sent since the last call, control packets included.
func (uplink *uplinkState) chargePacer(path, rate int) {
	if uplink.sender.SentBytes != uplink.chargedBytes {
		byteCount := int(uplink.sender.SentBytes - uplink.chargedBytes)
		uplink.pacers[path].AddBytes(uplink.now, byteCount, rate)
		if rate != uplink.limit { // The user's ceiling is no estimate, and counts every byte.
			uplink.pacers[path].LimitBacklog(uplink.now)
		}
		if uplink.limit > 0 {
			uplink.limitPacer.AddBytes(uplink.now, byteCount, uplink.limit)
		}
		uplink.chargedBytes = uplink.sender.SentBytes
	}
}
