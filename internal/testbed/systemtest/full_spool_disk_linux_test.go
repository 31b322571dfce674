package systemtest_test

import (
	"strings"
	"testing"
)

// buildFullDiskPrefix returns a command prefix that mounts a full file system at fullDirectory, as HOME and TMPDIR.
func buildFullDiskPrefix(fullDirectory string) []string {
	// The root directory takes the only inode, so mkdir fails with ENOSPC.
	const script = `mount -t tmpfs -o nr_inodes=1 none "$0" && HOME="$0" XDG_CONFIG_HOME= TMPDIR="$0" exec "$@"`
	return []string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, fullDirectory}
}

func TestSpeakerOnAFullDiskReportsItsLossAtExit(t *testing.T) {
	t.Parallel()
	meeting, _ := writeLoopbackMeeting(t, 2)
	meeting.startServer(t, nil, 0).waitForLog(t, "server started") // Saving needs two servers.
	speaker := startProcess(t, buildFullDiskPrefix(t.TempDir()), "speaker", "--synthetic", meeting.issueLink(t, "speaker", "speaker"))
	speaker.waitForLog(t, `"operation":"write"`)
	speaker.sendTermination(t)
	speaker.expectExit(t, 1, "is lost because it was not written to the spool")
	if output := speaker.readLog(t); strings.Contains(output, "start the speaker again") {
		t.Errorf("the log promises a resend, expected only the report of the loss:\n%s", output)
	}
}

func TestSpeakerWarnsOfTheLossOfItsPreviousStart(t *testing.T) {
	t.Parallel()
	meeting, _ := writeLoopbackMeeting(t, 2)
	meeting.startServer(t, nil, 0).waitForLog(t, "server started") // Saving needs two servers.
	// The file system has free inodes and no free block. The first SIGTERM restarts the speaker in the same mount namespace.
	const script = `mount -t tmpfs -o size=4k none "$0" || exit; cat /dev/zero >"$0/filler"; export HOME="$0" XDG_CONFIG_HOME= TMPDIR="$0"
		trap 'kill $!' TERM; setpriv --pdeathsig KILL "$@" & wait; wait; exec "$@"`
	prefix := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, t.TempDir()}
	speaker := startProcess(t, prefix, "speaker", "--synthetic", meeting.issueLink(t, "speaker", "speaker"))
	speaker.waitForLog(t, `"operation":"write"`)
	const warning = "an earlier start lost unsaved media"
	if output := speaker.readLog(t); strings.Contains(output, warning) {
		t.Errorf("the log of the first start contains %q, expected no such warning:\n%s", warning, output)
	}
	speaker.sendTermination(t)
	speaker.waitForLog(t, warning)
}

func TestSpeakerWarnsAtEachStartAfterACrashOnAFullDisk(t *testing.T) {
	t.Parallel()
	meeting, _ := writeLoopbackMeeting(t, 2)
	meeting.startServer(t, nil, 0).waitForLog(t, "server started") // Saving needs two servers.
	// The first start is killed once the marker exists, and the second once it has warned.
	const script = `mount -t tmpfs -o size=4k none "$0" || exit; cat /dev/zero >"$0/filler"; export HOME="$0" XDG_CONFIG_HOME= TMPDIR="$0"
		setpriv --pdeathsig KILL "$@" & until find "$0" -name '*.lost' | grep -q .; do sleep 0.1; done; kill -KILL $!; wait; mount -o remount,size=8m "$0"
		setpriv --pdeathsig KILL "$@" 2>"$0/log" & until grep -qs 'earlier start' "$0/log"; do sleep 0.1; done; kill -KILL $!; wait; exec "$@"`
	prefix := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, t.TempDir()}
	startProcess(t, prefix, "speaker", "--synthetic", meeting.issueLink(t, "speaker", "speaker")).waitForLog(t, "an earlier start lost unsaved media")
}

func TestSpeakerStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	fullDirectory := t.TempDir()
	prefix := buildFullDiskPrefix(fullDirectory)
	for _, options := range [][]string{nil, {"--data-directory", fullDirectory}} {
		arguments := append([]string{"speaker", "--synthetic", meeting.issueLink(t, "speaker", "speaker")}, options...)
		speaker := startProcess(t, prefix, arguments...)
		speaker.waitForLog(t, "speaker state changed")
		meeting.startAttendee(t, nil).waitForPlayout(t)
		speaker.sendTermination(t)
		speaker.expectExit(t, 0, "")
	}
}
