package recording

import (
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// EmptySpoolKind is that of no recorded stream. In OnAirReport.EarlierChunks it names an epoch whose start left nothing in the spool.
const EmptySpoolKind = media.Kind(media.RecordedKindCount)

// LostSpoolCounter is the counter of EmptySpoolKind which instead states that the start of that epoch, or an earlier one, has lost on-air media.
const LostSpoolCounter = 1

// SpoolStartKind is that of no recorded stream. In OnAirReport.EarlierChunks, its epoch is the random ID of the start that wrote some
// files of the spool.
const SpoolStartKind = EmptySpoolKind + 1

// The counters of SpoolStartKind.
const (
	// UnreadStartCounter states that a file of that start is unread, and can have on-air media of an epoch that no report names.
	UnreadStartCounter = iota
	// ReadStartCounter withdraws UnreadStartCounter: the same report describes all files of that start.
	ReadStartCounter
)

// AfterEndKind is that of no recorded stream. In OnAirReport.Chunks, each of its counters is the kind of a stream of that epoch whose
// first chunk followed the meeting's end. No seal lists that chunk, so a region that lacks it cannot tell whether another has it.
const AfterEndKind = SpoolStartKind + 1

// firstWrittenKind plus the kind of a recorded stream is that of no recorded stream. In OnAirReport.EarlierChunks it has a prefix of that
// stream which ends with an on-air chunk, and which an earlier start had saved or written to its disk. It closes no epoch.
const firstWrittenKind = AfterEndKind + 1

// NewWrittenMarks returns the marks that name prefixes as saved or written.
func NewWrittenMarks(prefixes ranges.Set) (marks ranges.Set) {
	for _, part := range prefixes {
		part.Stream.Kind += firstWrittenKind
		marks.AddRange(part)
	}
	return marks
}

// GetWrittenChunks is the inverse of NewWrittenMarks. It ignores the other elements of earlierChunks.
func GetWrittenChunks(earlierChunks ranges.Set) (prefixes ranges.Set) {
	for _, part := range earlierChunks {
		if part.Stream.Kind >= firstWrittenKind && (part.Stream.Kind - firstWrittenKind).IsRecorded() {
			part.Stream.Kind -= firstWrittenKind
			prefixes.AddRange(part)
		}
	}
	return prefixes
}

// BacklogKind is the highest that a stream ID can encode. In OnAirReport.Chunks, each of its counters stands for a period on air that ended before
// the encoder had delivered any of its frames. Like an on-air chunk, it needs a later report that ends the period.
const BacklogKind media.Kind = 15

// AirState tells whether a speaker's program can have on-air chunks beyond those of an OnAirReport.
type AirState uint8

// The values of AirState.
const (
	// AirPaused means that the program is off air or has no source.
	AirPaused AirState = iota
	// AirOpen means that it is on air, or has not read the whole spool of its earlier starts.
	AirOpen
	// AirEnded is AirPaused after the meeting's end, so no later chunk is on air.
	AirEnded
	AirStateCount
)

// OnAirReport is a speaker's statement of how far its on-air media extends. Servers record it, so that a copy of a data
// directory shows whether that speaker had more to send.
type OnAirReport struct {
	State AirState
	// Chunks has a prefix of each stream: at least its first chunk, and all chunks up to the last one that was on air.
	Chunks ranges.Set
	// EarlierChunks describes the streams that earlier starts left in the spool, once the program has read all of it. It has
	// the last chunk of each, and its prefix up to the last chunk that can have been on air. Until then it has only UnreadStartCounter marks.
	EarlierChunks ranges.Set
}

// ClosingReports has the unions of the OnAirReport values that end a period on air: Chunks in the states AirPaused and
// AirEnded, and EarlierChunks.
type ClosingReports [3]ranges.Set
