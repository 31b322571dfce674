package systemtest_test

import (
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestErasingAnAttendeeLeavesTheirAddressInNoFileAndKeepsThemRemoved(t *testing.T) {
	t.Parallel()
	const subject, name = "eve@example.com", "Eve Adams"
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers, operatorLink := startServers(t, meeting, cluster), issueLink(t, meeting.directory, "operator", "olga")
	meeting.startSpeaker(t, nil)
	link := issueLink(t, meeting.directory, "attendee", subject, "--name", name)
	attendee := startProcess(t, nil, "attendee", "--listen-http=127.0.0.1:0", link)
	meeting.startAttendee(t, nil).waitForPlayout(t)
	attendee.waitForPlayout(t)
	producer := newConsoleClient(t, meeting, cluster, 0, "producer", "producer")
	_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.RevokeSubject, Text: subject})
	testutil.CheckNoError(t, err)
	attendee.expectExit(t, 1, "removed")
	for _, server := range cluster.Servers {
		testutil.WaitUntil(t, server.Name+" holds both attendees' reports", func() bool {
			return meeting.hasFileWithText(server.Name, name) && meeting.hasFileWithText(server.Name, "attendee-1")
		})
	}
	isErased := func(server string) bool {
		return !meeting.hasFileWithText(server, subject) && !meeting.hasFileWithText(server, name) && meeting.hasFileWithText(server, "attendee-1")
	}
	servers[2].sendTermination(t)
	servers[2].expectExit(t, 0, "")

	startProcess(t, nil, "erase", subject, issueLink(t, meeting.directory, "producer", "producer")).expectExit(t, 1, "role is producer")
	startProcess(t, nil, "erase", "Eve Adams <Eve@Example.com>", operatorLink).expectExit(t, 1, "lab-3: ")
	if !isErased("lab-1") || !isErased("lab-2") || isErased("lab-3") {
		for _, server := range cluster.Servers {
			for _, text := range []string{subject, name, "attendee-1"} {
				t.Logf("%s has %q: %t", server.Name, text, meeting.hasFileWithText(server.Name, text))
			}
		}
		t.Fatal("the attendee is named on a running server or not on the stopped one, expected the opposite")
	}
	meeting.startServer(t, nil, 2)
	testutil.WaitUntil(t, "the restarted server has erased the attendee", func() bool { return isErased("lab-3") })
	runCommand(t, "", executable, "erase", subject, operatorLink)
	startProcess(t, nil, "attendee", "--listen-http=127.0.0.1:0", link).expectExit(t, 1, "removed")
	report, err := producer.FetchReport(t.Context(), statistics.Period{})
	testutil.CheckNoError(t, err)
	if report.Total.PersonCount != 2 || len(report.Log) != 1 || report.Log[0].Text != control.GetPseudonym(subject) {
		t.Errorf("the report has %d people and the actions %+v, expected 2 and one removal of the pseudonym", report.Total.PersonCount, report.Log)
	}
}

func TestErasureReachesTheLogOfAnEarlierMeeting(t *testing.T) {
	t.Parallel()
	const subject = "eve@example.com"
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	link, producer := issueLink(t, meeting.directory, "operator", "olga"), newConsoleClient(t, meeting, cluster, 0, "producer", "producer")
	runCommand(t, "", executable, "meeting", "schedule", "q1", "--title", "First quarter", link)
	for _, action := range []control.Action{{Kind: control.RevokeSubject, Text: subject}, {Kind: control.EndMeeting}} {
		_, err := producer.SubmitCommand(t.Context(), action)
		testutil.CheckNoError(t, err)
	}
	runCommand(t, "", executable, "meeting", "create", "q2", link)
	runCommand(t, "", executable, "meeting", "start", "q2", link)
	if !meeting.hasFileWithText("lab-1", subject) {
		t.Fatalf("no file names %s before the erasure, expected the earlier meeting's log", subject)
	}
	output := runCommand(t, "", executable, "erase", subject, link)
	if meeting.hasFileWithText("lab-1", subject) || meeting.hasFileWithText("lab-2", subject) || !strings.Contains(output, "erased-") {
		t.Errorf("a file names %s after the erasure, or the output %q has no pseudonym", subject, output)
	}
	directory := t.TempDir()
	runCommand(t, "", executable, "recording", "export", "--meeting", "q1", "--no-mp4", "--out", directory, link)
	expectText(t, "the earlier meeting's export", runCommand(t, "", "cat", directory+"/export.json"), `"title": "First quarter"`)
}
