package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// No server gets a packet of the speaker after it has left, so the two cases give the servers the same input.
func TestExportTellsWhetherASpeakerWhoLeftOnAirPublishedOffline(t *testing.T) {
	for name, expected := range map[string]archive.Status{"stays away": archive.Complete, "publishes offline": archive.Unverified} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			publisher.filterFrame = func(*media.Frame) bool { return false }
			publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetSourceConnected(now, false) })
			cluster.RunFor(2 * time.Second)
			publisher.killProcess()
			if expected == archive.Unverified {
				publisher.filterFrame = nil
				publisher.setOffline(true)
				publisher.startProgram()
			}
			cluster.RunFor(5 * time.Second)
			cluster.command(0, endMeeting, 3*time.Second)
			result := cluster.exportBackups(cluster.takeBackups())
			if expected == archive.Unverified {
				cluster.t = knownbug.ExpectFailure(t, "n-offline1", `^the export is complete with the problems \[\], expected unverified`)
			}
			result.checkStatus(expected, "")
		})
	}
}
