package backbone

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/pathrate"
)

const (
	// baseDelayWindow is half the longest time for which the least delay is remembered. Clocks that differ by
	// 400 ppm drift by 8 ms within the whole.
	baseDelayWindow = 10 * time.Second
	// sentRecordCount covers the heartbeats of a round trip with full queues: 5 s between siblings.
	sentRecordCount = 256
	// A server is lossy for lossyHold once its loss, averaged over about lossWindow, is maxExcessLoss above twice that of
	// another server of its region. Loss of the whole link affects all alike.
	maxExcessLoss, lossWindow, lossyHold = 0.1, 3 * time.Second, 15 * time.Second
)

// pathMonitor measures the direction from this server to a peer, from the echoes of its heartbeats.
type pathMonitor struct {
	// sentCount and receivedCount count the backbone's messages to and from the peer, modulo 2^16. echoCount is
	// receivedCount at the arrival of the peer's last heartbeat.
	sentCount, receivedCount, echoCount uint16
	// sentRecords has sentCount at each of the last heartbeats.
	sentRecords     [sentRecordCount]sentRecord
	nextRecordIndex int
	// confirmed is the last heartbeat that the peer echoed, and confirmedCount the peer's receivedCount then.
	confirmed      sentRecord
	confirmedCount uint16
	// minDelays has the least one-way delay of this window and the previous one. It includes the clocks' offset.
	minDelays [2]time.Duration
	windowEnd clock.Instant
	// lossShare is averaged over time and not over messages, so that the burst of one key frame weighs little.
	lossShare  float64
	lossyUntil clock.Instant
	overflow   pathrate.OverflowDetector
	// inbound measures the opposite direction.
	inbound inboundQueue
}

func (monitor *pathMonitor) isLossy(now clock.Instant) bool { return now < monitor.lossyUntil }

type sentRecord struct {
	time  clock.Instant
	count uint16
}

// pathSample is what one echo tells about the time since the previous one.
type pathSample struct {
	duration, queueDelay time.Duration
	sentCount, lostCount int
}

func (monitor *pathMonitor) noteHeartbeat(now clock.Instant) {
	monitor.sentRecords[monitor.nextRecordIndex] = sentRecord{time: now, count: monitor.sentCount}
	monitor.nextRecordIndex = (monitor.nextRecordIndex + 1) % sentRecordCount
}

// addEcho returns false if message echoes no new heartbeat.
func (monitor *pathMonitor) addEcho(now clock.Instant, message heartbeat) (sample pathSample, isNew bool) {
	index := slices.IndexFunc(monitor.sentRecords[:], func(record sentRecord) bool { return record.time == message.echoTime })
	if message.echoTime <= monitor.confirmed.time || index < 0 {
		return pathSample{}, false
	}
	delay := message.sendTime.Add(-message.echoDelay).Sub(message.echoTime)
	if monitor.confirmed.time == 0 {
		monitor.minDelays, monitor.windowEnd = [2]time.Duration{delay, delay}, now.Add(baseDelayWindow)
	} else {
		sample.duration = message.echoTime.Sub(monitor.confirmed.time)
		sample.sentCount = int(monitor.sentRecords[index].count - monitor.confirmed.count)
		// Reordering makes this negative for one sample, and too high by as much for another.
		sample.lostCount = sample.sentCount - int(message.echoCount-monitor.confirmedCount)
	}
	if now >= monitor.windowEnd {
		monitor.minDelays, monitor.windowEnd = [2]time.Duration{delay, monitor.minDelays[0]}, now.Add(baseDelayWindow)
	}
	monitor.minDelays[0] = min(monitor.minDelays[0], delay)
	monitor.confirmed, monitor.confirmedCount = monitor.sentRecords[index], message.echoCount
	sample.queueDelay = delay - min(monitor.minDelays[0], monitor.minDelays[1])
	return sample, true
}

