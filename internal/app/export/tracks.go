package export

import (
	"iter"
	"time"

	"example.com/meshrelay/internal/app/export/matroska"
)

const (
	// audioTolerance is the furthest that an audio packet is from its true time. It exceeds half a
	// packet, so that jitter around a correction does not cause the opposite one.
	audioTolerance  = 25 * time.Millisecond
	silenceDuration = 20 * time.Millisecond
)

// opusSilence is a fullband CELT packet of silenceDuration with the silence flag set.
var opusSilence = []byte{0xf8, 0xff, 0xfe}

// fillAudioGaps returns packets as a track without gaps from time 0 up to duration. Players count samples
// and ignore gaps in timestamps, so silence takes the place of DTX, mutes and losses, and a packet is
// inserted or dropped when the speaker's clock has drifted. An empty sequence stays empty.
func fillAudioGaps(packets iter.Seq[packet], duration time.Duration) iter.Seq[packet] {
	return func(yield func(packet) bool) {
		var position time.Duration
		addSilence := func(end time.Duration) bool {
			for ; position+silenceDuration/2 < end; position += silenceDuration {
				if !yield(packet{time: position, payload: opusSilence}) {
					return false
				}
			}
			return true
		}
		for next := range packets {
			packetDuration := matroska.GetOpusDuration(next.payload)
			if packetDuration == 0 || next.time < position-audioTolerance {
				continue
			}
			if next.time > position+audioTolerance && !addSilence(next.time) {
				return
			}
			next.time, position = position, position+packetDuration
			if !yield(next) {
				return
			}
		}
		if position > 0 {
			addSilence(duration)
		}
	}
}

// videoTrack converts frames for the container, and notes their formats.
type videoTrack struct {
	// first is the format of the first key frame, and largest that of the one with the most pixels.
	first, largest matroska.VideoFormat
	// isUniform is true if all key frames have the format of the first, and hasOneSize if they have its size.
	isUniform, hasOneSize bool
	// isAnamorphic is true if all key frames have the same samples, which are not square.
	isAnamorphic bool
	frameCount   int
	// skippedCount counts the frames that are malformed, or depend on one that is.
	skippedCount int
}

// convertFrames yields frames with converted payloads and increasing times. The first key frame is
// repeated at time 0, so that the picture starts with the audio.
func (track *videoTrack) convertFrames(frames iter.Seq[packet]) iter.Seq[packet] {
	return func(yield func(packet) bool) {
		lastTime, isDecodable := -time.Millisecond, false
		for next := range frames {
			payload, err := matroska.ConvertFrame(next.payload)
			if next.isKey {
				isDecodable = err == nil && track.noteFormat(next)
			}
			isDecodable = isDecodable && err == nil
			if !isDecodable {
				track.skippedCount++
				continue
			}
			next.payload, next.time = payload, max(next.time, lastTime+time.Millisecond)
			if track.frameCount == 0 && next.time > 0 && !yield(packet{isKey: true, payload: payload}) {
				return
			}
			lastTime = next.time
			track.frameCount++
			if !yield(next) {
				return
			}
		}
	}
}

// noteFormat reports whether keyFrame is valid.
func (track *videoTrack) noteFormat(keyFrame packet) bool {
	format, err := matroska.ParseVideoFormat(keyFrame.payload)
	if err != nil {
		return false
	}
	if track.frameCount == 0 {
		track.first, track.isUniform, track.hasOneSize = format, true, true
		track.isAnamorphic = format.SampleAspect != matroska.SampleAspect{}
	}
	track.isUniform = track.isUniform && format == track.first
	track.hasOneSize = track.hasOneSize && format.Width == track.first.Width && format.Height == track.first.Height
	track.isAnamorphic = track.isAnamorphic && format.SampleAspect == track.first.SampleAspect
	if format.Width*format.Height > track.largest.Width*track.largest.Height {
		track.largest = format
	}
	return true
}
