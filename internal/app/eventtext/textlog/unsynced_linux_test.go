package textlog

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRecordsOfACrashedProcessSurviveAPowerLossOnceTheyAreReportedAsDurable(t *testing.T) {
	if !testutil.EnterNamespacesAsRoot(t) {
		return
	}
	// EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH of linux/ext4.h.
	const shutdownRequest, withoutFlushFlag = 0x8004587d, 2
	imagePath, directory := filepath.Join(t.TempDir(), "disk.img"), t.TempDir()
	runCommand := func(name string, arguments ...string) {
		if output, err := exec.CommandContext(t.Context(), testutil.FindProgram(t, name), arguments...).CombinedOutput(); err != nil {
			t.Fatalf("%s %q: %v: %s", name, arguments, err, output)
		}
	}
	runCommand("truncate", "--size=16M", imagePath)
	runCommand("mkfs.ext4", "-q", imagePath)
	runCommand("mount", "-o", "loop", imagePath, directory)
	t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) }) // It fails only after a failed mount.

	// The earlier process was killed between its write and its fsync.
	const origin = Origin(7)
	encoded, path := encodeEntry(entry{origin: origin, payload: []byte("vote")}), filepath.Join(directory, GetFilePath(testMeeting))
	testutil.CheckNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	testutil.CheckNoError(t, os.WriteFile(path, fileFormat.AppendRecord(fileFormat.AppendHeader(nil, 1), 1, encoded), 0o600))
	config := Config{DataDirectory: directory, Meeting: testMeeting, Logger: slog.New(slog.DiscardHandler), GetPolicies: func() func(string) Policy { return nil }}
	store := NewStore(config)
	testutil.WaitUntil(t, "the record is reported as durable", func() bool {
		reply, err := store.HandlePush(t.Context(), Push{Meeting: testMeeting, Entries: [][]byte{encoded}})
		return err == nil && reply.Durable[origin] == 1
	})

	root, err := os.Open(directory)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, withoutFlushFlag))
	testutil.CheckNoError(t, root.Close())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	store.Run(ctx) // It returns once no file is open.
	testutil.CheckNoError(t, unix.Unmount(directory, 0))
	runCommand("mount", "-o", "loop", imagePath, directory)
	holdings, err := ReadSubmissions(os.DirFS(directory))
	if count := holdings[testMeeting][origin]; err != nil || count != 1 {
		t.Errorf("the disk has %d records after the power loss (%v), expected 1", count, err)
	}
}
