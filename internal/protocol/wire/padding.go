package wire

import "example.com/meshrelay/internal/base/binenc"

// PaddingFillerBytes is the length of a Padding's filler. It fits the packet of a data channel.
const PaddingFillerBytes = 1030

// Padding tests the rate of a receiver's downlink. From the receiver, it requests Count packets at once. From the supplier,
// it is one of those packets, with filler, if Count is 0, and otherwise refuses Count of them.
type Padding struct {
	TrainID, Count uint8
}

// AppendTo implements Message.
func (message Padding) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	if buffer = append(buffer, message.TrainID, message.Count); message.Count == 0 {
		buffer = append(buffer, make([]byte, PaddingFillerBytes)...)
	}
	return finishMessage(buffer, start, PaddingType)
}

// ParsePadding decodes the body of a Padding.
func ParsePadding(body []byte) (Padding, error) {
	reader := binenc.NewReader(body)
	message := Padding{TrainID: reader.ReadUint8(), Count: reader.ReadUint8()}
	if message.Count == 0 {
		reader.ReadBytes(PaddingFillerBytes)
	}
	return message, checkReader("padding", &reader)
}
