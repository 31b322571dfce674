package systemtest_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

const officeSize = 4

// startFirewalledOffice returns the playing attendees of one LAN whose router drops UDP. peering is their subnet's policy.
func startFirewalledOffice(t *testing.T, peering string) (attendees []*process) {
	t.Helper()
	network := createNetwork(t)
	meeting := initMeeting(t, "--no-tls", "--region", fmt.Sprintf("lab=%s,%[1]s", serverAddress))
	for index := range 2 {
		if peering != "on" {
			setSubnetMap(t, config.GetServerConfigPath(meeting.directory, fmt.Sprint("lab-", index+1)), "192.168.1.0/24,Office,"+peering)
		}
		meeting.startServer(t, network.core.getPrefix(), index).waitForLog(t, "server started")
	}
	meeting.startSpeaker(t, network.addHost(t, openAccess).getPrefix())
	for kind := blockedAccess; len(attendees) < officeSize; kind = sharedAccess {
		attendees = append(attendees, meeting.startAttendee(t, network.addHost(t, kind).getPrefix()))
	}
	attendees[0].waitForPlayout(t)
	for index, attendee := range attendees {
		testutil.WaitUntil(t, "the attendee plays main video", func() bool { return attendee.readStatus(t).MainFrames > 0 })
		if !attendee.readStatus(t).UsesFallback {
			t.Fatalf("attendee %d reaches a server over UDP, expected TCP", index)
		}
	}
	return attendees
}

func setSubnetMap(t *testing.T, configPath, row string) {
	t.Helper()
	mapPath := filepath.Join(t.TempDir(), "subnets.csv")
	testutil.CheckNoError(t, os.WriteFile(mapPath, []byte("subnet,site,peering\n"+row+"\n"), 0o600))
	text, err := os.ReadFile(configPath)
	testutil.CheckNoError(t, err)
	text = fmt.Appendf(regexp.MustCompile(`(?m)^subnet_map_file:.*$`).ReplaceAll(text, nil), "subnet_map_file: %q\n", mapPath)
	testutil.CheckNoError(t, os.WriteFile(configPath, text, 0o600))
}

// measureServerBytes returns what each attendee takes from servers while all play on, and that total in copies of the meeting.
func measureServerBytes(t *testing.T, attendees []*process) (serverBytes []int64, copyCount float64) {
	t.Helper()
	var before []attendeeStatus
	for _, attendee := range attendees {
		before = append(before, attendee.readStatus(t))
	}
	for index, attendee := range attendees {
		testutil.WaitUntil(t, "the attendee plays audio and main video", func() bool {
			status := attendee.readStatus(t)
			return status.AudioFrames >= before[index].AudioFrames+150 && status.MainFrames >= before[index].MainFrames+90
		})
	}
	for index, attendee := range attendees {
		after := attendee.readStatus(t)
		serverBytes = append(serverBytes, after.ServerBytes-before[index].ServerBytes)
		copyCount += float64(serverBytes[index]) / float64(serverBytes[index]+after.PeerBytes-before[index].PeerBytes)
	}
	return serverBytes, copyCount
}

func TestFirewalledOfficeSharesOneCopyAndOutlastsItsFirstMember(t *testing.T) {
	t.Parallel()
	attendees := startFirewalledOffice(t, "on")
	waitForOneCopy := func() (serverBytes []int64) {
		testutil.WaitUntil(t, "the office takes under 1.5 copies from servers", func() bool {
			var copyCount float64
			serverBytes, copyCount = measureServerBytes(t, attendees)
			return copyCount < 1.5
		})
		return serverBytes
	}
	serverBytes := waitForOneCopy()
	first := slices.Index(serverBytes, slices.Max(serverBytes))
	testutil.CheckNoError(t, attendees[first].command.Process.Kill())
	attendees = slices.Delete(attendees, first, first+1)
	waitForOneCopy()
}

func TestFirewalledOfficeWithPeeringOffDoesNotShare(t *testing.T) {
	t.Parallel()
	attendees := startFirewalledOffice(t, "off")
	measureServerBytes(t, attendees)
	for index, attendee := range attendees {
		if status := attendee.readStatus(t); status.PeerBytes != 0 || status.UploadedBytes != 0 {
			t.Errorf("attendee %d has received %d bytes from peers and uploaded %d, expected 0", index, status.PeerBytes, status.UploadedBytes)
		}
	}
}

func TestOfficeRelayFollowsMeetingsAndRehearsalsUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	link := meeting.issueLink(t, "relay", "berlin")
	startProcess(t, nil, "relay", meeting.issueLink(t, "attendee", "eve")).expectExit(t, 1, "role is attendee")
	startProcess(t, nil, "relay", link, "--lan-rate=off").expectExit(t, 1, "expected 10Mbps to 10Gbps")
	relay := startProcess(t, []string{"env", "MESHRELAY_LINK=" + link}, "relay")
	relay.waitForLog(t, "relay cannot join")
	startServers(t, meeting, cluster)
	waitForJoin := func(name string) { relay.waitForLog(t, `"msg":"relay joined","meeting":"`+name) }
	waitForJoin("q1")

	// A rehearsal starts only without attendees.
	producer := waitForMeeting(t, meeting, cluster, 0)
	checkStatus(t, producer, http.MethodPost, "console/rehearsal", `{"duration_seconds": 600}`, http.StatusOK)
	waitForJoin("rehearsal-")
	var state console.LiveState
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodGet, "console/statistics", nil, &state))
	if state.Total.AttendeeCount != 0 {
		t.Errorf("attendee_count is %v, expected 0", state.Total.AttendeeCount)
	}
	checkStatus(t, producer, http.MethodDelete, "console/rehearsal", "", http.StatusOK)
	testutil.WaitUntil(t, "the relay returns to the meeting", func() bool { return len(relay.listLogTimes(t, "relay joined")) >= 3 })

	testutil.WaitUntil(t, "the meeting ends", func() bool {
		_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.EndMeeting})
		return err == nil
	})
	run := newCommandRunner(t, meeting, "meeting")
	run(0, "", "create", "q2")
	run(0, "", "start", "q2")
	waitForJoin("q2")

	checkStatus(t, newConsoleClient(t, meeting, cluster, 0, "relay", "berlin"), http.MethodGet, "console/statistics", "", http.StatusForbidden)
	newCommandRunner(t, meeting, "revoke")(0, "revoked on all servers", "--relay", "berlin")
	relay.expectExit(t, 1, "are revoked")
}
