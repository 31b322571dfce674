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
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/segment"
)

func TestMediaIsExportedAcrossTheEndOfTheTimestamps(t *testing.T) {
	for _, uptime := range []time.Duration{119 * time.Hour, 1 << 32 * media.TimestampUnit} {
		t.Run(uptime.String(), func(t *testing.T) {
			cluster := newCluster(t, getSingleRegionConfig(1))
			publisher := cluster.speakers[1]
			publisher.isTalking, publisher.ignoresKeyRequests = true, true
			publisher.startProgram()
			publisher.process.clock.Offset += uptime - 2*startupTime
			cluster.RunFor(4 * startupTime)
			result := cluster.exportAll()
			result.checkFrames(result.speakers, "the speaker's file", startupTime, cluster.Now-time.Second, media.Audio, media.MainVideo)
			result.checkFrames(result.programme, "the programme", startupTime, cluster.Now-time.Second, media.MainVideo)
		})
	}
}

func (cluster *cluster) cutPowerAndLoseNotes() {
	for _, server := range cluster.servers {
		server.cutPower()
		files := server.disk.TakeSnapshot()
		for name, data := range files {
			if contents, err := segment.ScanFile(data); err == nil && strings.HasSuffix(name, ".seg") {
				files[name] = segment.EncodeFile(1, slices.DeleteFunc(contents.Chunks, func(chunk media.Chunk) bool { return history.IsHistoryStream(chunk.Stream) }))
			}
		}
		server.disk.RestoreSnapshot(files)
	}
}

// The servers lose the notes of the processes that accepted the commands.
func TestSpeakersMarksDateTheStartOfTheMeeting(t *testing.T) {
	config := getSingleRegionConfig(1)
	config.startLive = false
	cluster := startMeeting(t, config)
	cluster.command(0, moveOnStage, time.Second)
	liveTime := cluster.command(0, goLive, 200*time.Millisecond)
	cluster.speakers[1].setOffline(true)
	cluster.cutPowerAndLoseNotes()
	cluster.RunFor(4 * time.Second)
	for _, server := range cluster.servers {
		cluster.startServer(server)
	}
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(10 * time.Second)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkAbsent(0, liveTime, everyKind...)
	result.checkFrames(result.speakers, "the speaker's file", liveTime+maxErrorBound, cluster.Now-time.Second, media.Audio)
}

func TestMediaBeyondTheErrorBoundIsNamed(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions, config.backbone.Delay = []int{0}, 350*time.Millisecond
	cluster := startMeeting(t, config)
	cluster.RunFor(startupTime)
	backstageTime := cluster.command(1, moveBackstage, 3*time.Second)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkAbsent(backstageTime, cluster.Now, everyKind...)
	if result.Status != archive.Incomplete || len(result.Withheld) != 1 {
		t.Errorf("the export withholds %+v with the problems %q, expected one part and an incomplete export", result.Withheld, result.Problems)
	}
}

// exportAfterUndatedCommand moves speaker 1 backstage in a partitioned region whose processes all end by endProcess before the heal.
func (cluster *cluster) exportAfterUndatedCommand(endProcess func(server *testServer)) (result *exported, backstageTime time.Duration) {
	cluster.setPartitioned(true)
	cluster.startSpeakers()
	cluster.RunFor(startupTime)
	backstageTime = cluster.command(1, control.Action{Kind: control.MoveBackstage, Subject: "speaker-1"}, time.Second)
	for _, server := range cluster.servers[cluster.config.serverCount:] {
		endProcess(server)
	}
	cluster.RunFor(time.Second)
	for _, server := range cluster.servers[cluster.config.serverCount:] {
		cluster.startServer(server)
	}
	cluster.setPartitioned(false)
	cluster.RunFor(2 * startupTime)
	return cluster.selectFrames(export.SelectionOptions{}, cluster.servers...), backstageTime
}

func TestMediaThatAnUndatedCommandCanHaveTouchedIsNamed(t *testing.T) {
	for name, endProcess := range map[string]func(server *testServer){
		"reboot":        (*testServer).cutPower,
		"stopped clock": func(server *testServer) { server.killProcess(); server.bootClock.Offset -= 800 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			result, backstageTime := newCluster(t, getSingleSpeakerConfig()).exportAfterUndatedCommand(endProcess)
			result.checkAbsent(backstageTime, result.cluster.Now, everyKind...)
			result.checkWithheldCount(1)
		})
	}
}

func (result *exported) checkEndsAt(backstageTime time.Duration) {
	result.cluster.t.Helper()
	result.checkWhole(startupTime, backstageTime-maxErrorBound)
	result.checkAbsent(backstageTime, result.cluster.Now, everyKind...)
}

