package studio

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// The layouts are those of Adobe's Flash Video File Format Specification 10.1, annex E, and of Enhanced RTMP v2.
const (
	audioTagType, videoTagType = 8, 9
	// aacFormat and extendedAudioFormat are values of SoundFormat, and avcCodec one of CodecID.
	aacFormat, extendedAudioFormat, avcCodec = 10, 9, 7
	aacHeader                                = aacFormat<<4 | 0x0f
	extendedVideoFlag, frameTypeMask         = 0x80, 0x70
	commandFrameType                         = 0x50
	// These are packet types. Other ones up to lastIgnorablePacket have no media.
	configPacket, framePacket, framePacketWithoutOffset, lastIgnorablePacket = 0, 1, 3, 4
	// The body of a multitrack packet has its layout, a codec and, in oneTrackLayout, the track's ID at trackIDOffset.
	audioMultitrackPacket, videoMultitrackPacket, oneTrackLayout, trackIDOffset = 5, 6, 0, 6
	// audioHeaderBytes and videoHeaderBytes precede the codec's data in a legacy tag, and extendedHeaderBytes in an enhanced one.
	audioHeaderBytes, videoHeaderBytes, extendedHeaderBytes = 2, 5, 5
	// minAACFrameDuration is that of 1,024 samples at 96 kHz.
	minAACFrameDuration = 10 * time.Millisecond
)

var (
	errVideoCodec = errors.New("set it to H.264 and AAC (unsupported video codec)")
	errAudioCodec = errors.New("set it to H.264 and AAC (the audio codec is not AAC)")
	errPacketType = errors.New("turn off multitrack output and the other options of Enhanced RTMP (unsupported packet type)")
)

// parseAudioTag returns a packet with the body of a legacy tag. Its payload is nil if body has no media.
func parseAudioTag(body []byte) (inputPacket, error) {
	if len(body) <= audioHeaderBytes {
		return inputPacket{}, nil
	}
	if packetType := body[0] & 0x0f; body[0]>>4 == extendedAudioFormat {
		switch {
		case (packetType > framePacket && packetType <= lastIgnorablePacket) || (packetType == audioMultitrackPacket && isFurtherTrack(body)):
			return inputPacket{}, nil
		case packetType > lastIgnorablePacket:
			return inputPacket{}, errPacketType
		case !bytes.HasPrefix(body[1:], []byte("mp4a")):
			return inputPacket{}, errAudioCodec
		}
		return parseAudioTag(slices.Concat([]byte{aacHeader, packetType}, body[extendedHeaderBytes:]))
	}
	if body[0]>>4 != aacFormat {
		return inputPacket{}, errAudioCodec
	}
	return inputPacket{kind: audioTrack, isConfig: body[1] == configPacket, duration: minAACFrameDuration, payload: body, container: flvContainer{}}, nil
}

// isFurtherTrack reports whether the body of a multitrack packet lacks the default track, whose ID is 0.
func isFurtherTrack(body []byte) bool {
	return len(body) > trackIDOffset && body[1]>>4 == oneTrackLayout && body[trackIDOffset] != 0
}

// parseVideoTag is parseAudioTag for video.
func parseVideoTag(body []byte) (inputPacket, error) {
	if len(body) <= videoHeaderBytes || body[0]&frameTypeMask == commandFrameType {
		return inputPacket{}, nil
	}
	if body[0]&extendedVideoFlag != 0 {
		return parseEnhancedVideoTag(body)
	}
	if body[0]&0x0f != avcCodec {
		return inputPacket{}, errVideoCodec
	}
	packet, data := inputPacket{kind: videoTrack, isConfig: body[1] == configPacket, payload: body, container: flvContainer{}}, body[videoHeaderBytes:]
	var units h264.AVCC
	switch body[1] {
	case configPacket:
		config := mp4.AVCDecoderConfiguration{AnyTypeBox: mp4.AnyTypeBox{Type: mp4.BoxTypeAvcC()}}
		_, _ = mp4.Unmarshal(bytes.NewReader(data), uint64(len(data)), &config, mp4.Context{}) // ffmpeg judges a damaged one.
		for _, parameterSet := range config.SequenceParameterSets {
			units = append(units, parameterSet.NALUnit)
		}
	case framePacket:
		packet.presentationOffset = time.Duration(int32(binary.BigEndian.Uint32(body[1:])<<8)>>8) * time.Millisecond
		_ = units.Unmarshal(data) // ffmpeg judges a damaged frame.
	default:
		return inputPacket{}, nil
	}
	packet.format, packet.isIDR = findPictureFormat(units), hasIDRUnit(units)
	return packet, nil
}

func parseEnhancedVideoTag(body []byte) (inputPacket, error) {
	header, packetType, data := body[0]&frameTypeMask|avcCodec, body[0]&0x0f, body[extendedHeaderBytes:]
	switch {
	case packetType == videoMultitrackPacket && isFurtherTrack(body):
		return inputPacket{}, nil
	case packetType >= videoMultitrackPacket:
		return inputPacket{}, errPacketType
	case packetType > lastIgnorablePacket || !bytes.HasPrefix(body[1:], []byte("avc1")):
		return inputPacket{}, errVideoCodec
	case packetType == framePacket:
		return parseVideoTag(slices.Concat([]byte{header, framePacket}, data))
	case packetType == framePacketWithoutOffset:
		return parseVideoTag(slices.Concat([]byte{header, framePacket, 0, 0, 0}, data))
	default:
		return parseVideoTag(slices.Concat([]byte{header, packetType, 0, 0, 0}, data))
	}
}

// flvContainer is FLV with one track.
type flvContainer struct{}

func (flvContainer) getInputOptions() string {
	// The analysis would wait for a second track. It tests its duration only from the fourth packet on, and its size after each.
	return "-analyzeduration 1 -probesize 32 -f flv"
}

func (flvContainer) newWriter(output io.Writer) func(packet inputPacket) error {
	isStarted := false
	return func(packet inputPacket) error {
		var fileHeader []byte
		if !isStarted {
			// It ends with the first PreviousTagSize.
			fileHeader, isStarted = []byte{'F', 'L', 'V', 1, [trackCount]byte{4, 1}[packet.kind], 0, 0, 0, 9, 0, 0, 0, 0}, true
		}
		milliseconds := packet.decodingTime.Milliseconds()
		header := appendInt24(appendInt24([]byte{[trackCount]byte{audioTagType, videoTagType}[packet.kind]}, int64(len(packet.payload))), milliseconds)
		header = append(header, byte(milliseconds>>24), 0, 0, 0)
		_, err := output.Write(binary.BigEndian.AppendUint32(slices.Concat(fileHeader, header, packet.payload), uint32(len(header)+len(packet.payload))))
		return err
	}
}

func appendInt24(buffer []byte, value int64) []byte {
	return append(buffer, byte(value>>16), byte(value>>8), byte(value))
}
