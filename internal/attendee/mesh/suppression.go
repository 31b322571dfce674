package mesh

import (
	"time"

	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

// ServerLimits is what the allowance permits an attendee to send its server. The zero value has no limit.
type ServerLimits struct {
	// IsScarce is true below wire.ScarceAllowanceRate. Measurements of the uplink are then brief, no lease precedes a dial, and only the
	// root of a subtree requests what all of the subtree lacks.
	IsScarce bool
	// IsExhausted is true if the allowance is also manifest.ExhaustedAllowance.
	IsExhausted bool
	// TrainDeferral delays a packet train that the cell has not requested.
	TrainDeferral time.Duration
	// RequestInterval is the mean time between a leaf's packets of requests for audio, and between those for video.
	RequestInterval time.Duration
}

// SetServerLimits applies limits from the next event on.
func (mesh *Mesh) SetServerLimits(limits ServerLimits) {
	mesh.serverLimits, mesh.uplink.prober.IsBrief = limits, limits.IsScarce
}

// GetAllowance returns that of the newest manifest. hasManifests is false if the attendee is not meant to receive any.
func (mesh *Mesh) GetAllowance() (allowance manifest.Allowance, hasManifests bool) {
	return mesh.allowance, mesh.table.tracked.Contains(stripe.Base)
}

// IsSourceStopped reports whether manifests are overdue, and their supplier says that the cause is further upstream than its own link.
func (mesh *Mesh) IsSourceStopped() bool {
	return mesh.table.areManifestsOverdue() && mesh.table.isStarvationInherited(stripe.Base)
}

// IsSeed reports whether the attendee passes on a stripe that is planned from the server.
func (mesh *Mesh) IsSeed() bool { return mesh.suppliers.isSeedOf(^stripe.Mask(0)) }

// ForgetRequests ends the wait for the answers of supplier, which is a server.
func (supplier *Supplier) ForgetRequests() {
	supplier.AwaitingSince, supplier.window = 0, requestWindow{}
}

// isStarvationInherited reports whether the supplier of the stripe at index answers, and lacks it for the same reason as its own supplier.
func (table *stripeTable) isStarvationInherited(index int) bool {
	supplier := table.states[index].supplier
	return table.isAnswering(supplier, index) && supplier.inherited.Contains(index)
}

// isLeftToRoot reports whether the root of the subtree that lacks the stripe at index requests it for this attendee too.
func (table *stripeTable) isLeftToRoot(index int) bool {
	return table.serverLimits.IsScarce && table.isStarvationInherited(index)
}