// Only wall clocks could tell this history from one in which the command preceded all media.
func TestMediaBeforeAnUndatedCommandIsExportedOnRequest(t *testing.T) {
	cluster := newCluster(t, getSingleSpeakerConfig())
	result, backstageTime := cluster.exportAfterUndatedCommand((*testServer).cutPower)
	result.checkStatus(archive.Incomplete, "cannot be dated closely enough")
	cluster.selectFrames(export.SelectionOptions{IncludesWithheld: true}, cluster.servers...).checkWhole(startupTime, backstageTime-maxErrorBound)
}

// The full disks take no note of the processes that move the speaker backstage.
func TestForcedStartOnFullDisksWithholdsNothingOfAnEndedMeeting(t *testing.T) {
	cluster, liveTime := startShow(t, 1)
	endTime := cluster.command(0, endMeeting, sealTime)
	cluster.speakers[1].cutPower()
	cluster.servers[2].killProcess()
	cluster.config.startPolicy = control.ForceAfterTimeout
	for _, server := range cluster.servers[:2] {
		server.killProcess()
		server.disk.IsFull = true
		cluster.startServer(server)
	}
	cluster.RunFor(10 * time.Second)
	sources := cluster.takeBackups()[:2]
	for index, files := range sources { // A running server lists the log in its memory.
		files[control.GetFileName(meetingName)] = control.EncodeFile(cluster.servers[index].machine.GetControlFile())
	}
	result := cluster.exportBackups(sources)
	result.checkStatus(archive.Complete, "")
	result.checkWhole(liveTime+time.Second, endTime-maxErrorBound)
}

func TestOfflineEpochIsDatedAfterItsClockReadingsAreLost(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(1))
	cluster.speakers[1].setOffline(true)
	cluster.startSpeakers()
	cluster.command(0, control.Action{Kind: control.MuteSpeaker, Subject: "other"}, 3*time.Second)
	disks := cluster.takeBackups()
	for _, server := range cluster.servers {
		server.disk.IsFull = true
	}
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(10 * time.Second)
	for index, server := range cluster.servers {
		server.cutPower()
		server.disk.RestoreSnapshot(disks[index]) // A full disk can still take a note into the last sector of a file.
		server.disk.IsFull = false
		cluster.startServer(server)
	}
	cluster.RunFor(2 * resendTime)
	result := cluster.exportAll()
	result.checkFrames(result.speakers, "the speaker's file", 0, cluster.Now-time.Second, media.Audio)
}

// The servers' last notes are of the command, and the speaker's program starts again before they do.
func TestEarlierStartDatesACommandForTheFirstFramesOfTheNext(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, moveBackstage, time.Second)
	cluster.command(0, moveOnStage, 100*time.Millisecond)
	for _, server := range cluster.servers {
		server.cutPower()
	}
	cluster.RunFor(3 * time.Second)
	restartTime := cluster.Now
	cluster.speakers[1].killProcess()
	cluster.speakers[1].startProgram()
	cluster.RunFor(time.Second)
	for _, server := range cluster.servers {
		cluster.startServer(server)
	}
	cluster.RunFor(resendTime)
	result := cluster.exportAll()
	result.checkFrames(result.speakers, "the speaker's file", restartTime+time.Millisecond, cluster.Now-time.Second, media.Audio)
}

func TestBootClockDatesACommandAcrossARestart(t *testing.T) {
	result, backstageTime := newCluster(t, getSingleSpeakerConfig()).exportAfterUndatedCommand((*testServer).killProcess)
	result.checkEndsAt(backstageTime)
	result.cluster.exportAll()
}

// The partition begins before any heartbeat has crossed the backbone.
func TestDialDatesACommandAcrossAReboot(t *testing.T) {
	cluster := newCluster(t, getSingleSpeakerConfig())
	cluster.RunFor(longDelay + 50*time.Millisecond)
	result, backstageTime := cluster.exportAfterUndatedCommand((*testServer).cutPower)
	result.checkEndsAt(backstageTime)
	cluster.exportAll()
}

// The servers lose every note about the process that accepted the command.
func TestEntryDatesItselfWithoutNotes(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	cluster.RunFor(startupTime)
	backstageTime := cluster.command(0, moveBackstage, 200*time.Millisecond)
	cluster.cutPowerAndLoseNotes()
	for _, server := range cluster.servers {
		cluster.startServer(server)
	}
	cluster.RunFor(2 * startupTime)
	cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkEndsAt(backstageTime)
}
