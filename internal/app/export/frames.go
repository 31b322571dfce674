package export

import (
	"fmt"
	"iter"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// packet is a selected frame with its payload.
type packet struct {
	isKey bool
	// time is programme time.
	time    time.Duration
	payload []byte
}

// cursor is a pull iterator that shows its next value.
type cursor struct {
	head     packet
	hasHead  bool
	next     func() (packet, bool)
	stopPull func()
}

// newCursor starts reading packets. The caller calls stopPull.
func newCursor(packets iter.Seq[packet]) *cursor {
	reader := new(cursor)
	reader.next, reader.stopPull = iter.Pull(packets)
	reader.takeHead()
	return reader
}

func (reader *cursor) takeHead() packet {
	taken := reader.head
	reader.head, reader.hasHead = reader.next()
	return taken
}

func (reader *cursor) isHeadBefore(limit time.Duration) bool {
	return reader.hasHead && reader.head.time < limit
}

// readTrack yields the frames of track that have a playable codec. A stream's frames are in order, so its file is
// read once. A read error fails the export and ends the sequence.
func (job *exportJob) readTrack(track Track) iter.Seq[packet] {
	return func(yield func(packet) bool) {
		readers := make(map[media.StreamID]func() (media.Chunk, error, bool))
		var joiner partJoiner
		for _, clip := range track {
			if readers[clip.Stream] == nil {
				next, stopPull := iter.Pull2(job.files.byStream[clip.Stream].readChunks())
				defer stopPull()
				readers[clip.Stream] = next
			}
			joiner.followsInterleaved = false
			for index, selected := range clip.Frames {
				payload, codec, err := readPayload(readers[clip.Stream], selected)
				if err != nil {
					job.fail(fmt.Errorf("read frame %d of %v: %w", selected.FirstCounter, clip.Stream, err))
				}
				next, isWhole := joiner.addFrame(clip.Frames[index:], payload)
				if !isWhole && err == nil {
					continue
				}
				if job.ctx.Err() != nil || (codec == getPlayableCodec(clip.Stream.Kind) && !yield(next)) {
					return
				}
			}
		}
	}
}

// partJoiner joins the partial frames of one track. An omitted frame between two parts puts them in different clips.
// The zero value is ready for use.
type partJoiner struct {
	parts              packet
	followsInterleaved bool
}

// addFrame takes the payload of frames[0], and returns the picture that it completes.
func (joiner *partJoiner) addFrame(frames []Frame, payload []byte) (next packet, isWhole bool) {
	frame := frames[0]
	next = packet{isKey: frame.IsKey, time: getDisplayTime(frames), payload: payload}
	if joiner.parts.payload != nil && !frame.isInterleaved {
		next.isKey, next.payload, joiner.parts = joiner.parts.isKey, append(joiner.parts.payload, payload...), packet{}
	}
	if frame.isPartial {
		joiner.parts = next
		return next, false
	}
	if joiner.followsInterleaved && next.isKey && len(frames) > 1 {
		next.time = frames[1].GetTime() // Its picture is older than the previous frame's, and must not be seen.
	}
	joiner.followsInterleaved = frame.isInterleaved
	return next, true
}

// getDisplayTime returns the time of frames[0]. The frames of a repetition get the time of its last one, so that the
// earlier pictures in it are not seen.
func getDisplayTime(frames []Frame) time.Duration {
	for len(frames) > 1 && frames[0].repeat == media.RepeatPart {
		frames = frames[1:]
	}
	return frames[0].GetTime()
}

// readPayload skips the chunks before selected, and joins its own.
func readPayload(readChunk func() (media.Chunk, error, bool), selected Frame) (joined []byte, codec media.Codec, err error) {
	for {
		chunk, err, isPresent := readChunk()
		switch {
		case err != nil:
			return nil, 0, err
		case !isPresent:
			return nil, 0, fmt.Errorf("the chunk file has ended, expected counter %d", selected.getEndCounter()-1)
		case chunk.Counter < selected.FirstCounter:
			continue
		}
		header, payload, err := media.ParseBody(chunk.Body)
		if err != nil {
			return nil, 0, err
		}
		if joined == nil {
			joined = make([]byte, 0, len(payload)*int(selected.ChunkCount))
		}
		joined = append(joined, payload...)
		if chunk.Counter+1 >= selected.getEndCounter() {
			return joined, header.Codec, nil
		}
	}
}

func getPlayableCodec(kind media.Kind) media.Codec {
	if kind == media.Audio {
		return media.Opus
	}
	return media.H264
}
