package studio

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// The layouts are those of Adobe's RTMP Specification 1.0, sections 5.2 to 5.4 and 7.1.
const (
	// clientHandshakeBytes is the size of C0, C1 and C2.
	clientHandshakeBytes = 1 + 2*1536
	defaultChunkBytes    = 128
	// extendedTimestampMarker in a timestamp field means that 4 bytes follow the header.
	extendedTimestampMarker = 0xffffff
	// These are message types.
	setChunkSizeType, abortType, userControlType, windowSizeType = 1, 2, 4, 5
	amf3CommandType, amf0CommandType, aggregateType              = 17, 20, 22
	// maxIncompleteBytes limits the messages whose chunks are still arriving, and maxChunkStreamCount their streams.
	maxIncompleteBytes, maxChunkStreamCount = 2 * maxPayloadBytes, 1024
)

type rtmpMessage struct {
	messageType byte
	// timestamp is in milliseconds.
	timestamp uint32
	body      []byte
}

// chunkStream is the last header of a chunk stream, and the part of its message that has arrived.
type chunkStream struct {
	rtmpMessage
	// timestampField is the last timestamp or delta, which a header without one repeats.
	timestampField       uint32
	hasExtendedTimestamp bool
	bodyBytes            int
}

// chunkReader joins RTMP chunks to messages, without parsing their bodies. The library's reader refuses valid chunk streams and
// chunk sizes, and fails at any message that it cannot parse.
type chunkReader struct {
	input           io.Reader
	chunkBytes      int
	streams         map[int]*chunkStream
	incompleteBytes int
	// receivedBytes wraps around, as in an Acknowledgement.
	receivedBytes uint32
	// err is the first error of input.
	err error
}

func newChunkReader(input io.Reader) *chunkReader {
	return &chunkReader{input: input, chunkBytes: defaultChunkBytes, streams: map[int]*chunkStream{}, receivedBytes: clientHandshakeBytes}
}

// readInteger returns 0 after an error.
func (reader *chunkReader) readInteger(sizeBytes int) uint32 {
	var field [4]byte
	if reader.err == nil {
		_, reader.err = io.ReadFull(reader.input, field[len(field)-sizeBytes:])
	}
	reader.receivedBytes += uint32(sizeBytes)
	return binary.BigEndian.Uint32(field[:])
}

// readMessage returns the next message other than Set Chunk Size and Abort, which it applies.
func (reader *chunkReader) readMessage() (rtmpMessage, error) {
	for {
		stream, err := reader.readChunk()
		if err != nil {
			return rtmpMessage{}, err
		}
		if len(stream.body) < stream.bodyBytes {
			continue
		}
		message := stream.rtmpMessage
		reader.discardBody(stream)
		if len(message.body) < 4 || (message.messageType != setChunkSizeType && message.messageType != abortType) {
			return message, nil
		}
		if value := int(binary.BigEndian.Uint32(message.body) & 0x7fffffff); message.messageType == setChunkSizeType {
			reader.chunkBytes = max(value, 1)
		} else if aborted := reader.streams[value]; aborted != nil {
			reader.discardBody(aborted)
		}
	}
}

func (reader *chunkReader) discardBody(stream *chunkStream) {
	reader.incompleteBytes -= len(stream.body)
	stream.body = nil
}

func (reader *chunkReader) readChunk() (*chunkStream, error) {
	basicHeader := reader.readInteger(1)
	headerType, streamID := basicHeader>>6, int(basicHeader&0x3f)
	switch streamID {
	case 0:
		streamID = 64 + int(reader.readInteger(1))
	case 1:
		streamID = 64 + int(reader.readInteger(1)) + 256*int(reader.readInteger(1))
	}
	stream := reader.streams[streamID]
	if stream == nil {
		stream = &chunkStream{}
		reader.streams[streamID] = stream
	}
	reader.readMessageHeader(stream, headerType)
	if reader.err != nil {
		return nil, reader.err
	}
	sizeBytes := min(stream.bodyBytes-len(stream.body), reader.chunkBytes)
	if reader.incompleteBytes += sizeBytes; reader.incompleteBytes > maxIncompleteBytes || len(reader.streams) > maxChunkStreamCount {
		return nil, fmt.Errorf("RTMP has %d bytes of incomplete messages on %d chunk streams, expected at most %d on %d",
			reader.incompleteBytes, len(reader.streams), maxIncompleteBytes, maxChunkStreamCount)
	}
	// The body grows with the data that arrives, whatever size the header has announced.
	body := bytes.NewBuffer(stream.body)
	_, reader.err = io.CopyN(body, reader.input, int64(sizeBytes))
	stream.body, reader.receivedBytes = body.Bytes(), reader.receivedBytes+uint32(sizeBytes)
	return stream, reader.err
}

func (reader *chunkReader) readMessageHeader(stream *chunkStream, headerType uint32) {
	if headerType < 3 {
		reader.discardBody(stream)
		stream.timestampField = reader.readInteger(3)
		stream.hasExtendedTimestamp = stream.timestampField == extendedTimestampMarker
	}
	if headerType < 2 {
		stream.bodyBytes, stream.messageType = int(reader.readInteger(3)), byte(reader.readInteger(1))
	}
	if headerType == 0 {
		reader.readInteger(4) // The message stream ID.
		stream.timestamp = 0
	}
	if stream.hasExtendedTimestamp {
		if extended := reader.readInteger(4); headerType < 3 {
			stream.timestampField = extended
		}
	}
	if len(stream.body) == 0 {
		stream.timestamp += stream.timestampField
	}
}

// commandStream is the library's input while it accepts a client: the handshake, and then only the commands, in default chunks.
type commandStream struct {
	messages *rtmpReader
	pending  bytes.Buffer
}

// Read implements io.Reader.
func (commands *commandStream) Read(output []byte) (int, error) {
	const commandChunkStreamID, continuationHeader = 3, 0xc3
	for commands.pending.Len() == 0 {
		message, err := commands.messages.readMessage()
		if err != nil {
			return 0, err
		}
		if message.messageType == amf3CommandType && len(message.body) > 0 {
			message.messageType, message.body = amf0CommandType, message.body[1:] // Its values are in AMF0 after a format selector.
		}
		if message.messageType == amf0CommandType {
			commands.pending.Write(append(appendInt24([]byte{commandChunkStreamID, 0, 0, 0}, int64(len(message.body))), amf0CommandType, 0, 0, 0, 0))
			commands.pending.Write(bytes.Join(slices.Collect(slices.Chunk(message.body, defaultChunkBytes)), []byte{continuationHeader}))
		}
	}
	return commands.pending.Read(output)
}
