package mesh

import (
	"math"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// feedbackLifetime is how long a report of a standing queue counts.
	feedbackLifetime = 400 * time.Millisecond
	// serverFeedbackLifetime spans the interval between pings.
	serverFeedbackLifetime = 1200 * time.Millisecond
	// The tracker books up to bookedLimitShare of the user's ceiling, and consumers are shed above grantedLimitShare.
	// The gap absorbs a ripple of the stripes' rates, and the rest carries repairs and the headers of data channels.
	bookedLimitShare  = 0.8
	grantedLimitShare = 0.92
)

// SetUploadLimit sets the user's ceiling in bytes per second: 0 for none, negative for no sharing.
func (mesh *Mesh) SetUploadLimit(limit int) {
	mesh.upload.limit = limit
	mesh.shedConsumers()
}

// SetConserving selects brief measurements of the uplink; see wire.Status.IsConserving.
func (mesh *Mesh) SetConserving(isConserving bool) { mesh.upload.prober.IsBrief = isConserving }

// GetUplink returns the estimated uplink rate, which is 0 until measured, and the most that may be
// booked on it, both in bytes per second.
func (mesh *Mesh) GetUplink() (rate, limit int) {
	if limit = int(math.Ceil(bookedLimitShare * float64(max(mesh.upload.limit, 0)))); mesh.upload.limit == 0 {
		limit = math.MaxInt32
	}
	return mesh.upload.controller.GetMeasuredRate(), limit
}

// NoteServerQueue reports the standing queueing delay on the round trip to the server.
func (mesh *Mesh) NoteServerQueue(queueDelay time.Duration) {
	if mesh.server != nil {
		queueDelay -= mesh.server.path.GetLastDelay() // That part is the downlink's.
	}
	mesh.upload.serverQueueDelay, mesh.upload.serverQueueTime = queueDelay, mesh.now
	mesh.checkCongestion(queueDelay)
}

// checkCongestion lowers the rate if most paths out of this attendee have a standing queue. A queue on
// one path alone belongs to that neighbor's link.
func (mesh *Mesh) checkCongestion(reportedDelay time.Duration) {
	if reportedDelay <= congestion.QueueThreshold+mesh.upload.processor.GetDelayAllowance() || mesh.isDisabled(settings.CascadeDefence) {
		return
	}
	mesh.checkPaths(false, reportedDelay)
	mesh.checkPaths(true, reportedDelay)
}

// checkPaths judges the paths within the site, or those that leave it.
func (mesh *Mesh) checkPaths(isLocal bool, reportedDelay time.Duration) {
	upload, controller := &mesh.upload, mesh.getController(isLocal)
	pathCount, queuedCount, receivedRate, leastDelay := 0, 0, 0, reportedDelay
	for _, consumer := range upload.consumers {
		if consumer.isLocal != isLocal {
			continue
		}
		pathCount, receivedRate = pathCount+1, receivedRate+consumer.receiveRate
		if consumer.queueDelay > congestion.QueueThreshold && mesh.now.Sub(consumer.lastDemand) < feedbackLifetime {
			queuedCount, leastDelay = queuedCount+1, min(leastDelay, consumer.queueDelay)
		}
	}
	isServerQueued := upload.serverQueueDelay > congestion.QueueThreshold && mesh.now.Sub(upload.serverQueueTime) < serverFeedbackLifetime
	isCongested := isServerQueued && (queuedCount > 0 || pathCount == 0 && !isLocal) || queuedCount >= max(2, (pathCount+1)/2)
	if isCongested && (pathCount > 0 || controller.GetMeasuredRate() > 0) && controller.NoteCongestion(mesh.now, leastDelay, receivedRate) {
		mesh.shedConsumers()
	}
}

// shedConsumers withdraws stripes until each kind of path, and the user's ceiling, carries the rest.
// Serving fewer consumers on time beats serving all of them late.
func (mesh *Mesh) shedConsumers() {
	for _, isLocal := range [...]bool{false, true} {
		mesh.shedToRate(mesh.getController(isLocal).GetPacingRate(), func(consumer *Consumer) bool { return consumer.isLocal == isLocal })
	}
	if mesh.upload.limit != 0 {
		mesh.shedToRate(int(math.Floor(grantedLimitShare*float64(mesh.upload.limit))), func(*Consumer) bool { return true })
	}
}

// shedToRate withdraws stripes from the selected consumers, the lowest class and leaves first, until they take at most maxRate.
func (mesh *Mesh) shedToRate(maxRate int, isSelected func(*Consumer) bool) {
	upload, excess := &mesh.upload, -maxRate
	for _, consumer := range upload.consumers {
		if isSelected(consumer) {
			excess += mesh.downlink.costs.getRate(consumer.granted)
		}
	}
	for index := stripe.MaxCount - 1; index >= 0 && excess > 0; index-- {
		for position := len(upload.receivers[index]) - 1; position >= 0 && excess > 0; position-- {
			if consumer := upload.receivers[index][position]; isSelected(consumer) {
				mesh.shedStripes(consumer, stripe.GetMask(index))
				excess -= mesh.downlink.costs.getRate(stripe.GetMask(index))
			}
		}
	}
}

func (mesh *Mesh) shedStripes(consumer *Consumer, stripes stripe.Mask) {
	if stripes != 0 {
		consumer.shed |= stripes
		mesh.setGranted(consumer, consumer.granted&^consumer.shed)
		mesh.sendOffer(consumer)
	}
}

// runProber sends packet trains while the uplink is otherwise idle.
func (mesh *Mesh) runProber() {
	upload := &mesh.upload
	if !upload.prober.IsRunning() {
		if !upload.controller.NeedsMeasurement(mesh.now, upload.granted != 0) {
			return
		}
		upload.prober.Start(mesh.now)
	}
	server := mesh.server
	if server == nil || upload.queuedCount > 0 || upload.limit < 0 {
		return
	}
	if server.Link.Session.GetEndpoint().IsStream && !mesh.config.IsPage {
		return // An agent on TCP uploads only within its site.
	}
	mesh.sender.Flush()
	mesh.chargePacer(mesh.getPacingRate())
	upload.prober.SendPackets(mesh.now, func(packet wire.TrainPacket) { peerlink.Send(mesh.sender, &server.Link, packet) })
	if upload.controller.GetMeasuredRate() == 0 {
		mesh.sender.Flush()
		upload.chargedBytes = mesh.sender.SentBytes // No rate is known at which to charge the train.
	}
}

// HandleTrainResult applies a cell's answer to a packet train.
func (mesh *Mesh) HandleTrainResult(result wire.TrainResult) {
	if capacity := mesh.upload.prober.HandleResult(mesh.now, result); capacity > 0 {
		mesh.upload.controller.SetCapacity(mesh.now, capacity)
	}
}
