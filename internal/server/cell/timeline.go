package cell

import (
	"time"

	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/regionclock"
)

// maxStepError is the largest error bound that is signed. Attendees take it from their playout delay.
const maxStepError = 250 * time.Millisecond

// timelineWitness is from a client's last wire.Timeline.
type timelineWitness struct {
	previousClockID uint16
	silence         time.Duration
}

// timelineSigner signs the step from the timeline before a restart, so that attendees without a session can play.
type timelineSigner struct {
	*cellState
	// The other fields belong to the timeline clockID.
	clockID   uint16
	estimator regionclock.StepEstimator
	// signed has an entry for each previous timeline whose step is known.
	signed map[uint16]wire.Timeline
}

// handleMeasurement answers a client's measurement with the signed step. The witnesses before it get that once it is known.
func (signer *timelineSigner) handleMeasurement(attendee *client, measured wire.Timeline) {
	if measured.ClockID != signer.region.ID || measured.PreviousClockID == 0 || !attendee.admitReply(signer.now) {
		return
	}
	if signer.clockID != signer.region.ID {
		*signer = timelineSigner{cellState: signer.cellState, clockID: signer.region.ID, signed: map[uint16]wire.Timeline{}}
	}
	if timeline, isSigned := signer.signed[measured.PreviousClockID]; isSigned {
		peerlink.Send(signer.sender, &attendee.link, timeline)
		return
	}
	attendee.timelineWitness = timelineWitness{previousClockID: measured.PreviousClockID, silence: measured.Silence}
	step, isKnown := signer.estimator.AddWitness(attendee.subject, measured.PreviousClockID, regionclock.Step{Duration: measured.Step, ErrorBound: measured.ErrorBound})
	if !isKnown || step.ErrorBound > maxStepError {
		return
	}
	timeline := wire.Timeline{
		PreviousClockID: measured.PreviousClockID, ClockID: signer.clockID, Step: step.Duration, ErrorBound: step.ErrorBound + time.Millisecond,
		Layout: signer.store.Layout, Signer: signer.config.Server.Index,
	}
	timeline.Signature = signer.env.Suite.SignMessage(signer.config.Secrets.SigningKey, timeline.GetSignedBytes())
	signer.signed[timeline.PreviousClockID] = timeline
	silence := measured.Silence
	for _, witness := range signer.clients.list {
		if witness.previousClockID == timeline.PreviousClockID {
			peerlink.Send(signer.sender, &witness.link, timeline)
			silence = min(silence, witness.silence)
		}
	}
	signer.config.Pool.NoteSilence(signer.now, egress.AttendeeSource, silence)
}
