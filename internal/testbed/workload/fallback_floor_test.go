package workload_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/workload"
)

// All servers of a region that needs its floor pause for 2.5 s, and its pages move to the fallback region.
func TestFailoverToTheFallbackRegionKeepsTheCap(t *testing.T) {
	t.Parallel()
	checkNoProblem(t, workload.Draw(2000013), "egress_cap")
}
