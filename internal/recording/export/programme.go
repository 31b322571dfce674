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
