package ingest_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (cluster *cluster) takeBackups() (backups []disk.Snapshot) {
	for _, server := range cluster.servers {
		backups = append(backups, server.disk.TakeSnapshot())
	}
	return backups
}

func (cluster *cluster) exportBackups(backups []disk.Snapshot) *exported {
	cluster.t.Helper()
	var sources []archive.Source
	for _, files := range backups {
		sources = append(sources, archive.DirectorySource{Files: files.GetFS(), IsPossibleBackup: true})
	}
	recording, err := archive.Open(cluster.t.Context(), meetingName, sources)
	testutil.CheckNoError(cluster.t, err)
	return cluster.selectFromArchive(recording, export.SelectionOptions{})
}

func TestExportReportsAnEpochThatOnlyAnotherRegionsHistoryNames(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.command(1, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	if result := cluster.exportBackups(backups); !result.IsComplete {
		t.Fatalf("the export of intact backups has the problems %q, expected none", result.Problems)
	}
	removeRecordingFiles(backups[:cluster.config.serverCount])
	result := cluster.exportBackups(backups)
	if result.IsComplete || !slices.ContainsFunc(result.Problems, func(text string) bool { return strings.Contains(text, "speaker 1") }) {
		t.Errorf("IsComplete is %t with the problems %q, expected an incomplete export that names speaker 1", result.IsComplete, result.Problems)
	}
}

func TestBackupFromBeforeAResendIsNotComplete(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.speakers[1].setOffline(true)
	cluster.RunFor(3 * time.Second)
	endTime := cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(resendTime)
	if result := cluster.exportBackups(backups); result.IsComplete {
		result.checkFrames(result.speakers, "the complete export", endTime-2*time.Second, endTime-time.Second, media.Audio)
	}
}

func TestBackupWhoseLedgerIsCopiedAfterItsSegmentsIsComplete(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	cluster.RunFor(3 * time.Second)
	ledgerName := segment.FileName{Meeting: segment.GetMeetingID(meetingName), Type: segment.LedgerFile}.String()
	for index, later := range cluster.takeBackups() {
		backups[index][ledgerName] = later[ledgerName]
	}
	if result := cluster.exportBackups(backups); !result.IsComplete {
		t.Errorf("the export has the problems %q, expected none for chunks from after the meeting's end", result.Problems)
	}
}

func removeRecordingFiles(backups []disk.Snapshot) {
	for _, files := range backups {
		for name := range files {
			if _, isRecordingFile := segment.ParseFileName(name); isRecordingFile {
				delete(files, name)
			}
		}
	}
}

func TestExportReportsALostRegionWhoseSpeakerNoOtherRegionReceived(t *testing.T) {
	config := getDefaultConfig()
	config.startLive, config.speakerRegions, config.regionCount = false, []int{0}, 2
	cluster := newCluster(t, config)
	cluster.RunFor(startupTime)
	cluster.command(1, goLive, 2*time.Second)
	cluster.setPartitioned(true)
	cluster.startSpeakers()
	cluster.RunFor(2 * time.Second)
	cluster.command(0, moveOnStage, 2*time.Second)
	cluster.command(0, moveBackstage, time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(2 * time.Second)
	cluster.setPartitioned(false)
	cluster.RunFor(3 * time.Second)
	cluster.command(1, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	if result := cluster.exportBackups(backups); !result.IsComplete {
		t.Fatalf("the export of intact backups has the problems %q, expected none", result.Problems)
	}
	removeRecordingFiles(backups[:config.serverCount])
	if result := cluster.exportBackups(backups); result.IsComplete {
		t.Errorf("the export is complete with %d chunks, expected a problem about the first region", result.ChunkCount)
	}
}

func TestBackupIsCompleteOnceItsSpeakerCanResendNothing(t *testing.T) {
	for name, leaveStage := range map[string]func(cluster *cluster, publisher *testSpeaker){
		"killed backstage": func(cluster *cluster, publisher *testSpeaker) {
			cluster.command(0, moveBackstage, time.Second)
			publisher.cutPower()
		},
		"restarted on air": func(cluster *cluster, publisher *testSpeaker) {
			for range 3 {
				publisher.cutPower()
				publisher.startProgram()
				cluster.RunFor(2 * time.Second)
			}
		},
		"removed while offline": func(cluster *cluster, publisher *testSpeaker) {
			publisher.setOffline(true)
			subject := cluster.getServer(0, 0).getStatus().Control.GetSpeaker(1).Subject
			cluster.command(0, control.Action{Kind: control.RevokeSubject, Text: subject}, time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			leaveStage(cluster, cluster.speakers[1])
			cluster.command(0, endMeeting, 2*time.Second)
			if result := cluster.exportBackups(cluster.takeBackups()); !result.IsComplete {
				t.Errorf("the export has the problems %q, expected none", result.Problems)
			}
		})
	}
}

func TestBackupNamesASpeakerWhoWentOfflineInASecondPeriodOnAir(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, moveBackstage, time.Second)
	cluster.command(0, moveOnStage, time.Second)
	cluster.speakers[1].setOffline(true)
	cluster.command(0, endMeeting, 2*time.Second)
	result := cluster.exportBackups(cluster.takeBackups())
	if result.IsComplete || !slices.ContainsFunc(result.Problems, func(text string) bool { return strings.HasPrefix(text, "speaker 1 in epoch") }) {
		t.Errorf("IsComplete is %t with the problems %q, expected an incomplete export that names speaker 1", result.IsComplete, result.Problems)
	}
}

func TestBackupWhoseSegmentsAreFromBeforeTheEndIsNotComplete(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, moveBackstage, time.Second)
	earlier := cluster.takeBackups()
	cluster.command(0, moveOnStage, time.Second)
	cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	for index, files := range backups {
		for name := range files {
			if strings.HasSuffix(name, ".seg") {
				files[name] = earlier[index][name]
			}
		}
	}
	if result := cluster.exportBackups(backups); result.IsComplete || len(result.Missing) == 0 {
		t.Errorf("IsComplete is %t with the problems %q, expected missing chunks", result.IsComplete, result.Problems)
	}
}

// runIsolatedStart restarts server for 15 s without a route to its siblings, and then ends the meeting.
func (cluster *cluster) runIsolatedStart(server *testServer) (endTime time.Duration) {
	server.killProcess()
	cluster.cutFromSiblings(server)
	cluster.RunFor(time.Second)
	cluster.startServer(server)
	cluster.RunFor(3 * time.Second)
	cluster.command(0, moveOnStage, 12*time.Second)
	server.killProcess()
	cluster.RunFor(time.Second)
	return cluster.command(0, endMeeting, 3*time.Second)
}

func TestExportIsCompleteWithoutTheDiskOfOneIsolatedStart(t *testing.T) {
	cluster, liveTime := startShow(t, 2)
	endTime := cluster.runIsolatedStart(cluster.servers[5])
	result := cluster.exportBackups(cluster.takeBackups()[:5])
	if !result.IsComplete {
		t.Errorf("the export has the problems %q, expected none", result.Problems)
	}
	result.checkFrames(result.speakers, "the export", liveTime+time.Second, endTime-time.Second, media.Audio)
}

func TestExportReportsAnIsolatedStartIfASiblingsNotesDoNotSpanIt(t *testing.T) {
	cluster, _ := startShow(t, 2)
	sibling := cluster.servers[4]
	cluster.cutFromSiblings(sibling)
	cluster.runIsolatedStart(cluster.servers[5])
	// The third server has the sibling's notes from before the isolated start, and the empty disk gets notes from after it.
	sibling.killProcess()
	cluster.RunFor(time.Second)
	sibling.disk.RestoreSnapshot(nil)
	cluster.startServer(sibling)
	cluster.RunFor(5 * time.Second)
	problems := cluster.exportBackups(cluster.takeBackups()[:5]).Problems
	if !slices.ContainsFunc(problems, func(text string) bool { return strings.HasPrefix(text, "region number 2 took part") }) {
		t.Errorf("the export has the problems %q, expected one about region number 2", problems)
	}
}

func TestExportIsCompleteWithoutTheDiskOfAnIsolatedStartWhileASiblingWasDown(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.servers[4].killProcess()
	cluster.runIsolatedStart(cluster.servers[5])
	cluster.startServer(cluster.servers[4])
	cluster.RunFor(10 * time.Second)
	problems := cluster.exportBackups(cluster.takeBackups()[:5]).Problems
	if slices.ContainsFunc(problems, func(text string) bool { return strings.HasPrefix(text, "region number 2 took part") }) {
		t.Errorf("the export has the problems %q, expected no lost region after the loss of one disk", problems)
	}
}

func TestBackupFromBeforeTheResendOfAnOfflineStartIsNotComplete(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	cluster.command(0, moveBackstage, time.Second) // The speaker's last report is off air.
	publisher.restartOffline()
	cluster.command(0, moveOnStage, 8*time.Second)
	endTime := cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	publisher.setOffline(false)
	cluster.RunFor(resendTime)
	current := cluster.exportAll()
	current.checkFrames(current.speakers, "the export of the servers", endTime-2*time.Second, endTime-time.Second, media.Audio)
	if result := cluster.exportBackups(backups); result.IsComplete {
		result.checkFrames(result.speakers, "the complete export of the backups", endTime-2*time.Second, endTime-time.Second, media.Audio)
	}
}

func TestOneLostDiskIsNoLostRegion(t *testing.T) {
	for name, test := range map[string]struct {
		serverCount  int
		restartDelay time.Duration
	}{"two servers": {2, time.Hour}, "restarted sibling": {3, 8 * time.Second}, "restarted only sibling": {2, 8 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.serverCount = test.serverCount
			cluster := startMeeting(t, config)
			sibling, lastIndex := cluster.getServer(1, 0), len(cluster.servers)-1
			cluster.ScheduleAt(cluster.Now+test.restartDelay, func() { sibling.cutPower(); cluster.startServer(sibling) })
			cluster.runIsolatedStart(cluster.servers[lastIndex])
			cluster.servers[lastIndex].disk.RestoreSnapshot(nil)
			cluster.startServer(cluster.servers[lastIndex])
			cluster.RunFor(10 * time.Second)
			cluster.exportAll()
		})
	}
}

