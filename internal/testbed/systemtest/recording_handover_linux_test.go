package systemtest_test

import "testing"

func TestMeetingThatStartsWithAServerDownExportsAsComplete(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer)
	servers, run := startServers(t, meeting, cluster), newCommandRunner(t, meeting, "meeting")
	for _, server := range servers {
		server.waitForLog(t, "recording reconciled with all siblings")
	}
	killProcesses(t, servers[2])
	run(0, "Created", "create", "q2")
	run(0, "Meeting q2 is open", "start", "q2")
	meeting.name = "q2"
	waitForMeeting(t, meeting, cluster, 1)
	holdMeeting(t, meeting, cluster)
	run(0, "has ended", "end", "q2")
	checkExport(t, meeting, "q2", 0)
}
