package speaker

import (
	"cmp"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/clocksync"
)

// HandleClockStep tells that the driver has moved its clock from previousTime to now, although any lesser time can have passed.
// No timestamp or clock reading after that is comparable to one before. So the epoch ends, and the speaker continues as at
// its start, except that it does not take its ID back from a later program.
func (speaker *Speaker) HandleClockStep(previousTime, now clock.Instant) {
	if len(speaker.heldFrames) > 0 {
		speaker.spoolHeldFrames(previousTime)
	}
	speaker.epochLinks.log.EndClock(previousTime, now, speaker.getEpochState())
	speaker.steppedEpoch = cmp.Or(speaker.epoch, speaker.steppedEpoch)
	speaker.highestEpoch = max(speaker.highestEpoch, speaker.epoch)
	speaker.epoch, speaker.offlineEpoch, speaker.epochLinks.standbyEpoch = 0, 0, 0
	speaker.isAnnounced, speaker.epochTime, speaker.forwarder, speaker.backup = false, 0, nil, nil
	for _, link := range speaker.links {
		speaker.abandonChunks(link)
		link.inFlight, link.pingLoss, link.feedbackTime, link.offlinePingTime = nil, pingLoss{}, 0, 0
		link.clock, link.path, link.calendar = clocksync.Estimator{}, pathDelayEstimator{}, calendarOffset{}
	}
	for _, kind := range videoKinds {
		stream := &speaker.streams[kind]
		stream.needsKeyFrame, stream.minKeyFrameTime = true, now
	}
}
