package ingest_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/testutil"
)

const missingAudioProblem = "of speaker 1's audio stream are missing"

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
		sources = append(sources, archive.DirectorySource{Files: files.GetFS()})
	}
	recording, err := archive.Open(cluster.t.Context(), meetingName, sources)
	testutil.CheckNoError(cluster.t, err)
	return cluster.selectFromArchive(recording, export.SelectionOptions{})
}

func TestExportReportsChunksThatOnlyAnotherRegionsSealLists(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.command(1, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	cluster.exportBackups(backups).checkStatus(archive.Complete, "")
	removeRecordingFiles(backups[:cluster.config.serverCount])
	cluster.exportBackups(backups).checkStatus(archive.Incomplete, missingAudioProblem)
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
	cluster.exportBackups(backups).checkStatus(archive.Complete, "")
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
	cluster.exportBackups(backups).checkStatus(archive.Complete, "")
	removeRecordingFiles(backups[:config.serverCount])
	cluster.exportBackups(backups).checkStatus(archive.Incomplete, missingAudioProblem)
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
			if name == "restarted on air" {
				cluster.acceptGaps(history.Crash)
			}
			cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
		})
	}
}

func TestBackupNamesASpeakerWhoWentOfflineInASecondPeriodOnAir(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, moveBackstage, time.Second)
	cluster.command(0, moveOnStage, time.Second)
	cluster.speakers[1].setOffline(true)
	cluster.command(0, endMeeting, 2*time.Second)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "speaker 1 in epoch")
}

func TestExportAndBackupAreUnverifiedUntilAnOfflineSpeakerHasClosedItsEpoch(t *testing.T) {
	for name, closeEpoch := range map[string]func(cluster *cluster){
		"reconnection": func(cluster *cluster) { cluster.speakers[1].setOffline(false) },
		"restart":      func(cluster *cluster) { cluster.speakers[1].restartOffline(); cluster.speakers[1].setOffline(false) },
		"removal": func(cluster *cluster) {
			subject := cluster.getServer(0, 0).getStatus().Control.GetSpeaker(1).Subject
			cluster.command(0, control.Action{Kind: control.RevokeSubject, Text: subject}, time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			cluster.speakers[1].setOffline(true)
			cluster.RunFor(2 * time.Second)
			cluster.command(0, endMeeting, 3*time.Second)
			cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "speaker 1 in epoch")
			cluster.exportBackups(cluster.takeBackups()[:1]).checkStatus(archive.Unverified, "commands that were not read")
			cluster.checkBackupStatus(0, archive.Unverified)
			closeEpoch(cluster)
			cluster.RunFor(2 * resendTime)
			cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
			cluster.checkBackupStatus(0, archive.Complete)
		})
	}
}

// takeSealedBackups copies each disk as soon as it has its region's seal, as `recording backup` does.
func (cluster *cluster) takeSealedBackups() []disk.Snapshot {
	ledgerName := segment.FileName{Meeting: segment.GetMeetingID(meetingName), Type: segment.LedgerFile}.String()
	backups := make([]disk.Snapshot, len(cluster.servers))
	for deadline := cluster.Now + 2*time.Second; cluster.Now < deadline; cluster.RunFor(10 * time.Millisecond) {
		for index, files := range cluster.takeBackups() {
			ledger, _ := segment.ParseLedger(files[ledgerName]) // A missing ledger has no seal.
			if backups[index] == nil && ledger.Seal.HasRegion("region-"+strconv.Itoa(index/cluster.config.serverCount)) {
				backups[index] = files
			}
		}
	}
	return backups
}

