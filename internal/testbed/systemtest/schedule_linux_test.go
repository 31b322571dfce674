package systemtest_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// commandRunner runs a command with an operator's link, and expects its exit code and a fragment of its output.
type commandRunner func(expectedCode int, fragment string, arguments ...string)

func newCommandRunner(t testing.TB, meeting *meeting, command string) commandRunner {
	prefix := []string{"env", "TZ=UTC", "MESHRELAY_LINK=" + meeting.issueLink(t, "operator", "olga")}
	return func(expectedCode int, fragment string, arguments ...string) {
		t.Helper()
		startProcess(t, prefix, append([]string{command}, arguments...)...).expectExit(t, expectedCode, fragment)
	}
}

func requireProducer(cluster *config.Cluster) {
	for index := range cluster.Servers {
		cluster.Servers[index].StartLive = false
	}
}

// waitForMeeting waits until the server at index of the first region admits the producers of meeting.name.
func waitForMeeting(t *testing.T, meeting *meeting, cluster *config.Cluster, index int) console.Client {
	t.Helper()
	producer := newConsoleClient(t, meeting, cluster, index, "producer", "ann")
	testutil.WaitUntil(t, "the server runs "+meeting.name, func() bool {
		return producer.Call(t.Context(), http.MethodGet, "console/session", nil, &struct{}{}) == nil
	})
	return producer
}

// holdMeeting goes live, and returns once an attendee has played the speaker, who has then gone backstage and left.
func holdMeeting(t *testing.T, meeting *meeting, cluster *config.Cluster) (attendee *process) {
	t.Helper()
	producer := waitForMeeting(t, meeting, cluster, 0)
	speaker, attendee := meeting.startSpeaker(t, nil), meeting.startAttendee(t, nil)
	for _, action := range []control.Action{{Kind: control.MoveOnStage, Subject: "speaker"}, {Kind: control.GoLive}} {
		_, err := producer.SubmitCommand(t.Context(), action)
		testutil.CheckNoError(t, err)
	}
	attendee.waitForPlayout(t)
	submitActions(t, producer, control.Action{Kind: control.MoveBackstage, Subject: "speaker"})
	speaker.sendTermination(t)
	speaker.expectExit(t, 0, "")
	return attendee
}

func TestTwoMeetingsInARowNeedNoRestart(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer)
	servers, run := startServers(t, meeting, cluster), newCommandRunner(t, meeting, "meeting")
	firstLink, year := meeting.issueLink(t, "attendee", "eve"), time.Now().AddDate(1, 0, 0).Format("2006")
	holdMeeting(t, meeting, cluster)
	run(0, "It starts at "+year+"-03-01 15:00 UTC", "create", "q2", "--title", " Q2  all-hands", "--at", year+"-03-01 16:00 +01:00")
	run(1, "is or has been in use", "create", "Q2")
	run(0, "Created meeting", "create", "canceled")
	run(0, "Deleted meeting", "delete", "canceled", "--yes")
	run(1, "is or has been in use", "create", "canceled")
	run(1, "expected 1 to 63 letters", "create", "q 3")
	run(1, "expected a time within the next", "schedule", "q2", "--at", "2020-03-01T16:00")
	run(80, `expected "2030-03-01 16:00"`, "schedule", "q2", "--at", "03/01/2030")
	run(1, `no meeting named "q3"`, "start", "q3")
	run(1, `"q1" is live`, "start", "q2", "--force")
	run(1, `"q1" is live`, "delete", "q1", "--yes")
	checkStatus(t, waitForMeeting(t, meeting, cluster, 0), http.MethodPost, "console/meetings/q2/start", "{}", http.StatusForbidden)
	meeting.name = "q2"
	meeting.startAttendee(t, nil).expectExit(t, 1, "“Q2 all-hands” has not started yet; it is scheduled for "+year+"-03-01 15:00 UTC")

	run(0, "has ended", "end", "q1")
	run(0, "Meeting q2 is open", "start", "q2")
	holdMeeting(t, meeting, cluster)
	startProcess(t, nil, "attendee", "--listen-http=127.0.0.1:0", firstLink).expectExit(t, 1, "“q1” has ended")
	run(0, "q2    live (current)  "+year+"-03-01 15:00 UTC  -                     Q2 all-hands\nq1    ended", "list")
	run(0, "has ended", "end", "q2")
	newCommandRunner(t, meeting, "recording")(1, "--meeting is missing", "export", "--out", t.TempDir())
	checkExport(t, meeting, "q1", 0)
	checkExport(t, meeting, "q2", 0)

	run(1, "nothing was deleted", "delete", "q1")
	run(0, "Deleted meeting q1", "delete", "q1", "--yes")
	run(1, "is or has been in use", "create", "q1")
	for index, server := range cluster.Servers {
		directory := meeting.getDataDirectory(server.Name)
		if len(readStoredChunks(t, "q1", directory)) > 0 || meeting.hasFileWithText(server.Name, "attendee-1") || len(readStoredChunks(t, "q2", directory)) == 0 {
			t.Errorf("%s has the chunks or the report of q1 or no chunks of q2, expected only those of q2", server.Name)
		}
		if count := strings.Count(servers[index].readLog(t), "server started"); count != 2 {
			t.Errorf("%s opened %d meetings, expected 2", server.Name, count)
		}
	}
	killProcesses(t, servers...)
	startServers(t, meeting, cluster)
	run(0, "q2    ended (current)", "list")
}

