package mesh

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// SCTP answers each packet of a data channel with acknowledgmentBytes, which cross the sender's downlink unobserved.
	acknowledgmentBytes = 78
	// The manifests of batchInterval fill a packet. Batches end at its multiples in region time, so a batch that arrives is
	// complete, and only the first relay of a path adds delay.
	batchInterval = 60 * time.Millisecond
)

// manifestBatch holds the manifests that wait to share one packet, and so one acknowledgment, for each consumer.
type manifestBatch struct {
	isEnabled bool
	items     []store.Item
	deadline  clock.Instant
}

// getAcknowledgmentRate returns the bytes per second with which consumers acknowledge manifests that are not batched.
func (consumers *consumerSet) getAcknowledgmentRate() (rate int) {
	for _, consumer := range consumers.connected {
		if consumer.granted&stripe.Manifests != 0 && isDataChannel(&consumer.link) {
			rate += int(acknowledgmentBytes * time.Second / manifest.ActiveInterval)
		}
	}
	return rate
}

// superviseBatch enables batches while acknowledgments would take over a quarter of a narrow downlink, and sends a batch that is due.
func (consumers *consumerSet) superviseBatch() {
	downlink, batch := consumers.downlink, &consumers.batch
	if downlink.UnobservedRate = 0; downlink.GetCapacity() > 0 {
		downlink.UnobservedRate = consumers.getAcknowledgmentRate()
	}
	batch.isEnabled = 4*downlink.UnobservedRate > downlink.GetCapacity()
	if len(batch.items) > 0 && consumers.now >= batch.deadline {
		consumers.sendBatch()
	}
}

func (consumers *consumerSet) forwardManifest(record *store.Record) {
	batch, item := &consumers.batch, record.GetItem()
	if !batch.isEnabled {
		consumers.forwardItem(item, stripe.Manifests, wire.StandingCause)
		return
	}
	if len(batch.items) == 0 {
		batch.deadline = consumers.now.Add(batchInterval)
	}
	if batch.items = append(batch.items, item); record.Start/clock.Instant(batchInterval) != record.End/clock.Instant(batchInterval) {
		consumers.sendBatch()
	}
}

func (consumers *consumerSet) sendBatch() {
	for _, consumer := range consumers.connected {
		for _, item := range consumers.batch.items {
			if consumer.granted&stripe.Manifests != 0 {
				consumers.upload.queueItem(manifestQueue, consumer, item, wire.StandingCause)
			}
		}
	}
	consumers.batch.items = consumers.batch.items[:0]
}
