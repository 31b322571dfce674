package daemon_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/recording/epochlog"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestTemporarySpoolMovesToAProfileThatHasBecomeWritable(t *testing.T) {
	const fileName, contents = "spool-1.seg", "unsaved chunks"
	t.Setenv("TMPDIR", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", os.DevNull)
	temporaryDirectory, err := daemon.SelectDefaultSpoolDirectory("spool")
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.MkdirAll(temporaryDirectory, 0o700))
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(temporaryDirectory, fileName), []byte(contents), 0o600))
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	directory, err := daemon.SelectDefaultSpoolDirectory("spool")
	testutil.CheckNoError(t, err)
	if data, err := os.ReadFile(filepath.Join(directory, fileName)); string(data) != contents {
		t.Errorf("%s in %s has %q with the error %v, expected %q", fileName, directory, data, err, contents)
	}
	if entries, _ := os.ReadDir(temporaryDirectory); len(entries) > 0 {
		t.Errorf("the temporary directory has %v, expected no file", entries)
	}
}

func TestExistingSpoolDirectoryThatIsNotWritableIsNotSelected(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	profileDirectory, err := daemon.SelectDefaultSpoolDirectory("spool")
	testutil.CheckNoError(t, err)
	// Permissions do not restrict root, so a regular file stands in for a read-only directory.
	testutil.CheckNoError(t, os.Remove(profileDirectory))
	testutil.CheckNoError(t, os.WriteFile(profileDirectory, nil, 0o600))
	if directory, err := daemon.SelectDefaultSpoolDirectory("spool"); err != nil || directory == profileDirectory {
		t.Errorf("the directory is %s with the error %v, expected a temporary one", directory, err)
	}
}

func TestExistingSpoolDirectoryIsSelectedIfNothingIsWritable(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv("TMPDIR", os.DevNull)
	profileDirectory, err := daemon.SelectDefaultSpoolDirectory("spool")
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.Remove(profileDirectory))
	testutil.CheckNoError(t, os.Symlink("/proc/self", profileDirectory)) // Not even root can create a file there.
	if directory, err := daemon.SelectDefaultSpoolDirectory("spool"); err != nil || directory != profileDirectory {
		t.Errorf("the directory is %q with the error %v, expected %s", directory, err, profileDirectory)
	}
}

// A read-only source keeps its files, so each start copies them again.
func TestMovingASpoolKeepsTheNewerEpochLog(t *testing.T) {
	const fileName = epochlog.FileNamePrefix + "1"
	encodeStarts := func(starts string) []byte {
		starts = strings.ReplaceAll(starts, "|", string(make([]byte, 48))) // The separator of two branches.
		return record.Format{Magic: "MREP", Version: 1}.EncodeFile(bytes.Fields([]byte(starts)))
	}
	for _, test := range []struct{ source, target, expected string }{
		{"a", "a b", "a b"}, {"a b", "b c", "b c"}, {"", "a", "a"}, {"a b", "a", "a b"},
		{"b", "a", "a | b"}, {"a c", "a b", "a b | a c"}, {"a c", "a b d | a c d", "a b d | a c d"},
	} {
		t.Setenv("TMPDIR", t.TempDir())
		createEpochLog := func(profile, starts string) string {
			t.Setenv("XDG_CONFIG_HOME", profile)
			directory, err := daemon.SelectDefaultSpoolDirectory("spool")
			testutil.CheckNoError(t, err)
			testutil.CheckNoError(t, os.MkdirAll(directory, 0o700))
			testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, fileName), encodeStarts(starts), 0o600))
			return directory
		}
		source, target := createEpochLog(os.DevNull, test.source), createEpochLog(t.TempDir(), test.target)
		testutil.CheckNoError(t, os.WriteFile(filepath.Join(source, "spool-1.seg"), nil, 0o600))
		_, err := daemon.SelectDefaultSpoolDirectory("spool")
		testutil.CheckNoError(t, err)
		if data, err := os.ReadFile(filepath.Join(target, fileName)); !bytes.Equal(data, encodeStarts(test.expected)) {
			t.Errorf("%+v: the target has %q with the error %v, expected the starts %q", test, data, err, test.expected)
		}
	}
}
