package systemtest_test

import "testing"

func TestSpeakerStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	// The root directory takes the only inode, so mkdir fails with ENOSPC.
	const script = `mount -t tmpfs -o nr_inodes=1 none "$0" && HOME="$0" XDG_CONFIG_HOME= TMPDIR="$0" exec "$@"`
	fullDirectory := t.TempDir()
	prefix := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, fullDirectory}
	for _, options := range [][]string{nil, {"--data-directory", fullDirectory}} {
		arguments := append([]string{"speaker", "--synthetic", meeting.issueLink(t, "speaker", "speaker")}, options...)
		speaker := startProcess(t, prefix, arguments...)
		speaker.waitForLog(t, "speaker state changed")
		meeting.startAttendee(t, nil).waitForPlayout(t)
		speaker.sendTermination(t)
		speaker.expectExit(t, 0, "")
	}
}
