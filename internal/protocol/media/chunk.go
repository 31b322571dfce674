package media

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
)

const (
	// MaxPayloadBytes leaves room in a datagram for the chunk header, and for the session, message and
	// parity headers of every link that a chunk crosses.
	MaxPayloadBytes = 1130
	// MaxBodyBytes is the largest encoded chunk: MaxPayloadBytes and the largest header.
	MaxBodyBytes = MaxPayloadBytes + 12
	// MaxAudioPayloadBytes bounds an audio frame, which travels inside one manifest.
	MaxAudioPayloadBytes = 960
	// MaxFrameChunkCount bounds a video frame at about 2.3 MB.
	MaxFrameChunkCount = 2048
	// MaxTimingBytes is the most that Header.SourceSpan, Header.LiveDelay and the flags in the count take from a chunk's payload.
	MaxTimingBytes = 7
	// minSourceSpan is the least time from a frame's capture to its arrival. A lower Header.SourceSpan is not encoded.
	minSourceSpan = 5 * time.Millisecond
	// MaxErrorBound is the most on-air media beside a command that an export omits without a report.
	MaxErrorBound = 250 * time.Millisecond
	// SkipCompression divides the distances of the timestamps of frames that a gateway skips to remove a standing delay.
	SkipCompression = 16
	// SilentLevel is the audio level of digital silence.
	SilentLevel = 127
	// PauseLevel is the level of the loudest audio that is shortened to reduce a delay.
	PauseLevel = 55
	// TimestampUnit is the resolution of Header.Timestamp.
	TimestampUnit = 100 * time.Microsecond
)

// Codec is the format of a frame's payload.
type Codec uint8

// An H264 payload is one access unit in Annex B format, with parameter sets on key frames. The relay
// never interprets a Synthetic payload.
const (
	Synthetic Codec = iota
	Opus
	H264
)

// Frame is one encoded audio or video frame from a speaker's source.
type Frame struct {
	Kind  Kind
	Codec Codec
	// IsKey is true if the frame decodes without earlier frames. It is true for all audio.
	IsKey bool
	// Level is the audio level in -dBov as in RFC 6464: 0 is the loudest, SilentLevel is silence.
	Level uint8
	// CaptureTime is on the speaker's local clock. It is the frame's time in the recording.
	CaptureTime clock.Instant
	// LiveDelay postpones the frame on the live path only.
	LiveDelay time.Duration
	// SourceTime is 0, or the earlier time from which a repeated or delayed frame's content stems.
	SourceTime clock.Instant
	// LatestSourceTime is 0, or the latest time at which a frame that arrived late can have been captured.
	LatestSourceTime clock.Instant
	// PendingSourceTime is 0, or the source time from which media is still in a transcoder of the gateway.
	PendingSourceTime clock.Instant
	// Revision is nil, or the latest one of the gateway.
	Revision *SourceRevision
	Repeat   Repeat
	// IsRecordingOnly is true for a frame that the live path skips to reduce a delay.
	IsRecordingOnly bool
	// StartsEpoch is true for the first frame of a source whose capture times may overlap those of the previous source.
	StartsEpoch bool
	// IsPresenting is true for all video of a speaker whose main video is a shared screen. The thumbnail is then their camera.
	IsPresenting bool
	// IsPartial is true if the next frame continues this one's payload, so that a large picture can be paced. Only the first part can be a key frame.
	IsPartial bool
	// IsInterleaved is true for a whole delta frame between the parts of a key frame. It continues the pictures before that key frame,
	// which would otherwise pause while the parts are sent.
	IsInterleaved bool
	// Language is that of an interpreter's audio. The speaker's program sets it from the token.
	Language Language
	Payload  []byte
}

// SourceRevision states that the frames with a source time from StartTime to EndTime can have been captured earlier than that.
type SourceRevision struct {
	StartTime, EndTime clock.Instant
	// TotalDuration is the sum of all revisions of one gateway. This one's duration is its rise since the previous one.
	TotalDuration time.Duration
}

// GetLiveTime returns the time from which the frame's playout deadline counts.
func (frame *Frame) GetLiveTime() clock.Instant { return frame.CaptureTime.Add(frame.LiveDelay) }

// GetSourceTime returns the capture time of the oldest content that the frame holds.
func (frame *Frame) GetSourceTime() clock.Instant {
	if frame.SourceTime == 0 {
		return frame.CaptureTime
	}
	return min(frame.SourceTime, frame.GetLiveTime())
}

