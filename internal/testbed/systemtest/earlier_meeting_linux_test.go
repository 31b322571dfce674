package systemtest_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// startRegionServers starts the servers of the region at index, and waits until they run expectedMeeting.
func startRegionServers(t *testing.T, meeting *meeting, cluster *config.Cluster, index int, expectedMeeting string) (servers []*process) {
	t.Helper()
	region, operator := cluster.Deployment.Regions[index], newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	for _, server := range region.Servers {
		servers = append(servers, startProcess(t, nil, "server", "--config", config.GetServerConfigPath(meeting.directory, server.Name)))
	}
	for _, server := range region.Servers {
		operator.ServerURL = server.URL
		testutil.WaitUntil(t, server.Name+" runs "+expectedMeeting, func() bool {
			list, err := operator.ListMeetings(t.Context())
			return err == nil && list.Meetings[0].Name == expectedMeeting
		})
	}
	return servers
}

// waitForStoredAction waits until the log of q1 on the disk of each of serverNames has an entry of kind.
func waitForStoredAction(t *testing.T, meeting *meeting, kind control.ActionKind, serverNames ...string) {
	t.Helper()
	for _, name := range serverNames {
		testutil.WaitUntil(t, name+" has stored "+kind.String(), func() bool {
			data, _ := os.ReadFile(filepath.Join(meeting.getDataDirectory(name), control.GetFileName("q1"))) // A failure yields no entries.
			file, _ := control.ParseFile(data)
			return slices.ContainsFunc(file.Entries, func(entry control.Entry) bool { return entry.Kind == kind })
		})
	}
}

func TestRegionThatWasDownAtAForcedStartEndsItsLiveMeeting(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	farProducer, run := newConsoleClient(t, meeting, cluster, 0, "producer", "ann"), newCommandRunner(t, meeting, "meeting")
	labProducer := farProducer
	farProducer.ServerURL = cluster.Deployment.Regions[1].Servers[0].URL
	farServers := startRegionServers(t, meeting, cluster, 1, "q1")
	testutil.WaitUntil(t, "go_live is accepted", func() bool {
		_, err := farProducer.SubmitCommand(t.Context(), control.Action{Kind: control.GoLive})
		return err == nil
	})
	waitForStoredAction(t, meeting, control.GoLive, "far-1", "far-2")
	killProcesses(t, farServers...)

	startRegionServers(t, meeting, cluster, 0, "q1")
	_, err := labProducer.SubmitCommand(t.Context(), control.Action{Kind: control.RevokeSubject, Text: "eve"})
	testutil.CheckNoError(t, err)
	run(1, "not stored in: far", "create", "q2")
	run(1, "not stored in: far", "start", "q2", "--force")
	startRegionServers(t, meeting, cluster, 1, "q2")
	operator := newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	testutil.WaitUntil(t, "the first region knows that q1 has ended", func() bool {
		list, err := operator.ListMeetings(t.Context())
		return err == nil && list.Meetings[0].Name == "q2" && list.Meetings[1].State == "ended"
	})
	waitForStoredAction(t, meeting, control.RevokeSubject, "far-1", "far-2")
}

func TestDeletionOfASoundCheckThatWasSetAsideKeepsTheMeetingOpen(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	startServers(t, meeting, cluster)
	speaker, directory, run := meeting.startSpeaker(t, nil), meeting.getDataDirectory("lab-2"), newCommandRunner(t, meeting, "meeting")
	testutil.WaitUntil(t, "the sound check is recorded", func() bool { return len(readStoredChunks(t, "q1", directory)) > 0 })
	killProcesses(t, speaker)
	run(0, "Created", "create", "q2")
	run(0, "Meeting q2 is open", "start", "q2", "--force")
	meeting.name = "q2"
	waitForMeeting(t, meeting, cluster, 0)
	waitForMeeting(t, meeting, cluster, 1)

	runRecording := newCommandRunner(t, meeting, "recording")
	runRecording(1, "`meshrelay recording clear` removes its sound check", "delete", "--meeting", "q1", "--yes")
	runRecording(0, "Deleted", "clear", "--meeting", "q1", "--yes")
	if chunks := readStoredChunks(t, "q1", directory); len(chunks) > 0 {
		t.Errorf("the server still has %v, expected no media", chunks)
	}
	if archive.IsMeetingDeleted(os.DirFS(directory), "q1") {
		t.Error("IsMeetingDeleted is true after recording clear, expected false")
	}
	run(0, "Deleted", "delete", "q1", "--yes")
	if !archive.IsMeetingDeleted(os.DirFS(directory), "q1") {
		t.Error("IsMeetingDeleted is false after meeting delete, expected true")
	}
}
