package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/epochlog"
	"example.com/meshrelay/internal/recording/ranges"
)

const (
	// clockInterval is the time between two clock notes while a speaker is connected. Drift adds 4 ms to a bound in it.
	clockInterval = 10 * time.Second
	// promptFlushDelay gathers the events that must survive a crash soon after them.
	promptFlushDelay = 10 * time.Millisecond
	// minBoundGain is by how much an error bound must shrink to be noted before clockInterval has passed.
	minBoundGain = 20 * time.Millisecond
)

// The first byte of an item of a clockNote.
const (
	readingItem byte = iota
	// predecessorItem is the epoch of another history stream that was on the server's disk.
	predecessorItem
	logMatchItem
	// entryItem is the arrival of an entry, or of another message.
	entryItem
	bootItem
	epochLinkItem
)

// newDirectoryFlag is set in the server's index in a clockNote if no earlier start has used the data directory.
const newDirectoryFlag = 0x80

// ClockID names a monotonic clock: a speaker's timestamps in one epoch or, with Speaker 0, a server's clock in one start.
type ClockID Source

// GetServerClock returns the clock of the server process with incarnation.
func GetServerClock(incarnation uint64) ClockID { return ClockID{Epoch: media.Epoch(incarnation)} }

func compareClocks(left, right ClockID) int { return compareSources(Source(left), Source(right)) }

// Reading relates another clock to this server's. The instant at which Clock showed RemoteTime is within ErrorBound of
// LocalTime, for any asymmetry of the path.
type Reading struct {
	Clock                 ClockID
	RemoteTime, LocalTime clock.Instant
	ErrorBound            time.Duration
}

// logMatch says that the observer's control log held every entry that server had at time on its clock.
type logMatch struct {
	server deployment.ServerID
	clock  ClockID
	time   clock.Instant
	// firstTime is the time of the earliest match that a Collector has read.
	firstTime clock.Instant
}

// entryArrival says that an entry which was issued at issueTime on clock was in the observer's log at localTime.
type entryArrival struct {
	clock                ClockID
	issueTime, localTime clock.Instant
}

// clockRecorder is the part of a Recorder that writes clock notes. It writes none for a meeting without speakers and
// commands, and none while nothing changes, so an idle server's recording does not grow.
type clockRecorder struct {
	server    deployment.ServerID
	clock     ClockID
	startTime clock.Instant
	isActive  bool
	dueTime   clock.Instant
	// messages, links, readings, matches and predecessors wait for the next note.
	messages     map[ClockID]entryArrival
	links        []epochLink
	readings     map[ClockID]Reading
	matches      map[ClockID]logMatch
	predecessors []media.Epoch
	// arrivals has the latest entry of each issuer. Every note repeats them, since the issuer's own notes can be lost or deleted.
	arrivals map[ClockID]entryArrival
	// notedBounds has the error bound in the last note of each clock.
	notedBounds map[ClockID]time.Duration
	// matchedClocks has the servers with a match since the last change of the log.
	matchedClocks   map[ClockID]bool
	knownStreams    map[media.Epoch]bool
	bootID          uint64
	hasNewDirectory bool
	// messageTimes has the latest argument of NoteMessage for each sender, and notedMessages the tightest one that was noted.
	messageTimes, notedMessages map[ClockID]ordering
	notedLinks                  map[media.SpeakerID][]epochlog.Link
}

func newClockRecorder() clockRecorder {
	return clockRecorder{
		dueTime: clock.Never, readings: map[ClockID]Reading{}, matches: map[ClockID]logMatch{}, arrivals: map[ClockID]entryArrival{},
		notedBounds: map[ClockID]time.Duration{}, matchedClocks: map[ClockID]bool{}, knownStreams: map[media.Epoch]bool{},
		messages: map[ClockID]entryArrival{}, messageTimes: map[ClockID]ordering{}, notedMessages: map[ClockID]ordering{}, notedLinks: map[media.SpeakerID][]epochlog.Link{},
	}
}

// SetServer names the process that started at startTime. It precedes NoteClock, NoteLogEntry and NoteLogMatch.
func (recorder *Recorder) SetServer(startTime clock.Instant, server deployment.ServerID, incarnation uint64) {
	recorder.clocks.server, recorder.clocks.clock, recorder.clocks.startTime = server, GetServerClock(incarnation), startTime
}

