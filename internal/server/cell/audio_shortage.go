package cell

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/egress"
)

// failoverAudioDuration of audio is sent to the members of a failed server before their income follows them.
// The rescues below its seeds cost as much as one in failoverRescueDivisor members, up to maxFailoverRescueCount.
const (
	failoverAudioDuration                         = 500 * time.Millisecond
	failoverRescueDivisor, maxFailoverRescueCount = 5, 25
)

// refusedLease is a demand for audio from the region time since on, which the budget could not pay at refusalTime.
type refusedLease struct {
	client             *client
	since, refusalTime clock.Instant
}

// isFedFromFloor reports whether the client is on TCP without another source, and the floor pays for the audio of all such clients.
func (rescuer *rescuer) isFedFromFloor(attendee *client) bool {
	return attendee.isServerFed && attendee.link.Session.GetEndpoint().IsStream && rescuer.planner.isAudioWithinFloor()
}

func (rescuer *rescuer) queueRefusedLease(attendee *client, since clock.Instant) {
	if rescuer.isFedFromFloor(attendee) && !slices.ContainsFunc(rescuer.refusedLeases, func(lease refusedLease) bool { return lease.client == attendee }) {
		rescuer.refusedLeases = append(rescuer.refusedLeases, refusedLease{client: attendee, since: since, refusalTime: rescuer.now})
	}
}

// backfillRefusedLeases sends their missing audio, in the order of refusal. In a shortage each income is spent
// within milliseconds, so that all of a client's retries can find the budget empty.
func (rescuer *rescuer) backfillRefusedLeases() {
	oldest := rescuer.region.ToRegionTime(rescuer.now).Add(-rescuer.config.Settings.Playout.Delay)
	rescuer.refusedLeases = slices.DeleteFunc(rescuer.refusedLeases, func(lease refusedLease) bool {
		attendee := lease.client
		if !rescuer.isCurrentClient(attendee) || rescuer.now.Sub(lease.refusalTime) > maxBackfill || attendee.link.LastReceive < rescuer.resumeTime || rescuer.getUnsentBytes(attendee) >= rescuer.getStreamBytes(maxUnsentFrame) {
			return true
		}
		for record := range rescuer.store.IterateRecords(max(lease.since, oldest), clock.Never) {
			if !attendee.sentManifests.containsSerial(record.Serial) && !rescuer.sendManifest(attendee, record, wire.LeaseCause, true) {
				return false
			}
		}
		return true
	})
}

// needsBudgetForFailoverAudio reports whether video for the members of a failed server would take what their audio needs.
// Those on TCP notice the failure later than the seeds.
func (rescuer *rescuer) needsBudgetForFailoverAudio() bool {
	rescueRate := float64(min(len(rescuer.clients.list)/failoverRescueDivisor, maxFailoverRescueCount)) * rescuer.getLevelCost(stripe.AudioLevel)
	audioBytes := failoverAudioDuration.Seconds() * (rescuer.planner.getServerFedAudioRate() + rescueRate)
	return rescuer.planner.isAudioWithinFloor() && rescuer.budget.GetSpareBytes(rescuer.now, egress.EssentialPriority) < audioBytes
}
