package studio

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

// encodeMessage returns message in chunks of chunkBytes, the first with a full header.
func encodeMessage(message rtmpMessage, streamID, chunkBytes int) []byte {
	getBasicHeader := func(headerType byte) []byte {
		if streamID < 64 {
			return []byte{headerType<<6 | byte(streamID)}
		}
		return binary.LittleEndian.AppendUint16([]byte{headerType<<6 | 1}, uint16(streamID-64))
	}
	var extendedTimestamp []byte
	if message.timestamp >= extendedTimestampMarker {
		extendedTimestamp = binary.BigEndian.AppendUint32(nil, message.timestamp)
	}
	header := appendInt24(appendInt24(getBasicHeader(0), int64(min(message.timestamp, extendedTimestampMarker))), int64(len(message.body)))
	return slices.Concat(header, []byte{message.messageType, 1, 0, 0, 0}, extendedTimestamp,
		bytes.Join(slices.Collect(slices.Chunk(message.body, chunkBytes)), append(getBasicHeader(3), extendedTimestamp...)))
}

func encodeChunkSize(chunkBytes int) []byte {
	return encodeMessage(rtmpMessage{setChunkSizeType, 0, binary.BigEndian.AppendUint32(nil, uint32(chunkBytes))}, 2, defaultChunkBytes)
}

func readAllPackets(data []byte) (packets []inputPacket, err error) {
	reader := &rtmpReader{chunks: newChunkReader(bytes.NewReader(data))}
	for {
		packet, err := reader.readPacket()
		if errors.Is(err, io.EOF) {
			return packets, nil
		} else if err != nil {
			return packets, err
		}
		if packet.payload != nil {
			packets = append(packets, packet)
		}
	}
}

func TestValidChunksAreJoined(t *testing.T) {
	body := append([]byte{aacHeader, framePacket}, bytes.Repeat([]byte{7}, 1000)...)
	for _, streamID := range []int{4, 64, 65_599} {
		for _, chunkBytes := range []int{1, defaultChunkBytes, 1 << 27} {
			for _, timestamp := range []uint32{40, extendedTimestampMarker, 1 << 31} {
				packets, err := readAllPackets(append(encodeChunkSize(chunkBytes), encodeMessage(rtmpMessage{audioTagType, timestamp, body}, streamID, chunkBytes)...))
				if err != nil || len(packets) != 1 || !bytes.Equal(packets[0].payload, body) || packets[0].decodingTime != time.Duration(timestamp)*time.Millisecond {
					t.Errorf("chunk stream %d, chunks of %d bytes and timestamp %d give %d packets and error %v, expected the message", streamID, chunkBytes, timestamp, len(packets), err)
				}
			}
		}
	}
}

func TestShortHeadersRepeatTheLastTimestampField(t *testing.T) {
	body := []byte{aacHeader, framePacket, 7}
	packets, err := readAllPackets(slices.Concat(encodeMessage(rtmpMessage{audioTagType, 10, body}, 4, defaultChunkBytes),
		[]byte{0xc4}, body, []byte{0x84, 0, 0, 23}, body, []byte{0xc4}, body, []byte{0x44, 0, 0, 1, 0, 0, 3, audioTagType}, body))
	testutil.CheckNoError(t, err)
	var actual []int64
	for _, packet := range packets {
		actual = append(actual, packet.decodingTime.Milliseconds())
	}
	if expected := []int64{10, 20, 43, 66, 67}; !slices.Equal(actual, expected) {
		t.Errorf("the timestamps are %v, expected %v", actual, expected)
	}
}

func TestMessagesAreForwardedIgnoredOrRefused(t *testing.T) {
	const amf3DataType, amf0DataType = 15, 18
	for name, test := range map[string]struct {
		messageType        byte
		body, expectedBody string
		expectedError      error
	}{
		"AMF0 date":                  {amf0DataType, "\x0b\x42\x78\xbc\xfe\x56\x80\x00\x00\x00\x00", "", nil},
		"AMF3 data":                  {amf3DataType, "\x00\x11\x01", "", nil},
		"unknown type":               {99, "\x01", "", nil},
		"empty audio":                {audioTagType, "", "", nil},
		"AAC without data":           {audioTagType, "\xaf\x01", "", nil},
		"AAC Main":                   {audioTagType, "\xaf\x00\x09\x90", "\xaf\x00\x09\x90", nil},
		"AAC with a config element":  {audioTagType, "\xaf\x00\x11\x80\x04\xc8\x44\x00\x20\x00\xc4", "\xaf\x00\x11\x80\x04\xc8\x44\x00\x20\x00\xc4", nil},
		"enhanced AAC":               {audioTagType, "\x91mp4a\x21", "\xaf\x01\x21", nil},
		"MP3":                        {audioTagType, "\x2f\xff\xfb", "", errAudioCodec},
		"Opus":                       {audioTagType, "\x91Opus\xf8", "", errAudioCodec},
		"empty AVC header":           {videoTagType, "\x17\x00\x00\x00\x00", "", nil},
		"end of the sequence":        {videoTagType, "\x17\x02\x00\x00\x00", "", nil},
		"enhanced AVC with offset":   {videoTagType, "\x91avc1\x00\x00\x28\x65", "\x17\x01\x00\x00\x28\x65", nil},
		"enhanced AVC":               {videoTagType, "\xa3avc1\x41", "\x27\x01\x00\x00\x00\x41", nil},
		"enhanced AVC with metadata": {videoTagType, "\x94avc1\x02", "", nil},
		"HEVC":                       {videoTagType, "\x90hvc1\x01", "", errVideoCodec},
		"Sorenson":                   {videoTagType, "\x12\x00\x00\x84\x00\x01", "", errVideoCodec},
	} {
		packets, err := readAllPackets(encodeMessage(rtmpMessage{test.messageType, 0, []byte(test.body)}, 4, defaultChunkBytes))
		var actualBody string
		for _, packet := range packets {
			actualBody += string(packet.payload)
		}
		if actualBody != test.expectedBody || !errors.Is(err, test.expectedError) {
			t.Errorf("%s gives %q and error %v, expected %q and %v", name, actualBody, err, test.expectedBody, test.expectedError)
		}
	}
}

func FuzzRTMPMessages(f *testing.F) {
	for _, body := range []string{"\xaf\x00\x11\x90", "\x91mp4a\x21", "\x17\x00\x00\x00\x00\x01\x42\x00\x1e\xff\xe1\x00\x02\x67\x42", "\x91avc1\x00\x00\x28\x65"} {
		f.Add(slices.Concat(encodeChunkSize(7), encodeMessage(rtmpMessage{audioTagType, 0, []byte(body)}, 64, 7)))
		f.Add(encodeMessage(rtmpMessage{videoTagType, 1 << 24, []byte(body)}, 4, defaultChunkBytes))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := newChunkReader(bytes.NewReader(data))
		for message, err := reader.readMessage(); err == nil; message, err = reader.readMessage() {
			audio, _ := parseAudioTag(message.body)
			video, _ := parseVideoTag(message.body)
			if sizeBytes := max(len(audio.payload), len(video.payload)); sizeBytes > len(data) {
				t.Fatalf("a packet has %d bytes, expected at most the input's %d", sizeBytes, len(data))
			}
		}
	})
}
