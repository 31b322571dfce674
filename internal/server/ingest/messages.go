package ingest

import (
	"fmt"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/server/backbone"
)

// The messages between servers beside the backbone's own. The comment of each names its body.
const (
	// controlType is a message of control.Replica.
	controlType = backbone.FirstOwnerType + iota
	// recordingType is a message of store.Store.
	recordingType
	// transferType is a message of egress.Pool, between siblings.
	transferType
	// presenceType is a speaker's audio stream ID, region, speakerwire.KindSet, media.Warnings and, if there is one,
	// speakerwire.Presentation. It stands in for the chunks of a speaker who has nothing to send.
	presenceType
	// keyFrameRequestType is a stream ID, to the speaker's region.
	keyFrameRequestType
	// endedEpochType is the audio stream ID of an ended epoch, to a region that publishes a lower one.
	endedEpochType
	// assignmentType is a message of assignment.Keeper, between siblings.
	assignmentType
	// guestType is a region's index, and an assignmentType or transferType message about its attendees in its fallback region.
	guestType
	// shedType is the ID of a stream that the speaker, or the link to the receiver's region, sheds. It is repeated while that lasts.
	shedType
	// rewindType is a message of rewindstore.Store, between siblings.
	rewindType
)

func (machine *Machine) handleServerMessage(now clock.Instant, peer *backbone.Peer, message []byte) error {
	messageType, reader := message[0], binenc.NewReader(message[1:])
	switch {
	case messageType == controlType:
		err := machine.replica.HandleMessage(now, peer.ID, reader.ReadRest())
		machine.applyControl(now)
		return err
	case messageType == recordingType && peer.IsSibling:
		machine.recording.HandleSiblingMessage(now, int(peer.ID.Index), reader.ReadRest())
		return nil
	case messageType == recordingType:
		machine.recording.HandleRegionMessage(reader.ReadRest())
		return nil
	case messageType == assignmentType && peer.IsSibling:
		return machine.assignments.HandleAnnouncement(now, int(peer.ID.Index), reader.ReadRest())
	case messageType == transferType && peer.IsSibling:
		return machine.config.Pool.HandleTransfer(now, int(peer.ID.Index), reader.ReadRest())
	case messageType == rewindType && peer.IsSibling && machine.rewind.store != nil:
		return machine.rewind.store.HandleMessage(now, peer.ID.Index, reader.ReadRest())
	case messageType == guestType:
		return machine.handleGuestMessage(now, peer, &reader)
	case messageType == presenceType:
		return machine.handlePresence(now, peer, message)
	case messageType == shedType:
		return machine.handleShedNotice(now, peer, message)
	case messageType == keyFrameRequestType:
		stream, err := media.ReadStreamID(&reader)
		if err == nil {
			machine.handleKeyFrameRequest(now, peer, stream)
		}
		return err
	case messageType == endedEpochType:
		stream, err := media.ReadStreamID(&reader)
		if err == nil {
			machine.HandleEndedEpoch(now, stream)
		}
		return err
	default:
		return fmt.Errorf("message type from region %d is %d, expected at most %d and none that only siblings exchange", peer.ID.Region, messageType, endedEpochType)
	}
}

func (machine *Machine) sendRecordingMessage(_ clock.Instant, index int, message []byte) {
	for _, sibling := range machine.links.GetSiblings() {
		if int(sibling.ID.Index) == index {
			machine.links.SendMessage(sibling, machine.buildMessage(recordingType, message))
		}
	}
}

func (machine *Machine) broadcastRecordingMessage(now clock.Instant, message []byte) {
	machine.sendToOtherRegions(now, machine.buildMessage(recordingType, message))
}

// broadcastPresence sends one presence message to each other region and to the siblings.
func (machine *Machine) broadcastPresence(now clock.Instant, source *backbone.Source, kinds speakerwire.KindSet, presentation speakerwire.Presentation) {
	machine.notePresence(now, source, kinds, presentation)
	machine.buffer = media.AppendStreamID(append(machine.buffer[:0], presenceType), source.Caches[media.Audio].GetStream())
	machine.buffer = append(machine.buffer, source.Region, byte(kinds), byte(source.Warnings))
	if presentation.Number != 0 {
		machine.buffer = speakerwire.AppendPresentation(machine.buffer, presentation)
	}
	machine.links.BroadcastMessage(machine.links.GetSiblings(), machine.buffer)
	machine.sendToOtherRegions(now, machine.buffer)
}

func (machine *Machine) sendToOtherRegions(now clock.Instant, message []byte) {
	for region := range machine.config.Deployment.Regions {
		if region != int(machine.config.ID.Region) {
			machine.sendToRegion(now, uint8(region), message)
		}
	}
}

func (machine *Machine) notePresence(now clock.Instant, source *backbone.Source, kinds speakerwire.KindSet, presentation speakerwire.Presentation) {
	machine.layout.NotePresence(now, source.Speaker, source.Epoch, kinds.HasKind)
	machine.layout.NotePresentation(now, source.Speaker, presentation.Number, presentation.Age)
	if kinds == speakerwire.NoSource {
		machine.layout.NoteNoSource(now, source.Speaker)
	}
}

func (machine *Machine) sendToRegion(now clock.Instant, region uint8, message []byte) {
	machine.links.SendToRegion(now, region, machine.env.Random.Uint32(), message)
}

func (machine *Machine) handlePresence(now clock.Instant, peer *backbone.Peer, message []byte) error {
	reader := binenc.NewReader(message[1:])
	stream, err := media.ReadStreamID(&reader)
	if err != nil {
		return err
	}
	region, kinds, warnings := reader.ReadUint8(), speakerwire.KindSet(reader.ReadUint8()), media.Warnings(reader.ReadUint8())
	var presentation speakerwire.Presentation
	if reader.GetRemainingBytes() > 0 {
		presentation = speakerwire.ReadPresentation(&reader)
	}
	if regionCount := len(machine.config.Deployment.Regions); reader.GetError() != nil || int(region) >= regionCount {
		return fmt.Errorf("presence has %d bytes and region %d, expected a region below %d", len(message), region, regionCount)
	}
	if !peer.IsSibling {
		machine.links.BroadcastMessage(machine.links.GetSiblings(), message)
	}
	if source := machine.relay.NoteEpoch(now, stream.Speaker, stream.Epoch, region); source != nil {
		source.Warnings, source.WarningTime = warnings, now
		source.NoteRegion(now, region)
		machine.notePresence(now, source, kinds, presentation)
	}
	return nil
}
