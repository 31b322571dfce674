package systemtest_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The export judges unmarked frames by the meeting's own log, so that log needs the end once the meeting can record again.
func TestReopenedMeetingHasItsRecordedEndInItsOwnLog(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	producer, run := newConsoleClient(t, meeting, cluster, 0, "producer", "ann"), newCommandRunner(t, meeting, "meeting")
	producer.ServerURL = cluster.Deployment.Regions[1].Servers[0].URL
	farServers := startRegionServers(t, meeting, cluster, 1, "q1")
	testutil.WaitUntil(t, "go_live is accepted", func() bool {
		_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.GoLive})
		return err == nil
	})
	waitForStoredAction(t, meeting, control.GoLive, "far-1", "far-2")
	killProcesses(t, farServers...)

	startRegionServers(t, meeting, cluster, 0, "q1")
	run(1, "not stored in: far", "create", "q2")
	run(1, "not stored in: far", "start", "q2", "--force")
	startRegionServers(t, meeting, cluster, 1, "q2")
	operator := newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	testutil.WaitUntil(t, "the first region knows that q1 has ended", func() bool {
		list, err := operator.ListMeetings(t.Context())
		return err == nil && list.Meetings[0].Name == "q2" && list.Meetings[1].State == "ended"
	})
	run(0, "q1", "start", "q1", "--force")
	waitForStoredAction(t, meeting, control.EndMeeting, "far-1", "far-2")
}
