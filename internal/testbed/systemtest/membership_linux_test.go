package systemtest_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// editFile replaces the first occurrence of a text.
func editFile(t *testing.T, path, original, replacement string) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(text, []byte(original)) {
		t.Fatalf("%s has the read error %v, expected none and the text %q", path, err, original)
	}
	testutil.CheckNoError(t, os.WriteFile(path, bytes.Replace(text, []byte(original), []byte(replacement), 1), 0o600))
}

// addServer runs add-server for free loopback ports, and returns the new server's URL.
func (meeting *meeting) addServer(t *testing.T, expectedName string) string {
	t.Helper()
	spec, err := localcluster.BuildSpec(localcluster.Config{RegionNames: []string{"lab"}, ServersPerRegion: 1})
	testutil.CheckNoError(t, err)
	free := spec.Regions[0].Servers[0]
	port := fmt.Sprint(free.IngestAddress.Port())
	arguments := []string{"deployment", "add-server", meeting.directory, "LAB", "127.0.0.1", "--cells=1", "--udp-port", port, "--http-port", port}
	startProcess(t, nil, arguments...).expectExit(t, 0, "Added server "+expectedName)
	editFile(t, config.GetServerConfigPath(meeting.directory, expectedName), "127.0.0.1:9740", free.CellAddresses[0].String())
	return free.URL
}

