package cell

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/egress"
)

// A cell has collapsed if for collapseDuration it drops control messages and its members play less than collapseShare
// of their levels. A failover does neither for as long.
const collapseDuration, collapseShare = 1500 * time.Millisecond, 0.3

// The share of the allowance that is planned falls by backoffStep in each tick in which the budget cannot pay for audio,
// seeds or control, to at least half. Otherwise it rises by a quarter of that.
const backoffStep, maxBackoff = 0.03, 0.5

// audioFeedShortageDuration spans the next income, which then pays for the missed audio.
const audioFeedShortageDuration = 150 * time.Millisecond

// failoverAudioDuration of audio is sent to the members of a failed server before their income follows them.
// The rescues below its seeds cost as much as one in failoverRescueDivisor members, up to maxFailoverRescueCount.
const (
	failoverAudioDuration                         = 500 * time.Millisecond
	failoverRescueDivisor, maxFailoverRescueCount = 5, 25
)

// overload is when the budget last failed to pay for a seed, and for a packet without media to a client.
type overload struct {
	lastSeedDrop, lastControlDrop clock.Instant
	// audioFeedShortageEnd is audioFeedShortageDuration after it last failed to pay for audio that no peer can supply.
	audioFeedShortageEnd clock.Instant
	// backoff is the share of the allowance that is not planned. audioBackoff replaces it for audio, and ignores unpaid video.
	backoff, audioBackoff float64
	// lastHealthy is when the cell last showed no sign of a collapse.
	lastHealthy clock.Instant
	// expectedRates holds the delivery that the members' levels promised at each recent tick. Members report it within that time.
	expectedRates [3 * ticksPerSecond]float64
}

// getSettledDelivery returns the payload per second that members have had the time to report.
func (state *overload) getSettledDelivery() float64 { return slices.Min(state.expectedRates[:]) }

func (cell *Cell) isShort() bool {
	return cell.now.Sub(cell.overload.lastControlDrop) < 3*tickInterval
}

func (cell *Cell) noteAudioRefusal(attendee *client) {
	cell.budget.NoteAudioRefusal(cell.now)
	if attendee.isServerFed {
		cell.overload.audioFeedShortageEnd = cell.now.Add(audioFeedShortageDuration)
	}
}

// isAudioFeedUnpaid reports whether seeds of video yield to the audio of single members. They do unless that audio needs the
// credit that their video earns.
func (cell *Cell) isAudioFeedUnpaid() bool {
	return cell.now < cell.overload.audioFeedShortageEnd && cell.isAudioWithinFloor()
}

func (cell *Cell) getServerFedAudioRate() float64 {
	return float64(cell.serverFedCount) * cell.getLevelCost(stripe.AudioLevel)
}

// isAudioWithinFloor reports whether the region's floor pays for the audio of all clients that only servers can supply.
func (cell *Cell) isAudioWithinFloor() bool {
	return cell.getServerFedAudioRate() < egress.GetCapRate(0, 0, float64(cell.reportCount))
}

// needsBudgetForFailoverAudio reports whether video for the members of a failed server would take what their audio needs.
// Those on TCP notice the failure later than the seeds.
func (cell *Cell) needsBudgetForFailoverAudio() bool {
	rescueRate := float64(min(len(cell.clients)/failoverRescueDivisor, maxFailoverRescueCount)) * cell.getLevelCost(stripe.AudioLevel)
	audioBytes := failoverAudioDuration.Seconds() * (cell.getServerFedAudioRate() + rescueRate)
	return cell.isAudioWithinFloor() && cell.budget.GetSpareBytes(cell.now, egress.EssentialPriority) < audioBytes
}

// isInJoinBurst reports whether most members of a large cell wait and the cell sends more than the cap's share of its delivery.
// The whole meeting has no floor, so only what raises the delivery is then worth sending.
func (cell *Cell) isInJoinBurst() bool {
	waitingCount := cell.tracker.GetWaitingCount()
	return waitingCount > max(cell.tracker.GetMemberCount()/2, maxCensusWithWaiting) && cell.ledger.GetPublishedRate(stripe.FullLevel) > 0 &&
		cell.config.Settings.Egress.Cap*cell.deliveredRate < cell.budget.GetSpendingRate()
}

// superviseLoad lets the tracker admit members only while the budget pays for those that it has. If their mesh has
// collapsed, their requests would keep the budget from the directives that repair it, so all return to waiting.
func (cell *Cell) superviseLoad() {
	// The cost of an admission shows only later, so admissions are paced, at 3/4 of the income.
	state := &cell.overload
	joinBytes := min(cell.budget.GetSpareBytes(cell.now, egress.AudioRescuePriority), cell.budget.GetRate()*tickInterval.Seconds()*3/4)
	if cell.isShort() {
		joinBytes = 0
	}
	cell.tracker.SetJoinBytes(joinBytes)
	isAudioUnpaid := cell.isShort() || cell.budget.IsVideoBlocked(cell.now)
	if isAudioUnpaid {
		state.audioBackoff = min(state.audioBackoff+backoffStep, maxBackoff)
	} else {
		state.audioBackoff = max(state.audioBackoff-backoffStep/2, 0)
	}
	if isAudioUnpaid || cell.now.Sub(state.lastSeedDrop) <= tickInterval {
		state.backoff = min(state.backoff+backoffStep, maxBackoff)
	} else {
		state.backoff = max(state.backoff-backoffStep/4, 0)
	}
	state.expectedRates[cell.tickCount%len(state.expectedRates)] = min(cell.getExpectedDelivery(cell.meter.GetRate),
		float64(cell.tracker.GetMemberCount())*cell.ledger.GetPublishedRate(stripe.FullLevel))
	if !cell.isShort() || cell.deliveredRate >= collapseShare*state.getSettledDelivery() {
		state.lastHealthy = cell.now
	} else if cell.now.Sub(state.lastHealthy) >= collapseDuration {
		cell.env.Logger.Warn("the mesh has collapsed, and its members wait for admission", "member_count", cell.tracker.GetMemberCount())
		state.lastHealthy, cell.efficiency, cell.peakDeliveredRate = cell.now, 1, 0
		cell.tracker.EnqueueAllMembers(cell.now)
	}
}
