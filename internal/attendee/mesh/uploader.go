package mesh

import (
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

// The upload queues, from the highest priority.
const (
	manifestQueue = iota
	repairQueue
	fallbackQueue
	thumbnailQueue
	// mainQueue holds main video for relays.
	mainQueue
	leafMainQueue
	// delayedQueue holds the copies for which a DelayNotice was sent.
	delayedQueue
	queueCount
)

const (
	// maxQueuedCount bounds all queues together.
	maxQueuedCount = 16384
	// maxSendAge is the age after which a chunk can no longer arrive before it is skipped.
	maxSendAge = playout.VideoLimit - 40*time.Millisecond
	// mapInterval is the least time between maps that travel with media.
	mapInterval = 80 * time.Millisecond
	// maxMapBytes is the length of a map of six streams.
	maxMapBytes = 96
	// A map costs about swarmMapBytes on the wire, and maps take at most 1/swarmMapDivisor of an uplink.
	swarmMapBytes   = 140
	swarmMapDivisor = 8
	// meanPacketBytes converts a queue's length to time.
	meanPacketBytes = 1000
	// maxLimitBacklog is how far a burst may run ahead of the user's ceiling.
	maxLimitBacklog = time.Second
)

type queuedItem struct {
	consumer *Consumer
	item     store.Item
	cause    wire.Cause
}

// itemQueue is a FIFO queue that reuses its storage.
type itemQueue struct {
	items []queuedItem
	head  int
}

// uploader is the state of the uplink and of everything sent over it.
type uploader struct {
	queuedCount int
	// granted is the union of the consumers' stripes, and starving the stripes that are behind.
	granted, starving stripe.Mask
	heights           [stripe.MaxCount]uint8
	pacer             congestion.Pacer
	// bookedUntil is the region time at which the uplink will have sent everything announced so far.
	bookedUntil clock.Instant
	// hasSpareBudget is the cell's last word on whether DelayNotices may be sent.
	hasSpareBudget bool
	// chargedBytes is how much of the sender's total the pacer has counted.
	chargedBytes int64
	controller   congestion.Controller
	queues       [queueCount]itemQueue
	receivers    [stripe.MaxCount][]*Consumer

	consumers []*Consumer
	tickets   []ticket
	prober    congestion.Prober
	// limit is the user's ceiling in bytes per second: 0 for none, negative for no sharing.
	limit int
	// limitPacer models a link with the rate limit.
	limitPacer congestion.Pacer
	// serverQueueDelay is the standing queue that pings to the server showed at serverQueueTime.
	serverQueueDelay time.Duration
	serverQueueTime  clock.Instant
	availability     wire.Availability
	hasMap           bool

	processor processorState
}

func (mesh *Mesh) getQueueIndex(stripes stripe.Mask) int {
	if class := mesh.store.Layout.GetClass(stripes.GetFirst()); class != stripe.AudioLevel {
		return fallbackQueue + int(class-stripe.PictureLevel)
	}
	return manifestQueue
}

// forwardItem queues a verified item once for each consumer of stripes.
func (mesh *Mesh) forwardItem(item store.Item, stripes stripe.Mask) {
	var served stripe.Mask
	for index := range (stripes & mesh.upload.granted).IterateIndices() {
		queueIndex := mesh.getQueueIndex(stripe.GetMask(index))
		for _, consumer := range mesh.upload.receivers[index] {
			switch {
			case consumer.granted&served != 0:
			case !item.IsManifest() && consumer.delayed.takeKey(item.GetKey()):
				mesh.queueItem(delayedQueue, consumer, item, wire.StandingCause)
			default:
				mesh.queueItem(queueIndex, consumer, item, wire.StandingCause)
			}
		}
		served |= stripe.GetMask(index)
	}
}

func (mesh *Mesh) queueItem(queueIndex int, consumer *Consumer, item store.Item, cause wire.Cause) {
	if queueIndex == mainQueue && consumer.height == 0 {
		queueIndex = leafMainQueue
	}
	if pacing := &consumer.pacing; queueIndex != manifestQueue && (pacing.IsLimited() || len(pacing.held) > 0) {
		mesh.paceItem(queueIndex, queuedItem{consumer: consumer, item: item, cause: cause})
	} else {
		mesh.appendItem(queueIndex, queuedItem{consumer: consumer, item: item, cause: cause})
	}
}

func (mesh *Mesh) appendItem(queueIndex int, queued queuedItem) {
	if mesh.upload.queuedCount == maxQueuedCount {
		return
	}
	queue := &mesh.upload.queues[queueIndex]
	if queue.head > 0 && (queue.head == len(queue.items) || len(queue.items) == cap(queue.items)) {
		queue.items, queue.head = queue.items[:copy(queue.items, queue.items[queue.head:])], 0
	}
	queue.items = append(queue.items, queued)
	mesh.upload.queuedCount++
}

func (upload *uploader) popItem(queue *itemQueue) queuedItem {
	next := queue.items[queue.head]
	queue.items[queue.head].consumer = nil
	queue.head, upload.queuedCount = queue.head+1, upload.queuedCount-1
	return next
}

// getController returns the controller of the paths within the site, or of those that leave it.
func (mesh *Mesh) getController(isLocal bool) *congestion.Controller {
	if isLocal {
		return &mesh.site.controller
	}
	return &mesh.upload.controller
}

func (mesh *Mesh) getPathRate(isLocal bool) int {
	rate := mesh.getController(isLocal).GetPacingRate()
	if limit := mesh.upload.limit; limit > 0 {
		if mesh.upload.limitPacer.GetBacklog(mesh.now) >= maxLimitBacklog {
			return min(rate, limit)
		}
		return min(rate, 2*limit) // The mean is booked; key frames need the rest.
	}
	return rate
}

func (mesh *Mesh) getPacingRate() int { return mesh.getPathRate(false) }

// getSendRate returns the rate at which packets to consumer occupy the uplink.
func (mesh *Mesh) getSendRate(consumer *Consumer) int { return mesh.getPathRate(consumer.isLocal) }

func (mesh *Mesh) getBacklog(consumer *Consumer) time.Duration {
	return time.Duration(mesh.upload.queuedCount) * meanPacketBytes * time.Second / time.Duration(mesh.getSendRate(consumer))
}

// chargePacer counts every packet sent since the last call, control packets included.
func (mesh *Mesh) chargePacer(rate int) {
	if upload := &mesh.upload; mesh.sender.SentBytes != upload.chargedBytes {
		byteCount := int(mesh.sender.SentBytes - upload.chargedBytes)
		upload.pacer.AddBytes(mesh.now, byteCount, rate)
		if rate != upload.limit { // The user's ceiling is no estimate, and counts every byte.
			upload.pacer.LimitBacklog(mesh.now)
		}
		if upload.limit > 0 {
			upload.limitPacer.AddBytes(mesh.now, byteCount, upload.limit)
		}
		upload.chargedBytes = mesh.sender.SentBytes
	}
}

func (mesh *Mesh) drainQueues() {
	upload := &mesh.upload
	for index := range upload.queues {
		for queue := &upload.queues[index]; queue.head < len(queue.items); {
			if !upload.pacer.CanSend(mesh.now) {
				return
			}
			next := upload.popItem(queue)
			mesh.sendQueuedItem(next)
			if queue.head == len(queue.items) || queue.items[queue.head].consumer != next.consumer {
				mesh.sender.Flush()
			}
			mesh.chargePacer(mesh.getSendRate(next.consumer))
		}
	}
}

// findSendableData returns nil for an item that has expired or is no longer requested.
func (mesh *Mesh) findSendableData(queued queuedItem) (data []byte) {
	consumer, stripes := queued.consumer, stripe.Manifests
	if !queued.item.IsManifest() {
		key := queued.item.GetKey()
		if entry := mesh.store.FindEntry(key); entry != nil && mesh.regionNow.Sub(entry.CaptureTime) < maxSendAge+mesh.store.GetChunkGrace(key) {
			data, stripes = entry.Body, entry.Stripes
		}
	} else if record := mesh.store.FindRecord(queued.item); record != nil && mesh.regionNow.Sub(record.End) < maxSendAge {
		data = record.Encoded
	}
	if consumer.isClosed || queued.cause == wire.StandingCause && consumer.granted&stripes == 0 {
		return nil
	}
	return data
}

func (mesh *Mesh) sendQueuedItem(queued queuedItem) {
	consumer, data := queued.consumer, mesh.findSendableData(queued)
	if data == nil {
		return
	}
	if queued.cause == wire.StandingCause {
		if !queued.item.IsManifest() && consumer.canceled.takeKey(queued.item.GetKey()) {
			return
		}
		consumer.repairCredit = min(consumer.repairCredit+1, maxRepairCredit)
	}
	mesh.sender.SendItem(&consumer.link, queued.item, data, queued.cause)
	mesh.counters.UploadedBytes += int64(len(data))
	if consumer.needsMaps && mesh.now.Sub(consumer.lastMap) >= mapInterval && mesh.sender.GetFreeBytes(&consumer.link) >= maxMapBytes {
		mesh.sendMap(consumer)
	}
}

func (mesh *Mesh) getSwarmMapInterval() time.Duration {
	return time.Duration(len(mesh.upload.consumers)*swarmMapBytes*swarmMapDivisor) * time.Second / time.Duration(mesh.getPacingRate())
}

// sendMap builds the availability map at most once per tick.
func (mesh *Mesh) sendMap(consumer *Consumer) {
	availability := &mesh.upload.availability
	if !mesh.upload.hasMap {
		mesh.upload.hasMap, availability.ManifestEnd, availability.StreamCount = true, mesh.store.Coverage.NewestEnd, 0
		for index := 0; index < len(mesh.store.Tracks) && availability.StreamCount < wire.MaxMapStreamCount; index++ {
			if streamMap := mesh.mapTrack(&mesh.store.Tracks[index]); streamMap.Held != 0 {
				availability.Streams[availability.StreamCount] = streamMap
				availability.StreamCount++
			}
		}
	}
	consumer.lastMap = mesh.now
	peerlink.Send(mesh.sender, &consumer.link, availability)
}

// mapTrack lists the held chunks of a video track that can still be played on time.
func (mesh *Mesh) mapTrack(track *store.Track) wire.StreamMap {
	streamMap := wire.StreamMap{Newest: media.NewChunkKey(track.Stream, track.End-1)}
	for offset := uint32(0); offset < min(track.End-track.First, 64) && track.Stream.Kind != media.Audio; offset++ {
		if entry := track.GetEntry(track.End - 1 - offset); entry != nil && entry.Body != nil {
			if mesh.regionNow.Sub(entry.CaptureTime) > mesh.playoutDelay {
				break
			}
			streamMap.Held |= 1 << offset
		}
	}
	return streamMap
}
