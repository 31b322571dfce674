package ingest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/meshrelay/internal/backbone"
	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/layout"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/speakerwire"
)

// The messages between servers beside the backbone's own. The comment of each names its body.
const (
	// controlType is a message of control.Replica.
	controlType = backbone.FirstOwnerType + iota
	// recordingType is a message of store.Store, between siblings.
	recordingType
	// summaryType is a shard index (2 bytes) and that cell's summary, between siblings.
	summaryType
	// presenceType is a speaker's audio stream ID, its region and its speakerwire.KindSet. It stands in
	// for the chunks of a speaker who has nothing to send.
	presenceType
	// keyFrameRequestType is a stream ID, to the speaker's region.
	keyFrameRequestType
	// endedEpochType is the audio stream ID of an ended epoch, to a region that publishes a lower one.
	endedEpochType
)

// maxSummaryBytes lets a summary fit one datagram.
const maxSummaryBytes = session.MaxPlaintextBytes - 3

func (machine *Machine) handleServerMessage(now clock.Instant, peer *backbone.Peer, message []byte) error {
	messageType, reader := message[0], binenc.NewReader(message[1:])
	switch {
	case messageType == controlType:
		replies, err := machine.replica.HandleMessage(reader.ReadRest())
		for _, reply := range replies {
			machine.links.SendMessage(peer, machine.buildMessage(controlType, reply))
		}
		machine.applyControl(now)
		return err
	case messageType == recordingType && peer.IsSibling:
		machine.recording.HandleSiblingMessage(now, int(peer.ID.Index), reader.ReadRest())
		return nil
	case messageType == summaryType && peer.IsSibling:
		shard, shardCount := int(reader.ReadUint16()), len(machine.config.Deployment.GetServer(peer.ID).CellAddresses)
		if reader.GetError() != nil || shard >= shardCount {
			return fmt.Errorf("summary has %d bytes and shard %d, expected a shard below %d", len(message), shard, shardCount)
		}
		machine.config.Cells.PublishSummary(peer.ID, shard, slices.Clone(reader.ReadRest()))
		return nil
	case messageType == presenceType:
		return machine.handlePresence(now, peer, message)
	case messageType == keyFrameRequestType:
		stream, err := media.ReadStreamID(&reader)
		if err == nil {
			machine.handleKeyFrameRequest(now, peer, stream)
		}
		return err
	case messageType == endedEpochType:
		stream, err := media.ReadStreamID(&reader)
		if err == nil {
			// The epoch is noted as old, so that its program does not count as running.
			machine.relay.NoteEpoch(now.Add(-layout.PresenceTimeout), stream.Speaker, stream.Epoch, machine.config.ID.Region)
		}
		return err
	default:
		return fmt.Errorf("message type from region %d is %d, expected at most %d and none that only siblings exchange", peer.ID.Region, messageType, endedEpochType)
	}
}

// BroadcastSummary sends the summary of this server's cell at shard to the region's other servers.
func (machine *Machine) BroadcastSummary(shard int, summary []byte) {
	if len(summary) <= maxSummaryBytes {
		machine.buffer = append(binary.BigEndian.AppendUint16(append(machine.buffer[:0], summaryType), uint16(shard)), summary...)
		machine.links.BroadcastMessage(machine.links.GetSiblings(), machine.buffer)
	}
}

func (machine *Machine) sendRecordingMessage(_ clock.Instant, index int, message []byte) {
	for _, sibling := range machine.links.GetSiblings() {
		if int(sibling.ID.Index) == index {
			machine.links.SendMessage(sibling, machine.buildMessage(recordingType, message))
		}
	}
}

// broadcastPresence sends one presence message to each other region and to the siblings.
func (machine *Machine) broadcastPresence(now clock.Instant, source *backbone.Source, kinds speakerwire.KindSet) {
	machine.layout.NotePresence(now, source.Speaker, source.Epoch, kinds.HasKind)
	machine.buffer = append(media.AppendStreamID(append(machine.buffer[:0], presenceType), source.Caches[media.Audio].GetStream()), source.Region, byte(kinds))
	machine.links.BroadcastMessage(machine.links.GetSiblings(), machine.buffer)
	for region := range machine.config.Deployment.Regions {
		if region != int(machine.config.ID.Region) {
			machine.sendToRegion(now, uint8(region), machine.buffer)
		}
	}
}

func (machine *Machine) sendToRegion(now clock.Instant, region uint8, message []byte) {
	if peer := machine.links.SelectPeer(now, region, machine.env.Random.Uint32()); peer != nil {
		machine.links.SendMessage(peer, message)
	}
}

func (machine *Machine) handlePresence(now clock.Instant, peer *backbone.Peer, message []byte) error {
	reader := binenc.NewReader(message[1:])
	stream, err := media.ReadStreamID(&reader)
	if err != nil {
		return err
	}
	region, kinds := reader.ReadUint8(), speakerwire.KindSet(reader.ReadUint8())
	if regionCount := len(machine.config.Deployment.Regions); reader.GetError() != nil || int(region) >= regionCount {
		return fmt.Errorf("presence has %d bytes and region %d, expected a region below %d", len(message), region, regionCount)
	}
	if !peer.IsSibling {
		machine.links.BroadcastMessage(machine.links.GetSiblings(), message)
	}
	if machine.relay.NoteEpoch(now, stream.Speaker, stream.Epoch, region) != nil {
		machine.layout.NotePresence(now, stream.Speaker, stream.Epoch, kinds.HasKind)
	}
	return nil
}
