package cell

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

// refusedLease is a demand for audio from the region time since on, which the budget could not pay at refusalTime.
type refusedLease struct {
	client             *client
	since, refusalTime clock.Instant
}

// isFedFromFloor reports whether the client is on TCP without another source, and the floor pays for the audio of all such clients.
func (cell *Cell) isFedFromFloor(attendee *client) bool {
	return attendee.isServerFed && attendee.link.Session.GetEndpoint().IsStream && cell.isAudioWithinFloor()
}

func (cell *Cell) queueRefusedLease(attendee *client, since clock.Instant) {
	if cell.isFedFromFloor(attendee) && !slices.ContainsFunc(cell.refusedLeases, func(lease refusedLease) bool { return lease.client == attendee }) {
		cell.refusedLeases = append(cell.refusedLeases, refusedLease{client: attendee, since: since, refusalTime: cell.now})
	}
}

// backfillRefusedLeases sends their missing audio, in the order of refusal. In a shortage each income is spent
// within milliseconds, so that all of a client's retries can find the budget empty.
func (cell *Cell) backfillRefusedLeases() {
	oldest := cell.region.ToRegionTime(cell.now).Add(-cell.config.Settings.Playout.Delay)
	cell.refusedLeases = slices.DeleteFunc(cell.refusedLeases, func(lease refusedLease) bool {
		attendee := lease.client
		isRemoved := attendee.isRevoked || cell.clientByKey[attendee.link.Session.GetRemoteKey()] != attendee
		if isRemoved || cell.now.Sub(lease.refusalTime) > maxBackfill || attendee.link.LastReceive < cell.resumeTime || cell.getUnsentBytes(attendee) >= maxUnsentFrameBytes {
			return true
		}
		for record := range cell.store.IterateRecords(max(lease.since, oldest), clock.Never) {
			if !attendee.sentManifests.containsSerial(record.Serial) && !cell.sendManifest(attendee, record, wire.LeaseCause, true) {
				return false
			}
		}
		return true
	})
}
