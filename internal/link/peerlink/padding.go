package peerlink

import "example.com/meshrelay/internal/protocol/wire"

// SendPadding sends the packets of request for as long as admitPacket returns true. It returns the refusal of the
// others, whose Count may be 0.
func (sender *Sender) SendPadding(link *Link, request wire.Padding, admitPacket func() bool) (refusal wire.Padding) {
	for ; request.Count > 0 && admitPacket(); request.Count-- {
		Send(sender, link, wire.Padding{TrainID: request.TrainID})
		sender.hasFiller = true
		sender.Flush()
	}
	return request
}
