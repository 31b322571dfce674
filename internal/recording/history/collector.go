package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// anchorSpacing is the media time per anchor that is kept. A drift of 200 ppm moves a clock 2 ms in it.
const anchorSpacing = uint32(10 * time.Second / media.TimestampUnit)

// anchor ties a timestamp of source to a clock: an observer's, or the common one.
type anchor struct {
	source    Source
	timestamp uint32
	time      time.Duration
}

type anchorKey struct {
	source   Source
	interval uint32
}

// observer is one start of one server.
type observer struct {
	epoch  media.Epoch
	region int
	// hasOldNotes is true for a release before noteVersion.
	hasOldNotes bool
	// wallOffset is Unix time minus the observer's clock, at lastNoteTime.
	wallOffset   time.Duration
	lastNoteTime clock.Instant
	anchors      map[anchorKey]anchor
	// mainPicture is from notes of version 1, which have no turns and no audience.
	mainPicture, turns ranges.Set
	audience           []audienceSample
	// seen has the timestamps that notes of version 1 list, on or off air.
	seen ranges.Set
	// captureTimes maps the time of each anchor note to that of its newest anchor.
	captureTimes map[time.Duration]time.Duration

	// The other fields come from clock notes, and are set if hasClock is.
	hasClock     bool
	server       deployment.ServerID
	clock        ClockID
	startTime    clock.Instant
	readings     []Reading
	predecessors []media.Epoch
	matches      map[ClockID]logMatch
	arrivals     map[entryArrival]bool
	bootID       uint64
	links        []epochLink
	// hasNewDirectory is true for the first start on a data directory.
	hasNewDirectory bool
}

// observerMap is keyed by the epoch of the history stream.
type observerMap map[media.Epoch]*observer

// Collector gathers the notes of all servers, in any order. The zero value is ready for use.
type Collector struct {
	observers observerMap
	// sets is indexed by noteType. The main picture is kept per observer instead, and markedNote in marked.
	sets   [noteTypeCount]ranges.Set
	marked []markedFrames
}

// AddNote adds a chunk of a history stream. It does not retain note.Body.
func (collector *Collector) AddNote(note media.Chunk) error {
	if collector.observers == nil {
		collector.observers = make(observerMap)
	}
	author := collector.observers[note.Stream.Epoch]
	if author == nil {
		author = &observer{
			epoch: note.Stream.Epoch, anchors: map[anchorKey]anchor{}, matches: map[ClockID]logMatch{}, arrivals: map[entryArrival]bool{},
			captureTimes: map[time.Duration]time.Duration{},
		}
		collector.observers[author.epoch] = author
	}
	reader := binenc.NewReader(note.Body)
	version, kind := reader.ReadUint8(), noteType(reader.ReadUint8())
	author.hasOldNotes = version < noteVersion
	switch {
	case version == 0 || version > noteVersion || kind >= noteTypeCount:
		return fmt.Errorf("read history note: version is %d and type is %d, expected 1 to %d and below %d", version, kind, noteVersion, noteTypeCount)
	case kind == closingNote || kind == reportNote || kind == endNote || kind == isolationNote: // Extent and the store use these.
		return nil
	case kind == anchorNote:
		return author.readAnchors(&reader)
	case kind == clockNote:
		return author.readClockNote(&reader)
	case kind == markedNote:
		return collector.readMarkedNote(&reader)
	case kind == turnNote:
		return author.readTurnNote(&reader, nil)
	case kind == guestTurnNote:
		return author.readTurnNote(&reader, readGuestCounts(&reader))
	}
	set, err := ranges.ReadSet(&reader)
	if err != nil {
		return fmt.Errorf("read history note: %w", err)
	}
	if kind == mainPictureNote {
		author.mainPicture.AddSet(set)
	} else {
		collector.sets[kind].AddSet(set)
	}
	if kind == onAirNote || kind == offAirNote {
		author.seen.AddSet(set)
	}
	return nil
}

// HasClockNotes reports whether a server that writes notes of version 2 has seen a speaker or a command.
func (collector *Collector) HasClockNotes() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(collector.observers)), func(author *observer) bool { return author.hasClock })
}

// GetLiveSources returns the sources of which any server has seen a live chunk, in order.
func (collector *Collector) GetLiveSources() []Source {
	sources := map[Source]bool{}
	for _, author := range collector.observers {
		for key := range author.anchors {
			sources[key.source] = true
		}
	}
	return slices.SortedFunc(maps.Keys(sources), compareSources)
}

// getObservers returns the observers of preferredRegion first, and within a region those that saw the most.
func (collector *Collector) getObservers(preferredRegion int) []*observer {
	return slices.SortedFunc(maps.Values(collector.observers), func(left, right *observer) int {
		getRank := func(author *observer) int { return min(author.region^preferredRegion, 1) }
		return cmp.Or(cmp.Compare(getRank(left), getRank(right)), cmp.Compare(left.region, right.region),
			cmp.Compare(len(right.anchors), len(left.anchors)), cmp.Compare(left.epoch, right.epoch))
	})
}

func (author *observer) addNoteTime(noteTime clock.Instant, wallTime time.Duration) {
	if noteTime >= author.lastNoteTime {
		author.lastNoteTime, author.wallOffset = noteTime, wallTime-toDuration(noteTime)
	}
}

// addAnchor keeps the latest anchor of an interval, so the result does not depend on the order of the notes.
func (author *observer) addAnchor(added anchor) {
	key := anchorKey{source: added.source, interval: added.timestamp / anchorSpacing}
	if kept, isPresent := author.anchors[key]; !isPresent || added.timestamp > kept.timestamp {
		author.anchors[key] = added
	}
}

// addReadingAnchors dates the sources that the observer was connected to and never got a live chunk from.
func (author *observer) addReadingAnchors() {
	hasAnchor := make(map[Source]bool)
	for key := range author.anchors {
		hasAnchor[key.source] = true
	}
	for _, reading := range author.readings {
		if source := Source(reading.Clock); source.Speaker != 0 && !hasAnchor[source] {
			author.addAnchor(anchor{source: source, timestamp: toTimestamp(reading.RemoteTime), time: toDuration(reading.LocalTime)})
		}
	}
}

func (author *observer) readAnchors(reader *binenc.Reader) error {
	author.region = int(reader.ReadUint8())
	noteTime := clock.Instant(reader.ReadUint64())
	author.addNoteTime(noteTime, time.Duration(reader.ReadUint64()))
	for reader.GetRemainingBytes() > 0 {
		read := anchor{source: GetSource(media.ReadUncheckedStreamID(reader)), timestamp: reader.ReadUint32()}
		read.time = toDuration(noteTime) - time.Duration(reader.ReadVarint())
		if reader.GetError() == nil {
			author.addAnchor(read)
			if newest, isPresent := author.captureTimes[toDuration(noteTime)]; !isPresent || read.time > newest {
				author.captureTimes[toDuration(noteTime)] = read.time
			}
		}
	}
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("read history anchors: %w", err)
	}
	return nil
}
