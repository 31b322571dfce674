package ingest_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

// hideSpoolFiles makes the spool files that known lacks unreadable, and returns their contents. The program must have stopped.
func (publisher *testSpeaker) hideSpoolFiles(known disk.Snapshot) (intact disk.Snapshot) {
	files, intact := publisher.disk.TakeSnapshot(), disk.Snapshot{}
	for name, data := range files {
		if strings.HasSuffix(name, ".seg") && known[name] == nil {
			intact[name], files[name] = data, record.Format{Magic: "MRSG", Version: 99}.AppendHeader(nil, 1)
		}
	}
	publisher.disk.RestoreSnapshot(files)
	return intact
}

// restartWithFiles kills the program, puts replacements on its disk, and runs a start without a source.
func (publisher *testSpeaker) restartWithFiles(replacements disk.Snapshot) {
	files := publisher.disk.TakeSnapshot()
	publisher.killProcess()
	maps.Copy(files, replacements)
	publisher.disk.RestoreSnapshot(files)
	publisher.startIdleProgram(3 * resendTime)
}

func TestUnreadableOfflineSpoolKeepsTheExportUnverifiedUntilItIsRead(t *testing.T) {
	for name, publishesAgain := range map[string]bool{"idle start": false, "start on air": true} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			cluster.command(0, moveBackstage, time.Second)
			known := publisher.disk.TakeSnapshot()
			publisher.restartOffline()
			startTime := cluster.command(0, moveOnStage, 8*time.Second)
			publisher.killProcess()
			intact := publisher.hideSpoolFiles(known)
			if publishesAgain {
				publisher.setOffline(false)
				publisher.startProgram()
				cluster.RunFor(2 * resendTime)
			}
			cluster.command(0, endMeeting, 2*time.Second)
			if !publishesAgain {
				publisher.startIdleProgram(2 * resendTime)
			}
			cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "had unsent media")
			cluster.checkBackupStatus(0, archive.Unverified)

			publisher.restartWithFiles(intact)
			cluster.acceptGaps(history.Crash)
			result := cluster.exportBackups(cluster.takeBackups())
			result.checkStatus(archive.Complete, "")
			result.checkFrames(result.speakers, "the export", startTime+time.Second, startTime+7*time.Second, media.Audio)
			cluster.checkBackupStatus(0, archive.Complete)
		})
	}
}

func TestUnreadableFileOfOneStartLeavesTheOtherStartsClosable(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	publisher.setOffline(true)
	cluster.RunFor(2 * time.Second)
	known := publisher.disk.TakeSnapshot()
	publisher.restartOffline()
	cluster.RunFor(5 * time.Second)
	publisher.killProcess()
	cluster.command(0, endMeeting, 2*time.Second)
	intact := publisher.hideSpoolFiles(known)
	publisher.startIdleProgram(2 * resendTime)
	cluster.checkBackupStatus(0, archive.Unverified)
	publisher.restartWithFiles(intact)
	cluster.acceptGaps(history.Crash)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
}

func TestResendOfOffAirMediaDoesNotHideTheOnAirMediaBehindIt(t *testing.T) {
	for name, backstageDuration := range map[string]time.Duration{"only off-air media": 25 * time.Second, "the end of a saved turn": 2 * time.Second} {
		t.Run(name, func(t *testing.T) { checkResendBehindOffAirMedia(t, backstageDuration) })
	}
}

// checkResendBehindOffAirMedia cuts the speaker off backstageDuration after its first turn.
func checkResendBehindOffAirMedia(t *testing.T, backstageDuration time.Duration) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	cluster.command(0, moveBackstage, backstageDuration)
	publisher.setOffline(true)
	cluster.RunFor(time.Minute)
	publisher.restartOffline()
	startTime := cluster.command(0, moveOnStage, 8*time.Second)
	publisher.killProcess()
	cluster.command(0, endMeeting, 2*time.Second)
	publisher.startIdleProgram(0)
	publisher.setOffline(true) // The program reads its first files before it connects.
	cluster.RunFor(time.Second)
	publisher.setOffline(false)
	cluster.RunFor(3 * time.Second)
	publisher.killProcess()
	cluster.RunFor(2 * resendTime)
	if names := slices.Collect(maps.Keys(publisher.disk.TakeSnapshot())); len(names) < 5 {
		t.Fatalf("the speaker's disk has %q, expected a backlog of several files", names)
	}
	cluster.checkBackupStatus(0, archive.Unverified)
	publisher.startIdleProgram(2 * time.Minute)
	cluster.acceptGaps(history.Crash)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Complete, "")
	result.checkFrames(result.speakers, "the export", startTime+time.Second, startTime+7*time.Second, media.Audio)
}
