package studio

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// The layouts are those of Adobe's Flash Video File Format Specification 10.1, annex E.
const (
	audioTagType, videoTagType        = 8, 9
	keyFrameFlag, interFrameFlag      = 0x10, 0x20
	aacFormat                    byte = 0xaf
)

// flvHeader announces audio and video, and ends with the first PreviousTagSize.
var flvHeader = []byte("FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00")

var (
	errVideoCodec = errors.New("the video codec is not H.264")
	errAudioCodec = errors.New("the audio codec is not AAC")
)

// encodeFLVTag returns nil for a message without media. The library's own reader would hold back the first 2 s.
func encodeFLVTag(received message.Message) ([]byte, error) {
	switch typed := received.(type) {
	case *message.Video:
		return encodeVideoTag(typed)
	case *message.Audio:
		return encodeAudioTag(typed)
	case *message.VideoExSequenceStart:
		return nil, errVideoCodec
	case *message.AudioExSequenceStart, *message.AudioExCodedFrames:
		return nil, errAudioCodec
	default:
		return nil, nil
	}
}

func encodeVideoTag(video *message.Video) ([]byte, error) {
	if video.Codec != message.CodecH264 {
		return nil, errVideoCodec
	}
	payload := video.AU
	if video.AVCConfig != nil {
		var buffer bytes.Buffer
		if _, err := mp4.Marshal(&buffer, video.AVCConfig, mp4.Context{}); err != nil {
			return nil, err
		}
		payload = buffer.Bytes()
	}
	flags := byte(interFrameFlag)
	if video.IsKeyFrame {
		flags = keyFrameFlag
	}
	return encodeTag(videoTagType, video.DTS, appendInt24([]byte{flags | video.Codec, byte(video.Type)}, video.PTSDelta.Milliseconds()), payload), nil
}

func encodeAudioTag(audio *message.Audio) (tag []byte, err error) {
	payload := audio.AU
	if audio.Codec != message.CodecMPEG4Audio && len(payload) > 0 {
		return nil, errAudioCodec
	}
	if audio.AACConfig != nil {
		payload, err = audio.AACConfig.Marshal()
	}
	return encodeTag(audioTagType, audio.DTS, []byte{aacFormat, byte(audio.AACType)}, payload), err
}

// encodeTag returns nil for an empty payload.
func encodeTag(tagType byte, decodingTime time.Duration, codecHeader, payload []byte) []byte {
	if len(payload) == 0 {
		return nil
	}
	milliseconds := decodingTime.Milliseconds()
	header := appendInt24(appendInt24([]byte{tagType}, int64(len(codecHeader)+len(payload))), milliseconds)
	tag := slices.Concat(header, []byte{byte(milliseconds >> 24), 0, 0, 0}, codecHeader, payload)
	return binary.BigEndian.AppendUint32(tag, uint32(len(tag)))
}

func appendInt24(buffer []byte, value int64) []byte {
	return append(buffer, byte(value>>16), byte(value>>8), byte(value))
}
