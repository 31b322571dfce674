package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestSpeakerLearnsOfAnEarlierProgramInAnotherRegion(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0}
	cluster := newCluster(t, config)
	cluster.startSpeakers()
	cluster.RunFor(3 * time.Second)
	publisher := cluster.speakers[1]
	publisher.killProcess()
	publisher.disk.RestoreSnapshot(nil)
	publisher.region = 1
	publisher.startProgram()
	if bug := knownbug.ExpectFailure(t, "S14", "^HasAbandonedSource is false"); !showsAbandonedSource(cluster, publisher) {
		bug.Error("HasAbandonedSource is false after a crash on air that lost the disk, expected true")
	}
}
