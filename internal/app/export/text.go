package export

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/eventtext/board"
)

// minCueDuration keeps a cue that the next one follows at once. Both are then shown together.
const minCueDuration = time.Second

// cueEscaper also makes "-->" text, which would end a cue.
var cueEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// writeTextFiles writes the captions of each language, and returns the names of the files.
func (job *exportJob) writeTextFiles(recording *archive.Archive) ([]string, error) {
	state, files := board.New(), map[string][]byte{}
	recording.ReadTextRecords(job.ctx, &job.selection.Verdict, state.ApplyRecord)
	for _, language := range state.ListLanguages() {
		if data := formatWebVTT(state.ListCaptions(language), job.selection.timeline.ConvertSpan); data != nil {
			files["captions."+language+".vtt"] = data
		}
	}
	names := slices.Sorted(maps.Keys(files))
	for _, name := range names {
		if err := job.writeWholeFile(name, files[name]); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// formatWebVTT returns the captions that overlap the programme, or nil if none does. convertSpan is history.Timeline.ConvertSpan.
func formatWebVTT(captions []*board.Caption, convertSpan func(start, end time.Time) (time.Duration, time.Duration)) []byte {
	var cues bytes.Buffer
	for index, caption := range captions {
		endTime := caption.StartTime + caption.DurationMs
		if index+1 < len(captions) {
			endTime = min(endTime, max(captions[index+1].StartTime, caption.StartTime+minCueDuration.Milliseconds()))
		}
		if start, end := convertSpan(time.UnixMilli(caption.StartTime), time.UnixMilli(endTime)); end > start {
			fmt.Fprintf(&cues, "\n%s --> %s\n%s\n", formatCueTime(start), formatCueTime(end), cueEscaper.Replace(caption.Text))
		}
	}
	if cues.Len() == 0 {
		return nil
	}
	return append([]byte("WEBVTT\n"), cues.Bytes()...)
}

func formatCueTime(offset time.Duration) string {
	return fmt.Sprintf("%02d:%02d:%02d.%03d", int(offset.Hours()), int(offset.Minutes())%60, int(offset.Seconds())%60, offset.Milliseconds()%1000)
}
