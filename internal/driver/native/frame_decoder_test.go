package native

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
)

// decodeInParts returns the messages and the replies for input, of which the decoder gets partBytes at a time.
func decodeInParts(input string, partBytes int) (messages []string, replies string, err error) {
	var written bytes.Buffer
	decoder := frameDecoder{replies: &written}
	for part := range slices.Chunk([]byte(input), partBytes) {
		err = decoder.decodeBytes(part, func(message []byte) error {
			messages = append(messages, string(message))
			return nil
		})
		if clear(part); err != nil {
			break
		}
	}
	return messages, written.String(), err
}

// maskedHello is the masking key and the payload of the examples in RFC 6455, section 5.7.
const maskedHello, zeroMask = "\x37\xfa\x21\x3d\x7f\x9f\x4d\x51\x58", "\x00\x00\x00\x00"

func TestFrameDecoder(t *testing.T) {
	const protocolError, messageTooBig = "\x88\x02\x03\xea", "\x88\x02\x03\xf1" // The close frames with 1002 and 1009.
	long := strings.Repeat("x", 0x3000)
	for name, testCase := range map[string]struct {
		input, replies string
		messages       []string
		err            error
	}{
		"two messages":           {input: "\x82\x85" + maskedHello + "\x82\x80" + zeroMask, messages: []string{"Hello", ""}},
		"two length bytes":       {input: "\x82\xfe\x30\x00" + zeroMask + long, messages: []string{long}},
		"ping between fragments": {input: "\x02\x85" + maskedHello + "\x89\x85" + maskedHello + "\x80\x85" + maskedHello, messages: []string{"HelloHello"}, replies: "\x8a\x05Hello"},
		"pong":                   {input: "\x8a\x85" + maskedHello},
		"close":                  {input: "\x88\x83" + zeroMask + "\x03\xe8!", replies: "\x88\x02\x03\xe8", err: io.EOF},
		"unmasked":               {input: "\x82\x05Hello", replies: protocolError, err: errInvalidFrame},
		"reserved bit":           {input: "\xc2\x85" + maskedHello, replies: protocolError, err: errInvalidFrame},
		"reserved opcode":        {input: "\x83\x85" + maskedHello, replies: protocolError, err: errInvalidFrame},
		"fragmented ping":        {input: "\x09\x85" + maskedHello, replies: protocolError, err: errInvalidFrame},
		"lone continuation":      {input: "\x80\x85" + maskedHello, replies: protocolError, err: errInvalidFrame},
		"interrupted message":    {input: "\x02\x85" + maskedHello + "\x82\x85" + maskedHello, replies: protocolError, err: errInvalidFrame},
		"long frame":             {input: "\x82\xfe\xff\xff" + zeroMask, replies: messageTooBig, err: errMessageTooLong},
		"long fragments":         {input: "\x02\xfe\x30\x00" + zeroMask + long + "\x00\xfe\x30\x00" + zeroMask + long, replies: messageTooBig, err: errMessageTooLong},
	} {
		for _, partBytes := range []int{1, 7, len(testCase.input)} {
			messages, replies, err := decodeInParts(testCase.input, partBytes)
			if !slices.Equal(messages, testCase.messages) || replies != testCase.replies || !errors.Is(err, testCase.err) {
				t.Errorf("%s in parts of %d bytes gives %.20q, %q and %v, expected %.20q, %q and %v", name, partBytes, messages, replies, err, testCase.messages, testCase.replies, testCase.err)
			}
		}
	}
}

func FuzzFrameDecoder(f *testing.F) {
	f.Add("\x02\x85"+maskedHello+"\x89\x85"+maskedHello+"\x80\x85"+maskedHello, uint8(3))
	f.Fuzz(func(t *testing.T, input string, partBytes uint8) {
		expectedMessages, expectedReplies, expectedErr := decodeInParts(input, len(input)+1)
		messages, replies, err := decodeInParts(input, int(partBytes)+1)
		if !slices.Equal(messages, expectedMessages) || replies != expectedReplies || !errors.Is(err, expectedErr) {
			t.Fatalf("%x gives %q, %q and %v in parts, expected %q, %q and %v", input, messages, replies, err, expectedMessages, expectedReplies, expectedErr)
		}
	})
}
