package speaker

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/recording"
)

// expiryState is the progress of a program whose link has expired during its sessions. The servers keep those for its unsaved media.
type expiryState uint8

const (
	linkValid expiryState = iota
	// expiredOffAir takes the speaker off air, and still takes the on-air frames that its encoder has delayed.
	expiredOffAir
	// expiredSaving takes no frame, and waits for the spool.
	expiredSaving
	// expiredRefused is the State Refused.
	expiredRefused
)

// isExpiryConfirmed reports whether the link has expired by the clocks of two servers, or of the region's only one. One clock can be wrong.
func (speaker *Speaker) isExpiryConfirmed() bool {
	serverCount := 0
	for _, link := range speaker.links {
		if link.feedbackTime != 0 && !speaker.expiry.IsZero() && !time.Unix(0, link.feedback.UnixNanoseconds).Before(speaker.expiry) {
			serverCount++
		}
	}
	return serverCount >= min(2, speaker.config.Deployment.Regions[speaker.config.Region].CountServers())
}

func (speaker *Speaker) updateExpiry(now clock.Instant) {
	switch speaker.expiryState {
	case linkValid:
		if speaker.isExpiryConfirmed() {
			speaker.expiryState, speaker.stage.state.IsOnStage = expiredOffAir, false
			speaker.stage.applyState(now)
			speaker.env.Logger.Error("the link has expired, so the speaker is off air", "speaker", speaker.id)
		}
	case expiredOffAir:
		if speaker.getAirState() != recording.AirOpen {
			speaker.expiryState = expiredSaving
		}
	case expiredSaving:
		if status := speaker.spool.GetStatus(now); status.UnsavedBytes == 0 && !status.IsAirStatePending {
			speaker.expiryState = expiredRefused
		}
	case expiredRefused:
	}
}
