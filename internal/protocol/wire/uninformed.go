package wire

import (
	"encoding/binary"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/deployment"
)

// UninformedServers has the indices in deployment.GetAttendeeRegion of the servers that may lack an off-air command which the sender
// has. A neighbor can use one of them, so the attendee accepts no manifest that they sign. Each Status has the set, and a cell also
// sends it as a message when it grows.
type UninformedServers deployment.ServerSet

// AppendTo implements Message.
func (message UninformedServers) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(binary.AppendUvarint(buffer, uint64(message)), start, UninformedServersType)
}

// ParseUninformedServers decodes the body of an UninformedServers.
func ParseUninformedServers(body []byte) (UninformedServers, error) {
	reader := binenc.NewReader(body)
	message := UninformedServers(reader.ReadUvarint())
	return message, checkReader("uninformed servers", &reader)
}
