package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// setPresenting starts or ends a shared screen, and runs the cluster for 3 s.
func (publisher *testSpeaker) setPresenting(isPresenting bool) {
	publisher.filterFrame = func(frame *media.Frame) bool {
		frame.IsPresenting = isPresenting && frame.Kind != media.Audio
		return true
	}
	publisher.cluster.RunFor(3 * time.Second)
}

func TestRestartedServerShowsTheLaterScreen(t *testing.T) {
	for name, presenters := range map[string][2]media.SpeakerID{"ascending": {2, 3}, "descending": {3, 2}} {
		runOnSeeds(t, name, 3, func(t *testing.T, seed uint64) {
			cluster := startMeeting(t, getDefaultConfig().setSeed(seed))
			cluster.speakers[presenters[0]].setPresenting(true)
			cluster.speakers[presenters[1]].setPresenting(true)
			cluster.checkAgreement(presenters[1])
			for _, restarted := range [][]*testServer{cluster.servers[:3], cluster.servers} {
				for _, server := range restarted {
					server.killProcess()
				}
				cluster.RunFor(2 * time.Second)
				for _, server := range restarted {
					cluster.startServer(server)
				}
				cluster.RunFor(8 * time.Second)
				cluster.checkAgreement(presenters[1])
			}
		})
	}
}

func TestRegionsAgreeOnTheLaterScreenAfterAPartition(t *testing.T) {
	runOnSeeds(t, "partition", 3, func(t *testing.T, seed uint64) {
		cluster := startMeeting(t, getDefaultConfig().setSeed(seed))
		cluster.setPartitioned(true)
		cluster.speakers[2].setPresenting(true)
		cluster.speakers[1].setPresenting(true)
		cluster.setPartitioned(false)
		cluster.RunFor(4 * time.Second)
		cluster.checkAgreement(1)

		cluster.setPartitioned(true)
		cluster.speakers[2].setPresenting(false)
		cluster.speakers[2].setPresenting(true)
		cluster.RunFor(15 * time.Second)
		cluster.setPartitioned(false)
		cluster.RunFor(4 * time.Second)
		cluster.checkAgreement(2)
	})
}
