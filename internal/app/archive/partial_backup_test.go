package archive

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// releasedBackup has the sealed meeting all-hands with text, a report and a published replay.
var releasedBackup = os.DirFS("../../testbed/systemtest/testdata/version3/backup")

func copyToMemory(t *testing.T, source fs.FS, isRestore bool) (fstest.MapFS, Verdict) {
	t.Helper()
	copied := fstest.MapFS{}
	verdict, err := CopyDirectory(t.Context(), CopyOptions{Source: source, IsRestore: isRestore, WriteFile: func(path string, data []byte) error {
		copied[path] = &fstest.MapFile{Data: data}
		return nil
	}})
	testutil.CheckNoError(t, err)
	return copied, verdict
}

func TestRestoreOfAPartialTransferIsNotComplete(t *testing.T) {
	directory, _ := copyToMemory(t, releasedBackup, false)
	directory[textlog.MarkerPath] = &fstest.MapFile{} // A start of the current release creates it.
	backup, _ := copyToMemory(t, directory, false)
	_, wholeVerdict := copyToMemory(t, backup, true)
	for _, prefix := range []string{"reports/", "text"} {
		partial := maps.Clone(backup)
		maps.DeleteFunc(partial, func(path string, _ *fstest.MapFile) bool { return strings.HasPrefix(path, prefix) })
		restored, verdict := copyToMemory(t, partial, true)
		isNamed := func(problem string) bool { return strings.Contains(problem, "files of the backup are absent") }
		if verdict.Status != Unverified || !slices.ContainsFunc(verdict.Problems, isNamed) || slices.ContainsFunc(wholeVerdict.Problems, isNamed) {
			t.Errorf("the restore without %s is %+v, and the whole one %+v; expected only the first to name absent files", prefix, verdict, wholeVerdict)
		}
		for name, files := range map[string]fs.FS{"partial backup": partial, "restored directory": restored} {
			listing, err := DirectorySource{Files: files}.ListFiles(t.Context(), "all-hands")
			if testutil.CheckNoError(t, err); !listing.SealsText {
				t.Errorf("SealsText of the %s without %s is false, expected true", name, prefix)
			}
		}
	}
}

// runningSource is a running server that answers with text.
type runningSource struct {
	DirectorySource
	text []byte
}

func (source runningSource) ListFiles(ctx context.Context, meeting string) (Listing, error) {
	listing, err := source.DirectorySource.ListFiles(ctx, meeting)
	listing.IsRunning = true
	return listing, err
}

func (source runningSource) ReadText(context.Context, string) ([]byte, error) {
	return source.text, nil
}

func TestVoteCountsOnceIfOnlySomeRunningServersMaskIt(t *testing.T) {
	directory := DirectorySource{Files: releasedBackup}
	unmasked, err := directory.ReadText(t.Context(), "all-hands")
	testutil.CheckNoError(t, err)
	masked, err := redactText(unmasked)
	testutil.CheckNoError(t, err)
	recording, err := Open(t.Context(), "all-hands", []Source{runningSource{directory, unmasked}, runningSource{directory, masked}})
	testutil.CheckNoError(t, err)
	report, err := recording.ReadChunks(t.Context(), func(media.Chunk) error { return nil })
	testutil.CheckNoError(t, err)
	state := board.New()
	recording.ReadTextRecords(t.Context(), &report.Verdict, state.ApplyRecord)
	if actual, expected := state.ListPolls()[0].Counts, []int{0, 1}; !slices.Equal(actual, expected) {
		t.Errorf("the poll's counts are %v, expected %v", actual, expected)
	}
}
