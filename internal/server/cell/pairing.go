package cell

import (
	"slices"

	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
)

const (
	// From minPairingMemberCount members on TCP on, the writes to those that only the server supplies are its largest cost.
	minPairingMemberCount = 500
	// A batch of more than maxPairedItemCount chunks holds part of a key frame, whose bytes cost more than its write.
	maxPairedItemCount = 16
)

// canPairBatch reports whether the stored batch with parsed can wait for the next one, and still be on time.
func (feeder *feeder) canPairBatch(parsed *manifest.Manifest) bool {
	if feeder.planner.streams.streamCount < minPairingMemberCount || feeder.planner.funding.state != funded || parsed.IsIdle || parsed.IsBatched {
		return false
	}
	oldest := feeder.region.ToRegionTime(feeder.now).Add(-maxCoalescedAge)
	return len(feeder.items) <= maxPairedItemCount && !slices.ContainsFunc(parsed.Runs, func(run manifest.Run) bool { return run.CaptureTime < oldest })
}

// deferBatch reports whether the batch of record is kept for the client's next write, which then carries two. That applies to a
// member on TCP that relays nothing and lacks nothing, whose media is still earlier than the mesh's. The members take turns.
func (feeder *feeder) deferBatch(attendee *client, record *store.Record) bool {
	isLeaf := attendee.stream.isInUse && attendee.height == 0 && attendee.granted == feeder.store.Layout.GetLevelStripes(stripe.FullLevel)
	if !isLeaf || (record.Serial+uint32(attendee.index))%2 == 0 || attendee.deferredCount > 0 || len(attendee.backlog) > 0 || attendee.getPlannedStripes() != attendee.granted {
		return false
	}
	attendee.deferredCount++
	feeder.queueItems(attendee)
	return true
}
