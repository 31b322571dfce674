package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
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
