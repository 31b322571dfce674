package rtpoutput

import (
	"github.com/pion/rtp"

	"example.com/meshrelay/internal/protocol/media"
)

const (
	// backlogBatchCount is the most packets for which one call of a SpendFunc pays.
	backlogBatchCount = 10
	// maxBacklogPacketCount holds the largest repetition, and as many packets of the frames that follow it.
	maxBacklogPacketCount = 2 * (media.MaxRepeatBytes/MaxPayloadBytes + media.MaxRepeatFrameCount)
)

// SpendFunc debits packetCount packets with payloadBytes of video on channels from an egress budget, or returns false.
type SpendFunc func(channels media.ChannelSet, packetCount, payloadBytes int) bool

// videoBacklog is the unsent packets of one track's repetition, and of the frames that depend on it.
type videoBacklog struct {
	packets  []*rtp.Packet
	channels media.ChannelSet
	// isInsideFrame is true if a part of the first packet's frame has been sent.
	isInsideFrame bool
}

// discardBacklog reuses the sequence numbers of the backlog, except for one that marks a truncated frame as incomplete.
func (track *videoTrack) discardBacklog() {
	if track.sequence -= uint16(len(track.backlog.packets)); track.backlog.isInsideFrame {
		track.sequence++
	}
	track.backlog = videoBacklog{}
}

// SendBacklog sends as much of the waiting repetitions as SpendBudget permits, and reports whether any packet remains.
func (writer *VideoWriter) SendBacklog() (hasBacklog bool) {
	for index := range writer.tracks {
		backlog := &writer.tracks[index].backlog
		for len(backlog.packets) > 0 {
			batch, payloadBytes := backlog.packets[:min(len(backlog.packets), backlogBatchCount)], 0
			for _, packet := range batch {
				payloadBytes += len(packet.Payload)
			}
			if !writer.SpendBudget(backlog.channels, len(batch), payloadBytes) {
				return true
			}
			for _, packet := range batch {
				writer.send(index, packet)
			}
			backlog.packets, backlog.isInsideFrame = backlog.packets[len(batch):], !batch[len(batch)-1].Marker
			clear(batch)
		}
	}
	return false
}