func TestOneBackupOfEachRegionWithholdsNothing(t *testing.T) {
	for step := range 5 {
		t.Run(strconv.Itoa(step), func(t *testing.T) {
			cluster, _ := startShow(t, 2)
			cluster.RunFor(time.Duration(step) * 210 * time.Millisecond) // The steps span the interval at which servers write the seal.
			cluster.command(step%2, endMeeting, time.Second/2)
			backups, serverCount := cluster.takeSealedBackups(), cluster.config.serverCount
			for index := range serverCount {
				cluster.exportBackups([]disk.Snapshot{backups[index], backups[serverCount+index]}).checkStatus(archive.Unverified, "commands that were not read")
			}
		})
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
	cluster.exportBackups(backups).checkStatus(archive.Incomplete, missingAudioProblem)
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
	result.checkStatus(archive.Complete, "")
	result.checkFrames(result.speakers, "the export", liveTime+time.Second, endTime-time.Second, media.Audio)
}

func TestExportLacksNothingWithoutTheDiskOfAnIsolatedStartWhileASiblingWasDown(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.servers[4].killProcess()
	cluster.runIsolatedStart(cluster.servers[5])
	cluster.startServer(cluster.servers[4])
	cluster.RunFor(10 * time.Second)
	// With one server gone and one stale, the second region cannot know what it has saved.
	cluster.exportBackups(cluster.takeBackups()[:5]).checkStatus(archive.Unverified, "region region-1 has not sealed")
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
	cluster.exportBackups(cluster.takeBackups()[:4]).checkStatus(archive.Incomplete, "region region-1 has not sealed")
}

func TestExportIsCompleteWithoutTheDiskOfAnIsolatedStartBesideIdleSiblings(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.command(0, moveBackstage, time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(5 * time.Second)
	sibling, isolated := cluster.servers[4], cluster.servers[5]
	isolated.killProcess()
	cluster.cutFromSiblings(isolated)
	cluster.startServer(isolated)
	cluster.RunFor(3 * time.Second)
	cluster.command(0, moveBackstage, 8*time.Second)
	sibling.killProcess()
	cluster.RunFor(4 * time.Second)
	cluster.command(0, endMeeting, 3*time.Second)
	isolated.killProcess()
	isolated.disk.RestoreSnapshot(nil)
	cluster.startServer(isolated)
	cluster.startServer(sibling)
	cluster.RunFor(10 * time.Second)
	cluster.exportAll()
}

// No copy can know of a later resend. Any source from after it shows that the copy's seal is not the last one.
func TestLateResendExtendsTheSeal(t *testing.T) {
	for name, disconnectSpeaker := range map[string]func(cluster *cluster){
		"before its first connection": func(cluster *cluster) { cluster.speakers[1].setOffline(true); cluster.startSpeakers() },
		"on air":                      func(cluster *cluster) { cluster.startSpeakers(); cluster.speakers[1].setOffline(true) },
		"at a restart":                func(cluster *cluster) { cluster.startSpeakers(); cluster.speakers[1].restartOffline() },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, getSingleSpeakerConfig())
			cluster.RunFor(startupTime)
			disconnectSpeaker(cluster)
			cluster.RunFor(8 * time.Second)
			endTime := cluster.command(0, endMeeting, 3*time.Second)
			cluster.setPublishing(false)
			backups := cluster.takeBackups()
			cluster.restartFirstRegionInTurn()
			cluster.speakers[1].setOffline(false)
			cluster.RunFor(2 * resendTime)
			cluster.speakers[1].cutPower()
			if name == "at a restart" {
				cluster.acceptGaps(history.Crash)
			}
			current := cluster.exportAll()
			current.checkFrames(current.speakers, "the export of the servers", endTime-2*time.Second, endTime-time.Second, media.Audio)
			cluster.exportBackups(append(backups, cluster.takeBackups()[5])).checkStatus(archive.Incomplete, missingAudioProblem)
			cluster.restoreFirstRegion(cluster.copyBackups(backups, true))
			cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Incomplete, missingAudioProblem)
		})
	}
}

func TestSealedExportIsCompleteWithoutTheOnlyCopyOfANote(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.command(0, moveBackstage, time.Second)
	cluster.cutFromSiblings(cluster.servers[5])
	earlier := cluster.takeBackups()[5]
	cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	for name := range earlier {
		if strings.HasSuffix(name, ".seg") {
			backups[5][name] = earlier[name]
		}
	}
	cluster.exportBackups(backups).checkStatus(archive.Complete, "notes of the servers")
}
