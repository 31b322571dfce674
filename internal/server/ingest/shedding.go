package ingest

import (
	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/backbone"
	"example.com/meshrelay/internal/server/layout"
)

// shedNoticeInterval tolerates the loss of four notices in a row, since they cross congested links.
const shedNoticeInterval = layout.ShedTimeout / 6

// announceShedding tells each region which layers of source it lacks, because the speaker or the link to that region sheds them.
// This server is the speaker's forwarder.
func (machine *Machine) announceShedding(now clock.Instant, speaker *connection, source *backbone.Source) {
	if now < speaker.nextShedNoticeTime {
		return
	}
	speaker.nextShedNoticeTime = now.Add(shedNoticeInterval)
	announceLayer := func(kind media.Kind, isShedBySpeaker bool) {
		if !speaker.ping.Kinds.HasKind(kind) {
			return
		}
		stream := source.Caches[kind].GetStream()
		machine.buffer = media.AppendStreamID(append(machine.buffer[:0], shedType), stream)
		if isShedBySpeaker {
			machine.layout.NoteShedding(now, stream)
			machine.links.BroadcastMessage(machine.links.GetSiblings(), machine.buffer)
		}
		for index := range machine.config.Deployment.Regions {
			if region := uint8(index); region != machine.config.ID.Region && (isShedBySpeaker || machine.links.IsSheddingMainVideo(now, region)) {
				machine.sendToRegion(now, region, machine.buffer)
			}
		}
	}
	announceLayer(media.MainVideo, speaker.ping.ShedsMain)
	announceLayer(media.MiddleVideo, speaker.ping.ShedsMiddle)
}

func (machine *Machine) handleShedNotice(now clock.Instant, peer *backbone.Peer, message []byte) error {
	reader := binenc.NewReader(message[1:])
	stream, err := media.ReadStreamID(&reader)
	if err != nil {
		return err
	}
	if !peer.IsSibling {
		machine.links.BroadcastMessage(machine.links.GetSiblings(), message)
	}
	machine.layout.NoteShedding(now, stream)
	return nil
}
