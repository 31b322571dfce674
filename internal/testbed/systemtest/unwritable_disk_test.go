package systemtest_test

import (
	"fmt"
	"path/filepath"
	"testing"
)

func TestSpeakerWarnsAfterACrashOnADiskThatTakesNoFile(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ environment, fault, repair string }{
		"read-only": {`TMPDIR="$0/other" XDG_RUNTIME_DIR=`, `mount -o remount,bind,ro "$0/disk"`, `mount -o remount,bind,rw "$0/disk"`},
		"no free inode": {
			`TMPDIR="$0/disk" XDG_RUNTIME_DIR="$0/other"`, `for i in $(seq 64); do touch "$0/disk/filler$i" 2>/dev/null; done; true`, `rm "$0"/disk/filler*`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meeting, _ := writeLoopbackMeeting(t, 2)
			meeting.startServer(t, nil, 0).waitForLog(t, "server started") // Saving needs two servers.
			// The first start creates the spool, and the second has the fault. Each is killed once it has left a file, or after 20 s.
			script := fmt.Sprintf(`mkdir "$0/disk" "$0/other" && mount -t tmpfs -o nr_inodes=64 none "$0/disk" || exit
				export HOME="$0/disk" XDG_CONFIG_HOME= %s
				kill_after_file() { for i in $(seq 200); do find "$0" -name "$1" | grep -q . && break; sleep 0.1; done; kill -KILL $!; wait; }
				setpriv --pdeathsig KILL "$@" & kill_after_file '*.seg'; %s || exit
				setpriv --pdeathsig KILL "$@" & kill_after_file '*.lost'; %s; exec "$@"`, test.environment, test.fault, test.repair)
			directory := t.TempDir()
			prefix := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, directory}
			link := meeting.issueLink(t, "speaker", "speaker")
			startProcess(t, prefix, "speaker", "--synthetic", link, "--data-directory", filepath.Join(directory, "disk")).waitForLog(t, "an earlier start lost unsaved media")
		})
	}
}
