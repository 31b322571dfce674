package mesh

import "example.com/meshrelay/internal/protocol/media/stripe"

// StartAfterWaiting prepares for the first suppliers of an attendee that had to wait for admission. Its cell is short of
// budget and its suppliers are new too, so it gives them grantTimeout before it asks the server, and asks for nothing old.
func (mesh *Mesh) StartAfterWaiting() {
	retryTime := mesh.now.Add(grantTimeout)
	mesh.store.Coverage.DropBefore(mesh.regionNow)
	for index := range mesh.table.states {
		mesh.table.states[index].leaseRetryTime = retryTime
	}
	for class := range mesh.suppliers.retryTimes {
		mesh.suppliers.retryTimes[class] = retryTime
	}
}

// SetGrowing takes wire.Status.IsGrowing of server.
func (mesh *Mesh) SetGrowing(server *Supplier, isGrowing bool) {
	if server.isGrowing != isGrowing {
		server.isGrowing = isGrowing
		mesh.suppliers.sendDemands()
	}
}

// SetSpareBudget tells whether the cell can pay for the chunks that this attendee would deliver late.
func (mesh *Mesh) SetSpareBudget(hasSpareBudget bool) { mesh.hasSpareBudget = hasSpareBudget }

// LimitDownlink stops receiving and relaying the stripes that level does not need, without waiting for the tracker.
// stripe.FullLevel excludes nothing. Suppliers and repairs keep under limit bytes per second, unless that is 0.
func (mesh *Mesh) LimitDownlink(level stripe.Level, limit int) {
	mesh.downlink.level, mesh.downlink.limit = level, limit
	mesh.downlink.probe.Stop()
	var excluded stripe.Mask
	if level < stripe.FullLevel {
		// The tracker replaces middle video that it cannot supply with the picture.
		excluded = ^(mesh.store.Layout.GetLevelStripes(level) | mesh.store.Layout.GetLevelStripes(min(level, stripe.PictureLevel)))
	}
	if excluded == mesh.downlink.excluded {
		return
	}
	if excluded&^mesh.downlink.excluded != 0 {
		mesh.downlink.WaitForDrain(mesh.now.Add(mesh.downlink.lastDelay + mesh.serverRoundTrip + drainMargin))
	}
	mesh.downlink.excluded = excluded
	mesh.table.tracked &^= excluded
	for index := range excluded.IterateIndices() {
		state := &mesh.table.states[index]
		*state = stripeState{planned: state.planned, assignTime: state.assignTime, lag: initialLag}
	}
	for _, consumer := range mesh.consumers.connected {
		mesh.consumers.shedStripes(consumer, consumer.granted&excluded&^stripe.Manifests)
	}
	mesh.suppliers.sendDemands()
}

// IsLevelUseful reports whether the cell has level, and no better one at the same or a lower cost. A level whose picture
// is replaced by a lower layer gains nothing, and its cost can multiply at any time.
func (mesh *Mesh) IsLevelUseful(level stripe.Level) bool {
	if level == stripe.ThumbnailLevel && mesh.IsLevelUseful(stripe.MiddleLevel) {
		return mesh.GetLevelCost(level) < mesh.GetLevelCost(stripe.MiddleLevel)
	}
	for kind, channel := range layerChannels {
		if end := mesh.downlink.replacedEnds[kind]; level.GetChannels()&channel != 0 && end != 0 && mesh.now < end {
			return false
		}
	}
	return mesh.store.Layout.HasLevel(level)
}

// SetSiteCongested takes wire.Status.IsSiteCongested of the primary server.
func (mesh *Mesh) SetSiteCongested(isCongested bool) {
	if isCongested {
		mesh.downlink.siteCongestionEnd = mesh.now.Add(congestionMemory)
	}
}

// SetUploadLimit sets the user's ceiling in bytes per second: 0 for none, negative for no sharing.
func (mesh *Mesh) SetUploadLimit(limit int) {
	mesh.uplink.limit = limit
	mesh.consumers.shedConsumers()
}
