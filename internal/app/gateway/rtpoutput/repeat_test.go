package rtpoutput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpoutput"
	"example.com/meshrelay/internal/protocol/media"
)

func TestRepetitionGoesOnlyToADecoderThatLacksThePicture(t *testing.T) {
	// A capital is a key frame. "(" starts a repetition, ")" marks the previous frame as its end and "/" abandons it.
	// "_" is a lost frame and "!" a key frame request. In the output, "." is a padding packet.
	for _, testCase := range []struct{ name, input, expected string }{
		{"viewer with the picture", "Ab(Ab)c", "Ab..c"},
		{"joiner", "b(Ab)(Ab)c", "Ab..c"},
		{"joiner during a repetition", "(b)(Abc)d", "Abcd"},
		{"abandoned repetition", "(Ab/d(Abcd)", "Abcd"},
		{"viewer during an abandoned repetition", "Abc(Ab/d", "Abc..d"},
		{"loss in a repetition", "(A_c)d(Abcd)", "Abcd"},
		{"loss of an original", "A_c(Abc)d", "AAbcd"},
		{"decoder that has lost its picture", "Ab!(Ab)(Ab)", "AbAb.."},
		{"joiner that asks during a repetition", "(A!b)(Ab)", "Ab.."},
		{"keep-alive frame", "(x/Ab(x/c", "Ab.c"},
	} {
		packets := recorder{}
		writer := rtpoutput.NewVideoWriter(1, packets.sendPacket)
		repeat, counter := media.Original, uint32(0)
		for index, symbol := range []byte(testCase.input) {
			switch symbol {
			case '(':
				repeat = media.RepeatPart
			case ')', '/':
				repeat = media.Original
			case '_':
				counter++
			case '!':
				writer.RequestKeyFrame(0)
			default:
				frame := newFrame(1, media.MainVideo, counter, time.Duration(counter)*time.Second, []byte{0, 0, 1, 0x41, symbol})
				frame.Channels, frame.Header = media.MainChannel, media.Header{Codec: media.H264, IsKey: symbol == 'A', Repeat: repeat}
				if index+1 < len(testCase.input) && testCase.input[index+1] == ')' {
					frame.Header.Repeat = media.RepeatEnd
				}
				writer.WriteFrame(frame)
				counter++
			}
		}
		actual := ""
		for index, packet := range packets[0] {
			if packet.SequenceNumber != uint16(index+1) {
				t.Errorf("%s: packet %d has the sequence number %d, expected %d", testCase.name, index, packet.SequenceNumber, index+1)
			}
			if packet.Padding {
				actual += "."
			} else {
				actual += string(packet.Payload[1:])
			}
		}
		if actual != testCase.expected {
			t.Errorf("%s: %q gives %q, expected %q", testCase.name, testCase.input, actual, testCase.expected)
		}
	}
}
