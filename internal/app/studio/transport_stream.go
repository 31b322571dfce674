package studio

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/asticode/go-astits"
)

// The layouts are those of ITU-T H.222.0, section 2.4.3.
const (
	transportPacketBytes = astits.MpegTsPacketSize
	syncByte             = 0x47
	timestampBitCount    = 33
	// pesFixedBytes precede the data that PES_packet_length counts, and pesHeaderBytes the optional fields.
	pesFixedBytes, pesHeaderBytes = 6, 9
	timestampBytes                = 5
	// maxBytesWithoutTrack exceeds the distance of two program tables.
	maxBytesWithoutTrack = 1 << 20
	// maxPayloadBytes is the size of the largest RTMP message, which also limits a PES packet.
	maxPayloadBytes = 1 << 24
)

var errNoTrack = errors.New("it is not MPEG-TS with video or audio: set the format to MPEG-TS with H.264 and AAC (ffmpeg: -f mpegts)")

// pesPacket is a packet of an elementary stream. Its timestamps have timestampBitCount bits.
type pesPacket struct {
	stream                           *astits.PMTElementaryStream
	presentationTicks, decodingTicks int64
	hasTimestamps                    bool
	payload                          []byte
}

// convertToDuration and convertToTicks convert between a duration and the 90 kHz clock.
func convertToDuration(tickCount int64) time.Duration { return time.Duration(tickCount * 100_000 / 9) }
func convertToTicks(duration time.Duration) int64     { return (int64(duration)*9 + 50_000) / 100_000 }

// unwrapTicks returns the tick count nearest to referenceTicks whose low timestampBitCount bits are those of tickCount.
func unwrapTicks(tickCount, referenceTicks int64) int64 {
	const unusedBitCount = 64 - timestampBitCount
	return referenceTicks + (tickCount-referenceTicks)<<unusedBitCount>>unusedBitCount
}

// pesAssembler joins the transport packets of the selected streams, and is an io.Reader of all others. The library's demuxer,
// which parses the tables among those, discards a PES packet without a length if the next one fits one transport packet.
type pesAssembler struct {
	input        *bufio.Reader
	handlePacket func(packet pesPacket) error
	buffers      map[uint16]*pesBuffer
	// skippedBytes counts the input before the first selected stream.
	skippedBytes int
	// err has ended the input.
	err error
}

type pesBuffer struct {
	stream *astits.PMTElementaryStream
	// data is empty between two PES packets.
	data []byte
}

// readTransportStream passes the packets of the streams that isSelected accepts to handlePacket, until input ends or that fails.
// It returns nil for an error of input.
func readTransportStream(ctx context.Context, input io.Reader, isSelected func(stream *astits.PMTElementaryStream) bool, handlePacket func(packet pesPacket) error) error {
	assembler := &pesAssembler{input: bufio.NewReader(input), handlePacket: handlePacket, buffers: map[uint16]*pesBuffer{}}
	demuxer := astits.NewDemuxer(ctx, assembler, astits.DemuxerOptPacketSize(transportPacketBytes))
	for assembler.err == nil && ctx.Err() == nil {
		data, err := demuxer.NextData()
		if err != nil || data.PMT == nil {
			continue // A damaged table is repeated.
		}
		for _, stream := range data.PMT.ElementaryStreams {
			if assembler.buffers[stream.ElementaryPID] == nil && isSelected(stream) {
				assembler.buffers[stream.ElementaryPID] = &pesBuffer{stream: stream}
			}
		}
	}
	if !errors.Is(assembler.err, io.EOF) {
		return assembler.err
	}
	if len(assembler.buffers) == 0 && assembler.skippedBytes > 0 {
		return errNoTrack
	}
	for _, buffer := range assembler.buffers {
		if err := assembler.flushBuffer(buffer); err != nil {
			return err
		}
	}
	return nil
}

// Read returns one transport packet. output has at least transportPacketBytes.
func (assembler *pesAssembler) Read(output []byte) (int, error) {
	for assembler.err == nil {
		packet, err := assembler.input.Peek(transportPacketBytes)
		if err != nil {
			assembler.err = io.EOF
			break
		}
		sizeBytes := transportPacketBytes
		if packet[0] != syncByte {
			sizeBytes = 1
		}
		_, _ = assembler.input.Discard(sizeBytes) // The bytes are buffered, and stay valid until the next Peek.
		if len(assembler.buffers) == 0 {
			if assembler.skippedBytes += sizeBytes; assembler.skippedBytes > maxBytesWithoutTrack {
				assembler.err = errNoTrack
			}
		}
		if sizeBytes == 1 {
			continue
		}
		buffer := assembler.buffers[binary.BigEndian.Uint16(packet[1:])&0x1fff]
		if buffer == nil {
			return copy(output, packet), nil
		}
		assembler.err = assembler.addTransportPacket(buffer, packet)
	}
	return 0, io.EOF
}

func (assembler *pesAssembler) addTransportPacket(buffer *pesBuffer, packet []byte) error {
	isStart, hasAdaptationField, hasPayload := packet[1]&0x40 != 0, packet[3]&0x20 != 0, packet[3]&0x10 != 0
	payload := packet[4:]
	if hasAdaptationField {
		payload = payload[min(1+int(payload[0]), len(payload)):]
	}
	if !hasPayload || (!isStart && len(buffer.data) == 0) {
		return nil
	}
	if isStart {
		if err := assembler.flushBuffer(buffer); err != nil {
			return err
		}
	}
	if buffer.data = append(buffer.data, payload...); len(buffer.data) > maxPayloadBytes {
		return fmt.Errorf("a frame has over %d bytes: reduce the bit rate", maxPayloadBytes)
	}
	if len(buffer.data) >= pesFixedBytes {
		if length := int(binary.BigEndian.Uint16(buffer.data[4:])); length != 0 && len(buffer.data) >= pesFixedBytes+length {
			buffer.data = buffer.data[:pesFixedBytes+length]
			return assembler.flushBuffer(buffer)
		}
	}
	return nil
}

// flushBuffer skips a packet whose header is damaged.
func (assembler *pesAssembler) flushBuffer(buffer *pesBuffer) error {
	data := buffer.data
	buffer.data = nil
	if len(data) <= pesHeaderBytes || !bytes.HasPrefix(data, []byte{0, 0, 1}) || len(data) <= pesHeaderBytes+int(data[8]) {
		return nil
	}
	fields, hasPresentationTime, hasDecodingTime := data[pesHeaderBytes:][:data[8]], data[7]&0x80 != 0, data[7]&0x40 != 0
	packet := pesPacket{stream: buffer.stream, payload: data[pesHeaderBytes+len(fields):], hasTimestamps: hasPresentationTime && len(fields) >= timestampBytes}
	if packet.hasTimestamps {
		packet.presentationTicks = parseTimestamp(fields)
		packet.decodingTicks = packet.presentationTicks
	}
	if hasDecodingTime && len(fields) >= 2*timestampBytes {
		packet.decodingTicks = parseTimestamp(fields[timestampBytes:])
	}
	return assembler.handlePacket(packet)
}

func parseTimestamp(field []byte) int64 {
	return int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
}
