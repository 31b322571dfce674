package archive

import "slices"

// HasEnded reports whether the latest listing of some source has the meeting's end. Before ReadControlLogs, that is the one of Open.
func (archive *Archive) HasEnded() bool {
	return slices.ContainsFunc(archive.sources, func(state *sourceState) bool { return state.listing.Control.hasEnded() })
}

// IsReplaced reports whether a server was listed, and every listed server runs another meeting.
func (archive *Archive) IsReplaced() bool {
	isReplaced := false
	for _, state := range archive.sources {
		if _, isDirectory := state.source.(DirectorySource); isDirectory || state.listError != nil {
			continue
		}
		if !state.listing.IsReplaced {
			return false
		}
		isReplaced = true
	}
	return isReplaced
}

// HasUnfinishedSpeaker reports whether the reports that were read lack the end of some speaker's on-air media. It follows ReadChunks.
func (archive *Archive) HasUnfinishedSpeaker() bool {
	return len(archive.describeUnfinishedSpeakers()) > 0
}
