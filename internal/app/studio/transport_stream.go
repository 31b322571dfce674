package studio

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/asticode/go-astits"
)

// The layouts are those of ITU-T H.222.0, section 2.4.3.
const (
	transportPacketBytes = astits.MpegTsPacketSize
	syncByte             = 0x47
	errorFlag            = 0x80
	timestampBitCount    = 33
	// wrapPeriod is the duration after which the timestamps repeat.
	wrapPeriod = time.Duration(1 << timestampBitCount * 100_000 / 9)
	// pesFixedBytes precede the data that PES_packet_length counts, and pesHeaderBytes the optional fields.
	pesFixedBytes, pesHeaderBytes = 6, 9
	timestampBytes                = 5
	// maxBytesWithoutTrack exceeds the distance of two program tables.
	maxBytesWithoutTrack = 1 << 20
	// maxPayloadBytes is the size of the largest RTMP message, which also limits a PES packet.
	maxPayloadBytes = 1 << 24
)

// lossMarker is a null packet with the transport error indicator, by which a transport reports that it has lost packets of any stream.
var lossMarker = [transportPacketBytes]byte{syncByte, errorFlag | 0x1f, 0xff, 0x10}

// continuationHeader starts a PES packet without a length and timestamps.
var continuationHeader = [pesHeaderBytes]byte{0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0}

var errNoTrack = errors.New("it is not MPEG-TS with video or audio: set the format to MPEG-TS with H.264 and AAC (ffmpeg: -f mpegts)")

// pesPacket is a packet of an elementary stream. Its timestamps have timestampBitCount bits.
type pesPacket struct {
	stream                           *astits.PMTElementaryStream
	presentationTicks, decodingTicks int64
	hasTimestamps                    bool
	payload                          []byte
	// followsLoss is true if data of the stream is missing before it.
	followsLoss bool
	// isAdded is true if the first table did not have the stream.
	isAdded bool
	// age is the time since its last part was read.
	age time.Duration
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
	// data is empty between two PES packets. Its last part was read at readTime.
	data     []byte
	readTime time.Time
	// overtakeTime is when a packet of another stream first followed that part, or zero.
	overtakeTime time.Time
	// counter is the continuity counter of the last transport packet, unless readTime is zero.
	counter              byte
	followsLoss, isAdded bool
}

