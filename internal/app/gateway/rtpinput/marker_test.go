package rtpinput_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
)

// buildSlice returns a slice of sizeBytes that starts at macroblock 1, of the same kind as the clip's frame at index.
func buildSlice(index, sizeBytes int) []byte {
	if index%keyFrameDistance == 0 {
		return padFrame([]byte{0, 0, 0, 1, 0x65, 0x42}, sizeBytes)
	}
	return padFrame([]byte{0, 0, 0, 1, 0x41, 0x46}, sizeBytes)
}

func TestPicturesAreWholeHoweverTheMarkerBitIsUsed(t *testing.T) {
	for name, testCase := range map[string]struct {
		sliceBytes int
		// editPacket changes the marker of a packet that has it at the end of each slice.
		editPacket func(packet *rtp.Packet)
	}{
		"on every fragmented slice": {500, func(*rtp.Packet) {}},
		"on every small slice":      {100, func(*rtp.Packet) {}},
		"never":                     {500, func(packet *rtp.Packet) { packet.Marker = false }},
	} {
		t.Run(name, func(t *testing.T) {
			test := newFixture(t)
			video := test.addSender(media.MainVideo, 0, 0)
			var expected [][]byte
			for index, firstSlice := range mainPayloads[:2*keyFrameDistance] {
				parts := [][]byte{firstSlice, buildSlice(index, testCase.sliceBytes), buildSlice(index, testCase.sliceBytes)}
				for _, part := range parts {
					video.header.Timestamp = uint32(index) * video.frameTicks
					for _, packet := range video.packetize(part) {
						testCase.editPacket(packet)
						test.deliverPackets(packet)
					}
					test.advanceTime(videoInterval / 3) // Each slice is sent when it is encoded.
				}
				expected = append(expected, slices.Concat(parts...))
			}
			test.advanceTime(60 * time.Millisecond)
			test.checkPayloads(media.MainVideo, 0, expected)
			if len(test.requestTimes) > 1 {
				t.Errorf("%d PLI messages were sent, expected at most the first", len(test.requestTimes))
			}
		})
	}
}

// splitKeyFrame returns the parameter sets and the rest of the clip's first frame.
func splitKeyFrame() (parameterSets [][]byte, rest []byte) {
	for nalUnit := range bytes.SplitSeq(mainPayloads[0], []byte{0, 0, 1}) {
		switch nalUnit = bytes.TrimRight(nalUnit, "\x00"); {
		case len(nalUnit) == 0:
		case nalUnit[0]&0x1f == 7 || nalUnit[0]&0x1f == 8:
			parameterSets = append(parameterSets, nalUnit)
		default:
			rest = slices.Concat(rest, []byte{0, 0, 1}, nalUnit)
		}
	}
	return parameterSets, rest
}

func TestParameterSetsMayComeFromTheOffer(t *testing.T) {
	parameterSets, picture := splitKeyFrame()
	test := newFixture(t)
	test.receiver.StartSession(test.now, rtpinput.Publisher{ParameterSets: parameterSets})
	test.deliverPackets(test.addSender(media.MainVideo, 0, 0).packetize(picture)...)
	test.advanceTime(100 * time.Millisecond)
	test.checkPayloads(media.MainVideo, 0, mainPayloads[:1])
}

func TestVideoWithoutParameterSetsIsNamedToTheSpeaker(t *testing.T) {
	_, picture := splitKeyFrame()
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	for range 100 {
		test.deliverPackets(video.packetize(picture)...)
		test.advanceTime(videoInterval)
	}
	if warning := test.getWarnings(); !strings.Contains(warning, "SPS and PPS") {
		t.Errorf("warning is %q, expected it to name the parameter sets", warning)
	}
}
