package layout

import (
	"encoding/binary"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// State is what a sibling needs to copy a layout.
type State struct {
	selection []media.SpeakerID
	// runningChannels are the channels that carry their target.
	runningChannels media.ChannelSet
}

// AppendState appends the encoding of the layout's State.
func (layout *Layout) AppendState(buffer []byte) []byte {
	var running media.ChannelSet
	buffer = append(buffer, byte(len(layout.selection)))
	for index, id := range layout.selection {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(id))
		if channel := &layout.channels[index]; !channel.isAwaiting(channel.target) {
			running |= 1 << index
		}
	}
	return binary.AppendUvarint(buffer, uint64(running))
}

// ReadState reads a field that AppendState wrote. The caller checks reader.GetError.
func ReadState(reader *binenc.Reader) State {
	state := State{selection: make([]media.SpeakerID, reader.ReadUint8())}
	for index := range state.selection {
		state.selection[index] = media.SpeakerID(reader.ReadUint16())
	}
	state.runningChannels = media.ChannelSet(reader.ReadUvarint())
	return state
}

// AdoptState copies a sibling's selection if this server's own rules allow it, which is not so while
// one of the two has yet to learn of a claim or a speaker. With isJoining, channels also continue the
// sibling's streams without a key frame, as a server without attendees may.
func (layout *Layout) AdoptState(now clock.Instant, state State, isJoining bool) {
	if !layout.isValidSelection(now, state.selection) {
		return
	}
	copy(layout.selection, state.selection)
	layout.HandleTick(now)
	for index := range layout.channels {
		channel := &layout.channels[index]
		if isJoining && state.runningChannels&(1<<index) != 0 && channel.isAwaiting(channel.target) {
			channel.startSpan(layout.getSpeaker(channel.target.Speaker).publishedEnds[channel.target.Kind], 0)
		}
	}
}

func (layout *Layout) isValidSelection(now clock.Instant, selection []media.SpeakerID) bool {
	if len(selection) != len(layout.selection) || selection[mainIndex] != layout.selectActive(now, selection[mainIndex]) {
		return false
	}
	firstDistinctIndex := mainIndex
	if layout.findSpeaker(selection[mainIndex]).isPresenting(now) {
		firstDistinctIndex = firstThumbnailIndex
	}
	for index := firstThumbnailIndex; index < len(selection); index++ {
		id := selection[index]
		if id == 0 && layout.findCandidate(now, media.ThumbnailVideo, selection) != 0 {
			return false
		}
		if id != 0 && (slices.Contains(selection[firstDistinctIndex:index], id) || !layout.findSpeaker(id).canShow(now, media.ThumbnailVideo)) {
			return false
		}
	}
	return true
}
