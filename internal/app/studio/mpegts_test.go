package studio

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/asticode/go-astits"

	"example.com/meshrelay/internal/testbed/testutil"
)

func encodeMPEGTS(tb testing.TB, packets ...inputPacket) []byte {
	var output bytes.Buffer
	writePacket := mpegtsContainer{&astits.PMTElementaryStream{StreamType: astits.StreamTypeH265Video}}.newWriter(&output)
	for _, packet := range packets {
		testutil.CheckNoError(tb, writePacket(packet))
	}
	return output.Bytes()
}

func TestMPEGTSKeepsEachPacketAcrossTheWrapOfItsTimestamps(t *testing.T) {
	const interval = 40 * time.Millisecond
	var expected, actual []inputPacket
	// A packet of over 65,535 bytes has no length, and one of 10 bytes fits one transport packet.
	for index, sizeBytes := range []int{1000, 70_000, 10, 10, 170, 184, 70_000} {
		expected = append(expected, inputPacket{
			kind: videoTrack, decodingTime: 95_443_600*time.Millisecond + time.Duration(index)*interval, presentationOffset: 2 * interval, payload: bytes.Repeat([]byte{byte(index)}, sizeBytes),
		})
	}
	testutil.CheckNoError(t, readMPEGTSPackets(t.Context(), bytes.NewReader(append([]byte("abc"), encodeMPEGTS(t, expected...)...)), func(packet inputPacket) error {
		actual = append(actual, packet)
		return nil
	}))
	if len(actual) != len(expected) {
		t.Fatalf("%d packets were read, expected %d", len(actual), len(expected))
	}
	for index, packet := range actual {
		elapsed := (packet.decodingTime - actual[0].decodingTime).Round(time.Millisecond)
		if elapsed != time.Duration(index)*interval || packet.presentationOffset != 2*interval || !bytes.Equal(packet.payload, expected[index].payload) {
			t.Errorf("packet %d has %d bytes at %v with an offset of %v, expected %d at %v with %v",
				index, len(packet.payload), elapsed, packet.presentationOffset, len(expected[index].payload), time.Duration(index)*interval, 2*interval)
		}
	}
}

func TestOtherFormatThanMPEGTSIsRefused(t *testing.T) {
	for _, count := range []int{100, maxBytesWithoutTrack} {
		err := readMPEGTSPackets(t.Context(), strings.NewReader(strings.Repeat("FLV G", count)), func(inputPacket) error { return nil })
		if !errors.Is(err, errNoTrack) {
			t.Errorf("%d bytes of text give error %v, expected %v", 5*count, err, errNoTrack)
		}
	}
}

func FuzzMPEGTS(f *testing.F) {
	f.Add(encodeMPEGTS(f, inputPacket{kind: videoTrack, payload: make([]byte, 200)}, inputPacket{kind: videoTrack, isContinuation: true, payload: []byte{1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		line := &timeline{}
		_ = readMPEGTSPackets(t.Context(), bytes.NewReader(data), func(packet inputPacket) error {
			line.addPacket(simulationStart, 0, &packet)
			if earliest, latest := line.getSourceSpan(packet.decodingTime); earliest > latest || len(packet.payload) > len(data) {
				t.Fatalf("a packet of %d bytes is dated from %d to %d, expected at most %d bytes and an ordered span", len(packet.payload), earliest, latest, len(data))
			}
			return nil
		})
	})
}
