package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/server/ingest"
)

// One tick as a server that is cut off would send all of its attendees to their backup.
func TestResumedServerStaysAvailableIfItsTimerPrecedesItsPackets(t *testing.T) {
	cluster := startMeeting(t, getSingleSpeakerConfig())
	paused := cluster.getServer(0, 0)
	paused.setPaused(true)
	cluster.RunFor(1500 * time.Millisecond)
	paused.process.isPaused = false
	paused.process.runTask(paused.process.machine.HandleTimeout)
	cluster.checkAvailability([]*testServer{paused}, ingest.Available, 0)
	paused.setPaused(false)
	cluster.checkAvailability([]*testServer{paused}, ingest.Available, time.Second)
}
