package history

import (
	"fmt"
	"time"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/media"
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
	// wallOffset is Unix time minus the observer's clock.
	wallOffset  time.Duration
	anchors     map[anchorKey]anchor
	mainPicture ranges.Set
}

// Collector gathers the notes of all servers, in any order. The zero value is ready for use.
type Collector struct {
	observers map[media.Epoch]*observer
	// sets is indexed by noteType. The main picture is kept per observer instead.
	sets [anchorNote]ranges.Set
}

// AddNote adds a chunk of a history stream. It does not retain note.Body.
func (collector *Collector) AddNote(note media.Chunk) error {
	if collector.observers == nil {
		collector.observers = make(map[media.Epoch]*observer)
	}
	author := collector.observers[note.Stream.Epoch]
	if author == nil {
		author = &observer{epoch: note.Stream.Epoch, anchors: make(map[anchorKey]anchor)}
		collector.observers[author.epoch] = author
	}
	reader := binenc.NewReader(note.Body)
	version, kind := reader.ReadUint8(), noteType(reader.ReadUint8())
	if version != noteVersion || kind > anchorNote {
		return fmt.Errorf("read history note: version is %d and type is %d, expected %d and at most %d", version, kind, noteVersion, anchorNote)
	}
	if kind == anchorNote {
		return author.readAnchors(&reader)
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
	return nil
}

func (author *observer) readAnchors(reader *binenc.Reader) error {
	author.region = int(reader.ReadUint8())
	noteTime := time.Duration(reader.ReadUint64())
	author.wallOffset = time.Duration(reader.ReadUint64()) - noteTime
	for reader.GetRemainingBytes() > 0 {
		read := anchor{source: GetSource(media.ReadUncheckedStreamID(reader)), timestamp: reader.ReadUint32(), time: noteTime - time.Duration(reader.ReadVarint())}
		key := anchorKey{source: read.source, interval: read.timestamp / anchorSpacing}
		// The latest one of an interval is kept, so the result does not depend on the order of the notes.
		if kept, isPresent := author.anchors[key]; reader.GetError() == nil && (!isPresent || read.timestamp > kept.timestamp) {
			author.anchors[key] = read
		}
	}
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("read history anchors: %w", err)
	}
	return nil
}