func TestMeetingStartsWithoutAServerThatFollowsLater(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer)
	servers, run := startServers(t, meeting, cluster), newCommandRunner(t, meeting, "meeting")
	firstProducer := newConsoleClient(t, meeting, cluster, 2, "producer", "ann")
	killProcesses(t, servers[2])
	run(0, "Not confirmed by lab-3", "create", "q2")
	run(0, "Meeting q2 is open", "start", "q2")
	meeting.name = "q2"
	checkStatus(t, waitForMeeting(t, meeting, cluster, 0), http.MethodPost, "console/actions", removeEveCommand, http.StatusAccepted)
	run(1, "could not catch up without the servers lab-3", "start", "q1", "--force")

	operator := newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	_, err := operator.StartRehearsal(t.Context(), time.Minute)
	testutil.CheckNoError(t, err)
	for _, server := range servers[:2] {
		server.waitForLog(t, `"meeting":"rehearsal-`)
	}
	waitForReadiness(t, cluster, 0, http.StatusOK)
	testutil.CheckNoError(t, operator.StopRehearsal(t.Context()))
	testutil.WaitUntil(t, "the rehearsal is over", func() bool { return strings.Count(servers[0].readLog(t), "server started") == 4 })
	waitForMeeting(t, meeting, cluster, 0)

	killProcesses(t, servers[:2]...)
	meeting.startServer(t, nil, 2)
	waitForReadiness(t, cluster, 2, http.StatusServiceUnavailable)
	checkStatus(t, firstProducer, http.MethodGet, "console/session", "", http.StatusServiceUnavailable)
	meeting.startServer(t, nil, 1)
	meeting.startServer(t, nil, 0)
	for index := range cluster.Servers {
		waitForMeeting(t, meeting, cluster, index)
	}
	checkStatus(t, newConsoleClient(t, meeting, cluster, 2, "producer", "eve"), http.MethodGet, "console/session", "", http.StatusForbidden)
	checkStatus(t, firstProducer, http.MethodGet, "console/session", "", http.StatusConflict)
	run(0, "Meeting q1 is open", "start", "q1")
}

func TestStartWithoutARegionMustBeForcedAndEndsWhatIsLiveThere(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	startRegion := func(region string) (servers []*process) {
		for _, suffix := range []string{"-1", "-2"} {
			servers = append(servers, startProcess(t, nil, "server", "--config", config.GetServerConfigPath(meeting.directory, region+suffix)))
		}
		return servers
	}
	farProducer, run := newConsoleClient(t, meeting, cluster, 0, "producer", "ann"), newCommandRunner(t, meeting, "meeting")
	farServers := startRegion("far")
	for _, server := range cluster.Deployment.Regions[1].Servers {
		farProducer.ServerURL = server.URL
		testutil.WaitUntil(t, "q1 is live on "+server.Name, func() bool {
			outcome, err := farProducer.SubmitCommand(t.Context(), control.Action{Kind: control.GoLive})
			return err == nil && outcome.IsInEffect
		})
	}
	sendSignal := func(signal syscall.Signal) {
		for _, server := range farServers {
			testutil.CheckNoError(t, server.command.Process.Signal(signal))
		}
	}
	sendSignal(syscall.SIGSTOP)
	startRegion("lab")
	waitForMeeting(t, meeting, cluster, 0)
	waitForMeeting(t, meeting, cluster, 1)
	run(1, "not stored in: far", "create", "q2")
	run(1, "may be live on the servers far-1, far-2", "start", "q2")
	run(1, "not stored in: far", "start", "q2", "--force")
	sendSignal(syscall.SIGCONT)
	testutil.WaitUntil(t, "the first region knows that q1 has ended", func() bool {
		list, err := newConsoleClient(t, meeting, cluster, 0, "operator", "olga").ListMeetings(t.Context())
		return err == nil && list.Meetings[0].Name == "q2" && list.Meetings[1].State == "ended"
	})
	testutil.WaitUntil(t, "the other region refuses the links of q1", func() bool {
		return strings.Contains(fmt.Sprint(farProducer.Call(t.Context(), http.MethodGet, "console/session", nil, &struct{}{})), "“q1” has ended")
	})
}

