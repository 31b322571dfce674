package simulator

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/ingest"
)

// IsReady reports whether a server runs, and would answer a health check with success.
func (target *Node) IsReady() (isReady bool) {
	target.callIngest(func(now clock.Instant, machine *ingest.Machine) { isReady = machine.GetStatus(now).IsReady })
	return isReady
}
