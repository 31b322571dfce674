package workload_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/workload"
)

// 1,012 pages with weak uplinks lose all servers for 6 s. The meeting ends before it has made up for the egress of their return.
func TestShortLargeMeetingWithAnOutageKeepsTheCap(t *testing.T) {
	t.Parallel()
	checkNoProblem(knownbug.ExpectFailure(t, "n-weak1", `^egress_cap: 1 times, .*: meeting sent [4-6]\d{7} bytes`), workload.Draw(3100114), "egress_cap")
}
