package native

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/driver/streamwire"
)

// The fields of a WebSocket frame's header (RFC 6455, section 5.2).
const (
	finalBit, reservedBits, controlBit, opcodeBits = 0x80, 0x70, 0x08, 0x0f
	maskBit, hasTwoLengthBytes, maskBytes          = 0x80, 126, 4

	continuationOpcode, textOpcode, binaryOpcode, closeOpcode, pingOpcode, pongOpcode = 0, 1, 2, 8, 9, 10
)

var (
	errInvalidFrame   = errors.New("the WebSocket frame violates RFC 6455")
	errMessageTooLong = errors.New("the WebSocket message exceeds streamwire.MaxMessageBytes")
)

// frameDecoder turns the bytes that a WebSocket client sends into messages. The library's reader blocks, and so needs a goroutine
// for each connection.
type frameDecoder struct {
	// replies receives each pong and close frame in one write.
	replies io.Writer
	// incomplete is the start of a frame, and fragments the start of a message if isFragmented.
	incomplete, fragments []byte
	isFragmented          bool
}

// decodeBytes passes each message that data completes to handleMessage, and overwrites data. It returns io.EOF after a close frame.
// For any other error it sends a close frame with the status code (RFC 6455, section 7.1.7).
func (decoder *frameDecoder) decodeBytes(data []byte, handleMessage func(message []byte) error) error {
	err := decoder.decodeFrames(data, handleMessage)
	status := websocket.StatusInvalidFramePayloadData
	switch {
	case err == nil || errors.Is(err, io.EOF):
		return err
	case errors.Is(err, errInvalidFrame):
		status = websocket.StatusProtocolError
	case errors.Is(err, errMessageTooLong):
		status = websocket.StatusMessageTooBig
	}
	_ = decoder.sendReply(closeOpcode, binary.BigEndian.AppendUint16(nil, uint16(status))) // The connection ends either way.
	return err
}

func (decoder *frameDecoder) decodeFrames(data []byte, handleMessage func(message []byte) error) error {
	if decoder.incomplete != nil {
		data = append(decoder.incomplete, data...)
	}
	isBuffered := decoder.incomplete != nil
	for decoder.incomplete = nil; len(data) > 0; isBuffered = false {
		payload, frameBytes, err := unmaskFrame(data)
		if err != nil {
			return err
		}
		if frameBytes == 0 {
			if decoder.incomplete = data; !isBuffered {
				decoder.incomplete = append([]byte(nil), data...)
			}
			return nil
		}
		if err := decoder.handleFrame(data[0], payload, handleMessage); err != nil {
			return err
		}
		data = data[frameBytes:]
	}
	return nil
}

// unmaskFrame returns the payload of the first frame in data. frameBytes is 0, and data unchanged, if that frame is incomplete.
func unmaskFrame(data []byte) (payload []byte, frameBytes int, err error) {
	if len(data) < 2+maskBytes {
		return nil, 0, nil
	}
	length, maskOffset := int(data[1]&^maskBit), 2
	isInvalidControl := data[0]&controlBit != 0 && (data[0]&finalBit == 0 || length >= hasTwoLengthBytes)
	switch {
	case isInvalidControl || data[0]&reservedBits != 0 || data[1]&maskBit == 0:
		return nil, 0, errInvalidFrame
	case length > hasTwoLengthBytes:
		return nil, 0, errMessageTooLong
	case length == hasTwoLengthBytes:
		length, maskOffset = int(binary.BigEndian.Uint16(data[2:])), 4
	}
	if length > streamwire.MaxMessageBytes {
		return nil, 0, errMessageTooLong
	}
	if frameBytes = maskOffset + maskBytes + length; frameBytes > len(data) {
		return nil, 0, nil
	}
	mask, payload := [maskBytes]byte(data[maskOffset:]), data[maskOffset+maskBytes:frameBytes]
	for index := range payload {
		payload[index] ^= mask[index%maskBytes]
	}
	return payload, frameBytes, nil
}

func (decoder *frameDecoder) handleFrame(firstByte byte, payload []byte, handleMessage func(message []byte) error) error {
	switch opcode := firstByte & opcodeBits; opcode {
	case continuationOpcode, textOpcode, binaryOpcode:
		if decoder.isFragmented != (opcode == continuationOpcode) {
			return errInvalidFrame
		}
		if len(decoder.fragments)+len(payload) > streamwire.MaxMessageBytes {
			return errMessageTooLong
		}
		if decoder.isFragmented = firstByte&finalBit == 0; decoder.isFragmented {
			decoder.fragments = append(decoder.fragments, payload...)
			return nil
		}
		if decoder.fragments != nil {
			payload, decoder.fragments = append(decoder.fragments, payload...), nil
		}
		return handleMessage(payload)
	case pingOpcode:
		return decoder.sendReply(pongOpcode, payload)
	case pongOpcode:
		return nil
	case closeOpcode:
		const statusBytes = 2
		_ = decoder.sendReply(closeOpcode, payload[:min(len(payload), statusBytes)]) // The connection ends either way.
		return io.EOF
	default:
		return errInvalidFrame
	}
}

func (decoder *frameDecoder) sendReply(opcode byte, payload []byte) error {
	_, err := decoder.replies.Write(append([]byte{finalBit | opcode, byte(len(payload))}, payload...))
	return err
}
