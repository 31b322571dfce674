package systemtest_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRetentionDeletesWhatAParkingHasMoved(t *testing.T) {
	t.Parallel()
	deployment, cluster := startParkedDeployment(t, 1, 2)
	deployment.region = "lab"
	holdMeeting(t, deployment.meeting, cluster).sendTermination(t)
	for _, server := range deployment.servers {
		server.sendTermination(t)
		server.expectExit(t, 0, "")
	}
	for _, name := range []string{config.DeploymentFileName, initialFileName} {
		editFile(t, filepath.Join(deployment.directory, name), "meeting: q1", "meeting: q2")
	}
	end := control.Entry{Action: control.Action{Kind: control.RecordEnd, Meeting: "q1"}, Time: time.Now().AddDate(0, 0, -31)}
	logPath := filepath.Join(deployment.getServerDirectory("lab-1"), control.InstallationFileName)
	testutil.CheckNoError(t, os.WriteFile(logPath, control.EncodeFile(control.File{Entries: []control.Entry{end}}), 0o600))
	for name := range deployment.configPaths {
		deployment.startNamedServer(name)
	}
	deployment.startCommand("park", "home").expectExit(t, 0, "Parked: lab.")
	deployment.releaseParkedServers()

	hasChunks := func(name string) bool { return len(readStoredChunks(t, "q1", deployment.getServerDirectory(name))) > 0 }
	for _, name := range deployment.homeNames {
		if !hasChunks(name) || !deployment.hasFileWithText(name, "attendee-1") {
			t.Fatalf("%s lacks the chunks or the report of q1 after the parking, expected those of lab", name)
		}
	}
	deployment.name = "q2"
	deployment.runOperatorCommand("are deleted 30 day(s) after", "meeting", "retention", "30", "--yes")
	operator := deployment.issueClient("home-1", "operator", "olga")
	testutil.WaitUntil(t, "q1 is not listed", func() bool {
		list, err := operator.ListMeetings(t.Context())
		return err == nil && !slices.ContainsFunc(list.Meetings, func(entry console.MeetingEntry) bool { return entry.Name == "q1" })
	})
	for _, name := range deployment.homeNames {
		if hasChunks(name) || deployment.hasFileWithText(name, "attendee-1") {
			t.Errorf("%s has the chunks or the report of q1 after the retention, expected neither", name)
		}
	}
}

func TestParkingNamesTheRebroadcastsThatLoseARegion(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	deployment, cluster := startParkedDeployment(t, 1, 2)
	labCluster := *cluster
	labCluster.Servers, deployment.region = cluster.Servers[:2], "lab"
	storeEveryKind(t, deployment.meeting, &labCluster)
	run := newCommandRunner(t, deployment.meeting, "meeting")
	scheduleRebroadcast := func(expectedCode int, fragment, name, region string, hourCount time.Duration) {
		run(expectedCode, fragment, "rebroadcast", name, "--of", "q1", "--regions", region, "--at", time.Now().Add(hourCount*time.Hour).Format(time.RFC3339))
	}
	scheduleRebroadcast(0, "", "for-lab", "lab", 2)
	scheduleRebroadcast(0, "", "for-home", "home", 4)
	command := deployment.startCommand("park", "home")
	command.expectExit(t, 0, "the rebroadcast for-lab at")
	if output := command.readLog(t); strings.Contains(output, "for-home") {
		t.Errorf("the output is %q, expected no warning of for-home", output)
	}
	deployment.region = "home"
	run = newCommandRunner(t, deployment.meeting, "meeting")
	scheduleRebroadcast(1, "region lab is parked", "later", "lab", 6)
}
