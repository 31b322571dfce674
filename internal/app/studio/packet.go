package studio

import (
	"io"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// trackKind indexes the tracks of a connection.
type trackKind int

const (
	audioTrack trackKind = iota
	videoTrack
	trackCount
)

// inputPacket is an encoder's picture, a run of its audio, or a codec's configuration.
type inputPacket struct {
	kind trackKind
	// isConfig is true for a codec's configuration, and isContinuation for media without a timestamp. Neither has a decodingTime.
	isConfig, isContinuation bool
	// isAdded is true if the connection did not declare the track at its start.
	isAdded bool
	// isIDR is true for an H.264 picture at which decoding can start, given the parameter sets.
	isIDR bool
	// followsLoss is true if data is missing before it, which can have included a picture.
	followsLoss bool
	// decodingTime is on the encoder's clock until timeline.addPacket converts it.
	decodingTime time.Duration
	// presentationOffset is the time from decodingTime to the content's start. duration is the content's length, or 0 if it is unknown.
	presentationOffset, duration time.Duration
	// outputStart is 0, or the media time before which a transcoder that starts with this packet outputs nothing.
	outputStart time.Duration
	// age is for how long the demuxer has held the complete packet.
	age time.Duration
	// format is the zero value unless the packet has a sequence parameter set.
	format  pictureFormat
	payload []byte
	// terminator is nil, or a payload that makes ffmpeg's parser release this packet if no other follows.
	terminator []byte
	// container writes the packet for ffmpeg.
	container container
}

// container is the format of ffmpeg's input, which has one track. Its values are comparable, and another one needs another process.
type container interface {
	// getInputOptions returns the options with which ffmpeg reads the format without a delay.
	getInputOptions() string
	// newWriter returns a function that appends a packet to a new stream in output.
	newWriter(output io.Writer) func(packet inputPacket) error
}

// pictureFormat is what a running ffmpeg cannot adapt to.
type pictureFormat struct {
	width, height             int
	aspectRatioIndex          uint8
	sampleWidth, sampleHeight uint16
	isInterlaced              bool
}

// findPictureFormat returns the format in the first valid sequence parameter set among units, or the zero value.
func findPictureFormat(units [][]byte) pictureFormat {
	for _, unit := range units {
		var parameters h264.SPS
		if !hasUnitType(unit, h264.NALUTypeSPS) || parameters.Unmarshal(unit) != nil {
			continue
		}
		format := pictureFormat{width: parameters.Width(), height: parameters.Height(), isInterlaced: !parameters.FrameMbsOnlyFlag}
		if usability := parameters.VUI; usability != nil {
			format.aspectRatioIndex, format.sampleWidth, format.sampleHeight = usability.AspectRatioIdc, usability.SarWidth, usability.SarHeight
		}
		return format
	}
	return pictureFormat{}
}

func hasIDRUnit(units [][]byte) bool {
	return slices.ContainsFunc(units, func(unit []byte) bool { return hasUnitType(unit, h264.NALUTypeIDR) })
}

func hasUnitType(unit []byte, unitType h264.NALUType) bool {
	const typeMask = 0x1f
	return len(unit) > 0 && h264.NALUType(unit[0]&typeMask) == unitType
}
