package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (cluster *cluster) startAllServers() {
	for _, server := range cluster.servers {
		cluster.startServer(server)
	}
	cluster.RunFor(2 * startupTime)
}

// reopenAfterRecordedEnd ends the servers of the live meeting by crashProcess. Processes without the meeting's files then record
// its end, and end by switchProcess. The next ones reopen the meeting.
func (cluster *cluster) reopenAfterRecordedEnd(crashProcess, switchProcess func(server *testServer)) (endTime time.Duration) {
	for _, server := range cluster.servers {
		crashProcess(server)
	}
	meetingFiles := cluster.takeBackups()
	for _, server := range cluster.servers {
		server.disk.RestoreSnapshot(nil)
	}
	cluster.startAllServers()
	endTime = cluster.command(0, control.Action{Kind: control.RecordEnd, Meeting: meetingName}, 5*time.Second)
	for index, server := range cluster.servers {
		switchProcess(server)
		meetingFiles[index][control.InstallationFileName] = server.disk.TakeSnapshot()[control.InstallationFileName]
		server.disk.RestoreSnapshot(meetingFiles[index])
	}
	cluster.startAllServers()
	issuer := cluster.servers[len(cluster.servers)-1]
	issuer.process.runTask(func(now clock.Instant) {
		_, err := issuer.machine.SubmitAction(now, "start of "+meetingName, endMeeting)
		testutil.CheckNoError(cluster.t, err)
	})
	cluster.RunFor(3 * time.Second)
	return endTime
}

func TestExportOfAReopenedMeetingStopsAtItsRecordedEnd(t *testing.T) {
	restart, reboot := (*testServer).killProcess, (*testServer).cutPower
	for name, test := range map[string]struct {
		crashProcess, switchProcess func(server *testServer)
		isEndDated                  bool
	}{
		"one boot":              {restart, restart, true},
		"reboot before the end": {reboot, restart, true},
		"reboot after the end":  {restart, reboot, true},
		"two reboots":           {reboot, reboot, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, liveTime := startShow(t, 2)
			crashTime := cluster.Now
			cluster.speakers[1].setOffline(true)
			endTime := cluster.reopenAfterRecordedEnd(test.crashProcess, test.switchProcess)
			cluster.speakers[1].setOffline(false)
			cluster.RunFor(2 * resendTime)
			result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
			result.checkAbsent(endTime, cluster.Now, everyKind...)
			result.checkFrames(result.speakers, "the export", liveTime+time.Second, crashTime, media.Audio)
			if !test.isEndDated {
				if result.Status != archive.Incomplete || len(result.Withheld) != 1 {
					t.Errorf("the export withholds %+v with the problems %q, expected one part and an incomplete export", result.Withheld, result.Problems)
				}
				return
			}
			result.checkFrames(cluster.exportAll().speakers, "the export", crashTime, endTime-maxErrorBound, media.Audio)
		})
	}
}

func TestReopeningAfterRebootsWithholdsNothingThatWasRelayed(t *testing.T) {
	cluster, liveTime := startShow(t, 2)
	cluster.setPartitioned(true)
	cluster.RunFor(12700 * time.Millisecond)
	crashTime := cluster.Now
	cluster.speakers[1].cutPower()
	cluster.reopenAfterRecordedEnd(
		func(server *testServer) { server.cutPower(); cluster.setPartitioned(false) },
		func(server *testServer) { server.cutPower(); cluster.setPartitioned(true) })
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkStatus(archive.Unverified, "speaker 1 in epoch")
	result.checkFrames(result.speakers, "the export", liveTime+time.Second, crashTime-spoolLossTime, media.Audio)
}
