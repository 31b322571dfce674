package attendee

import (
	"errors"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/mesh"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/store"
	"example.com/meshrelay/internal/wire"
)

// eventHandler routes the events of the session table and of the mesh.
type eventHandler struct{ *Attendee }

func (handler eventHandler) AcceptSession(_ clock.Instant, _ node.Endpoint, remoteKey [32]byte, _ []byte) (any, error) {
	return handler.mesh.AcceptConsumer(remoteKey)
}

func (handler eventHandler) HandleEstablished(_ clock.Instant, established *session.Session) {
	switch owner := established.Owner.(type) {
	case *mesh.Supplier:
		handler.mesh.HandleSupplierEstablished(owner)
	case *mesh.Consumer:
		handler.mesh.HandleConsumerEstablished(owner, established)
	case *serverLink:
		handler.handleServerEstablished(owner)
	}
}

func (handler eventHandler) HandleMessage(_ clock.Instant, source *session.Session, counter uint32, plaintext []byte) {
	switch owner := source.Owner.(type) {
	case *mesh.Supplier:
		handler.mesh.HandleSupplierPacket(owner, counter, plaintext)
	case *mesh.Consumer:
		handler.mesh.HandleConsumerPacket(owner, counter, plaintext)
	case *serverLink:
		handler.mesh.HandleSupplierPacket(owner.supplier, counter, plaintext)
	}
}

func (handler eventHandler) HandleClosed(_ clock.Instant, closed *session.Session, err error) {
	switch owner := closed.Owner.(type) {
	case *mesh.Supplier:
		handler.mesh.HandleSupplierClosed(owner)
	case *mesh.Consumer:
		handler.mesh.HandleConsumerClosed(owner)
	case *serverLink:
		if refused, isRefused := errors.AsType[*session.RefusedError](err); isRefused {
			handler.handleServerRefusal(owner, refused.Reason)
		} else {
			handler.dropServer(owner)
		}
	}
}

func (handler eventHandler) NoteAudio(stream media.StreamID, counter uint32, entry *store.Entry) {
	handler.playout.NoteAudio(handler.now, stream, counter, entry)
}

func (handler eventHandler) NoteOverdueVideo() { handler.hasOverdueVideo = true }

func (handler eventHandler) ReportFault(fault wire.Fault) {
	handler.sendToPrimary(fault)
}

func (handler eventHandler) IsChangingPicture() bool { return handler.playout.IsChangingPicture() }

func (handler eventHandler) HandleControl(server *mesh.Supplier, messageType wire.Type, body []byte) error {
	link := server.Link.Session.Owner.(*serverLink)
	if link.supplier == nil {
		return nil // An earlier message of the packet has closed the link.
	}
	switch messageType {
	case wire.StatusType:
		return wire.Dispatch(body, wire.ParseStatus, func(status wire.Status) { handler.handleStatus(link, status) })
	case wire.DirectiveType:
		return wire.Dispatch(body, wire.ParseDirective, func(directive wire.Directive) { handler.handleDirective(link, &directive) })
	case wire.TrainResultType:
		return wire.Dispatch(body, wire.ParseTrainResult, handler.mesh.HandleTrainResult)
	case wire.ViewType:
		return handler.handleView(body)
	default:
		return wire.ErrUnexpectedType
	}
}
