package systemtest_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// unverifiedExitCode is that of an export or a backup without a seal.
const unverifiedExitCode = 3

// startNamedServers starts the servers with names, and waits until each has fragment in its log.
func (meeting *meeting) startNamedServers(t *testing.T, fragment string, names ...string) (servers []*process) {
	t.Helper()
	for _, name := range names {
		servers = append(servers, startProcess(t, nil, "server", "--config", config.GetServerConfigPath(meeting.directory, name)))
	}
	for _, server := range servers {
		server.waitForLog(t, fragment)
	}
	return servers
}

func TestExportExitsWithZeroOnlyIfItsSourcesCoverTheWholeMeeting(t *testing.T) {
	t.Parallel()
	const reconciled = "recording reconciled with all siblings"
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2)
	names := []string{"lab-1", "lab-2", "far-1", "far-2"}
	servers := meeting.startNamedServers(t, reconciled, names...)
	speakerArguments := []string{
		"speaker", "--synthetic", "--data-directory", t.TempDir(), issueLink(t, meeting.directory, "speaker", "speaker", "--region=far"),
	}
	testutil.WaitUntil(t, "the speaker stops with everything saved", func() bool {
		speaker := startProcess(t, nil, speakerArguments...)
		speaker.waitForLog(t, `"state":"connected"`)
		speaker.sendTermination(t)
		speaker.expectExit(t, 0, "")
		log := speaker.readLog(t)
		return !strings.Contains(log, "is not saved") && !strings.Contains(log, `"saved_chunk_count":0`)
	})
	killProcesses(t, servers...)
	takeBackups := func(expectedCode int, names ...string) (flags []string) {
		for _, name := range names {
			path := t.TempDir()
			startProcess(t, nil, "recording", "backup", "--config", config.GetServerConfigPath(meeting.directory, name), "--out", path).
				expectExit(t, expectedCode, "Backed up")
			flags = append(flags, "--data-directory", path)
		}
		return flags
	}
	restoreBackup := func(name string, flags []string) *process {
		return startProcess(t, nil, "recording", "restore", "--config", config.GetServerConfigPath(meeting.directory, name), "--from", flags[1])
	}
	checkExport := func(expectedCode int, fragment string, sources ...string) {
		t.Helper()
		arguments := slices.Concat([]string{"recording", "export", "--no-mp4", "--meeting=q1", "--out", t.TempDir()}, sources)
		startProcess(t, nil, arguments...).expectExit(t, expectedCode, fragment)
	}
	checkExport(unverifiedExitCode, "region far has not sealed", takeBackups(unverifiedExitCode, names...)...)

	servers = meeting.startNamedServers(t, reconciled, names...)
	_, token, _ := strings.Cut(issueLink(t, meeting.directory, "producer", "producer"), "#token=")
	producer := console.Client{ServerURL: cluster.Deployment.Regions[0].Servers[0].URL, Token: token, HTTPClient: http.DefaultClient}
	waitForReadiness(t, cluster, 0, http.StatusOK)
	_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(t, err)
	checkExport(unverifiedExitCode, "can have spoken offline", issueLink(t, meeting.directory, "operator", "operator"))
	acceptLoss(t, "q1", "speaker", issueLink(t, meeting.directory, "operator", "operator"))
	checkExport(0, "Exported every saved chunk", issueLink(t, meeting.directory, "operator", "operator"))
	labBackup, farBackup := takeBackups(0, "lab-1"), takeBackups(0, "far-2")
	checkExport(0, "Exported every saved chunk", slices.Concat(labBackup, farBackup)...)
	restoreBackup("far-1", farBackup).expectExit(t, 1, "open data directory")
	killProcesses(t, servers...)
	restoreBackup("far-1", farBackup).expectExit(t, 1, "expected a new or empty directory")
	for _, name := range []string{"far-1", "far-2"} {
		testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory(name)))
		restoreBackup(name, labBackup).expectExit(t, 1, "expected one of region far")
		restoreBackup(name, farBackup).expectExit(t, 0, "Restored")
	}

	link := issueLink(t, meeting.directory, "operator", "operator")
	cluster.Deployment.Regions = cluster.Deployment.Regions[:1]
	testutil.CheckNoError(t, (&config.Directory{Path: meeting.directory, Deployment: cluster.Deployment}).WriteDeployment())
	meeting.startNamedServers(t, reconciled, "lab-1", "lab-2")
	waitForReadiness(t, cluster, 0, http.StatusOK)
	waitForReadiness(t, cluster, 1, http.StatusOK)
	checkExport(1, "region number 2 took part in the meeting", link)
	checkExport(0, "Exported every saved chunk", "--data-directory", meeting.getDataDirectory("far-1"), link)
}

func TestBackupOfADiskThatWasFullForAWholeMeetingIsUnverified(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer)
	server := startServers(t, meeting, cluster)[2]
	startBackup := func() *process {
		return startProcess(t, nil, "recording", "backup", "--data-directory", meeting.getDataDirectory("lab-3"), "--out", t.TempDir())
	}
	server.setFileSizeLimit(t, 0)
	holdMeeting(t, meeting, cluster).sendTermination(t)
	newCommandRunner(t, meeting, "meeting")(0, "has ended", "end", "q1")
	testutil.WaitUntil(t, "lab-3 has marked its disk", func() bool {
		_, err := os.Stat(filepath.Join(meeting.getDataDirectory("lab-3"), "disk-outdated"))
		return err == nil
	})
	startBackup().expectExit(t, unverifiedExitCode, "disk was full or failing")
	server.setFileSizeLimit(t, unix.RLIM_INFINITY)
	testutil.WaitUntil(t, "lab-3 has stored the meeting", func() bool {
		backup := startBackup()
		if testutil.Receive(t, "the backup to exit", backup.exited); !backup.command.ProcessState.Success() {
			return false
		}
		backup.expectExit(t, 0, "q1 is whole")
		return true
	})
}

func (running *process) setFileSizeLimit(t *testing.T, limitBytes uint64) {
	t.Helper()
	testutil.CheckNoError(t, unix.Prlimit(running.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: unix.RLIM_INFINITY}, nil))
}
