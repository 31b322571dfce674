package export

import (
	"iter"
	"time"

	"example.com/meshrelay/internal/recording/matroska"
)

const (
	// audioTolerance is the furthest that an audio packet is from its true time. It exceeds half a
	// packet, so that jitter around a correction does not cause the opposite one.
	audioTolerance = 25 * time.Millisecond
	// maxBackwardStep is how far a video frame may precede the last one and still follow it in the file.
	maxBackwardStep = 100 * time.Millisecond
	silenceDuration = 20 * time.Millisecond
)

// opusSilence is a fullband CELT packet of silenceDuration with the silence flag set.
var opusSilence = []byte{0xf8, 0xff, 0xfe}

// fillAudioGaps returns packets as a track without gaps from time 0 up to duration. Players count samples
// and ignore gaps in timestamps, so silence takes the place of DTX, mutes and losses, and a packet is
// inserted or dropped when the speaker's clock has drifted. An empty sequence stays empty.
func fillAudioGaps(packets iter.Seq[frame], duration time.Duration) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		var position time.Duration
		addSilence := func(end time.Duration) bool {
			for ; position+silenceDuration/2 < end; position += silenceDuration {
				if !yield(frame{time: position, payload: opusSilence}) {
					return false
				}
			}
			return true
		}
		for packet := range packets {
			packetDuration := matroska.GetOpusDuration(packet.payload)
			if packetDuration == 0 || packet.time < position-audioTolerance {
				continue
			}
			if packet.time > position+audioTolerance && !addSilence(packet.time) {
				return
			}
			packet.time, position = position, position+packetDuration
			if !yield(packet) {
				return
			}
		}
		if position > 0 {
			addSilence(duration)
		}
	}
}

// videoTrack selects the frames that a decoder can use, and notes their formats.
type videoTrack struct {
	// first is the format of the first key frame, and largest that of the one with the most pixels.
	first, largest matroska.VideoFormat
	isUniform      bool
	frameCount     int
	// skippedCount counts complete frames that are malformed, or follow a gap without being a key frame.
	skippedCount int
}

// selectDecodable yields frames with converted payloads and increasing times. The first key frame is
// repeated at time 0, so that the picture starts with the audio.
func (track *videoTrack) selectDecodable(frames iter.Seq[frame]) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		last := frame{time: -time.Millisecond}
		for next := range frames {
			isDecodable := next.stream == last.stream && next.firstCounter == last.endCounter
			payload, err := matroska.ConvertFrame(next.payload)
			isUsable := err == nil && next.time > last.time-maxBackwardStep
			if isUsable && next.header.IsKey {
				isDecodable = track.noteFormat(next)
			}
			if !isUsable || !isDecodable {
				track.skippedCount++
				continue
			}
			next.payload, next.time = payload, max(next.time, last.time+time.Millisecond)
			if track.frameCount == 0 && next.time > 0 && !yield(frame{header: next.header, payload: payload}) {
				return
			}
			last = next
			track.frameCount++
			if !yield(next) {
				return
			}
		}
	}
}

// noteFormat reports whether keyFrame is valid.
func (track *videoTrack) noteFormat(keyFrame frame) bool {
	format, err := matroska.ParseVideoFormat(keyFrame.payload)
	if err != nil {
		return false
	}
	if track.frameCount == 0 {
		track.first, track.isUniform = format, true
	}
	track.isUniform = track.isUniform && format == track.first
	if format.Width*format.Height > track.largest.Width*track.largest.Height {
		track.largest = format
	}
	return true
}
