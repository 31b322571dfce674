package export

import (
	"cmp"
	"fmt"
	"time"

	"example.com/meshrelay/internal/app/export/matroska"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/server/layout"
)

// minTurnDuration is how much more voice than all others a speaker needs for a chapter. A remark gets none.
const minTurnDuration = 3 * time.Second

// Chapter is one speaker's turn. It lasts until the next one starts.
type Chapter struct {
	StartSeconds float64 `json:"start_seconds"`
	// Title is the speaker's name.
	Title string `json:"title"`
}

// speakerIdentity tells two people with one name apart.
type speakerIdentity struct {
	id      media.SpeakerID
	subject string
}

// findChapters divides the programme by its voice. The first chapter starts at 0.
func findChapters(voice Track, sources []*indexedSource) []Chapter {
	people := map[history.Source]control.SpeakerState{}
	for _, source := range sources {
		people[source.id] = source.person
	}
	chapters := []Chapter{}
	// candidate has had lead more voice than all others since startTime. holder has the last chapter.
	var holder, candidate speakerIdentity
	var startTime, lead time.Duration
	for stream, frame := range voice.IterateFrames() {
		person := people[history.GetSource(stream)]
		talker := speakerIdentity{id: stream.Speaker, subject: person.Subject}
		switch {
		case !layout.IsVoice(frame.level):
		case lead <= 0 && talker != holder:
			candidate, startTime, lead = talker, frame.GetTime(), frame.getDuration()
		case talker != candidate || talker == holder:
			lead -= frame.getDuration()
		default:
			lead += frame.getDuration()
		}
		if lead >= minTurnDuration {
			chapters = append(chapters, Chapter{StartSeconds: startTime.Seconds(), Title: cmp.Or(person.Name, fmt.Sprint("Speaker ", stream.Speaker))})
			holder, lead, chapters[0].StartSeconds = talker, 0, 0
		}
	}
	return chapters
}

// getMetadata returns the programme's title and chapters, or the title of a speaker's file.
func (job *exportJob) getMetadata(selected FileSelection) matroska.Metadata {
	metadata, chapters := matroska.Metadata{Title: job.options.Title}, job.selection.Chapters
	if selected.Speaker != 0 {
		if metadata.Title != "" && selected.SpeakerName != "" {
			metadata.Title += ": "
		}
		metadata.Title += selected.SpeakerName
		return metadata
	}
	for index, chapter := range chapters {
		start := time.Duration(chapter.StartSeconds * float64(time.Second)).Round(time.Millisecond)
		metadata.Chapters = append(metadata.Chapters, matroska.Chapter{Start: start, End: job.selection.Duration, Title: chapter.Title})
		if index > 0 {
			metadata.Chapters[index-1].End = start
		}
	}
	return metadata
}
