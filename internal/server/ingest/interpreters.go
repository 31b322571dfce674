package ingest

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

func (speaker *connection) isInterpreter() bool { return speaker.claims.Role == auth.Interpreter }

// hasRoomForLanguage reports whether the meeting's interpreters, with one of language, have at most media.MaxLanguageCount languages.
func (machine *Machine) hasRoomForLanguage(language media.Language) bool {
	var languages media.LanguageSet
	for _, speaker := range machine.speakers {
		if !machine.snapshot.IsRemoved(speaker.Subject) {
			languages |= speaker.Language.GetSet()
		}
	}
	return language == media.OriginalLanguage || languages.Contains(language) || languages.GetCount() < media.MaxLanguageCount
}

// handleInterpretedChunk publishes an interpreter's audio for the listeners of its language. It takes no voice slot and no turn, and
// enters no return feed.
func (machine *Machine) handleInterpretedChunk(now clock.Instant, chunk *livechunk.Chunk) {
	machine.layout.AddInterpretedChunk(now, chunk)
	machine.noteLiveChunk(now, chunk, 0)
	if machine.isReady() && chunk.Mark == media.OnAir { // Digital silence tells a page that the interpreter is not gone.
		machine.builder.AddInterpretedChunk(chunk.Chunk, chunk.Header.Language, machine.region.ToRegionTime(chunk.CaptureTime))
		machine.keepForRewind(chunk, 0, chunk.CaptureTime)
		machine.counters.PublishedChunkCount++
	}
}
