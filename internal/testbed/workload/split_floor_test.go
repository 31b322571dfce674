package workload_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/workload"
)

// All servers of a region that needs its floor restart after 8 s, while its attendees use the fallback region.
func TestReturnFromTheFallbackRegionKeepsTheCap(t *testing.T) {
	t.Parallel()
	checkNoProblem(t, workload.Draw(3100357), "egress_cap")
}
