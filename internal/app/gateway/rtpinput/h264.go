package rtpinput

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	nalTypeMask = 0x1f
	// sliceTypeCount and bidirectionalSlice are from ITU-T H.264, table 7-6.
	sliceTypeCount     = 5
	bidirectionalSlice = 1
	maxAccessUnitBytes = media.MaxFrameChunkCount * (media.MaxPayloadBytes - media.MaxTimingBytes)
)

var (
	startCode = []byte{0, 0, 0, 1}

	errMalformedPicture = errors.New("malformed H.264 access unit")
)

// ProfileRemedy names the encoder settings that give a supported profile.
const ProfileRemedy = "set the profile to baseline and the pixel format to 8-bit 4:2:0 (ffmpeg: -profile:v baseline -pix_fmt yuv420p)"

// IsProfileSupported reports whether profileIDC is Baseline, Main or High. Browsers decode no others.
func IsProfileSupported(profileIDC uint8) bool {
	return profileIDC == 66 || profileIDC == 77 || profileIDC == 100
}

// accessUnit collects the packets of one RTP timestamp (RFC 6184, non-interleaved mode).
type accessUnit struct {
	isOpen       bool
	isDamaged    bool
	timestamp    uint32
	arrivalTime  clock.Instant
	socketDelay  time.Duration
	dating       *Dating
	payloadBytes int
	depacketizer codecs.H264Packet
	annexB       []byte
}

func (unit *accessUnit) addPacket(packet arrivedPacket) {
	if !unit.isOpen {
		*unit = accessUnit{isOpen: true, timestamp: packet.Timestamp, arrivalTime: packet.arrivalTime, socketDelay: packet.socketDelay, dating: packet.dating}
		unit.isDamaged = !unit.depacketizer.IsPartitionHead(packet.Payload)
	}
	unit.payloadBytes += len(packet.Payload)
	if unit.isDamaged = unit.isDamaged || unit.payloadBytes > maxAccessUnitBytes; unit.isDamaged {
		return
	}
	annexB, err := unit.depacketizer.Unmarshal(packet.Payload)
	unit.annexB, unit.isDamaged = append(unit.annexB, annexB...), err != nil
}

func (unit *accessUnit) getLatestCaptureTime() clock.Instant {
	if unit.dating != nil {
		return unit.dating.getLatestCaptureTime()
	}
	return unit.arrivalTime
}

// pictureParser validates access units and keeps the parameter sets that key frames need.
type pictureParser struct {
	sequenceParameters []byte
	// pictureParameters has each picture parameter set with its start code, by ID.
	pictureParameters map[uint32][]byte
	// hasNewPictureParameters is true from the arrival of a set until a frame has carried it.
	hasNewPictureParameters bool
	pixelCount              int
}

// parsePicture returns annexB as a frame payload, or nil if it holds no slice. A key frame starts
// with its parameter sets. An error other than errMalformedPicture names an encoder setting.
func (parser *pictureParser) parsePicture(annexB []byte) (payload []byte, isKey bool, err error) {
	hasSlice := false
	for nalUnit := range bytes.SplitSeq(annexB, startCode[1:]) {
		if nalUnit = bytes.TrimRight(nalUnit, "\x00"); len(nalUnit) == 0 {
			continue
		}
		switch nalType := h264.NALUType(nalUnit[0] & nalTypeMask); nalType {
		case h264.NALUTypeSPS:
			err = parser.setSequenceParameters(nalUnit)
			nalUnit = nil
		case h264.NALUTypePPS:
			err = parser.setPictureParameters(nalUnit)
			nalUnit = nil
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
	case isKey:
		payload = slices.Concat(startCode, parser.sequenceParameters, parser.takePictureParameters(), payload)
	case parser.hasNewPictureParameters:
		payload = append(parser.takePictureParameters(), payload...)
	}
	if len(payload) > maxAccessUnitBytes {
		return nil, false, errMalformedPicture
	}
	return payload, isKey, nil
}

func (parser *pictureParser) setPictureParameters(nalUnit []byte) error {
	const maxID, maxSetBytes = 255, 1024
	position := 0
	id, err := bits.ReadGolombUnsigned(nalUnit[1:], &position)
	if err != nil || id > maxID || len(nalUnit) > maxSetBytes {
		return errMalformedPicture
	}
	if parser.pictureParameters == nil {
		parser.pictureParameters = map[uint32][]byte{}
	}
	parser.pictureParameters[id], parser.hasNewPictureParameters = slices.Concat(startCode, nalUnit), true
	return nil
}

func (parser *pictureParser) takePictureParameters() (annexB []byte) {
	parser.hasNewPictureParameters = false
	for _, id := range slices.Sorted(maps.Keys(parser.pictureParameters)) {
		annexB = append(annexB, parser.pictureParameters[id]...)
	}
	return annexB
}

func (parser *pictureParser) setSequenceParameters(nalUnit []byte) error {
	var parameters h264.SPS
	if parameters.Unmarshal(nalUnit) != nil {
		return errMalformedPicture
	}
	const chromaFormat420 = 1
	if !IsProfileSupported(parameters.ProfileIdc) || parameters.ChromaFormatIdc != chromaFormat420 {
		return fmt.Errorf("the H.264 profile_idc is %d and chroma_format_idc is %d, expected Baseline, Main or High in 4:2:0: %s",
			parameters.ProfileIdc, parameters.ChromaFormatIdc, ProfileRemedy)
	}
	if parser.sequenceParameters != nil && !bytes.Equal(parser.sequenceParameters, nalUnit) {
		parser.pictureParameters = nil // Their syntax and meaning depend on the sequence parameter set.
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
