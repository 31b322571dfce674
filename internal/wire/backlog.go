package wire

import (
	"encoding/binary"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/media"
)

// DelayNotice tells a consumer that a chunk will leave its supplier's upload queue too late.
type DelayNotice struct {
	Key media.ChunkKey
}

// AppendTo implements Message.
func (message DelayNotice) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(binary.BigEndian.AppendUint32(buffer, uint32(message.Key)), start, DelayNoticeType)
}

// ParseDelayNotice decodes the body of a DelayNotice.
func ParseDelayNotice(body []byte) (DelayNotice, error) {
	reader := binenc.NewReader(body)
	message := DelayNotice{Key: media.ChunkKey(reader.ReadUint32())}
	return message, checkReader("delay notice", &reader)
}

// Cancel removes a chunk that the consumer has received elsewhere from its supplier's upload queue.
type Cancel struct {
	Key media.ChunkKey
}

// AppendTo implements Message.
func (message Cancel) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(binary.BigEndian.AppendUint32(buffer, uint32(message.Key)), start, CancelType)
}

// ParseCancel decodes the body of a Cancel.
func ParseCancel(body []byte) (Cancel, error) {
	reader := binenc.NewReader(body)
	message := Cancel{Key: media.ChunkKey(reader.ReadUint32())}
	return message, checkReader("cancel", &reader)
}
