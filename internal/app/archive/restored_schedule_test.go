package archive_test

import (
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRestoreNamesThePublishedReplaysAndTheMeetingsThatItsRetentionDeletes(t *testing.T) {
	refillers, _ := startRefillers(t, 0)
	now := time.Now()
	files := fstest.MapFS{
		segment.IdentityFileName: {Data: segment.EncodeIdentity(segment.NewIdentity(refillers[0].Deployment, refillers[0].ID))},
		control.InstallationFileName: {Data: control.EncodeFile(control.File{Entries: []control.Entry{
			{Action: control.Action{Kind: control.SetRetention, Text: "30"}, Time: now},
			{Action: control.Action{Kind: control.RecordEnd, Meeting: "old"}, Time: now.AddDate(0, 0, -31)},
			{Action: control.Action{Kind: control.RecordEnd, Meeting: "private"}, Time: now},
			{Action: control.Action{Kind: control.RecordEnd, Meeting: "public"}, Time: now},
			{Action: control.NewReplayRequest("public", "a", false), Time: now},
		}})},
	}
	for _, isRestore := range []bool{false, true} {
		verdict, err := archive.CopyDirectory(t.Context(), archive.CopyOptions{Source: files, IsRestore: isRestore, WriteFile: func(string, []byte) error { return nil }})
		testutil.CheckNoError(t, err)
		problems := strings.Join(verdict.Problems, "\n")
		for text, expected := range map[string]bool{
			"delete meeting old ": isRestore, "replay of meeting public ": isRestore, "delete meeting p": false, "replay of meeting private ": false,
		} {
			if strings.Contains(problems, text) != expected {
				t.Errorf("the problems are %q with IsRestore %t, expected them to contain %q: %t", problems, isRestore, text, expected)
			}
		}
	}

	options := archive.CopyOptions{
		Source: files, IsRestore: true, ScheduleReset: control.ResetReplays | control.ResetRetention, WriteFile: func(string, []byte) error { return nil },
	}
	verdict, err := archive.CopyDirectory(t.Context(), options)
	testutil.CheckNoError(t, err)
	for text, expected := range map[string]bool{"retention of 30 days and keep all": true, "withdraw the replay of meeting public;": true, "delete meeting": false} {
		if strings.Contains(strings.Join(verdict.Problems, "\n"), text) != expected {
			t.Errorf("the problems are %q with a reset, expected them to contain %q: %t", verdict.Problems, text, expected)
		}
	}
}
