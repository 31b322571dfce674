package studio

import (
	"slices"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// sendBySRT returns once the server has acknowledged one second of media.
func (test *testServer) sendBySRT(latency time.Duration) srt.Conn {
	data := runFFmpeg(test.t, nil, sourceOptions+"-t 1 -f mpegts pipe:1")
	connection, packets := test.dialSRT(latency), slices.Collect(slices.Chunk(data, 7*transportPacketBytes))
	for _, packet := range packets {
		_, err := connection.Write(packet)
		testutil.CheckNoError(test.t, err)
	}
	test.waitUntil("the acknowledgment of all packets", func() bool {
		var statistics srt.Statistics
		connection.Stats(&statistics)
		return int(statistics.Accumulated.PktSentUnique) >= len(packets) && statistics.Instantaneous.PktSendBuf == 0
	})
	return connection
}

func TestMediaWithinTheSRTLatencyIsPublishedAfterTheEncoderHasDisconnected(t *testing.T) {
	t.Parallel()
	test := startTestServer(t, testutil.FindProgram(t, "ffmpeg"))
	testutil.CheckNoError(t, test.sendBySRT(2*time.Second).Close())
	test.waitForFrames(media.Audio, 50)
	test.waitForFrames(media.MainVideo, 25)
	test.waitForLog("encoder disconnected")
}

func TestServerStopsWithoutWaitingForTheSRTLatency(t *testing.T) {
	t.Parallel()
	test := startTestServer(t, testutil.FindProgram(t, "ffmpeg"))
	testutil.CheckNoError(t, test.sendBySRT(2*testTimeout).Close())
	startTime := time.Now()
	if test.Stop(); time.Since(startTime) > testTimeout {
		t.Errorf("Stop took %v, expected at most %v", time.Since(startTime), testTimeout)
	}
}
