package rtpinput

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
)

const (
	nalTypeMask = 0x1f
	// sliceTypeCount and bidirectionalSlice are from ITU-T H.264, table 7-6.
	sliceTypeCount     = 5
	bidirectionalSlice = 1
	maxAccessUnitBytes = media.MaxFrameChunkCount * media.MaxPayloadBytes
)

var (
	startCode = []byte{0, 0, 0, 1}
	// supportedProfiles are Baseline, Main and High, which are 8-bit 4:2:0. Browsers decode no others.
	supportedProfiles = []uint8{66, 77, 100}

	errMalformedPicture = errors.New("malformed H.264 access unit")
)

// accessUnit collects the packets of one RTP timestamp (RFC 6184, non-interleaved mode).
type accessUnit struct {
	isOpen       bool
	isDamaged    bool
	timestamp    uint32
	arrivalTime  clock.Instant
	payloadBytes int
	depacketizer codecs.H264Packet
	annexB       []byte
}

func (unit *accessUnit) addPacket(packet arrivedPacket) {
	if !unit.isOpen {
		*unit = accessUnit{isOpen: true, timestamp: packet.Timestamp, arrivalTime: packet.arrivalTime}
		unit.isDamaged = !unit.depacketizer.IsPartitionHead(packet.Payload)
	}
	unit.payloadBytes += len(packet.Payload)
	if unit.isDamaged = unit.isDamaged || unit.payloadBytes > maxAccessUnitBytes; unit.isDamaged {
		return
	}
	annexB, err := unit.depacketizer.Unmarshal(packet.Payload)
	unit.annexB, unit.isDamaged = append(unit.annexB, annexB...), err != nil
}

// pictureParser validates access units and keeps the parameter sets that key frames need.
type pictureParser struct {
	sequenceParameters, pictureParameters []byte
	pixelCount                            int
}

// parsePicture returns annexB as a frame payload, or nil if it holds no slice. A key frame starts
// with its parameter sets. An error other than errMalformedPicture names an encoder setting.
func (parser *pictureParser) parsePicture(annexB []byte) (payload []byte, isKey bool, err error) {
	var hasSlice, hasPictureParameters bool
	for nalUnit := range bytes.SplitSeq(annexB, startCode[1:]) {
		if nalUnit = bytes.TrimRight(nalUnit, "\x00"); len(nalUnit) == 0 {
			continue
		}
		switch nalType := h264.NALUType(nalUnit[0] & nalTypeMask); nalType {
		case h264.NALUTypeSPS:
			err = parser.setSequenceParameters(nalUnit)
			nalUnit = nil
		case h264.NALUTypePPS:
			parser.pictureParameters, hasPictureParameters = bytes.Clone(nalUnit), true
		case h264.NALUTypeIDR, h264.NALUTypeNonIDR:
			err = checkSliceHeader(nalUnit, !hasSlice)
			hasSlice, isKey = true, nalType == h264.NALUTypeIDR
		case h264.NALUTypeAccessUnitDelimiter, h264.NALUTypeFillerData:
			nalUnit = nil
		default:
		}
		if err != nil {
			return nil, false, err
		}
		if nalUnit != nil {
			payload = append(append(payload, startCode...), nalUnit...)
		}
	}
	switch {
	case !hasSlice:
		return nil, false, nil
	case isKey && (parser.sequenceParameters == nil || parser.pictureParameters == nil):
		return nil, false, errMalformedPicture
	case isKey && hasPictureParameters:
		payload = slices.Concat(startCode, parser.sequenceParameters, payload)
	case isKey:
		payload = slices.Concat(startCode, parser.sequenceParameters, startCode, parser.pictureParameters, payload)
	}
	if len(payload) > maxAccessUnitBytes {
		return nil, false, errMalformedPicture
	}
	return payload, isKey, nil
}

func (parser *pictureParser) setSequenceParameters(nalUnit []byte) error {
	var parameters h264.SPS
	if parameters.Unmarshal(nalUnit) != nil {
		return errMalformedPicture
	}
	if !slices.Contains(supportedProfiles, parameters.ProfileIdc) {
		return fmt.Errorf("the H.264 profile_idc is %d, expected one of %d: set the profile to baseline and the pixel format to 8-bit 4:2:0 (ffmpeg: -profile:v baseline -pix_fmt yuv420p)",
			parameters.ProfileIdc, supportedProfiles)
	}
	parser.sequenceParameters, parser.pixelCount = bytes.Clone(nalUnit), parameters.Width()*parameters.Height()
	return nil
}

// checkSliceHeader rejects B slices, and a picture whose first slices were lost.
func checkSliceHeader(nalUnit []byte, isFirstSlice bool) error {
	const maxPrefixBytes = 12
	header := h264.EmulationPreventionRemove(nalUnit[1:min(len(nalUnit), maxPrefixBytes)])
	position := 0
	firstMacroblock, firstErr := bits.ReadGolombUnsigned(header, &position)
	sliceType, typeErr := bits.ReadGolombUnsigned(header, &position)
	switch {
	case firstErr != nil || typeErr != nil || (isFirstSlice && firstMacroblock != 0):
		return errMalformedPicture
	case sliceType%sliceTypeCount == bidirectionalSlice:
		return errors.New("the H.264 stream has B-frames, which WebRTC cannot play: set B-frames to 0 (ffmpeg: -bf 0; x264: bframes=0)")
	}
	return nil
}