// measurePath takes the loss from the echo in message, and passes it to the controller if peer is in another region.
func (links *Links) measurePath(now clock.Instant, peer *Peer, message heartbeat, wasSilent bool) {
	sample, isNew := peer.path.addEcho(now, message)
	if !isNew {
		return
	}
	if wasSilent {
		sample.sentCount, sample.lostCount = 0, 0 // An outage is no congestion.
	}
	if peer.IsSibling {
		peer.addLossSample(sample)
		return
	}
	peer.SentCount, peer.LostCount = peer.SentCount+int64(sample.sentCount), peer.LostCount+int64(sample.lostCount)
	links.compareLoss(now, peer, sample)
	controller := &links.controllers[peer.ID.Region]
	wasLimiting := controller.isLimiting(unshownClass)
	controller.addSample(now, sample, peer.Clock.GetMinRoundTrip(), links.isSiblingShedding(now, peer.ID.Region))
	peer.path.overflow.AddSample(sample.duration, sample.sentCount, sample.lostCount)
	controller.checkOverflow(now, &peer.path.overflow)
	links.narrowRegions.setRegion(peer.ID.Region, controller.isLimiting(mainClass))
	if name := links.config.Deployment.Regions[peer.ID.Region].Name; controller.isLimiting(unshownClass) && !wasLimiting {
		links.env.Logger.Warn("link to a region is congested; shedding video", "region", name, "queue_delay", sample.queueDelay)
	} else if wasLimiting && !controller.isLimiting(unshownClass) {
		links.env.Logger.Info("link to a region is no longer congested", "region", name)
	}
}

// addLossSample updates lossShare, and returns false if sample is empty or spans an outage.
func (peer *Peer) addLossSample(sample pathSample) bool {
	if sample.sentCount == 0 || sample.duration > peer.timeout {
		return false
	}
	path, share := &peer.path, max(float64(sample.lostCount)/float64(sample.sentCount), -1)
	path.lossShare += (share - path.lossShare) * float64(sample.duration) / float64(max(lossWindow, remoteTimeoutFactor*peer.timeout))
	return true
}

// compareLoss marks peer as lossy if it loses much more than another server of its region.
func (links *Links) compareLoss(now clock.Instant, peer *Peer, sample pathSample) {
	if !peer.addLossSample(sample) {
		return
	}
	path := &peer.path
	hasBetterSibling := slices.ContainsFunc(links.regions[peer.ID.Region], func(other *Peer) bool {
		return other.isAvailable(now) && path.lossShare > 2*max(other.path.lossShare, 0)+maxExcessLoss
	})
	if !hasBetterSibling {
		return
	}
	if !path.isLossy(now) {
		links.env.Logger.Warn("server loses packets; its siblings take its first copies", "server", links.config.Deployment.GetServer(peer.ID).Name, "loss_share", path.lossShare)
	}
	path.lossyUntil = now.Add(lossyHold)
}

// IsSheddingMainVideo reports whether the server that sends this server's first copies to region limits shown main and middle video.
func (links *Links) IsSheddingMainVideo(now clock.Instant, region uint8) bool {
	if delegate := links.findDelegate(now, region); delegate != nil {
		return delegate.narrowRegions.hasRegion(region)
	}
	return links.narrowRegions.hasRegion(region)
}

// admitVideo reports whether a message of class may be sent to region now. While any server of this region sheds shown video
// there, none sends a lower class: requests for what was shed would otherwise fill the link.
func (links *Links) admitVideo(now clock.Instant, region uint8, class trafficClass, messageBytes int) bool {
	isNarrow := links.narrowRegions.hasRegion(region) || links.isSiblingShedding(now, region)
	if class == mainClass {
		links.controllers[region].resumeMainLimit(now, isNarrow)
	}
	return (class >= mainClass || !isNarrow) && links.controllers[region].admitMessage(now, class, messageBytes)
}

func (links *Links) isSiblingShedding(now clock.Instant, region uint8) bool {
	return slices.ContainsFunc(links.GetSiblings(), func(sibling *Peer) bool {
		return sibling.narrowRegions.hasRegion(region) && sibling.IsReachable(now) && sibling.reachableRegions.hasRegion(region)
	})
}