func waitForServer(t *testing.T, serverURL string) {
	t.Helper()
	testutil.WaitUntil(t, serverURL+" is ready", func() bool {
		response, err := http.Head(serverURL + daemon.ReadinessPath)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

// listLogTimes returns the times of the records with message.
func (running *process) listLogTimes(t *testing.T, message string) (times []time.Time) {
	t.Helper()
	for line := range strings.Lines(running.readLog(t)) {
		var record struct {
			Time time.Time
			Msg  string
		}
		if json.Unmarshal([]byte(line), &record) == nil && record.Msg == message {
			times = append(times, record.Time)
		}
	}
	return times
}

// reopenRegions reloads all servers at once, and expects those of each region to reopen one at a time.
func reopenRegions(t *testing.T, regions ...[]*process) {
	t.Helper()
	reloadTime := time.Now()
	reloadServers(t, `"needs_reopening":true`, slices.Concat(regions...)...)
	for _, servers := range regions {
		checkReopening(t, reloadTime, servers)
	}
}

func checkReopening(t *testing.T, reloadTime time.Time, servers []*process) {
	t.Helper()
	const readyMessage = "region clock selected"
	var outages [][2]time.Time
	for _, server := range servers {
		var outage [2]time.Time
		testutil.WaitUntil(t, "the server has reopened", func() bool {
			drainTimes, readyTimes := append([]time.Time{{}}, server.listLogTimes(t, "server is draining")...), server.listLogTimes(t, readyMessage)
			outage = [2]time.Time{drainTimes[len(drainTimes)-1], readyTimes[len(readyTimes)-1]}
			return outage[0].After(reloadTime) && outage[1].After(outage[0])
		})
		outages = append(outages, outage)
	}
	slices.SortFunc(outages, func(left, right [2]time.Time) int { return left[0].Compare(right[0]) })
	for index := 1; index < len(outages); index++ {
		if outages[index][0].Before(outages[index-1][1]) {
			t.Errorf("servers were out during %v, expected one at a time", outages)
		}
	}
	t.Logf("%d servers have reopened after %v", len(servers), time.Since(reloadTime).Round(time.Second/10))
}

// checkExport expects expectedCode from the export of the meeting with name.
func checkExport(t *testing.T, meeting *meeting, name string, expectedCode int) {
	t.Helper()
	output := t.TempDir()
	newCommandRunner(t, meeting, "recording")(expectedCode, "", "export", "--meeting", name, "--out", output, "--no-mp4", "--raw-chunks")
	if paths, _ := filepath.Glob(filepath.Join(output, "chunks", "*")); len(paths) == 0 {
		t.Errorf("the export of %s has no chunks, expected the speaker's", name)
	}
}

// The test is not parallel, because a server or speaker that other tests keep from a core delivers audio late.
func TestServersAreAddedRetiredAndRekeyedDuringAMeeting(t *testing.T) {
	hasStalled := testutil.WatchForStall(t)
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 3)
	var servers, farServers []*process
	for index := range 3 {
		path := config.GetServerConfigPath(meeting.directory, cluster.Servers[3+index].Name)
		servers, farServers = append(servers, meeting.startServer(t, nil, index)), append(farServers, startProcess(t, nil, "server", "--config", path))
	}
	for _, serverURL := range cluster.Deployment.GetServerURLs() {
		waitForServer(t, serverURL)
	}
	startAgent := func(role, region string, flags ...string) *process {
		return startProcess(t, nil, append([]string{role, issueLink(t, meeting.directory, role, role+"-"+region, "--region", region)}, flags...)...)
	}
	speaker := startAgent("speaker", "lab", "--synthetic", "--data-directory", t.TempDir())
	attendees := []*process{startAgent("attendee", "lab", "--listen-http=127.0.0.1:0"), startAgent("attendee", "far", "--listen-http=127.0.0.1:0")}
	for _, attendee := range attendees {
		attendee.waitForPlayout(t)
	}
	run := newCommandRunner(t, meeting, "deployment")

	addedURL := meeting.addServer(t, "lab-4")
	reopenRegions(t, servers, farServers)
	servers = append(servers, meeting.startServer(t, nil, 3))
	waitForServer(t, addedURL)
	speaker.waitForLog(t, `"server_count":4`)

	newCommandRunner(t, meeting, "drain")(0, "has drained", "lab-1")
	run(0, "Retired server lab-1", "retire-server", meeting.directory, "lab-1")
	run(0, "Replaced the keys of server lab-2", "replace-key", meeting.directory, "lab-2")
	reopenRegions(t, servers[1:], farServers)
	servers[1].waitForLog(t, pendingKeysMessage)
	meeting.startAttendee(t, nil).waitForPlayout(t)
	speaker.waitForLog(t, `"server_count":3`)

	// Only the servers that neither the speaker nor the first attendee knew at their start remain.
	newCommandRunner(t, meeting, "drain")(0, "has drained", "lab-3")
	for _, attendee := range attendees {
		attendee.waitForPlayout(t)
		attendee.checkNoAudioLoss(t, hasStalled)
	}
	speaker.sendTermination(t)
	speaker.expectExit(t, 0, "speaker stopped")
	if log := speaker.readLog(t); strings.Contains(log, "is not saved") {
		t.Errorf("the speaker's log is %q, expected that everything is saved", log)
	}
	checkExport(t, meeting, "q1", unverifiedExitCode)
}

func TestRecordingOutlivesAllOfItsServers(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	servers, run := startServers(t, meeting, cluster), newCommandRunner(t, meeting, "meeting")
	holdMeeting(t, meeting, cluster).sendTermination(t)
	run(0, "has ended", "end", "q1")
	run(0, "Created", "create", "q2")
	run(0, "is open", "start", "q2")

	addedURLs := []string{meeting.addServer(t, "lab-3"), meeting.addServer(t, "lab-4")}
	reopenRegions(t, servers)
	added := []*process{meeting.startServer(t, nil, 2), meeting.startServer(t, nil, 3)}
	for index, server := range added {
		waitForServer(t, addedURLs[index])
		server.waitForLog(t, "recording reconciled")
		server.waitForLog(t, control.GetFileName("q1"))
	}
	killProcesses(t, servers...)
	edit := newCommandRunner(t, meeting, "deployment")
	edit(0, "Retired", "retire-server", meeting.directory, "lab-1")
	edit(0, "Retired", "retire-server", meeting.directory, "lab-2")
	reopenRegions(t, added)
	checkExport(t, meeting, "q1", 0)
	newCommandRunner(t, meeting, "meeting")(0, "q2    waiting (current)", "list")
}

func TestServerSurvivesAReloadThatItCannotApply(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	server := startServers(t, meeting, cluster)[0]
	path, serverPath := filepath.Join(meeting.directory, config.DeploymentFileName), config.GetServerConfigPath(meeting.directory, "lab-1")
	editFile(t, path, "id: 2", "id: 3")
	reloadServers(t, "server lab-2 has the id 3 in lab, expected 2", server)
	editFile(t, path, "id: 3", "id: 2")
	editFile(t, path, "meeting: q1", "meeting: q2")
	reloadServers(t, `"keys":["meeting"]`, server)
	editFile(t, serverPath, cluster.Servers[0].Listen.Metrics, cluster.Servers[1].Listen.Metrics)
	reloadServers(t, "returns to the previous one", server)
	meeting.name = "q1"
	waitForMeeting(t, meeting, cluster, 0)
}
