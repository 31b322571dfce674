package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

// restartWithPendingRestriction restarts speaker 1 after the only server that has restriction has stopped.
func (cluster *cluster) restartWithPendingRestriction(restriction control.Action, whileStopped func()) {
	stopped := cluster.servers[cluster.config.seed%3]
	stopped.link.SetCutFromServers(true)
	cluster.applyActions(stopped, restriction)
	cluster.RunFor(time.Second)
	stopped.killProcess()
	stopped.link.SetCutFromServers(false)
	cluster.speakers[1].killProcess()
	whileStopped()
	cluster.speakers[1].startProgram()
}

func TestRestartedSpeakerKeepsARestrictionThatTheRunningServersLack(t *testing.T) {
	for _, restriction := range []control.Action{muteFirstSpeaker, moveBackstage} {
		runOnSeeds(t, fmt.Sprint(restriction.Kind), 3, func(t *testing.T, seed uint64) {
			config := getSingleRegionConfig(1)
			config.seed = seed
			cluster := startMeeting(t, config)
			cluster.restartWithPendingRestriction(restriction, func() {})
			start := cluster.Now
			cluster.RunFor(startupTime)
			cluster.checkAudioAired(false, "after the restart")
			cluster.checkNothingAnnounced(1, start, cluster.Now, media.Audio)
			cluster.applyActions(cluster.servers[(seed+1)%3], moveOnStage)
			cluster.RunFor(500 * time.Millisecond)
			cluster.checkAudioAired(true, "after a move on stage")
		})
	}
}

func TestStoredRestrictionEndsIfItWasLiftedOrLost(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		runOnSeeds(t, fmt.Sprint("lost: ", isLost), 3, func(t *testing.T, seed uint64) {
			config := getSingleRegionConfig(1)
			config.seed = seed
			cluster := startMeeting(t, config)
			cluster.restartWithPendingRestriction(muteFirstSpeaker, func() {
				stopped := cluster.servers[seed%3]
				if isLost {
					stopped.disk.RestoreSnapshot(nil)
				}
				cluster.startServer(stopped)
				cluster.RunFor(startupTime)
				if !isLost {
					cluster.applyActions(stopped, unmuteFirstSpeaker)
				}
			})
			cluster.RunFor(startupTime)
			cluster.checkAudioAired(true, "after the restart")
		})
	}
}