// Header describes a chunk's position in its frame.
type Header struct {
	// Timestamp is the capture time since the start of the epoch, in TimestampUnit. It wraps after
	// 119 hours. The three streams of an epoch share its origin, which gives lip sync.
	Timestamp uint32
	// SourceAge is the time from Frame.GetSourceTime to Frame.GetLiveTime, SourceSpan that to Frame.LatestSourceTime, and LiveDelay
	// is Frame.LiveDelay. All are in TimestampUnit, and their encoding rounds them up to 20 significant bits.
	SourceAge, SourceSpan, LiveDelay uint32
	// Index is the chunk's position among the Count chunks of its frame. Counters are consecutive.
	Index, Count uint16
	Codec        Codec
	IsKey        bool
	// Level is Frame.Level, and 0 for video.
	Level uint8
	// Mark is what the speaker knew of the producers' commands when it numbered the frame.
	Mark   Mark
	Repeat Repeat
	// IsPresenting, IsPartial, IsInterleaved and Language are those of Frame.
	IsPresenting, IsPartial, IsInterleaved bool
	Language                               Language
}

// GetLiveTimestamp returns the timestamp of Frame.GetLiveTime.
func (header *Header) GetLiveTimestamp() uint32 { return header.Timestamp + header.LiveDelay }

// GetSourceTimestamp returns the timestamp of Frame.GetSourceTime.
func (header *Header) GetSourceTimestamp() uint32 {
	return header.GetLiveTimestamp() - min(header.SourceAge, header.GetLiveTimestamp())
}

// Chunk is the unit that speakers number, servers record and attendees exchange.
type Chunk struct {
	Stream  StreamID
	Counter uint32
	// Body is the encoded Header and the payload. It is immutable and identical on every node.
	Body []byte
}

const (
	keyFlag   = 0x80
	levelFlag = 0x40
	markShift = 2
	codecMask = 0x03
	// repeatMask holds Header.Repeat.
	repeatMask, repeatShift = 0x30, 4
	// sourceAgeFlag, in the count, announces three bytes: an exponent and a mantissa of sourceAgeBits.
	sourceAgeFlag, sourceAgeBits = 2 * MaxFrameChunkCount, 20
	// sourceSpanFlag and liveDelayFlag each announce three further bytes of that form.
	sourceSpanFlag, liveDelayFlag = 2 * sourceAgeFlag, 4 * sourceAgeFlag
	presentingFlag, partialFlag   = 8 * sourceAgeFlag, 16 * sourceAgeFlag
	interleavedFlag               = 32 * sourceAgeFlag
	// languageFlag announces one byte, which precedes the durations.
	languageFlag = 64 * sourceAgeFlag
)

func appendSourceAge(buffer []byte, age uint32) []byte {
	var exponent uint32
	for ; age >= 1<<sourceAgeBits; exponent++ {
		age -= age / 2
	}
	encoded := exponent<<sourceAgeBits | age
	return binary.BigEndian.AppendUint16(append(buffer, byte(encoded>>16)), uint16(encoded))
}

func readSourceAge(reader *binenc.Reader) uint32 {
	encoded := uint64(reader.ReadUint8())<<16 | uint64(reader.ReadUint16())
	return uint32(min((encoded%(1<<sourceAgeBits))<<(encoded>>sourceAgeBits), math.MaxUint32))
}

// AppendBody appends the encoding of a chunk with header and payload.
func AppendBody(buffer []byte, header Header, payload []byte) []byte {
	flags := byte(header.Codec) | byte(header.Mark)<<markShift | byte(header.Repeat)<<repeatShift
	if header.IsKey {
		flags |= keyFlag
	}
	if header.Level != 0 {
		buffer = append(buffer, flags|levelFlag, header.Level)
	} else {
		buffer = append(buffer, flags)
	}
	buffer = binary.BigEndian.AppendUint32(buffer, header.Timestamp)
	buffer = binary.AppendUvarint(buffer, uint64(header.Index))
	count, durations := uint64(header.Count), make([]byte, 0, 10)
	if header.IsPresenting {
		count |= presentingFlag
	}
	if header.IsPartial {
		count |= partialFlag
	}
	if header.IsInterleaved {
		count |= interleavedFlag
	}
	if header.Language != OriginalLanguage {
		count, durations = count|languageFlag, append(durations, byte(header.Language))
	}
	for index, duration := range [...]uint32{header.SourceAge, header.SourceSpan, header.LiveDelay} {
		if duration != 0 {
			count, durations = count|sourceAgeFlag<<index, appendSourceAge(durations, duration)
		}
	}
	return append(append(binary.AppendUvarint(buffer, count), durations...), payload...)
}

