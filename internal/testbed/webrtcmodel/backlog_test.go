package webrtcmodel_test

import (
	"testing"
	"time"
)

func (path *path) sendMessages(count int) {
	path.sender.runAfter(0, func() {
		for range count {
			path.sender.SendMessage(associationID, make([]byte, messageBytes))
		}
	})
	path.RunFor(time.Microsecond)
}

func (path *path) getBacklogBytes() int {
	path.sender.BeginEvent(path.Now)
	return path.sender.GetBacklogBytes(associationID)
}

func TestBacklogFallsOnlyToZeroOrByOverAHundredKibibytes(t *testing.T) {
	path := openPath(20 * millisecond)
	path.sendMessages(250)
	var fallCount int
	for previous := path.getBacklogBytes(); previous > 0 && path.Now.Sub(0) < time.Minute; path.RunFor(millisecond) {
		if current := path.getBacklogBytes(); current != previous {
			if fallCount++; current != 0 && previous-current <= 100<<10 {
				t.Errorf("the backlog fell from %d to %d bytes, expected a fall to 0 or by over 100 KiB", previous, current)
			}
			previous = current
		}
	}
	if fallCount != 3 {
		t.Errorf("the backlog fell %d times, expected 3", fallCount)
	}
}

// The timeouts of an outage end after 0.4, 1.2, 2.8, 5.8 and 8.8 s.
func TestSenderWaitsForItsBackedOffTimeoutUnlessANewMessageProbesThePath(t *testing.T) {
	for _, test := range []struct {
		sendsAfterOutage bool
		expectedDelay    time.Duration
	}{{false, 2800 * millisecond}, {true, 450 * millisecond}} {
		path := openPath(20 * millisecond)
		path.isDown = true
		path.sendMessages(40)
		path.RunFor(6 * time.Second)
		if path.isDown = false; test.sendsAfterOutage {
			path.RunFor(200 * millisecond)
			path.sendMessages(1)
		}
		start := path.Now
		for len(path.receiver.delays) == 0 && path.Now.Sub(start) < time.Minute {
			path.RunFor(millisecond)
		}
		if delay := path.Now.Sub(start); (delay - test.expectedDelay).Abs() > 100*millisecond {
			t.Errorf("with %+v the first message arrived after %v, expected %v", test, delay, test.expectedDelay)
		}
	}
}
