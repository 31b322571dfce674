package studio

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

// removePadding turns the adaptation field of a transport packet into trailing zero bytes, which H.264 permits after a NAL unit.
func removePadding(packet []byte) {
	const headerBytes, adaptationFlag = 4, 0x20
	if packet[3]&adaptationFlag != 0 {
		payloadBytes := copy(packet[headerBytes:], packet[headerBytes+1+int(packet[headerBytes]):])
		clear(packet[headerBytes+payloadBytes:])
		packet[3] &^= adaptationFlag
	}
}

// Until the demultiplexer passes a slide on, its predecessor is repeated as the current one for as long as audio arrives.
func TestPictureThatFillsItsLastTransportPacketEndsWhileAudioContinues(t *testing.T) {
	t.Parallel()
	const videoPID, packetInterval, maxDelay = 0x100, 20 * time.Millisecond, 200 * time.Millisecond
	packets := slices.Collect(slices.Chunk(runFFmpeg(t, nil, sourceOptions+"-vf trim=end_frame=1 -t 2 -muxdelay 0 -f mpegts pipe:1"), transportPacketBytes))
	var lastIndex int
	for index, packet := range packets {
		if binary.BigEndian.Uint16(packet[1:])&0x1fff == videoPID && packet[3]&0x10 != 0 {
			lastIndex = index
		}
	}
	removePadding(packets[lastIndex])
	var delays []time.Duration
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		go func() {
			for _, packet := range packets[lastIndex+1:] {
				_, _ = writer.Write(packet) // The reader reads to the end.
				time.Sleep(packetInterval)
			}
			_ = writer.Close()
		}()
		startTime := time.Now()
		testutil.CheckNoError(t, readMPEGTSPackets(t.Context(), io.MultiReader(bytes.NewReader(slices.Concat(packets[:lastIndex+1]...)), reader), func(packet inputPacket) error {
			if packet.kind == videoTrack {
				delays = append(delays, time.Since(startTime))
			}
			return nil
		}))
	})
	if len(delays) != 1 || delays[0] > maxDelay {
		t.Errorf("the pictures are demultiplexed %v after their arrival, expected one within %v", delays, maxDelay)
	}
}
