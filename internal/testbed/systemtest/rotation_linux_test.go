package systemtest_test

import (
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRotatingTheAuthorityKeyDropsNobodyUntilTheOldOneIsRetired(t *testing.T) {
	hasStalled := testutil.WatchForStall(t)
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, func(cluster *config.Cluster) { testutil.CheckNoError(t, cluster.EnableRehearsals()) })
	servers, oldLink := startServers(t, meeting, cluster), issueLink(t, meeting.directory, "operator", "olga")
	meeting.startSpeaker(t, nil)
	attendee := meeting.startAttendee(t, nil)
	attendee.waitForPlayout(t)
	startProcess(t, nil, "deployment", "rotate-key", meeting.directory, "--retire").expectExit(t, 1, "without --retire first")
	runCommand(t, "", executable, "deployment", "rotate-key", meeting.directory)
	reopenRegions(t, servers)
	meeting.startAttendee(t, nil).waitForPlayout(t)
	attendee.waitForPlayout(t)
	attendee.checkNoAudioLoss(t, hasStalled)

	runCommand(t, "", executable, "deployment", "rotate-key", meeting.directory, "--retire")
	newLink := issueLink(t, meeting.directory, "operator", "olga")
	reopenRegions(t, servers[:1])
	startProcess(t, nil, "diagnose", "attendee", oldLink).expectExit(t, 1, "signature is invalid")
	agent, err := config.LoadAgent(filepath.Join(meeting.directory, config.AgentFileName))
	testutil.CheckNoError(t, err)
	startProcess(t, nil, "doctor", config.FormatLink(agent.Servers[0], agent.RehearsalToken)).expectExit(t, 1, config.RehearsalTokenMeeting)
	startProcess(t, nil, "recording", "export", "--no-mp4", "--out", t.TempDir(), newLink).expectExit(t, unverifiedExitCode, "has not sealed the meeting")
}
