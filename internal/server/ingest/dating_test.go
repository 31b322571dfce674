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
	"example.com/meshrelay/internal/testbed/knownbug"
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

func TestMediaBeforeAnUndatedCommandIsExported(t *testing.T) {
	knownbug.ExpectFailure(t, "U1")
	result, backstageTime := newCluster(t, getSingleSpeakerConfig()).exportAfterUndatedCommand((*testServer).cutPower)
	result.checkWhole(startupTime, backstageTime-maxErrorBound)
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
