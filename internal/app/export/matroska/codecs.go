package matroska

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/at-wat/ebml-go/webm"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
)

const (
	videoTrackType = 1
	audioTrackType = 2
	opusSampleRate = 48000
)

// VideoFormat is the decoder configuration of a key frame. Later key frames carry their own, so a track
// may change its resolution.
type VideoFormat struct {
	Width, Height int
	// SampleAspect is the zero value for square samples.
	SampleAspect SampleAspect
	// configuration is the AVCDecoderConfigurationRecord.
	configuration string
}

// SampleAspect identifies a sample aspect ratio by its fields in a sequence parameter set (ITU-T H.264, table E-1).
type SampleAspect struct {
	index         uint8
	width, height uint16
}

// getSampleAspect returns the zero value for an unspecified ratio too. usability can be nil.
func getSampleAspect(usability *h264.SPS_VUI) SampleAspect {
	const squareIndex, explicitIndex = 1, 255
	if usability == nil || usability.AspectRatioIdc <= squareIndex || (usability.AspectRatioIdc == explicitIndex && usability.SarWidth == usability.SarHeight) {
		return SampleAspect{}
	}
	return SampleAspect{usability.AspectRatioIdc, usability.SarWidth, usability.SarHeight}
}

// trackEntry has the used fields of webm.TrackEntry, whose video element lacks DisplayUnit.
type trackEntry struct {
	TrackNumber  uint64        `ebml:"TrackNumber"`
	TrackUID     uint64        `ebml:"TrackUID"`
	CodecID      string        `ebml:"CodecID"`
	CodecPrivate []byte        `ebml:"CodecPrivate"`
	TrackType    uint64        `ebml:"TrackType"`
	SeekPreRoll  uint64        `ebml:"SeekPreRoll,omitempty"`
	Audio        *webm.Audio   `ebml:"Audio"`
	Video        *videoElement `ebml:"Video"`
}

type videoElement struct {
	PixelWidth  uint64 `ebml:"PixelWidth"`
	PixelHeight uint64 `ebml:"PixelHeight"`
	DisplayUnit uint64 `ebml:"DisplayUnit,omitempty"`
}

type tracksElement struct {
	Entries []trackEntry `ebml:"TrackEntry"`
}

// splitUnits returns the NAL units of an Annex B frame. h264.AnnexB refuses more than 50, which an encoder exceeds with one slice per packet.
func splitUnits(frame []byte) (units [][]byte, err error) {
	for index, unit := range bytes.Split(frame, []byte{0, 0, 1}) {
		// Zero bytes before a start code belong to no NAL unit (ITU-T H.264, section B.2).
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) == 0 {
			continue
		}
		if index == 0 {
			return nil, fmt.Errorf("%d bytes precede the first start code, expected 0", len(unit))
		}
		units = append(units, unit)
	}
	if len(units) == 0 {
		return nil, errors.New("the frame has 0 NAL units, expected at least 1")
	}
	return units, nil
}

// ParseVideoFormat reads the format from an H.264 key frame.
func ParseVideoFormat(keyFrame []byte) (VideoFormat, error) {
	units, err := splitUnits(keyFrame)
	if err != nil {
		return VideoFormat{}, fmt.Errorf("parse H.264 key frame: %w", err)
	}
	findUnit := func(expected h264.NALUType) int {
		return slices.IndexFunc(units, func(unit []byte) bool { return h264.NALUType(unit[0]&0x1f) == expected })
	}
	sequenceIndex, pictureIndex := findUnit(h264.NALUTypeSPS), findUnit(h264.NALUTypePPS)
	if sequenceIndex < 0 || pictureIndex < 0 {
		return VideoFormat{}, errors.New("parse H.264 key frame: expected an SPS and a PPS")
	}
	sequenceSet, pictureSet := units[sequenceIndex], units[pictureIndex]
	var parsed h264.SPS
	if err := parsed.Unmarshal(sequenceSet); err != nil {
		return VideoFormat{}, fmt.Errorf("parse H.264 SPS: %w", err)
	}
	// ISO/IEC 14496-15, section 5.3.3.1: version, profile, compatibility, level, 4-byte lengths, one SPS, one PPS.
	record := []byte{1, sequenceSet[1], sequenceSet[2], sequenceSet[3], 0xff, 0xe1}
	record = append(binary.BigEndian.AppendUint16(record, uint16(len(sequenceSet))), sequenceSet...)
	record = append(binary.BigEndian.AppendUint16(append(record, 1), uint16(len(pictureSet))), pictureSet...)
	// Every profile but Baseline, Main and Extended adds the chroma format, both bit depths, and no SPS extension.
	if !slices.Contains([]uint8{66, 77, 88}, parsed.ProfileIdc) {
		record = append(record, 0xfc|byte(parsed.ChromaFormatIdc), 0xf8|byte(parsed.BitDepthLumaMinus8), 0xf8|byte(parsed.BitDepthChromaMinus8), 0)
	}
	return VideoFormat{Width: parsed.Width(), Height: parsed.Height(), SampleAspect: getSampleAspect(parsed.VUI), configuration: string(record)}, nil
}

// ConvertFrame returns an H.264 frame as the container stores it.
func ConvertFrame(payload []byte) ([]byte, error) {
	units, err := splitUnits(payload)
	if err != nil {
		return nil, fmt.Errorf("parse H.264 frame: %w", err)
	}
	data, err := h264.AVCC(units).Marshal()
	if err != nil {
		return nil, fmt.Errorf("convert H.264 frame: %w", err)
	}
	return data, nil
}

// GetExtension returns the file name extension for a file with video, which may be nil.
func GetExtension(video *VideoFormat) string {
	if video != nil {
		return ".mkv"
	}
	return ".webm"
}

func (video *VideoFormat) getTrackEntry() trackEntry {
	return trackEntry{
		TrackNumber: videoTrackNumber, TrackUID: videoTrackNumber, TrackType: videoTrackType, CodecID: "V_MPEG4/ISO/AVC", CodecPrivate: []byte(video.configuration),
		Video: &videoElement{PixelWidth: uint64(video.Width), PixelHeight: uint64(video.Height)},
	}
}

// getOpusTrackEntry describes stereo, as which a decoder plays mono packets too.
func getOpusTrackEntry() trackEntry {
	// RFC 7845, section 5.1: version 1, 2 channels, no pre-skip, the sample rate, no gain, mapping family 0.
	// The fields are little-endian, and mediacommon's IDHeader writes them big-endian.
	header := append(binary.LittleEndian.AppendUint32([]byte("OpusHead\x01\x02\x00\x00"), opusSampleRate), 0, 0, 0)
	return trackEntry{
		TrackNumber: audioTrackNumber, TrackUID: audioTrackNumber, TrackType: audioTrackType, CodecID: "A_OPUS", CodecPrivate: header,
		SeekPreRoll: uint64(80 * time.Millisecond), Audio: &webm.Audio{SamplingFrequency: opusSampleRate, Channels: 2},
	}
}

// GetOpusDuration returns the duration of an Opus packet, or 0 if it is malformed.
func GetOpusDuration(packet []byte) time.Duration {
	const maxDuration = 120 * time.Millisecond
	if duration := time.Duration(opus.PacketDuration2(packet)) * time.Second / opusSampleRate; duration <= maxDuration {
		return duration
	}
	return 0
}