func TestScheduledMeetingOpensUnlessPeopleWaitInAnother(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	servers, run := startServers(t, meeting, cluster), newCommandRunner(t, meeting, "meeting")
	speaker := meeting.startSpeaker(t, nil)
	speaker.waitForLog(t, "speaker state changed")
	run(0, "Created", "create", "q2", "--at", time.Now().Add(10*time.Minute).Format(time.RFC3339))
	testutil.WaitUntil(t, "a server logs the delay", func() bool {
		return strings.Contains(servers[0].readLog(t)+servers[1].readLog(t), "participant(s) are waiting in meeting")
	})
	speaker.sendTermination(t)
	speaker.expectExit(t, 0, "")
	meeting.name = "q2"
	waitForMeeting(t, meeting, cluster, 0) // Its timeout covers one retry delay of 15 s and minEmptyDuration.
	const minEmptyDuration, emptyMessage = 25 * time.Second, "the schedule waits for participants to reconnect"
	emptyTimes := append(servers[0].listLogTimes(t, emptyMessage), servers[1].listLogTimes(t, emptyMessage)...)
	if !slices.ContainsFunc(emptyTimes, func(emptyTime time.Time) bool { return time.Since(emptyTime) >= minEmptyDuration }) {
		t.Errorf("q2 opened by %v, expected at least %v after a server found q1 empty, at %v", time.Now(), minEmptyDuration, emptyTimes)
	}
}

func TestScheduleWaitsForParticipantsToReconnectAfterARestart(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	servers, run := startServers(t, meeting, cluster), newCommandRunner(t, meeting, "meeting")
	speaker := meeting.startSpeaker(t, nil)
	speaker.waitForLog(t, "speaker state changed")
	run(0, "Created", "create", "q2", "--at", time.Now().Add(10*time.Minute).Format(time.RFC3339))
	killProcesses(t, servers...)
	testutil.CheckNoError(t, speaker.command.Process.Signal(syscall.SIGSTOP))
	server := startServers(t, meeting, cluster)[0]
	server.waitForLog(t, "the schedule waits for participants to reconnect")
	testutil.CheckNoError(t, speaker.command.Process.Signal(syscall.SIGCONT))
	server.waitForLog(t, `participant(s) are waiting in meeting \"q1\"`)
}

func TestRetentionDeletesOnlyExpiredMeetings(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	path := filepath.Join(meeting.directory, config.DeploymentFileName)
	var log control.File
	for index, name := range []string{"q1", "q2"} {
		servers := startServers(t, meeting, cluster)
		holdMeeting(t, meeting, cluster).sendTermination(t)
		for _, server := range servers {
			server.sendTermination(t)
			server.expectExit(t, 0, "")
		}
		editFile(t, path, "meeting: "+name, fmt.Sprint("meeting: q", index+2))
		log.Entries = append(log.Entries, control.Entry{
			Action: control.Action{Kind: control.RecordEnd, Meeting: name}, Time: time.Now().AddDate(0, 0, []int{-31, -29}[index]),
		})
	}
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(meeting.getDataDirectory("lab-1"), control.InstallationFileName), control.EncodeFile(log), 0o600))
	startServers(t, meeting, cluster)
	run := newCommandRunner(t, meeting, "meeting")
	run(1, "expected a whole number", "retention", "1.5")
	run(1, "would delete q1 at once", "retention", "30")
	run(0, "are deleted 30 day(s) after", "retention", "30", "--yes")
	operator := newConsoleClient(t, meeting, cluster, 1, "operator", "olga")
	testutil.WaitUntil(t, "q1 is not listed", func() bool {
		list, err := operator.ListMeetings(t.Context())
		return err == nil && !slices.ContainsFunc(list.Meetings, func(entry console.MeetingEntry) bool { return entry.Name == "q1" })
	})
	var err error
	operator.Token, err = archive.IssueRetentionToken(cluster.Servers[0].Secrets.SigningKey, "lab-1")
	testutil.CheckNoError(t, err)
	checkStatus(t, operator, http.MethodPut, "recordings/q2/deletion", "{}", http.StatusConflict)
	checkStatus(t, operator, http.MethodGet, "recordings/q2", "", http.StatusUnauthorized)
	for _, server := range cluster.Servers {
		directory := meeting.getDataDirectory(server.Name)
		if len(readStoredChunks(t, "q1", directory)) > 0 || meeting.hasFileWithText(server.Name, "attendee-1") || len(readStoredChunks(t, "q2", directory)) == 0 {
			t.Errorf("%s has the chunks or the report of q1 or no chunks of q2, expected only those of q2", server.Name)
		}
	}
}
