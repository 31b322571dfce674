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

// Without audio, a pause within a picture has the same packets. No earlier slide is repeated meanwhile.
func TestPictureThatFillsItsLastTransportPacketDoesNotWaitForTheNext(t *testing.T) {
	t.Parallel()
	data := runFFmpeg(t, nil, sourceOptions+"-an -frames:v 1 -f mpegts pipe:1")
	const pause = 10 * time.Second
	removePadding(data[len(data)-transportPacketBytes:])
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
