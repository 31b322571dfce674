package systemtest_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

// meeting is the output of `meshrelay init` for one region named lab.
type meeting struct {
	directory     string
	attendeeCount int
	// name is the meeting of new links, or empty for that of the deployment file.
	name string
	// region is that of new links, or empty for none.
	region string
}

func (meeting *meeting) issueLink(tb testing.TB, role, subject string) string {
	tb.Helper()
	return issueLink(tb, meeting.directory, role, subject, "--meeting="+meeting.name, "--region="+meeting.region)
}

// initMeeting runs init with arguments, and makes the meeting live from the start.
func initMeeting(tb testing.TB, arguments ...string) *meeting {
	tb.Helper()
	directory := tb.TempDir()
	runCommand(tb, "", append([]string{executable, "init", directory}, arguments...)...)
	paths, err := filepath.Glob(config.GetServerConfigPath(directory, "*"))
	testutil.CheckNoError(tb, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		testutil.CheckNoError(tb, err)
		testutil.CheckNoError(tb, os.WriteFile(path, bytes.Replace(text, []byte("start_live: false"), []byte("start_live: true"), 1), 0o600))
	}
	return &meeting{directory: directory}
}

func (meeting *meeting) startServer(tb testing.TB, prefix []string, index int, arguments ...string) *process {
	tb.Helper()
	return startProcess(tb, prefix, append([]string{"server", "--config", config.GetServerConfigPath(meeting.directory, fmt.Sprint("lab-", index+1))}, arguments...)...)
}

func (meeting *meeting) startSpeaker(tb testing.TB, prefix []string) *process {
	tb.Helper()
	return startProcess(tb, prefix, "speaker", "--synthetic", "--data-directory", tb.TempDir(), meeting.issueLink(tb, "speaker", "speaker"))
}

func (meeting *meeting) startAttendee(tb testing.TB, prefix []string) *process {
	tb.Helper()
	meeting.attendeeCount++
	return startProcess(tb, prefix, "attendee", "--listen-http=127.0.0.1:0", meeting.issueLink(tb, "attendee", fmt.Sprint("attendee-", meeting.attendeeCount)))
}
