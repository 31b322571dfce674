package mesh

import (
	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
)

// processorState is the load of this attendee's processor.
type processorState struct {
	congestion.Processor
	// savedUplink and savedSitePath are the controllers at the start of the last overload.
	savedUplink, savedSitePath congestion.Controller
}

// CheckProcessor takes the deadline of the owner's next tick. When an overload of the processor ends, it
// reverts the decreases of the upload rates since its start. Congestion of a link then lowers them again.
func (mesh *Mesh) CheckProcessor(deadline clock.Instant) {
	processor := &mesh.uplink.processor
	wasOverloaded := processor.IsOverloaded()
	if processor.AddEvent(mesh.now, deadline) {
		mesh.counters.IsolatedStalls++
		mesh.downlink.IgnorePackets(mesh.now.Add(congestion.StallRecovery))
	}
	mesh.downlink.DelayAllowance = processor.GetDelayAllowance()
	switch {
	case processor.IsOverloaded() == wasOverloaded:
	case wasOverloaded:
		mesh.uplink.controller.RevertDecreases(mesh.now, processor.savedUplink)
		mesh.uplink.site.controller.RevertDecreases(mesh.now, processor.savedSitePath)
	default:
		processor.savedUplink, processor.savedSitePath = mesh.uplink.controller, mesh.uplink.site.controller
	}
}

// IsProcessorOverloaded reports the result of the last CheckProcessor.
func (mesh *Mesh) IsProcessorOverloaded() bool { return mesh.uplink.processor.IsOverloaded() }
