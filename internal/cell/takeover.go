package cell

import (
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/rescue"
	"example.com/meshrelay/internal/stripe"
)

const (
	// A takeover begins when members that bring their suppliers make up 1/takeoverDivisor of the cell
	// within takeoverDuration, and lasts that long: until their reports and the lent floor have arrived.
	takeoverDivisor  = 5
	takeoverDuration = 3 * time.Second
	// takeoverHeadroom leaves the plan room to replace the suppliers that the failure has cost.
	takeoverHeadroom = 1.4
	// One in audioSeedDivisor of the standby clients that have UDP is expected to need audio from its backup,
	// and one in videoSeedDivisor video.
	audioSeedDivisor, videoSeedDivisor = 10, 50
)

// takeover tracks the arrival of a failed cell's members.
type takeover struct {
	adoptedCount int
	start, end   clock.Instant
}

func (cell *Cell) noteAdoption() {
	state := &cell.takeover
	if cell.now.Sub(state.start) > takeoverDuration {
		state.start, state.adoptedCount = cell.now, 0
	}
	if state.adoptedCount++; state.adoptedCount*takeoverDivisor >= cell.tracker.GetMemberCount() {
		state.end = cell.now.Add(takeoverDuration)
	}
}

// getStandbyLoads returns the egress in bytes per second that would keep the standby clients' audio and mesh.
func (cell *Cell) getStandbyLoads() (audioLoad, streamLoad, videoLoad float64) {
	streamCount, datagramCount := 0, 0
	for _, attendee := range cell.clients {
		switch {
		case attendee.member != nil:
		case attendee.link.Session.GetEndpoint().IsStream:
			streamCount++
		default:
			datagramCount++
		}
	}
	audioCount, videoCount := streamCount+(datagramCount+audioSeedDivisor-1)/audioSeedDivisor, (datagramCount+videoSeedDivisor-1)/videoSeedDivisor
	audioCost := cell.getLevelCost(stripe.AudioLevel)
	return float64(audioCount) * audioCost, float64(streamCount) * audioCost, float64(videoCount) * cell.getLevelCost(stripe.FullLevel)
}

func (cell *Cell) isTakingOver() bool { return cell.now < cell.takeover.end }

// getLeafPriority returns the priority of video that feeds only attendee. In a failover it must not take the
// tokens that pay for audio and for the seeds until the members' reports raise the rate.
func (cell *Cell) getLeafPriority(attendee *client, usual rescue.Priority) rescue.Priority {
	if (attendee.member == nil || cell.isTakingOver()) && cell.budget.IsAudioAtRisk(cell.now) {
		return rescue.StandbyPriority
	}
	return usual
}

// getTakeoverAllowance keeps the adopted plan while the budget catches up, because a demotion lasts much
// longer than the shortage. The bucket still holds the cap.
func (cell *Cell) getTakeoverAllowance(allowance float64) float64 {
	if !cell.isTakingOver() {
		return allowance
	}
	return max(allowance, takeoverHeadroom*cell.tracker.GetServerLoad())
}
