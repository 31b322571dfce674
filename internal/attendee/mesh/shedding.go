package mesh

import (
	"math"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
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
	// Below 1/minRelayLoadDivisor of an office relay's declared rate, a queue is its consumers'. A port with a tenth of that rate still shows.
	minRelayLoadDivisor = 20
)

// checkCongestion lowers the rate if most paths out of this attendee have a standing queue. A queue on
// one path alone belongs to that neighbor's link.
func (consumers *consumerSet) checkCongestion(reportedDelay time.Duration) {
	if reportedDelay <= congestion.QueueThreshold+consumers.uplink.processor.GetDelayAllowance() || consumers.isDisabled(settings.CascadeDefence) {
		return
	}
	consumers.checkPaths(false, reportedDelay)
	consumers.checkPaths(true, reportedDelay)
}

// checkPaths judges the paths within the site, or those that leave it.
func (consumers *consumerSet) checkPaths(isLocal bool, reportedDelay time.Duration) {
	controller := consumers.uplink.getController(isLocal)
	pathCount, queuedCount, receivedRate, leastDelay := 0, 0, 0, reportedDelay
	for _, consumer := range consumers.connected {
		if consumer.isLocal != isLocal {
			continue
		}
		pathCount, receivedRate = pathCount+1, receivedRate+consumer.receiveRate
		if consumer.queueDelay > congestion.QueueThreshold && consumers.now.Sub(consumer.lastDemand) < feedbackLifetime {
			queuedCount, leastDelay = queuedCount+1, min(leastDelay, consumer.queueDelay)
		}
	}
	if isLocal && receivedRate < consumers.config.LANRate/minRelayLoadDivisor {
		return
	}
	isServerQueued := consumers.uplink.serverQueueDelay > congestion.QueueThreshold && consumers.now.Sub(consumers.uplink.serverQueueTime) < serverFeedbackLifetime
	isCongested := isServerQueued && (queuedCount > 0 || pathCount == 0 && !isLocal) || queuedCount >= max(2, (pathCount+1)/2)
	if isCongested && (pathCount > 0 || controller.GetMeasuredRate() > 0) && controller.NoteCongestion(consumers.now, leastDelay, receivedRate) {
		consumers.shedConsumers()
	}
}

// checkCollapse stops the upload if most consumers outside the site receive nothing. An uplink with a fraction of the needed rate
// passes too few packets for any one path to show its queue.
func (consumers *consumerSet) checkCollapse() {
	pathCount, silentCount := 0, 0
	for _, consumer := range consumers.connected {
		if consumer.isLocal || consumer.granted == 0 {
			continue
		}
		if pathCount++; consumer.reportsSilence && consumers.now.Sub(consumer.lastDemand) < feedbackLifetime {
			silentCount++
		}
	}
	if silentCount >= max(isolationCount, (pathCount+1)/2) && !consumers.uplink.processor.IsOverloaded() && !consumers.isDisabled(settings.CascadeDefence) {
		consumers.env.Logger.Debug("uplink collapsed", "silent_count", silentCount, "consumer_count", pathCount)
		consumers.uplink.controller.NoteCollapse(consumers.now)
		consumers.shedConsumers()
	}
}

// shedConsumers withdraws stripes until each kind of path, and the user's ceiling, carries the rest.
// Serving fewer consumers on time beats serving all of them late.
func (consumers *consumerSet) shedConsumers() {
	for _, isLocal := range [...]bool{false, true} {
		consumers.shedToRate(consumers.uplink.getLinkRate(isLocal), func(consumer *Consumer) bool { return consumer.isLocal == isLocal })
	}
	if consumers.uplink.limit != 0 {
		consumers.shedToRate(int(math.Floor(grantedLimitShare*float64(consumers.uplink.limit))), func(*Consumer) bool { return true })
	}
}

// shedToRate withdraws stripes from the selected consumers, the lowest class and leaves first, until they take at most maxRate.
func (consumers *consumerSet) shedToRate(maxRate int, isSelected func(*Consumer) bool) {
	excess := -maxRate
	for _, consumer := range consumers.connected {
		if isSelected(consumer) {
			excess += consumers.downlink.costs.getRate(consumer.granted)
		}
	}
	for index := stripe.MaxCount - 1; index >= 0 && excess > 0; index-- {
		for position := len(consumers.receivers[index]) - 1; position >= 0 && excess > 0; position-- {
			if consumer := consumers.receivers[index][position]; isSelected(consumer) {
				consumers.shedStripes(consumer, stripe.GetMask(index))
				excess -= consumers.downlink.costs.getRate(stripe.GetMask(index))
			}
		}
	}
}

func (consumers *consumerSet) shedStripes(consumer *Consumer, stripes stripe.Mask) {
	if stripes != 0 {
		consumer.shed |= stripes
		consumers.setGranted(consumer, consumer.granted&^consumer.shed)
		consumers.sendOffer(consumer)
	}
}
