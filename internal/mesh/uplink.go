package mesh

import (
	"math"
	"time"

	"example.com/meshrelay/internal/congestion"
	"example.com/meshrelay/internal/peerlink"
	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

const (
	// feedbackLifetime is how long a report of a standing queue counts.
	feedbackLifetime = 400 * time.Millisecond
	// serverFeedbackLifetime spans the interval between pings.
	serverFeedbackLifetime = 1200 * time.Millisecond
	// limitTolerance keeps a ripple of the stripes' rates from shedding consumers at the user's ceiling.
	limitTolerance = 1.15
)

// SetUploadLimit sets the user's ceiling in bytes per second: 0 for none, negative for no sharing.
func (mesh *Mesh) SetUploadLimit(limit int) {
	mesh.upload.limit = limit
	mesh.shedConsumers()
}

// GetUplink returns the estimated uplink rate, which is 0 until measured, and the most that may be
// booked on it, both in bytes per second.
func (mesh *Mesh) GetUplink() (rate, limit int) {
	if limit = max(mesh.upload.limit, 0); mesh.upload.limit == 0 {
		limit = math.MaxInt32
	}
	return mesh.upload.controller.GetMeasuredRate(), limit
}

// NoteServerQueue reports the standing queueing delay on the round trip to the server.
func (mesh *Mesh) NoteServerQueue(queueDelay time.Duration) {
	mesh.upload.serverQueueDelay, mesh.upload.serverQueueTime = queueDelay, mesh.now
	mesh.checkCongestion(queueDelay)
}

// checkCongestion lowers the rate if most paths out of this attendee have a standing queue. A queue on
// one path alone belongs to that neighbor's link.
func (mesh *Mesh) checkCongestion(reportedDelay time.Duration) {
	if reportedDelay <= congestion.QueueThreshold || mesh.isDisabled(settings.CascadeDefence) {
		return
	}
	upload := &mesh.upload
	pathCount, queuedCount, receivedRate, leastDelay := 0, 0, 0, reportedDelay
	for _, consumer := range upload.consumers {
		pathCount, receivedRate = pathCount+1, receivedRate+consumer.receiveRate
		if consumer.queueDelay > congestion.QueueThreshold && mesh.now.Sub(consumer.lastDemand) < feedbackLifetime {
			queuedCount, leastDelay = queuedCount+1, min(leastDelay, consumer.queueDelay)
		}
	}
	isServerQueued := upload.serverQueueDelay > congestion.QueueThreshold && mesh.now.Sub(upload.serverQueueTime) < serverFeedbackLifetime
	isCongested := isServerQueued && (queuedCount > 0 || pathCount == 0) || queuedCount >= max(2, (pathCount+1)/2)
	if isCongested && (pathCount > 0 || upload.controller.GetMeasuredRate() > 0) && upload.controller.NoteCongestion(mesh.now, leastDelay, receivedRate) {
		mesh.shedConsumers()
	}
}

// shedConsumers withdraws stripes, the lowest class and leaves first, until the uplink carries the rest.
// Serving fewer consumers on time beats serving all of them late.
func (mesh *Mesh) shedConsumers() {
	upload := &mesh.upload
	excess := -upload.controller.GetPacingRate()
	if upload.limit != 0 {
		excess = max(excess, -int(limitTolerance*float64(upload.limit)))
	}
	for index := range upload.granted.IterateIndices() {
		excess += len(upload.receivers[index]) * mesh.meter.GetRate(stripe.GetMask(index))
	}
	for index := stripe.MaxCount - 1; index >= 0 && excess > 0; index-- {
		rate := mesh.meter.GetRate(stripe.GetMask(index))
		for len(upload.receivers[index]) > 0 && excess > 0 {
			consumer := upload.receivers[index][len(upload.receivers[index])-1]
			consumer.shed, excess = consumer.shed|stripe.GetMask(index), excess-rate
			mesh.setGranted(consumer, consumer.granted&^consumer.shed)
			mesh.sendOffer(consumer)
		}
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
	if server == nil || server.Link.Session.GetEndpoint().IsStream || upload.queuedCount > 0 || upload.limit < 0 {
		return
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
