package ingest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/testbed/link"
)

func TestTruncatedSpoolDoesNotShortenAReportedTurn(t *testing.T) {
	for isTruncated, expected := range map[bool]archive.Status{false: archive.Complete, true: archive.Unverified} {
		t.Run(fmt.Sprint("isTruncated=", isTruncated), func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			publisher.link.SetImpairment(link.Impairment{MTU: 800}) // The reports arrive, and most video does not.
			cluster.RunFor(time.Second)
			earlier := publisher.disk.TakeSnapshot()
			cluster.RunFor(2 * time.Second)
			cluster.command(0, moveBackstage, 2*time.Second)
			publisher.killProcess()
			cluster.command(0, endMeeting, 2*time.Second)
			if isTruncated {
				publisher.disk.RestoreSnapshot(earlier)
			}
			publisher.link.SetImpairment(link.Impairment{})
			publisher.startIdleProgram(2 * resendTime)
			cluster.exportBackups(cluster.takeBackups()).checkStatus(expected, "")
			cluster.checkBackupStatus(0, expected)
		})
	}
}

func TestEmptiedSpoolOfAnOfflineTurnKeepsTheExportUnverified(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	cluster.command(0, moveBackstage, time.Second)
	earlier := publisher.disk.TakeSnapshot()
	publisher.restartOffline()
	cluster.command(0, moveOnStage, 5*time.Second)
	publisher.killProcess()
	cluster.command(0, endMeeting, 2*time.Second)
	files := publisher.disk.TakeSnapshot()
	for name := range files {
		if strings.HasSuffix(name, ".seg") && earlier[name] == nil {
			files[name] = []byte{}
		}
	}
	publisher.disk.RestoreSnapshot(files)
	publisher.startIdleProgram(2 * resendTime)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Unverified, "")
}
