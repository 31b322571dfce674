package systemtest_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

// The agent has received the whole turn, which waits in SRT's buffer.
func TestExportWaitsForAnEncoderWhoseFirstFrameIsNotConvertedYet(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	trial, packets := &studioTrial{t: t, meeting: meeting}, encodeNumberedSource(t)
	writePacket := connectBySRT(t, trial.startSpeaker(testutil.FindProgram(t, "ffmpeg"), "srt")+"&latency=60000", packets)
	(&numberedEncoder{t: t, packets: packets, writePacket: writePacket, now: time.Now(), speedPercent: 100}).runFor(2 * time.Second)
	checkStatus(t, newConsoleClient(t, meeting, cluster, 0, "producer", "ann"), http.MethodPost, "console/actions", `{"kind": "end_meeting"}`, http.StatusOK)
	link := meeting.issueLink(t, "operator", "olga")
	var exporter *process
	testutil.WaitUntil(t, "the region has sealed the meeting", func() bool {
		exporter = startProcess(t, nil, "recording", "export", link, "--no-mp4", "--out", t.TempDir())
		testutil.Receive(t, "the export", exporter.exited)
		return !strings.Contains(exporter.readLog(t), "has not sealed")
	})

	if code := exporter.command.ProcessState.ExitCode(); code != 3 {
		t.Errorf("the export exits with %d while the turn is in the agent, expected 3", code)
	}
}
