package ingest

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/backbone"
	"example.com/meshrelay/internal/server/layout"
	"example.com/meshrelay/internal/server/owed"
)

// updateSources tells the cells of each change in what their attendees are owed beyond the published media.
func (machine *Machine) updateSources(now clock.Instant) {
	sources := owed.Sources{HasActiveSpeaker: machine.layout.GetActiveSpeaker() != 0}
	sources.IsDelayed = !sources.HasActiveSpeaker && machine.hasDelayedSpeaker(now)
	for region := range machine.config.Deployment.Regions {
		sources.IsCutOff = sources.IsCutOff || machine.isRegionUnreachable(now, uint8(region)) && machine.mayHaveAbsentSpeaker(now, uint8(region))
	}
	if sources != machine.sources && machine.config.PublishSources != nil {
		machine.sources = sources
		machine.config.PublishSources(sources)
	}
}

// hasDelayedSpeaker reports whether the chunks of a speaker on stage, who has published main video, arrive too late to play.
func (machine *Machine) hasDelayedSpeaker(now clock.Instant) bool {
	return slices.ContainsFunc(machine.speakers, func(state control.SpeakerState) bool {
		source := machine.relay.GetSource(state.ID)
		return state.IsOnStage && source != nil && source.Caches[media.MainVideo].GetArrivalTime() != 0 &&
			source.ExpiredArrivalTime != 0 && now.Sub(source.ExpiredArrivalTime) < layout.PresenceTimeout
	})
}

// isRegionUnreachable reports whether region has other servers, and none of them is reachable.
func (machine *Machine) isRegionUnreachable(now clock.Instant, region uint8) (hasServer bool) {
	for _, peer := range machine.links.GetPeers() {
		if peer.ID.Region == region && peer.IsReachable(now) {
			return false
		}
		hasServer = hasServer || peer.ID.Region == region
	}
	return hasServer
}

// mayHaveAbsentSpeaker reports whether an audible speaker is absent whose region is region or unknown.
func (machine *Machine) mayHaveAbsentSpeaker(now clock.Instant, region uint8) bool {
	isAbsent := func(source *backbone.Source) bool {
		return source == nil || source.Region == region && !machine.layout.GetActivity(now, source.Speaker, source.Epoch).IsPresent
	}
	return slices.ContainsFunc(machine.speakers, func(state control.SpeakerState) bool {
		return state.Language == media.OriginalLanguage && owed.IsAudible(machine.snapshot, state.ID) && isAbsent(machine.relay.GetSource(state.ID))
	})
}

// hasAllSpeakers reports whether a speaker is present, and no audible one may be at the servers of guestRegion. A speaker that has
// left this region may have returned to that one.
func (machine *Machine) hasAllSpeakers(now clock.Instant, guestRegion uint8) bool {
	return machine.layout.GetActiveSpeaker() != 0 && !machine.mayHaveAbsentSpeaker(now, guestRegion) && !machine.mayHaveAbsentSpeaker(now, machine.config.ID.Region)
}
