package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// showsAbandonedSource runs the cluster for 10 s, and reports whether one of publishers had that status at any time.
func showsAbandonedSource(cluster *cluster, publishers ...*testSpeaker) (isShown bool) {
	for range 100 {
		cluster.RunFor(100 * time.Millisecond)
		for _, publisher := range publishers {
			isShown = isShown || publisher.getStatus().Recording.HasAbandonedSource
		}
	}
	return isShown
}

func TestSpeakerLearnsOnlyOfAnEarlierProgramWhoseSpoolItLacks(t *testing.T) {
	for name, test := range map[string]struct {
		interruptProgram func(publisher *testSpeaker)
		expected         bool
	}{
		"crash that loses the disk": {expected: true, interruptProgram: func(publisher *testSpeaker) {
			publisher.killProcess()
			publisher.disk.RestoreSnapshot(nil)
			publisher.startProgram()
		}},
		"crash in an outage": {interruptProgram: func(publisher *testSpeaker) {
			publisher.setOffline(true)
			publisher.cluster.RunFor(20 * time.Second)
			publisher.killProcess()
			publisher.setOffline(false)
			publisher.startProgram()
		}},
		"leave before another computer joins": {interruptProgram: func(publisher *testSpeaker) {
			publisher.filterFrame = func(*media.Frame) bool { return false }
			publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetSourceConnected(now, false) })
			publisher.cluster.RunFor(2 * time.Second)
			publisher.killProcess()
			publisher.disk.RestoreSnapshot(nil)
			publisher.filterFrame = nil
			publisher.startProgram()
		}},
		"new epoch": {interruptProgram: (*testSpeaker).reconnect},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			test.interruptProgram(cluster.speakers[1])
			if actual := showsAbandonedSource(cluster, cluster.speakers[1]); actual != test.expected {
				t.Errorf("HasAbandonedSource is %t, expected %t", actual, test.expected)
			}
		})
	}
}

func TestTakeoverAbandonsNoSource(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0, 0}
	cluster := newCluster(t, config)
	first, second := cluster.speakers[1], cluster.speakers[2]
	second.id, second.token = first.id, first.token
	first.startProgram()
	cluster.RunFor(startupTime)
	second.startProgram()
	if showsAbandonedSource(cluster, first, second) {
		t.Error("HasAbandonedSource is true after a takeover, expected false")
	}
}

func TestRestartsInTheFallbackRegionAbandonNoSource(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0}
	cluster := newCluster(t, config)
	cluster.deployment.Regions[0].FallbackRegion = cluster.deployment.Regions[1].Name
	cluster.startSpeakers()
	cluster.RunFor(3 * time.Second)
	publisher, ownServers := cluster.speakers[1], cluster.servers[:config.serverCount]
	for _, server := range ownServers {
		server.killProcess()
	}
	for range 2 {
		cluster.RunFor(12 * time.Second)
		publisher.killProcess()
		publisher.startProgram()
	}
	cluster.RunFor(12 * time.Second)
	for _, server := range ownServers {
		cluster.startServer(server)
	}
	cluster.RunFor(20 * time.Second)
	if showsAbandonedSource(cluster, publisher) {
		t.Error("HasAbandonedSource is true after restarts on one disk, expected false")
	}
	cluster.traffic.publishedBytes[1] = cluster.traffic.publishedBytes[0] // Each region has forwarded the speaker.
}
