package archive

import "slices"

// HasEnded reports whether the latest listing of some source has the meeting's end. Before ReadControlLogs, that is the one of Open.
func (archive *Archive) HasEnded() bool {
	return slices.ContainsFunc(archive.sources, func(state *sourceState) bool { return state.listing.Control.hasEnded() })
}

// IsReplaced reports whether every source that was listed is a server that runs another meeting.
func (archive *Archive) IsReplaced() bool {
	return !slices.ContainsFunc(archive.sources, func(state *sourceState) bool { return state.listError == nil && !state.listing.IsReplaced })
}

// HasUnfinishedSpeaker reports whether the reports that were read lack the end of some speaker's on-air media. It follows ReadChunks.
func (archive *Archive) HasUnfinishedSpeaker() bool {
	return len(archive.describeUnfinishedSpeakers()) > 0
}