// readTransportStream passes the packets of the streams that selectStreams returns to handlePacket, until input ends or that fails.
// selectStreams gets the streams of each table of the first program. It returns nil for an error of input.
func readTransportStream(ctx context.Context, input io.Reader, selectStreams func(streams []*astits.PMTElementaryStream) []*astits.PMTElementaryStream, handlePacket func(packet pesPacket) error) error {
	assembler := &pesAssembler{input: bufio.NewReader(input), handlePacket: handlePacket, buffers: map[uint16]*pesBuffer{}}
	demuxer := astits.NewDemuxer(ctx, assembler, astits.DemuxerOptPacketSize(transportPacketBytes))
	var programNumber uint16
	for assembler.err == nil && ctx.Err() == nil {
		switch data, err := demuxer.NextData(); {
		case err != nil: // A damaged table is repeated.
		case data.PAT != nil && !slices.ContainsFunc(data.PAT.Programs, func(program *astits.PATProgram) bool { return program.ProgramNumber == programNumber }):
			programNumber = 0
		case data.PMT != nil && (programNumber == 0 || data.PMT.ProgramNumber == programNumber):
			if streams := selectStreams(data.PMT.ElementaryStreams); len(streams) > 0 {
				programNumber, assembler.err = data.PMT.ProgramNumber, cmp.Or(assembler.err, assembler.setStreams(streams))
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

// setStreams keeps the buffer of each stream whose PID and type are unchanged, and ends the others.
func (assembler *pesAssembler) setStreams(streams []*astits.PMTElementaryStream) (err error) {
	isAdded := len(assembler.buffers) > 0
	for pid, buffer := range assembler.buffers {
		if !slices.ContainsFunc(streams, func(stream *astits.PMTElementaryStream) bool {
			return stream.ElementaryPID == pid && stream.StreamType == buffer.stream.StreamType
		}) {
			err = cmp.Or(err, assembler.flushBuffer(buffer))
			delete(assembler.buffers, pid)
		}
	}
	for _, stream := range streams {
		if assembler.buffers[stream.ElementaryPID] == nil {
			assembler.buffers[stream.ElementaryPID] = &pesBuffer{stream: stream, followsLoss: true, isAdded: isAdded}
		}
	}
	return err
}

// handleLoss ends the PES packet of buffer, whose remainder is then skipped.
func (assembler *pesAssembler) handleLoss(buffer *pesBuffer) error {
	err := assembler.flushBuffer(buffer)
	buffer.followsLoss = true
	return err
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
		if packet[1]&errorFlag != 0 {
			for _, buffer := range assembler.buffers {
				assembler.err = cmp.Or(assembler.err, assembler.handleLoss(buffer))
			}
			continue
		}
		buffer := assembler.buffers[binary.BigEndian.Uint16(packet[1:])&0x1fff]
		if buffer == nil {
			return copy(output, packet), nil
		}
		assembler.err = cmp.Or(assembler.flushOvertakenBuffers(buffer), assembler.addTransportPacket(buffer, packet))
	}
	return 0, io.EOF
}

// flushOvertakenBuffers runs at each packet of current. A PES packet without a length that fills its last transport packet has
// no padding either, so it ends once only other streams have continued for terminatorTimeout.
func (assembler *pesAssembler) flushOvertakenBuffers(current *pesBuffer) (err error) {
	for _, buffer := range assembler.buffers {
		switch {
		case buffer == current || !buffer.hasUnboundedPayload():
			buffer.overtakeTime = time.Time{}
		case buffer.overtakeTime.IsZero():
			buffer.overtakeTime = time.Now()
		case time.Since(buffer.overtakeTime) >= terminatorTimeout:
			err = cmp.Or(err, assembler.flushUnboundedBuffer(buffer))
		}
	}
	return err
}

// hasUnboundedPayload reports whether data has some payload of a PES packet without a length.
func (buffer *pesBuffer) hasUnboundedPayload() bool {
	data := buffer.data
	return len(data) > pesHeaderBytes && binary.BigEndian.Uint16(data[4:]) == 0 && len(data) > pesHeaderBytes+int(data[8])
}

// flushUnboundedBuffer is flushBuffer for a PES packet that any further part continues.
func (assembler *pesAssembler) flushUnboundedBuffer(buffer *pesBuffer) error {
	err := assembler.flushBuffer(buffer)
	buffer.data = slices.Clone(continuationHeader[:])
	return err
}

func (assembler *pesAssembler) addTransportPacket(buffer *pesBuffer, packet []byte) error {
	isStart, hasAdaptationField, hasPayload := packet[1]&0x40 != 0, packet[3]&0x20 != 0, packet[3]&0x10 != 0
	payload, counter, isPadded := packet[4:], packet[3]&0x0f, false
	if hasAdaptationField {
		isPadded = hasStuffing(payload)
		payload = payload[min(1+int(payload[0]), len(payload)):]
	}
	if !hasPayload {
		return nil
	}
	if !buffer.readTime.IsZero() && (counter-buffer.counter)&0x0f > 1 {
		if err := assembler.handleLoss(buffer); err != nil {
			return err
		}
	}
	if buffer.counter = counter; !isStart && len(buffer.data) == 0 {
		return nil
	}
	if isStart {
		if err := assembler.flushBuffer(buffer); err != nil {
			return err
		}
	}
	if buffer.data, buffer.readTime = append(buffer.data, payload...), time.Now(); len(buffer.data) > maxPayloadBytes {
		return fmt.Errorf("a frame has over %d bytes: reduce the bit rate", maxPayloadBytes)
	}
	if len(buffer.data) <= pesHeaderBytes {
		return nil
	}
	switch length := int(binary.BigEndian.Uint16(buffer.data[4:])); {
	case length != 0 && len(buffer.data) >= pesFixedBytes+length:
		buffer.data = buffer.data[:pesFixedBytes+length]
		return assembler.flushBuffer(buffer)
	case isPadded && buffer.hasUnboundedPayload():
		// Muxers pad the last part of a PES packet, which would otherwise wait for the next one.
		return assembler.flushUnboundedBuffer(buffer)
	}
	return nil
}

// hasStuffing reports whether an adaptation field is longer than its content, which can be its flags and a clock reference.
func hasStuffing(field []byte) bool {
	const clockFlag, otherFieldFlags, clockBytes = 0x10, 0x0f, 6
	switch length, flags := int(field[0]), field[1]; {
	case length == 0:
		return true
	case flags&otherFieldFlags != 0:
		return false
	case flags&clockFlag != 0:
		return length > 1+clockBytes
	default:
		return length > 1 || flags == 0
	}
}

// flushBuffer skips a packet whose header is damaged.
func (assembler *pesAssembler) flushBuffer(buffer *pesBuffer) error {
	data := buffer.data
	buffer.data = nil
	if len(data) <= pesHeaderBytes || !bytes.HasPrefix(data, []byte{0, 0, 1}) || len(data) <= pesHeaderBytes+int(data[8]) {
		return nil
	}
	fields, hasPresentationTime, hasDecodingTime := data[pesHeaderBytes:][:data[8]], data[7]&0x80 != 0, data[7]&0x40 != 0
	packet := pesPacket{stream: buffer.stream, isAdded: buffer.isAdded, payload: data[pesHeaderBytes+len(fields):], hasTimestamps: hasPresentationTime && len(fields) >= timestampBytes}
	packet.age, packet.followsLoss, buffer.followsLoss = time.Since(buffer.readTime), buffer.followsLoss, false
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
