package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// A capture clock steps when frames stay late, so that they still play. That is a guess, and frames of a slow backlog were captured
// before the step. Only a pause in the arrivals, after which the lateness is constant, counts as proof of a stopped media clock.

// maxDriftDivisor is the inverse of the largest rate at which a publisher's clock is slower than the local one.
const maxDriftDivisor = 1000

// stopEvidence has the pauses of the current run of late packets.
type stopEvidence struct {
	// firstPause has started the run. longPauses is the sum of the pauses of at least stepTimeout.
	firstPause, longPauses time.Duration
	// lateness is that of the newest packet.
	lateness time.Duration
	isSteady bool
}

func (evidence *stopEvidence) addArrival(pause, lateness time.Duration, isSteady bool) {
	if evidence.lateness, evidence.isSteady = lateness, isSteady; pause >= stepTimeout {
		evidence.longPauses += pause
	}
}

// getProvedStop returns for how long the media clock has certainly stood still before the packets of the run.
func (evidence *stopEvidence) getProvedStop() time.Duration {
	switch {
	case evidence.isSteady && evidence.firstPause >= minBurstDuration:
		return max(evidence.firstPause, evidence.longPauses) + stepThreshold
	case evidence.longPauses > 0 && (evidence.isSteady || (evidence.lateness-evidence.longPauses).Abs() < stepThreshold):
		return evidence.longPauses + stepThreshold
	default:
		return 0
	}
}

// stepAccount divides the steps of a capture clock into proved and unproved ones.
type stepAccount struct {
	// unproved is by how much the clock can date a frame too late. provedTotal is the sum of all proved steps.
	unproved, provedTotal time.Duration
	// lastTime, lastOffset and lastTickCount are those of the previous frame. lastTime is 0 before the first.
	lastTime      clock.Instant
	lastOffset    time.Duration
	lastTickCount int64
}

// updateUnprovedStep follows each call of capture.getCaptureTime, and returns by how much that can have dated its frame too late.
// A step is proved up to provedStop.
func (account *stepAccount) updateUnprovedStep(now clock.Instant, capture *captureClock, provedStop time.Duration) time.Duration {
	switch rise := capture.offset - account.lastOffset; {
	case account.lastTime == 0 || capture.tickCount < account.lastTickCount: // The timestamps have restarted.
	case rise >= stepThreshold:
		account.provedTotal += min(rise, provedStop)
		account.unproved += max(rise-provedStop, 0)
	default:
		account.unproved = max(account.unproved+min(rise, 0)-now.Sub(account.lastTime)/maxDriftDivisor, 0)
	}
	account.lastTime, account.lastOffset, account.lastTickCount = now, capture.offset, capture.tickCount
	return account.unproved
}

// getProvedStop returns the longest step of a track with evidence that needs no allowance. The speaker page is on this machine,
// where no queue drains slowly.
func (receiver *Receiver) getProvedStop(evidence *stopEvidence) time.Duration {
	if receiver.isPage {
		return time.Duration(clock.Never)
	}
	return evidence.getProvedStop()
}

// updateUnprovedVideoStep is updateUnprovedStep for layer, which also follows the steps that the audio has proved.
func (receiver *Receiver) updateUnprovedVideoStep(now clock.Instant, layer *videoLayer) time.Duration {
	provedStop := receiver.getProvedStop(&layer.arrivals.evidence)
	if audio := receiver.audio; audio != nil {
		if audioStop := audio.steps.provedTotal - layer.audioProvedTotal; audioStop > 0 {
			provedStop = max(provedStop, audioStop+stepThreshold)
		}
		layer.audioProvedTotal = audio.steps.provedTotal
	}
	return layer.steps.updateUnprovedStep(now, &layer.clock, provedStop)
}
