package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/knownbug"
)

const emptiedRegionProblem = "lost all its disks during the meeting"

func (cluster *cluster) restartWithEmptyDisks(servers []*testServer) {
	for _, server := range servers {
		server.killProcess()
		server.disk.RestoreSnapshot(nil)
	}
	for _, server := range servers {
		cluster.startServer(server)
	}
	cluster.RunFor(2 * startupTime)
}

// The second region has no speaker and issues no command, so only the first one's notes name its lost starts.
func TestExportIsUnverifiedOnlyIfARegionLostAllDisksBeforeItLearnedOfTheEnd(t *testing.T) {
	for name, test := range map[string]struct {
		keptCount                    int
		isCutOff, isAfterEnd, isLost bool
	}{
		"during the meeting":             {isLost: true},
		"cut off across the end":         {isCutOff: true, isAfterEnd: true, isLost: true},
		"after the end":                  {isAfterEnd: true},
		"all but one during the meeting": {keptCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			config := getDefaultConfig()
			config.speakerRegions, config.regionCount = []int{0}, 2
			cluster := startMeeting(t, config)
			cluster.RunFor(2 * time.Second)
			cluster.setPartitioned(test.isCutOff)
			if test.isAfterEnd {
				cluster.command(0, endMeeting, 3*time.Second)
			}
			cluster.restartWithEmptyDisks(cluster.servers[cluster.config.serverCount+test.keptCount:])
			cluster.setPartitioned(false)
			if cluster.RunFor(resendTime); !test.isAfterEnd {
				cluster.command(0, endMeeting, 5*time.Second)
			}
			if result := cluster.exportBackups(cluster.takeBackups()); test.isLost {
				result.checkStatus(archive.Unverified, emptiedRegionProblem)
			} else {
				result.checkStatus(archive.Complete, "")
			}
		})
	}
}

func TestRestartOfAWholeRegionBeforeItsFirstNoteOrAfterADeletionKeepsTheExportComplete(t *testing.T) {
	for name, hasSoundCheck := range map[string]bool{"before the first note": false, "after a deletion": true} {
		t.Run(name, func(t *testing.T) {
			config := getDefaultConfig()
			config.startLive, config.speakerRegions, config.regionCount = false, []int{0}, 2
			cluster := newCluster(t, config)
			if cluster.RunFor(2 * startupTime); hasSoundCheck {
				cluster.startSpeakers()
				cluster.command(1, moveOnStage, 3*time.Second)
				cluster.speakers[1].leaveAndStop()
				cluster.RunFor(15 * time.Second)
				cluster.deleteSoundCheck()
				cluster.setPublishing(true)
			}
			for _, server := range cluster.servers[config.serverCount:] {
				server.killProcess()
			}
			for _, server := range cluster.servers[config.serverCount:] {
				cluster.startServer(server)
			}
			cluster.RunFor(2 * startupTime)
			cluster.startSpeakers()
			cluster.command(0, moveOnStage, time.Second)
			cluster.command(0, goLive, 3*time.Second)
			cluster.command(0, endMeeting, 5*time.Second)
			cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
		})
	}
}

// No start of the second region issues a command, and none is heard after the meeting's first entry unless isConnected is true.
func TestExportTellsAnEmptiedRegionFromOneThatWasDown(t *testing.T) {
	for name, test := range map[string]struct {
		serverCount                       int
		isConnected, isEmptied, isEarlier bool
	}{
		"one server":                       {serverCount: 1, isConnected: true, isEmptied: true},
		"one server that keeps its disk":   {serverCount: 1},
		"cut off before the first speaker": {serverCount: 3, isEmptied: true},
		"cut off, with its disks":          {serverCount: 3},
		"emptied before the first speaker": {serverCount: 3, isConnected: true, isEmptied: true, isEarlier: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := getDefaultConfig()
			config.speakerRegions, config.serverCount = []int{0}, test.serverCount
			cluster := newCluster(t, config)
			farServers := cluster.servers[config.serverCount:]
			if cluster.RunFor(2 * startupTime); test.isEarlier {
				cluster.restartWithEmptyDisks(farServers)
			}
			cluster.setPartitioned(!test.isConnected)
			cluster.startSpeakers()
			switch cluster.RunFor(2 * time.Second); {
			case !test.isEmptied:
				for _, server := range farServers {
					server.killProcess()
					cluster.startServer(server)
				}
			case !test.isEarlier:
				cluster.restartWithEmptyDisks(farServers)
			}
			cluster.setPartitioned(false)
			cluster.RunFor(resendTime)
			cluster.command(0, endMeeting, 5*time.Second)
			if result := cluster.exportBackups(cluster.takeBackups()); test.isEmptied && !test.isEarlier {
				result.checkStatus(archive.Unverified, emptiedRegionProblem)
			} else {
				result.checkStatus(archive.Complete, "")
			}
		})
	}
}

// The second region records a speaker before any other has heard it. What remains is the state of a region that started late.
func TestExportIsUnverifiedIfARegionThatNobodyHasHeardLosesAllDisks(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0, 1}
	cluster := newCluster(t, config)
	cluster.setPartitioned(true)
	cluster.RunFor(2 * startupTime)
	cluster.startSpeakers()
	cluster.RunFor(3 * time.Second)
	if phase := cluster.getServer(1, 0).getStatus().Control.Phase; phase != control.Live || cluster.getServer(1, 0).getStatus().Recording.StoredBytes == 0 {
		t.Fatalf("the second region is %v, expected it to be live and to have a recording", phase)
	}
	cluster.speakers[2].killProcess()
	cluster.restartWithEmptyDisks(cluster.servers[config.serverCount:])
	cluster.setPartitioned(false)
	cluster.RunFor(resendTime)
	cluster.command(0, endMeeting, 5*time.Second)
	result := cluster.exportBackups(cluster.takeBackups())
	cluster.t = knownbug.ExpectFailure(t, "n-restore21", `^the export is complete with the problems \[\], expected unverified`)
	result.checkStatus(archive.Unverified, emptiedRegionProblem)
}

// A release before closing records deleted the notes of a sound check, so the starts that it names have none on intact disks.
func TestRegionWhoseNotesWereDeletedDoesNotCountAsEmptied(t *testing.T) {
	config := getDefaultConfig()
	config.startLive, config.speakerRegions = false, []int{0}
	cluster := startMeeting(t, config)
	cluster.command(1, moveOnStage, 3*time.Second)
	cluster.speakers[1].leaveAndStop()
	cluster.RunFor(7 * time.Second)
	tombstone := segment.Tombstone{Scope: segment.ListedChunks, Chunks: cluster.prepareDeletion().Chunks}
	for _, server := range cluster.servers {
		server.killProcess()
		files := server.disk.TakeSnapshot()
		files[segment.FileName{Meeting: segment.GetMeetingID(meetingName), Type: segment.TombstoneFile}.String()] = segment.EncodeTombstone(tombstone)
		server.disk.RestoreSnapshot(files)
	}
	for _, server := range cluster.servers {
		cluster.startServer(server)
	}
	cluster.RunFor(2 * startupTime)
	cluster.startSpeakers()
	cluster.command(0, moveOnStage, time.Second)
	cluster.command(0, goLive, 3*time.Second)
	cluster.command(0, endMeeting, 5*time.Second)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
}
