package studio

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// pictureTerminator is an H.264 delimiter and a slice with the undefined picture parameter set 255, which the decoder discards.
// Without the slice, the parser would join the delimiter to the next picture, which would lose its timestamp.
var pictureTerminator = []byte{0, 0, 0, 1, 0x09, 0xf0, 0, 0, 0, 1, 0x01, 0xc0, 0x20, 0x1f, 0xff, 0xff, 0xff, 0x80}

// readMPEGTSPackets passes the packets of the first video and the first audio stream of input to handlePacket.
func readMPEGTSPackets(ctx context.Context, input io.Reader, handlePacket func(packet inputPacket) error) error {
	var referenceTicks int64
	hasParameterSet, isDecodable, hasSkippedPicture := false, false, false
	return readTransportStream(ctx, input, selectFirstStreams, func(received pesPacket) error {
		kind, isMedia := getStreamKind(received.stream)
		if !isMedia {
			return fmt.Errorf("set it to H.264 and AAC (the MPEG-TS track with PID %d has an unknown codec)", received.stream.ElementaryPID)
		}
		packet := inputPacket{kind: kind, payload: received.payload, container: mpegtsContainer{received.stream}, age: received.age, isAdded: received.isAdded}
		packet.followsLoss = received.followsLoss
		if received.hasTimestamps {
			referenceTicks = unwrapTicks(received.decodingTicks, referenceTicks)
			packet.decodingTime = convertToDuration(referenceTicks)
			packet.presentationOffset = convertToDuration(unwrapTicks(received.presentationTicks, referenceTicks) - referenceTicks)
		} else {
			packet.isContinuation = true
		}
		switch received.stream.StreamType { //nolint:exhaustive // ffmpeg alone parses other codecs.
		case astits.StreamTypeAACAudio:
			packet.duration = getADTSDuration(packet.payload)
		case astits.StreamTypeH264Video:
			units := bytes.Split(packet.payload, []byte{0, 0, 1})
			packet.format, packet.isIDR, packet.terminator = findPictureFormat(units), hasIDRUnit(units), pictureTerminator
			hasParameterSet = hasParameterSet || packet.format != (pictureFormat{})
			isKey := packet.format != (pictureFormat{}) || packet.isIDR
			if isDecodable = hasParameterSet && (isKey || (isDecodable && !received.followsLoss)); !isDecodable {
				hasSkippedPicture = true
				return nil // A decoder would fill in the last picture that it has, which can be off air.
			}
		}
		packet.followsLoss, hasSkippedPicture = packet.followsLoss || hasSkippedPicture, false
		return handlePacket(packet)
	})
}

// selectFirstStreams returns the first stream of each kind. If a kind has none, it adds the streams that can have it in an unknown codec.
func selectFirstStreams(streams []*astits.PMTElementaryStream) (selected []*astits.PMTElementaryStream) {
	var isKindSelected [trackCount]bool
	for _, stream := range streams {
		if kind, isMedia := getStreamKind(stream); isMedia && !isKindSelected[kind] {
			selected, isKindSelected[kind] = append(selected, stream), true
		}
	}
	for _, stream := range streams {
		if slices.Contains(isKindSelected[:], false) && hasUnknownCodec(stream) {
			selected = append(selected, stream)
		}
	}
	return selected
}

// hasUnknownCodec reports whether stream has private data that no descriptor declares as subtitles, metadata or a supported codec.
func hasUnknownCodec(stream *astits.PMTElementaryStream) bool {
	_, isMedia := getStreamKind(stream)
	return !isMedia && stream.StreamType == astits.StreamTypePrivateData && !slices.ContainsFunc(stream.ElementaryStreamDescriptors, func(descriptor *astits.Descriptor) bool {
		return descriptor.Teletext != nil || descriptor.Subtitling != nil || descriptor.VBIData != nil || descriptor.VBITeletext != nil ||
			hasRegistration(descriptor, "KLVA", "ID3 ", "VANC")
	})
}

func hasRegistration(descriptor *astits.Descriptor, identifiers ...string) bool {
	return descriptor.Registration != nil && slices.Contains(identifiers, string(binary.BigEndian.AppendUint32(nil, descriptor.Registration.FormatIdentifier)))
}

func getStreamKind(stream *astits.PMTElementaryStream) (kind trackKind, isMedia bool) {
	if stream.StreamType.IsVideo() {
		return videoTrack, true
	}
	return audioTrack, stream.StreamType.IsAudio() || slices.ContainsFunc(stream.ElementaryStreamDescriptors, func(descriptor *astits.Descriptor) bool {
		return descriptor.AC3 != nil || descriptor.EnhancedAC3 != nil || hasRegistration(descriptor, "Opus")
	})
}

// getADTSDuration returns 0 for a payload that the library cannot parse.
func getADTSDuration(payload []byte) time.Duration {
	var frames mpeg4audio.ADTSPackets
	if frames.Unmarshal(payload) != nil || len(frames) == 0 {
		return 0
	}
	return time.Duration(len(frames)) * mpeg4audio.SamplesPerAccessUnit * time.Second / time.Duration(frames[0].SampleRate)
}

// mpegtsContainer is MPEG-TS with only stream.
type mpegtsContainer struct{ stream *astits.PMTElementaryStream }

func (mpegtsContainer) getInputOptions() string {
	// The analysis ends once the codec is known. The correction would make timestamps before a wrap negative.
	return "-analyzeduration 1000000 -scan_all_pmts 0 -correct_ts_overflow 0 -f mpegts"
}

func (format mpegtsContainer) newWriter(output io.Writer) func(packet inputPacket) error {
	// With this video stream ID the library writes the packet's length, without which ffmpeg waits for the next packet.
	const pid, audioStreamID, videoStreamID = 0x100, 0xc0, 0xe1
	buffer, stream := bufio.NewWriter(output), *format.stream
	muxer := astits.NewMuxer(context.Background(), buffer)
	stream.ElementaryPID = pid
	_ = muxer.AddElementaryStream(stream) // It fails only for a duplicate.
	muxer.SetPCRPID(pid)
	return func(packet inputPacket) error {
		getReference := func(mediaTime time.Duration) *astits.ClockReference {
			return &astits.ClockReference{Base: convertToTicks(mediaTime) & (1<<timestampBitCount - 1)}
		}
		fields := &astits.PESOptionalHeader{MarkerBits: 2}
		if !packet.isContinuation {
			fields.PTSDTSIndicator = astits.PTSDTSIndicatorBothPresent
			fields.DTS, fields.PTS = getReference(packet.decodingTime), getReference(packet.decodingTime+packet.presentationOffset)
		}
		header := &astits.PESHeader{StreamID: [trackCount]uint8{audioStreamID, videoStreamID}[packet.kind], OptionalHeader: fields}
		if _, err := muxer.WriteData(&astits.MuxerData{PID: pid, PES: &astits.PESData{Header: header, Data: packet.payload}}); err != nil {
			return err
		}
		return buffer.Flush()
	}
}
