package export

import (
	"iter"
	"time"

	"example.com/meshrelay/internal/media"
)

// frame is a complete frame that was on air.
type frame struct {
	stream                   media.StreamID
	firstCounter, endCounter uint32
	header                   media.Header
	// time is programme time.
	time    time.Duration
	payload []byte
}

// cursor is a pull iterator that shows its next value.
type cursor struct {
	head     frame
	hasHead  bool
	next     func() (frame, bool)
	stopPull func()
}

// newCursor starts reading frames. The caller calls stopPull.
func newCursor(frames iter.Seq[frame]) *cursor {
	reader := new(cursor)
	reader.next, reader.stopPull = iter.Pull(frames)
	reader.takeHead()
	return reader
}

func (reader *cursor) takeHead() frame {
	taken := reader.head
	reader.head, reader.hasHead = reader.next()
	return taken
}

func (reader *cursor) isHeadBefore(limit time.Duration) bool {
	return reader.hasHead && reader.head.time < limit
}

// readFrames yields the complete, playable frames of files that were on air, one file after the other. A
// read error fails the export and ends the sequence.
func (job *exportJob) readFrames(files ...*chunkFile) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		for _, file := range files {
			var current frame
			for chunk, err := range ReadChunkFile(file.path) {
				if err != nil {
					job.fail(err)
				}
				if job.ctx.Err() != nil || job.addToFrame(&current, chunk) && !yield(current) {
					return
				}
			}
		}
	}
}

// addToFrame continues or replaces current with chunk, and reports whether that completes a frame.
func (job *exportJob) addToFrame(current *frame, chunk media.Chunk) bool {
	header, payload, err := media.ParseBody(chunk.Body)
	if err != nil || header.Codec != getPlayableCodec(chunk.Stream.Kind) {
		return false
	}
	if header.Index == 0 {
		*current = frame{stream: chunk.Stream, firstCounter: chunk.Counter, endCounter: chunk.Counter, header: header}
		var isOnAir bool
		if current.time, isOnAir = job.timeline.GetProgrammeTime(chunk.Stream, header.Timestamp); isOnAir {
			current.payload = make([]byte, 0, (len(payload)+1)*int(header.Count))
		}
	}
	if current.payload == nil || chunk.Counter != current.endCounter || chunk.Counter-current.firstCounter != uint32(header.Index) {
		return false
	}
	current.payload = append(current.payload, payload...)
	current.endCounter++
	return header.Index+1 == current.header.Count
}

func getPlayableCodec(kind media.Kind) media.Codec {
	if kind == media.Audio {
		return media.Opus
	}
	return media.H264
}
