package attendee

import (
	"errors"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/attendee/rewind"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

// eventHandler routes the events of the session table and of the mesh.
type eventHandler struct{ *Attendee }

func (handler eventHandler) AcceptSession(_ clock.Instant, _ node.Endpoint, remoteKey [32]byte, credential []byte) (any, error) {
	if string(credential) == rewindCredential {
		return handler.acceptRewindLink(remoteKey)
	}
	return handler.mesh.AcceptConsumer(remoteKey)
}

func (handler eventHandler) HandleEstablished(_ clock.Instant, established *session.Session) {
	handler.routeEstablished(established.Owner, established)
}

func (attendee *Attendee) routeEstablished(linkOwner any, established peerlink.Session) {
	switch owner := linkOwner.(type) {
	case *mesh.Supplier:
		attendee.mesh.HandleSupplierEstablished(owner)
	case *mesh.Consumer:
		attendee.mesh.HandleConsumerEstablished(owner, established)
	case *rewind.Link:
		attendee.rewind.HandleEstablished(owner, established)
	case *serverLink:
		attendee.handleServerEstablished(owner)
	}
}

func (handler eventHandler) HandleMessage(_ clock.Instant, source *session.Session, counter uint32, plaintext []byte) {
	handler.routePacket(source.Owner, counter, plaintext)
}

func (attendee *Attendee) routePacket(linkOwner any, counter uint32, plaintext []byte) {
	switch owner := linkOwner.(type) {
	case *mesh.Supplier:
		if attendee.outage.isActive() {
			attendee.findServerSign(plaintext)
		}
		attendee.mesh.HandleSupplierPacket(owner, counter, plaintext)
	case *mesh.Consumer:
		attendee.mesh.HandleConsumerPacket(owner, counter, plaintext)
	case *rewind.Link:
		attendee.rewind.HandlePacket(owner, plaintext)
	case *serverLink:
		if attendee.rewind != nil && owner == attendee.connection.primary {
			attendee.rewind.NoteServerPacket(owner.establishTime, plaintext)
		}
		if owner.lastStatus != 0 {
			attendee.connection.lastTimelineContact = attendee.now
		}
		attendee.measureServerPath(owner, counter, plaintext)
		attendee.mesh.HandleSupplierPacket(owner.supplier, counter, plaintext)
	}
}

func (handler eventHandler) HandleClosed(_ clock.Instant, closed *session.Session, err error) {
	handler.routeClosed(closed.Owner, err)
}

func (attendee *Attendee) routeClosed(linkOwner any, err error) {
	switch owner := linkOwner.(type) {
	case *mesh.Supplier:
		attendee.mesh.HandleSupplierClosed(owner)
	case *mesh.Consumer:
		attendee.mesh.HandleConsumerClosed(owner)
	case *rewind.Link:
		attendee.rewind.HandleClosed(owner)
	case *serverLink:
		if refused, isRefused := errors.AsType[*session.RefusedError](err); isRefused {
			attendee.handleServerRefusal(owner, refused.Reason)
		} else {
			attendee.dropFailedServer(owner)
		}
	}
}

func (handler eventHandler) NoteAudio(stream media.StreamID, counter uint32, entry *store.Entry) {
	handler.lastAudioTime = handler.now
	handler.playout.NoteAudio(handler.now, stream, counter, entry)
}

func (handler eventHandler) NoteOverdueVideo() { handler.hasOverdueVideo = true }

func (handler eventHandler) ReportFault(fault wire.Fault) {
	handler.sendToPrimary(fault)
}

func (handler eventHandler) IsChangingPicture() bool { return handler.playout.IsChangingPicture() }

func (handler eventHandler) HandleControl(from *mesh.Supplier, messageType wire.Type, body []byte) error {
	if messageType == wire.TimelineType {
		return wire.Dispatch(body, wire.ParseTimeline, func(timeline wire.Timeline) { handler.handleTimeline(from, timeline) })
	}
	link := from.Link.Session.(*serverSession).Owner.(*serverLink)
	if link.supplier == nil {
		return nil // An earlier message of the packet has closed the link.
	}
	switch messageType {
	case wire.StatusType:
		return wire.Dispatch(body, wire.ParseStatus, func(status wire.Status) { handler.handleStatus(link, status) })
	case wire.AssignmentType:
		return wire.Dispatch(body, wire.ParseAssignment, func(assignment wire.Assignment) {
			if link == handler.connection.primary && !handler.isReturningHome() {
				handler.connection.cells.applyCorrection(handler.now, assignment)
			}
		})
	case wire.HealthType:
		return wire.Dispatch(body, wire.ParseHealth, func(health wire.Health) { link.health = health })
	case wire.UninformedServersType:
		return wire.Dispatch(body, wire.ParseUninformedServers, func(servers wire.UninformedServers) { handler.handleUninformedServers(link, servers) })
	case wire.DirectiveType:
		return wire.Dispatch(body, wire.ParseDirective, func(directive wire.Directive) { handler.handleDirective(link, &directive) })
	case wire.TrainResultType:
		return wire.Dispatch(body, wire.ParseTrainResult, handler.mesh.HandleTrainResult)
	case wire.ConsumerListType:
		handler.sendToPrimary(wire.ConsumerList{Peers: handler.mesh.ListConsumers()})
		return nil
	case wire.SignalType:
		return wire.Dispatch(body, wire.ParseSignal, handler.handleSignal)
	case wire.RewindType:
		if handler.rewind == nil || link != handler.connection.primary {
			return nil
		}
		return handler.rewind.HandleServerMessage(body)
	case wire.ViewType:
		return handler.handleView(body)
	default:
		return wire.ErrUnexpectedType
	}
}
