package peerlink

import "example.com/meshrelay/internal/protocol/wire"

// SendBulk is Send for a message with media that must not delay the link's other packets.
func SendBulk[M wire.Message](sender *Sender, link *Link, message M) {
	Send(sender, link, message)
	sender.hasBulk = true
}