// NoteClock replaces the reading of reading.Clock in the next note.
func (recorder *Recorder) NoteClock(now clock.Instant, reading Reading) {
	clocks := &recorder.clocks
	clocks.readings[reading.Clock] = reading
	if reading.Clock.Speaker != 0 {
		clocks.isActive = true
		clocks.scheduleNote(now, clockInterval)
	}
	if bound, isNoted := clocks.notedBounds[reading.Clock]; !isNoted || reading.ErrorBound < bound-minBoundGain {
		clocks.scheduleNote(now, promptFlushDelay)
	}
}

// NoteLogEntry records that the control log has gained an entry with stamp, and has the latest readings written.
func (recorder *Recorder) NoteLogEntry(now clock.Instant, stamp control.IssueStamp) {
	clocks, issuer := &recorder.clocks, GetServerClock(stamp.Incarnation)
	if issuer != clocks.clock && stamp.Time > clocks.arrivals[issuer].issueTime {
		clocks.arrivals[issuer] = entryArrival{clock: issuer, issueTime: stamp.Time, localTime: now}
	}
	clocks.isActive = true
	clocks.scheduleNote(now, promptFlushDelay)
	clear(clocks.matchedClocks)
}

// NoteLogMatch records that this server's stored control log has every entry that server had at serverTime.
func (recorder *Recorder) NoteLogMatch(now clock.Instant, server deployment.ServerID, incarnation uint64, serverTime clock.Instant) {
	clocks, id := &recorder.clocks, GetServerClock(incarnation)
	clocks.matches[id] = logMatch{server: server, clock: id, time: serverTime}
	if !clocks.matchedClocks[id] {
		clocks.matchedClocks[id] = true
		clocks.scheduleNote(now, flushInterval)
	}
}

func (clocks *clockRecorder) scheduleNote(now clock.Instant, delay time.Duration) {
	clocks.dueTime = min(clocks.dueTime, now.Add(delay))
}

func (clocks *clockRecorder) getDeadline() clock.Instant {
	if !clocks.isActive {
		return clock.Never
	}
	return clocks.dueTime
}

// notePredecessors lists the other history streams in durable. Those of the same server ended before this one began,
// which orders the clocks of two starts that no running node has compared.
func (clocks *clockRecorder) notePredecessors(now clock.Instant, own media.StreamID, durable ranges.Set) {
	for _, part := range durable {
		if !IsHistoryStream(part.Stream) {
			break // The set is sorted by speaker.
		}
		if part.Stream.Epoch != own.Epoch && !clocks.knownStreams[part.Stream.Epoch] {
			clocks.knownStreams[part.Stream.Epoch] = true
			clocks.predecessors = append(clocks.predecessors, part.Stream.Epoch)
			clocks.scheduleNote(now, 0)
		}
	}
}

// encodeNotes returns the bodies of the clock notes that are due.
func (clocks *clockRecorder) encodeNotes(now clock.Instant, wallTime time.Time) (bodies [][]byte) {
	if now < clocks.getDeadline() {
		return nil
	}
	header := []byte{noteVersion, byte(clockNote), clocks.server.Region, clocks.server.Index}
	if clocks.hasNewDirectory {
		header[len(header)-1] |= newDirectoryFlag
	}
	for _, field := range [...]int64{int64(clocks.clock.Epoch), int64(clocks.startTime), int64(now), wallTime.UnixNano()} {
		header = binary.BigEndian.AppendUint64(header, uint64(field))
	}
	bodies = [][]byte{slices.Clone(header)}
	addItem := func(item []byte) {
		if len(bodies[len(bodies)-1])+len(item) > media.MaxBodyBytes {
			bodies = append(bodies, slices.Clone(header))
		}
		bodies[len(bodies)-1] = append(bodies[len(bodies)-1], item...)
	}
	for _, id := range slices.SortedFunc(maps.Keys(clocks.readings), compareClocks) {
		reading := clocks.readings[id]
		clocks.notedBounds[id] = reading.ErrorBound
		item := binary.AppendVarint(media.AppendStreamID([]byte{readingItem}, Source(id).getStream(0)), int64(reading.RemoteTime))
		addItem(binary.AppendVarint(binary.AppendVarint(item, int64(now.Sub(reading.LocalTime))), int64(reading.ErrorBound)))
	}
	for _, id := range slices.SortedFunc(maps.Keys(clocks.matches), compareClocks) {
		match := clocks.matches[id]
		item := binary.BigEndian.AppendUint64([]byte{logMatchItem, match.server.Region, match.server.Index}, uint64(id.Epoch))
		addItem(binary.AppendVarint(item, int64(match.time)))
	}
	for _, arrivals := range [...]map[ClockID]entryArrival{clocks.arrivals, clocks.messages} {
		for _, id := range slices.SortedFunc(maps.Keys(arrivals), compareClocks) {
			item := binary.AppendVarint(binary.BigEndian.AppendUint64([]byte{entryItem}, uint64(id.Epoch)), int64(arrivals[id].issueTime))
			addItem(binary.AppendVarint(item, int64(now.Sub(arrivals[id].localTime))))
		}
	}
	for _, link := range clocks.links {
		addItem(link.encodeItem())
	}
	if clocks.bootID != 0 {
		addItem(binary.BigEndian.AppendUint64([]byte{bootItem}, clocks.bootID))
	}
	for _, epoch := range clocks.predecessors {
		addItem(binary.BigEndian.AppendUint64([]byte{predecessorItem}, uint64(epoch)))
	}
	clear(clocks.readings)
	clear(clocks.matches)
	clear(clocks.messages)
	clocks.predecessors, clocks.links, clocks.dueTime = nil, nil, clock.Never
	return bodies
}

