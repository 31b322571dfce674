package deployment_test

import (
	"testing"

	"example.com/meshrelay/internal/deployment"
)

func TestGetPrimaryServerCount(t *testing.T) {
	for attendeeCount, expected := range map[int]int{0: 3, 1: 1, 700: 1, 701: 2, 40_000: 3} {
		region := deployment.Region{Servers: make([]deployment.Server, 3), ExpectedAttendeeCount: attendeeCount}
		if actual := region.GetPrimaryServerCount(); actual != expected {
			t.Errorf("%d attendees use %d of 3 servers, expected %d", attendeeCount, actual, expected)
		}
	}
}
