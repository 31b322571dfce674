package studio

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// Until the demultiplexer passes a slide on, its predecessor is repeated as the current one.
func TestPictureThatFillsItsLastTransportPacketDoesNotWaitForTheNext(t *testing.T) {
	t.Parallel()
	data := runFFmpeg(t, nil, sourceOptions+"-an -frames:v 1 -f mpegts pipe:1")
	// The adaptation field of the last packet becomes trailing zero bytes, which H.264 permits after a NAL unit.
	const headerBytes, adaptationFlag, pause = 4, 0x20, 10 * time.Second
	if last := data[len(data)-transportPacketBytes:]; last[3]&adaptationFlag != 0 {
		payloadBytes := copy(last[headerBytes:], last[headerBytes+1+int(last[headerBytes]):])
		clear(last[headerBytes+payloadBytes:])
		last[3] &^= adaptationFlag
	}
	var delays []time.Duration
	synctest.Test(t, func(t *testing.T) {
		idleReader, writer := io.Pipe()
		time.AfterFunc(pause, func() { _ = writer.Close() })
		startTime := time.Now()
		testutil.CheckNoError(t, readMPEGTSPackets(t.Context(), io.MultiReader(bytes.NewReader(data), idleReader), func(inputPacket) error {
			delays = append(delays, time.Since(startTime))
			return nil
		}))
	})
	if len(delays) != 1 {
		t.Fatalf("there are %d pictures, expected 1", len(delays))
	}
	if bug := knownbug.ExpectFailure(t, "n-input7", "^the picture is demultiplexed 10s after"); delays[0] > time.Second {
		bug.Errorf("the picture is demultiplexed %v after its arrival, expected at most 1s", delays[0])
	}
}
