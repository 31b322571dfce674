package speaker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

// airKeyFrameDelay is the time from going on air to the key frame that starts the picture. An export can date the
// command a few milliseconds after the speaker learned of it, and would then lose the picture until the next key frame.
const airKeyFrameDelay = 20 * time.Millisecond

// stage is what the speaker knows of the producers' commands. It stays in effect while no server answers.
type stage struct {
	state livechunk.StageState
	// version and backstageCount are of the speakerwire.Feedback on which state is based.
	version, backstageCount uint64
	restrictions            restrictionSet
	isKnown                 bool
	gate                    livechunk.Gate
	// firstFeedbackTime is when isKnown became true.
	firstFeedbackTime clock.Instant
	// firstKnownTimes has, for each kind, the time from which the state in the first feedback had been in effect.
	firstKnownTimes [media.KindCount]clock.Instant
	// onAirPeriods has the times in which each kind was known to be on air. A running period ends at clock.Never.
	onAirPeriods [media.KindCount][]period
}

type period struct{ start, end clock.Instant }

// maxFrameDelay exceeds the longest time for which a gateway holds a frame back.
const maxFrameDelay = 2 * time.Minute

// applyState puts stage.state into effect from now on.
func (stage *stage) applyState(now clock.Instant) {
	stage.gate.SetState(now, stage.state)
	for kind, periods := range stage.onAirPeriods {
		wasOnAir, isOnAir := len(periods) > 0 && periods[len(periods)-1].end == clock.Never, stage.state.GetMark(media.Kind(kind)) == media.OnAir
		if isOnAir && !wasOnAir {
			periods = slices.DeleteFunc(periods, func(ended period) bool { return now.Sub(ended.end) > maxFrameDelay })
			stage.onAirPeriods[kind] = append(periods, period{now, clock.Never})
		} else if wasOnAir && !isOnAir {
			periods[len(periods)-1].end = now
		}
	}
}

// getOnAirStart returns since when all kinds have been on air, or clock.Never. Audio is off air whenever video is.
func (stage *stage) getOnAirStart() clock.Instant {
	periods := stage.onAirPeriods[media.Audio]
	switch last := len(periods) - 1; {
	case last < 0 || periods[last].end != clock.Never:
		return clock.Never
	case periods[last].start == stage.firstFeedbackTime:
		return stage.firstKnownTimes[media.Audio]
	default:
		return periods[last].start
	}
}

// getFrameMark returns the mark of frame. Video that repeats content from before firstKnownTimes counts as backstage,
// since the speaker can have been backstage until then.
func (stage *stage) getFrameMark(frame *media.Frame) media.Mark {
	if stage.precedesKnownState(frame) && frame.Kind != media.Audio && frame.Repeat != media.Original {
		return media.Backstage
	}
	return stage.gate.GetMark(frame.Kind, frame.GetSourceTime())
}

// precedesKnownState reports whether frame has content from a time for which only the control log has the speaker's state.
func (stage *stage) precedesKnownState(frame *media.Frame) bool {
	return stage.isKnown && frame.GetSourceTime() < stage.firstKnownTimes[frame.Kind]
}

// wasDelayedFromAir reports whether frame was certainly captured on air and then held back, by the pacer or by a stall of the process.
// It belongs in the recording whatever has been commanded since.
func (stage *stage) wasDelayedFromAir(frame *media.Frame) bool {
	sourceTime := frame.GetSourceTime()
	return frame.Repeat == media.Original &&
		slices.ContainsFunc(stage.onAirPeriods[frame.Kind], func(onAir period) bool {
			return sourceTime >= onAir.start && max(sourceTime, frame.LatestSourceTime) < onAir.end
		})
}

// updateStage adopts the state of the responsive server with the longest control log, since a server that is cut off
// from the others still answers. Among logs of equal length, the highest mark wins. The restrictions of other logs apply too,
// and so does their start of the meeting, which no command reverts. latest has just arrived.
func (speaker *Speaker) updateStage(now clock.Instant, latest *speakerwire.Feedback) {
	isLive := latest.Stage.Phase == control.Live
	for _, link := range speaker.links {
		if !link.isResponsive(now) {
			continue
		}
		if isLive = isLive || link.feedback.Stage.Phase == control.Live; takesPrecedence(&link.feedback, latest) {
			latest = &link.feedback
		}
	}
	stage := &speaker.stage
	speaker.dropLostRestrictions(now)
	state := stage.restrictions.restrictState(latest)
	state.IsOnStage = state.IsOnStage && speaker.expiryState == linkValid
	if isLive && state.Phase == control.Waiting {
		state.Phase = control.Live
	}
	if !stage.isKnown {
		stage.firstFeedbackTime = now
		onStageTime := now.Add(-time.Duration(latest.OnStageMilliseconds) * time.Millisecond)
		stage.firstKnownTimes[media.Audio] = onStageTime.Add(time.Duration(latest.UnmuteDelayMilliseconds) * time.Millisecond)
		for _, kind := range videoKinds {
			stage.firstKnownTimes[kind] = onStageTime
		}
	}
	if stage.isKnown && latest.BackstageCount > stage.backstageCount {
		// The speaker can be on stage again already. A picture from that time must not be repeated on air.
		stage.state.IsOnStage = false
		stage.applyState(now)
	}
	stage.backstageCount = latest.BackstageCount
	if stage.isKnown && state.GetMark(media.MainVideo) < stage.state.GetMark(media.MainVideo) {
		for _, kind := range videoKinds {
			stream := &speaker.streams[kind]
			stream.needsKeyFrame, stream.minKeyFrameTime = true, now.Add(airKeyFrameDelay)
			stream.nextRequestTime = stream.minKeyFrameTime
		}
	}
	stage.state, stage.version, stage.isKnown = state, latest.ControlVersion, true
	stage.applyState(now)
}

func takesPrecedence(candidate, other *speakerwire.Feedback) bool {
	if candidate.ControlVersion != other.ControlVersion {
		return candidate.ControlVersion > other.ControlVersion
	}
	return candidate.Stage.GetMark(media.Audio) > other.Stage.GetMark(media.Audio)
}

// readClock returns the relation of the speaker's timestamps to the clock of link's server, or the zero value.
func (speaker *Speaker) readClock(now clock.Instant, link *serverLink) speakerwire.ClockReading {
	offset, isKnown := link.clock.GetOffset(now)
	if !isKnown {
		return speakerwire.ClockReading{}
	}
	return speakerwire.ClockReading{EpochTime: now.Sub(speaker.originTime), ServerTime: now.Add(offset), ErrorBound: link.clock.GetErrorBound(now)}
}
