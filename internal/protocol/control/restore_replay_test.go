package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
)

func TestRestoreKeepsAWithdrawalThatFollowedTheBackup(t *testing.T) {
	cluster := startMeeting(t, 3)
	cluster.servers[0].submit(control.NewReplayRequest("earlier", "a", false))
	cluster.runFor(settleDuration)
	cluster.restoreAfter(control.Action{Kind: control.WithdrawReplay, Meeting: "earlier"})
	cluster.runFor(2 * time.Second)
	if meeting, _ := cluster.servers[0].replica.GetSnapshot().Schedule.FindMeeting("earlier"); meeting.Replay.IsRequested() {
		t.Error("the replay is requested after the restore, expected it withdrawn")
	}
}

func (server *testServer) markRestoredSchedule(reset control.ScheduleReset) {
	files := server.disk.TakeSnapshot()
	if data, isPresent := files[control.InstallationFileName]; isPresent {
		files[control.InstallationFileName] = control.MarkRestoredSchedule(data, reset)
	}
	server.disk.RestoreSnapshot(files)
}

func TestRestoreResetsReplaysAndRetentionUnlessAServerKeptRunning(t *testing.T) {
	const resetAll = control.ResetReplays | control.ResetRetention
	for name, test := range map[string]struct {
		serverCounts              []int
		restoredCount, emptyCount int
		reset, expected           control.ScheduleReset
	}{
		"all servers":                  {[]int{3}, 3, 0, resetAll, resetAll},
		"one server beside empty ones": {[]int{3}, 1, 2, resetAll, resetAll},
		"one of the running servers":   {[]int{3}, 1, 0, resetAll, 0},
		"one of two regions":           {[]int{2, 2}, 2, 0, resetAll, 0},
		"replays are kept":             {[]int{3}, 3, 0, control.ResetRetention, control.ResetRetention},
		"the retention is kept":        {[]int{3}, 3, 0, control.ResetReplays, control.ResetReplays},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startMeeting(t, test.serverCounts...)
			submitSettings := func() {
				cluster.servers[0].submit(control.NewReplayRequest("earlier", "a", false))
				cluster.servers[0].submit(control.Action{Kind: control.SetRetention, Text: "30"})
				cluster.runFor(settleDuration)
			}
			restartAndCheck := func(servers []*testServer, expected control.ScheduleReset) {
				cluster.start(servers...)
				cluster.runFor(2 * time.Second)
				cluster.checkSnapshots("only the selected settings reset", func(snapshot *control.Snapshot) bool {
					meeting, _ := snapshot.Schedule.FindMeeting("earlier")
					return meeting.Replay.IsRequested() == (expected&control.ResetReplays == 0) && (snapshot.Schedule.RetentionDays == 30) == (expected&control.ResetRetention == 0)
				})
			}
			submitSettings()
			stopped := cluster.servers[:test.restoredCount+test.emptyCount]
			cluster.stop(stopped...)
			for index, server := range stopped {
				if index < test.emptyCount {
					server.disk.RestoreSnapshot(nil)
				} else {
					server.markRestoredSchedule(test.reset)
				}
			}
			restartAndCheck(stopped, test.expected)
			submitSettings()
			cluster.stop(cluster.servers...)
			restartAndCheck(cluster.servers, 0)
		})
	}
}

func TestMarkedScheduleOfADamagedBackupStaysDamaged(t *testing.T) {
	data := control.EncodeFile(control.File{Entries: []control.Entry{{Action: control.NewReplayRequest("a", "a", false)}, {Action: control.NewReplayRequest("b", "a", false)}}})
	damaged := data[:len(data)-20]
	marked := control.MarkRestoredSchedule(damaged, control.ResetReplays)
	file, err := control.ParseFile(marked)
	if err == nil || len(file.Entries) != 1 || slices.Equal(control.EncodeFile(file), control.EncodeFile(control.File{Entries: file.Entries})) {
		t.Errorf("the file is %+v with the error %v, expected one entry, the reset and an error", file, err)
	}
}
