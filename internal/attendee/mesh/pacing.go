package mesh

import (
	"slices"

	"example.com/meshrelay/internal/link/peerlink"
)

// maxHeldCount holds a frame of 500 kB.
const maxHeldCount = 512

// consumerPacing spaces the video for a consumer with a narrow downlink, where a burst would overflow the queue or
// delay audio. The backlog stays here, in the order of the upload queues.
type consumerPacing struct {
	peerlink.VideoPacer
	held []heldItem
}

type heldItem struct {
	queuedItem
	queueIndex int
}

func (upload *uploader) paceItem(queueIndex int, queued queuedItem) {
	pacing := &queued.consumer.pacing
	position := len(pacing.held)
	for position > 0 && pacing.held[position-1].queueIndex > queueIndex {
		position--
	}
	pacing.held = slices.Insert(pacing.held, position, heldItem{queuedItem: queued, queueIndex: queueIndex})
	pacing.held = pacing.held[:min(len(pacing.held), maxHeldCount)]
	upload.releaseHeldItems(queued.consumer)
}

// releaseHeldItems moves the chunks that the consumer's downlink has room for to the upload queues.
func (upload *uploader) releaseHeldItems(consumer *Consumer) {
	pacing := &consumer.pacing
	for ; len(pacing.held) > 0 && pacing.CanSend(upload.now); pacing.held = pacing.held[1:] {
		next := pacing.held[0]
		data := upload.findSendableData(next.queuedItem)
		if data == nil {
			continue
		}
		pacing.AddItem(upload.now, next.item, data)
		upload.appendItem(next.queueIndex, next.queuedItem)
	}
}