// ParseBody decodes a chunk body. The payload aliases body.
func ParseBody(body []byte) (Header, []byte, error) {
	reader := binenc.NewReader(body)
	flags := reader.ReadUint8()
	header := Header{Codec: Codec(flags & codecMask), IsKey: flags&keyFlag != 0, Mark: Mark(flags>>markShift) % MarkCount}
	header.Repeat = Repeat(flags & repeatMask >> repeatShift)
	if flags&levelFlag != 0 {
		header.Level = reader.ReadUint8()
	}
	header.Timestamp = reader.ReadUint32()
	index, count := reader.ReadUvarint(), reader.ReadUvarint()
	count, header.IsPresenting, header.IsPartial = count&^(presentingFlag|partialFlag), count&presentingFlag != 0, count&partialFlag != 0
	count, header.IsInterleaved = count&^interleavedFlag, count&interleavedFlag != 0
	if count&languageFlag != 0 {
		count, header.Language = count&^languageFlag, Language(reader.ReadUint8())
	}
	if count&sourceAgeFlag != 0 {
		count, header.SourceAge = count&^sourceAgeFlag, readSourceAge(&reader)
	}
	if count&sourceSpanFlag != 0 {
		count, header.SourceSpan = count&^sourceSpanFlag, readSourceAge(&reader)
	}
	if count&liveDelayFlag != 0 {
		count, header.LiveDelay = count&^liveDelayFlag, readSourceAge(&reader)
	}
	payload := reader.ReadRest()
	switch err := reader.GetError(); {
	case err != nil:
		return Header{}, nil, fmt.Errorf("parse chunk body: %w", err)
	case index >= count || count > MaxFrameChunkCount:
		return Header{}, nil, fmt.Errorf("parse chunk body: index is %d of %d, expected an index below a count of at most %d", index, count, MaxFrameChunkCount)
	case len(payload) > MaxPayloadBytes || len(body) > MaxBodyBytes:
		return Header{}, nil, fmt.Errorf("parse chunk body: payload is %d of %d bytes, expected at most %d of %d", len(payload), len(body), MaxPayloadBytes, MaxBodyBytes)
	}
	header.Index, header.Count = uint16(index), uint16(count)
	return header, payload, nil
}

func convertDuration(duration time.Duration) uint32 {
	return uint32(min(max(duration/TimestampUnit, 0), math.MaxUint32))
}

// createHeader returns the fields that all chunks of frame share, except Count.
func createHeader(frame *Frame, timestamp uint32) Header {
	header := Header{Timestamp: timestamp, Codec: frame.Codec, IsKey: frame.IsKey, Level: frame.Level, Repeat: frame.Repeat, IsPresenting: frame.IsPresenting, IsPartial: frame.IsPartial}
	header.IsInterleaved, header.Language = frame.IsInterleaved, frame.Language
	header.SourceAge, header.LiveDelay = convertDuration(frame.GetLiveTime().Sub(frame.GetSourceTime())), convertDuration(frame.LiveDelay)
	if span := frame.LatestSourceTime.Sub(frame.GetSourceTime()); frame.LatestSourceTime != 0 && span >= minSourceSpan {
		header.SourceSpan = convertDuration(span)
	}
	return header
}

// SplitFrame encodes frame as chunk bodies of equal size, except for a slightly shorter last one, so
// that stripes carry equal rates and one system call can send them all (UDP segmentation offload).
func SplitFrame(frame Frame, timestamp uint32) ([][]byte, error) {
	header, maxChunkBytes := createHeader(&frame, timestamp), MaxPayloadBytes
	if header.SourceSpan != 0 || header.LiveDelay != 0 || header.IsPresenting || header.IsPartial || header.IsInterleaved {
		maxChunkBytes -= MaxTimingBytes
	}
	limit := MaxFrameChunkCount * maxChunkBytes
	if frame.Kind == Audio {
		limit = MaxAudioPayloadBytes
	}
	size := len(frame.Payload)
	if size == 0 || size > limit {
		return nil, fmt.Errorf("split %v frame: payload is %d bytes, expected 1 to %d", frame.Kind, size, limit)
	}
	count := (size + maxChunkBytes - 1) / maxChunkBytes
	header.Count = uint16(count)
	bodies := make([][]byte, count)
	payloadBytes := (size + count - 1) / count
	for index := range bodies {
		header.Index = uint16(index)
		payload := frame.Payload[index*payloadBytes : min(size, (index+1)*payloadBytes)]
		bodies[index] = AppendBody(make([]byte, 0, len(payload)+MaxBodyBytes-maxChunkBytes), header, payload)
	}
	return bodies, nil
}