// readClockNote reads the part of a result of encodeNotes that follows its type.
func (author *observer) readClockNote(reader *binenc.Reader) error {
	server := deployment.ServerID{Region: reader.ReadUint8(), Index: reader.ReadUint8()}
	id, startTime, noteTime := GetServerClock(reader.ReadUint64()), clock.Instant(reader.ReadUint64()), clock.Instant(reader.ReadUint64())
	wallTime := time.Duration(reader.ReadUint64())
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("read clock note: %w", err)
	}
	author.hasNewDirectory = author.hasNewDirectory || server.Index&newDirectoryFlag != 0
	server.Index &^= newDirectoryFlag
	author.hasClock, author.server, author.region, author.clock, author.startTime = true, server, int(server.Region), id, startTime
	author.addNoteTime(noteTime, wallTime)
	for reader.GetRemainingBytes() > 0 {
		if err := author.readClockItem(reader, noteTime); err != nil {
			return fmt.Errorf("read clock note: %w", err)
		}
	}
	return nil
}

func (author *observer) readClockItem(reader *binenc.Reader, noteTime clock.Instant) error {
	switch kind := reader.ReadUint8(); kind {
	case readingItem:
		reading := Reading{Clock: ClockID(GetSource(media.ReadUncheckedStreamID(reader))), RemoteTime: clock.Instant(reader.ReadVarint())}
		reading.LocalTime, reading.ErrorBound = noteTime.Add(-time.Duration(reader.ReadVarint())), time.Duration(reader.ReadVarint())
		if reader.GetError() == nil && reading.ErrorBound >= 0 {
			author.readings = append(author.readings, reading)
		}
	case predecessorItem:
		author.predecessors = append(author.predecessors, media.Epoch(reader.ReadUint64()))
	case logMatchItem:
		match := logMatch{server: deployment.ServerID{Region: reader.ReadUint8(), Index: reader.ReadUint8()}}
		match.clock, match.time = GetServerClock(reader.ReadUint64()), clock.Instant(reader.ReadVarint())
		if kept := author.matches[match.clock]; reader.GetError() == nil && match.time > 0 {
			match.firstTime, match.time = min(match.time, cmp.Or(kept.firstTime, match.time)), max(match.time, kept.time)
			author.matches[match.clock] = match
		}
	case entryItem:
		arrival := entryArrival{clock: GetServerClock(reader.ReadUint64()), issueTime: clock.Instant(reader.ReadVarint())}
		arrival.localTime = noteTime.Add(-time.Duration(reader.ReadVarint()))
		if reader.GetError() == nil {
			author.arrivals[arrival] = true
		}
	case bootItem:
		author.bootID = reader.ReadUint64()
	case epochLinkItem:
		if link := (epochLink{media.SpeakerID(reader.ReadUint16()), epochlog.ReadLink(reader)}); reader.GetError() == nil {
			author.links = append(author.links, link)
		}
	default:
		return fmt.Errorf("item type is %d, expected at most %d", kind, epochLinkItem)
	}
	return reader.GetError()
}
