package systemtest_test

import (
	"syscall"
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestHangupStopsTheSpeakerGracefully(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	// The test itself may run under nohup.
	speaker := startProcess(t, []string{"env", "--default-signal=HUP"},
		"speaker", "--listen-http=127.0.0.1:0", "--data-directory", t.TempDir(), meeting.issueLink(t, "speaker", "speaker"))
	speaker.waitForLog(t, "Speaker page:")
	testutil.CheckNoError(t, speaker.command.Process.Signal(syscall.SIGHUP))
	speaker.expectExit(t, 0, "")
}

func TestHangupStopsTheOtherProgramsThatPublishGracefully(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	for readyMessage, arguments := range map[string][]string{
		"speaker state changed": {"speaker", "--synthetic", "--data-directory", t.TempDir(), meeting.issueLink(t, "speaker", "speaker")},
		"Attendee page:":        {"attendee", "--listen-http=127.0.0.1:0", meeting.issueLink(t, "attendee", "attendee")},
	} {
		program := startProcess(t, []string{"env", "--default-signal=HUP"}, arguments...)
		program.waitForLog(t, readyMessage)
		testutil.CheckNoError(t, program.command.Process.Signal(syscall.SIGHUP))
		program.expectExit(t, 0, "")
	}
}
