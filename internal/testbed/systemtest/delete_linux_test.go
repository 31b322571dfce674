package systemtest_test

import (
	"net/http"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestMeetingAfterADeletedSoundCheckIsRecordedAndReported(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, func(cluster *config.Cluster) {
		for index := range cluster.Servers {
			cluster.Servers[index].StartLive = false
		}
	})
	startServers(t, meeting, cluster)
	speaker, directory := meeting.startSpeaker(t, nil), meeting.getDataDirectory("lab-2")
	testutil.WaitUntil(t, "the sound check is recorded", func() bool { return len(readStoredChunks(t, "q1", directory)) > 0 })
	speaker.sendTermination(t)
	speaker.expectExit(t, 0, "")
	link, serverURL := issueLink(t, meeting.directory, "producer", "producer"), cluster.Deployment.Regions[0].Servers[0].URL
	_, token, _ := strings.Cut(link, "#token=")
	deleteMeeting := func() error {
		response, err := httpapi.SendRequest(t.Context(), http.DefaultClient, http.MethodDelete, serverURL+archive.PathPrefix+"q1/sound-check", token, nil)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	testutil.WaitUntil(t, "the deletion succeeds", func() bool { return deleteMeeting() == nil })
	if chunks := readStoredChunks(t, "q1", directory); len(chunks) > 0 {
		t.Errorf("the other server still has %v, expected no media", chunks)
	}

	producer := console.Client{ServerURL: serverURL, Token: token, HTTPClient: http.DefaultClient}
	for _, action := range []control.Action{{Kind: control.GoLive}, {Kind: control.MoveOnStage, Subject: "speaker"}} {
		_, err := producer.SubmitCommand(t.Context(), action)
		testutil.CheckNoError(t, err)
	}
	meeting.startSpeaker(t, nil)
	meeting.startAttendee(t, nil).waitForPlayout(t)
	testutil.CheckError(t, deleteMeeting(), "nothing was deleted", "the meeting is live")
	if count := readStoredChunks(t, "q1", directory).GetCounterCount(); count < 100 {
		t.Errorf("the server has %d chunks of the live meeting, expected at least 100", count)
	}
	startProcess(t, nil, "recording", "export", "--no-mp4", "--out", t.TempDir(), link).expectExit(t, unverifiedExitCode, "has not sealed the meeting")
	testutil.WaitUntil(t, "the report has the attendee", func() bool { return meeting.hasFileWithText("lab-2", "attendee-") })
}

func TestMeetingDeleteIncludesARecordingThatTheScheduleDoesNotKnow(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers, speaker, directory := startServers(t, meeting, cluster), meeting.startSpeaker(t, nil), meeting.getDataDirectory("lab-2")
	link := issueLink(t, meeting.directory, "operator", "operator")
	runCommand(t, "", executable, "meeting", "schedule", "q1", "--title=First quarter", link)
	testutil.WaitUntil(t, "the meeting is recorded", func() bool { return len(readStoredChunks(t, "q1", directory)) > 0 })
	killProcesses(t, append(servers, speaker)...)
	cluster.Deployment.Meeting = "q2"
	testutil.CheckNoError(t, (&config.Directory{Path: meeting.directory, Deployment: cluster.Deployment}).WriteDeployment())
	for _, server := range startServers(t, meeting, cluster) {
		server.waitForLog(t, "recording reconciled with all siblings")
	}
	runCommand(t, "", executable, "meeting", "delete", "q1", "--yes", link)
	if chunks := readStoredChunks(t, "q1", directory); len(chunks) > 0 {
		t.Errorf("the server still has %v, expected no media", chunks)
	}
}
