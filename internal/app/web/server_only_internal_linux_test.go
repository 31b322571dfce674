package web

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

// The test runs itself under strace, which makes each fsync fail.
func TestServerOnlyChoiceIsNotConfirmedWithoutASync(t *testing.T) {
	const directoryVariable = "MESHRELAY_TEST_UNSYNCABLE_DIRECTORY"
	store := serverOnlyStore{directory: os.Getenv(directoryVariable)}
	if store.directory == "" {
		command := exec.CommandContext(t.Context(), testutil.FindProgram(t, "strace"), "-f", "-e", "trace=fsync", "-e", "inject=fsync:error=EIO",
			os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), directoryVariable+"="+t.TempDir())
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("the traced test ended with %v, expected a pass:\n%s", err, output)
		}
		return
	}
	// A repeated request finds the file already created or removed.
	for index, storeChoice := range []func(string) error{store.addSubject, store.addSubject, store.removeSubject, store.removeSubject} {
		if err := storeChoice("ann"); !errors.Is(err, syscall.EIO) {
			t.Errorf("request %d returned %v, expected %v from fsync", index, err, syscall.EIO)
		}
	}
}
