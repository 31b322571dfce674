package attendee_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/servertest"
)

// The network may return without UDP at any time. If the servers return instead, few attendees may be in a TCP handshake.
func TestAttendeesRetryTCPAtBoundedIntervalsDuringAnOutage(t *testing.T) {
	const maxInterval, sampleInterval, sampleCount = 25 * time.Second, time.Second, 120
	meeting, attendees := servertest.StartMesh(t, 1)
	for _, isolated := range attendees {
		isolated.Isolate()
	}
	meeting.RunFor(7 * time.Second)
	dialingCount := 0
	for range sampleCount {
		meeting.RunFor(sampleInterval)
		for _, isolated := range attendees {
			if interval := meeting.Now.Sub(isolated.LastStreamSendTime); interval > maxInterval {
				t.Fatalf("%v has not dialed TCP for %v, expected at most %v", isolated.Address, interval, maxInterval)
			} else if interval < sampleInterval {
				dialingCount++
			}
		}
	}
	if share := float64(dialingCount) / float64(sampleCount*len(attendees)); share > 0.2 {
		t.Errorf("the mean share of attendees that send on TCP in a second is %.2f, expected at most 0.2", share)
	}
}
