package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/testbed/checker"
)

// An attendee allows for its own clock error up to playout.OnTimeLimit, so all other errors must fit in the rest of the deadline.
func TestUplinkQueueDatesAudioWithinThePlayoutReserve(t *testing.T) {
	const reserve = checker.PlayDeadline - playout.OnTimeLimit
	for _, queue := range []time.Duration{40 * time.Millisecond, 200 * time.Millisecond} {
		for _, calendarError := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprintf("queue of %v and calendar error of %v", queue, calendarError), func(t *testing.T) {
				cluster, access := newAudioCluster(t, shortDelay, shortDelay), speakerAccess
				// The negative delay cancels most of the speaker's distance from its servers.
				access.Delay, access.CrossTraffic, access.Queue, cluster.speakers[1].wallStep = -8*time.Millisecond, 22e6, queue, calendarError
				cluster.speakers[1].link.SetAccess(0, access)
				cluster.RunFor(startupTime)
				cluster.startSpeakers()
				cluster.RunFor(5 * time.Second)
				cluster.checkNoAudioIsDatedLate(0)
				for _, server := range cluster.servers {
					for _, frame := range server.cells.getFrames(audioChannel) {
						if lateness := frame.manifestTime - frame.captureTime; lateness > reserve {
							t.Fatalf("server %v dated the audio of %v late by %v, expected at most %v", server.id, frame.captureTime, lateness, reserve)
						}
					}
				}
			})
		}
	}
}