func TestExportReportsTwoIsolatedStartsWhoseDisksAreLost(t *testing.T) {
	cluster, _ := startShow(t, 2)
	sibling := cluster.servers[4]
	sibling.killProcess()
	cluster.cutFromSiblings(sibling)
	cluster.startServer(sibling)
	cluster.runIsolatedStart(cluster.servers[5])
	problems := cluster.exportBackups(cluster.takeBackups()[:4]).Problems
	if !slices.ContainsFunc(problems, func(text string) bool { return strings.HasPrefix(text, "region number 2 took part") }) {
		t.Errorf("the export has the problems %q, expected one about region number 2", problems)
	}
}

func TestBackupNamesASpeakerOnStageWhoNeverReachedAServer(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, control.Action{Kind: control.MoveOnStage, Subject: "absent"}, time.Second)
	cluster.command(0, endMeeting, 2*time.Second)
	result := cluster.exportBackups(cluster.takeBackups())
	if result.IsComplete || !slices.ContainsFunc(result.Problems, func(text string) bool { return strings.Contains(text, `"absent"`) }) {
		t.Errorf("IsComplete is %t with the problems %q, expected an incomplete export that names the subject", result.IsComplete, result.Problems)
	}
	cluster.exportAll()
	cluster.command(0, control.Action{Kind: control.RevokeSubject, Text: "absent"}, 2*time.Second)
	if result := cluster.exportBackups(cluster.takeBackups()); !result.IsComplete {
		t.Errorf("the export has the problems %q after the speaker's removal, expected none", result.Problems)
	}
}

func TestBackupNamesASpeakerWithoutMediaOnlyIfDisconnectedOnAir(t *testing.T) {
	for name, isOffline := range map[string]bool{"connected": false, "disconnected": true} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 2)
			publisher := cluster.speakers[1]
			cluster.command(1, moveBackstage, time.Second)
			publisher.filterFrame = func(*media.Frame) bool { return false }
			cluster.command(1, moveOnStage, 2*time.Second)
			publisher.setOffline(isOffline)
			cluster.RunFor(3 * time.Second)
			cluster.command(1, endMeeting, 2*time.Second)
			if result := cluster.exportBackups(cluster.takeBackups()); result.IsComplete == isOffline {
				t.Errorf("IsComplete is %t with the problems %q, expected %t", result.IsComplete, result.Problems, !isOffline)
			}
		})
	}
}
