package control

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// RewindCut is the span of a CutRewind, on the calendar of the server that accepted it.
type RewindCut struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// Entry is the command.
	Entry *Entry `json:"-"`
}

// IsRewindCommand reports whether kind concerns only rewinding.
func (kind ActionKind) IsRewindCommand() bool { return kind >= DisableRewind && kind <= CutRewind }

// FormatRewindCut returns the Text of a CutRewind.
func FormatRewindCut(start, end time.Time) string {
	return fmt.Sprintf("%d-%d", start.UnixMilli(), end.UnixMilli())
}

// ParseRewindCut decodes the result of FormatRewindCut.
func ParseRewindCut(text string) (RewindCut, error) {
	const maxTimeBits = 42 // Milliseconds up to the year 2109, which also fit a time.Duration.
	startText, endText, _ := strings.Cut(text, "-")
	start, startErr := strconv.ParseUint(startText, 10, maxTimeBits)
	end, endErr := strconv.ParseUint(endText, 10, maxTimeBits)
	if startErr != nil || endErr != nil || start >= end {
		return RewindCut{}, fmt.Errorf("%v: text is %.40q, expected START-END in Unix milliseconds, with START before END", CutRewind, text)
	}
	return RewindCut{Start: time.UnixMilli(int64(start)), End: time.UnixMilli(int64(end))}, nil
}

func (log *Log) evaluateRewind(snapshot *Snapshot, entries []*Entry) {
	snapshot.IsRewindOff = !log.evaluateSwitch(entries, true, []ActionKind{EnableRewind}, []ActionKind{DisableRewind})
	for _, entry := range entries {
		if entry.Kind == CutRewind {
			cut, _ := ParseRewindCut(entry.Text) // Validate has accepted it.
			cut.Entry = entry
			snapshot.RewindCuts = append(snapshot.RewindCuts, cut)
		}
	}
}

// IsCutFromRewind reports whether a producer has cut any time from start to end.
func (snapshot *Snapshot) IsCutFromRewind(start, end time.Time) bool {
	return slices.ContainsFunc(snapshot.RewindCuts, func(cut RewindCut) bool { return !start.After(cut.End) && !end.Before(cut.Start) })
}

// OffAirSpan lasts from the mute, move backstage or removal Start until the command End, which is nil while Start is in effect.
type OffAirSpan struct{ Start, End *Entry }

// ListOffAirSpans returns the spans of all speakers, in the log's order of Start.
func (snapshot *Snapshot) ListOffAirSpans() (spans []OffAirSpan) {
	for _, periods := range snapshot.offAirPeriods {
		for _, period := range periods {
			spans = append(spans, period.commands)
		}
	}
	slices.SortFunc(spans, func(left, right OffAirSpan) int { return compareEntries(left.Start, right.Start) })
	return spans
}
