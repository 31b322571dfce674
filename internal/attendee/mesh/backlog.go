package mesh

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// departureMargin is how long before its deadline a chunk for a leaf must leave the uplink, so that it
	// arrives before the leaf's rescue time. A relay needs it relayAllowance and its levels' allowance earlier.
	departureMargin = 150 * time.Millisecond
	relayAllowance  = 45 * time.Millisecond
	// minMeshTime is how long after its announcement a chunk may always take. One that was late at the source
	// would otherwise be requested from the server by every attendee.
	minMeshTime = 120 * time.Millisecond
	// maxKeySetLength holds one stripe's part of several key frames.
	maxKeySetLength = 64
)

// keySet holds the most recently added chunk keys.
type keySet []media.ChunkKey

func (set *keySet) addKey(key media.ChunkKey) {
	if len(*set) == maxKeySetLength {
		*set = slices.Delete(*set, 0, 1)
	}
	*set = append(*set, key)
}

// takeKey removes key, and reports whether the set held it.
func (set *keySet) takeKey(key media.ChunkKey) bool {
	index := slices.Index(*set, key)
	if index >= 0 {
		*set = slices.Delete(*set, index, index+1)
	}
	return index >= 0
}

// forecastChunk books the uplink for a chunk that has just been announced, and sends a DelayNotice to each
// consumer whose copy would leave too late. That copy waits in delayedQueue until a Cancel comes, because the
// server may refuse the chunk.
func (consumers *consumerSet) forecastChunk(key media.ChunkKey, entry *store.Entry) {
	for index := range (entry.Stripes & consumers.granted).IterateIndices() {
		for _, consumer := range consumers.receivers[index] {
			if key.GetKind() != media.MainVideo || consumer.isLocal && consumers.uplink.isOnLAN() || !consumers.hasSpareBudget {
				consumers.uplink.bookUplink(consumer, consumers.downlink.getChunkBytes(index), clock.Never)
				continue
			}
			deadline := entry.CaptureTime.Add(playout.OnTimeLimit - departureMargin - levelAllowance*time.Duration(consumer.height) - relayAllowance*time.Duration(min(consumer.height, 1)))
			if !consumers.uplink.bookUplink(consumer, consumers.downlink.getChunkBytes(index), max(deadline, entry.AnnounceTime.Add(minMeshTime))) {
				consumer.delayed.addKey(key)
				peerlink.Send(consumers.sender, &consumer.link, wire.DelayNotice{Key: key})
			}
		}
	}
}

// forecastManifest books the uplink for the copies of a manifest of wireBytes.
func (consumers *consumerSet) forecastManifest(wireBytes int) {
	for index := range (stripe.Manifests & consumers.granted).IterateIndices() {
		for _, consumer := range consumers.receivers[index] {
			consumers.uplink.bookUplink(consumer, wireBytes, clock.Never)
		}
	}
}
