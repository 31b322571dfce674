package export

import (
	"iter"
	"math"
	"time"

	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/recording/matroska"
)

const (
	// voiceWindow is the unit of time in which the programme's single voice is chosen.
	voiceWindow = 200 * time.Millisecond
	// voiceBias is how much more energy, 6 dB, another voice needs to replace the current one.
	voiceBias = 4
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
	if err != nil || header.Codec == media.Synthetic || (header.Codec == media.Opus) != (chunk.Stream.Kind == media.Audio) {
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

// readProgrammePicture yields the frames of each shot. A stream's shots are in order, so it is read once.
func (job *exportJob) readProgrammePicture() iter.Seq[frame] {
	return func(yield func(frame) bool) {
		readers := make(map[media.StreamID]*cursor)
		defer func() {
			for _, reader := range readers {
				reader.stopPull()
			}
		}()
		for _, shot := range job.timeline.Shots {
			file := job.files.byStream[shot.Stream]
			if file == nil {
				continue
			}
			if readers[shot.Stream] == nil {
				readers[shot.Stream] = newCursor(job.readFrames(file))
			}
			for reader := readers[shot.Stream]; reader.isHeadBefore(shot.End); {
				if next := reader.takeHead(); next.time >= shot.Start && !yield(next) {
					return
				}
			}
		}
	}
}

// readProgrammeVoice yields the packets of the loudest speaker in each voiceWindow. Opus packets cannot be
// mixed without decoding them.
func (job *exportJob) readProgrammeVoice() iter.Seq[frame] {
	return func(yield func(frame) bool) {
		var readers []*cursor
		for _, speaker := range job.speakers {
			readers = append(readers, newCursor(job.readFrames(speaker.files[media.Audio]...)))
			defer readers[len(readers)-1].stopPull()
		}
		current := 0
		for end := voiceWindow; end <= job.timeline.Duration+voiceWindow; end += voiceWindow {
			var loudest []frame
			loudestEnergy, previous := 0.0, current
			for index, reader := range readers {
				packets, energy := readVoiceWindow(reader, end)
				if index == previous {
					energy *= voiceBias
				}
				if energy > loudestEnergy {
					loudest, loudestEnergy, current = packets, energy, index
				}
			}
			for _, packet := range loudest {
				if !yield(packet) {
					return
				}
			}
		}
	}
}

func readVoiceWindow(reader *cursor, end time.Duration) (packets []frame, energy float64) {
	for reader.isHeadBefore(end) {
		packet := reader.takeHead()
		packets = append(packets, packet)
		energy += math.Pow(10, -float64(packet.header.Level)/10) * matroska.GetOpusDuration(packet.payload).Seconds()
	}
	return packets, energy
}
