package mesh

import (
	"time"

	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

// getDelay returns how far the stripe is behind its usual lag.
func (mesh *Mesh) getDelay(state *stripeState) time.Duration {
	if state.waitingSince == 0 {
		return 0
	}
	return mesh.regionNow.Sub(state.waitingSince) - state.lag
}

func (mesh *Mesh) superviseStripes() {
	isOwnStall := mesh.now < mesh.quietUntil || mesh.now.Sub(mesh.lastReceive) > ownStallSilence && mesh.now.Sub(mesh.lastReceive) < ownStallAllowance
	needsDemands, hasFault := false, false
	mesh.upload.starving = 0
	for index := range mesh.store.Layout.GetCount() {
		state := &mesh.stripes[index]
		wasLeased, previous := state.isLeased, state.previous
		switch {
		case state.planned == wire.NoSupplier:
			mesh.releaseStripe(index)
		case state.planned == wire.SwarmSupplier:
			state.isLeased = state.isLeased && mesh.now.Sub(state.assignTime) < startTimeout
		case !state.hasDelivered:
			mesh.superviseStart(index)
		case state.planned != wire.ServerSupplier && !isOwnStall:
			mesh.superviseFlow(index)
		}
		if mesh.getDelay(state) > starvingThreshold && !mesh.isDisabled(settings.StormDefence) {
			mesh.upload.starving |= stripe.GetMask(index)
		}
		if state.leaseRetryTime != 0 && mesh.now >= state.leaseRetryTime {
			state.leaseRetryTime, needsDemands = 0, true
		}
		needsDemands, hasFault = needsDemands || state.isLeased != wasLeased || state.previous != previous, hasFault || state.isFaulty
	}
	if needsDemands {
		mesh.sendDemands()
	}
	if hasFault {
		mesh.reportFaults()
	}
}

// releaseStripe stops receiving a stripe that is no longer planned.
func (mesh *Mesh) releaseStripe(index int) {
	state, class := &mesh.stripes[index], mesh.store.Layout.GetClass(index)
	if state.assignTime == 0 {
		return
	}
	timeout := releaseDelay
	if mesh.stripes[stripe.Base].planned == wire.NoSupplier {
		timeout = rejoinTimeout
	} else if (class == stripe.FullLevel || class == stripe.PictureLevel) && mesh.config.Listener.IsChangingPicture() {
		timeout = pictureChangeTimeout
	}
	if mesh.now.Sub(state.assignTime) >= timeout {
		*state = stripeState{}
		mesh.trackedStripes &^= stripe.GetMask(index)
	}
}

// superviseStart watches a stripe whose planned supplier has not delivered yet.
func (mesh *Mesh) superviseStart(index int) {
	state, source := &mesh.stripes[index], mesh.stripes[index].supplier
	if state.planned == wire.ServerSupplier {
		source = mesh.server
	}
	elapsed, isGranted := mesh.now.Sub(state.assignTime), source != nil && source.granted.Contains(index)
	hasStalledPrevious := state.previous != nil && mesh.GetSilence(state.previous) > silenceTimeout
	switch {
	case isGranted && elapsed > startTimeout && state.waitingSince == 0 && index > stripe.SecondBase:
		mesh.confirmSupplier(index) // Nothing is published on the stripe.
	case state.planned == wire.ServerSupplier:
	case elapsed > replacementDialTimeout && state.isReplacement && state.isLeased && !state.isFaulty && source != nil && !source.isEstablished:
		mesh.markFaulty(index, wire.SilentFault)
	case elapsed > grantTimeout && !state.isFaulty && (!isGranted || index <= stripe.SecondBase || mesh.getDelay(state) > stallTimeout):
		if isGranted && source.starving.Contains(index) {
			mesh.markFaulty(index, wire.StarvedFault)
		} else {
			mesh.markFaulty(index, wire.SilentFault)
		}
	case hasStalledPrevious || state.previous == nil && (elapsed > startTimeout || mesh.trackedStripes.Contains(index)):
		state.previous, state.isLeased = nil, state.isLeased || mesh.needsLease(index)
	}
}

// superviseFlow leases a stripe whose neighbor has stopped delivering, and reports the neighbor if that lasts.
func (mesh *Mesh) superviseFlow(index int) {
	state, supplier := &mesh.stripes[index], mesh.stripes[index].supplier
	isStalled, reportDelay, reason := true, faultDelay, wire.SilentFault
	if supplier != nil && mesh.GetSilence(supplier) <= silenceTimeout {
		timeout := stallTimeout
		if supplier.starving.Contains(index) {
			timeout, reportDelay, reason = stallTimeout+starvingAllowance, starvingFaultDelay, wire.StarvedFault
		}
		isStalled = mesh.getDelay(state) > timeout && !mesh.isDisabled(settings.CascadeDefence)
	} else if supplier != nil && mesh.isDisabled(settings.StaleMapDefence) {
		isStalled = false
	}
	if !isStalled {
		if state.waitingSince == 0 {
			state.stallTime = 0 // On a still screen no delivery ends a short silence, so two would add up.
		}
		return
	}
	if state.stallTime == 0 {
		state.stallTime = mesh.now
	}
	state.isLeased = state.isLeased || mesh.needsLease(index)
	if !state.isFaulty && mesh.now.Sub(state.stallTime) >= reportDelay {
		mesh.markFaulty(index, reason)
	}
}

// reportSlowSuppliers reports, once a second, the neighbors that deliver too late.
func (mesh *Mesh) reportSlowSuppliers() {
	for index := stripe.Fallback; index < mesh.store.Layout.GetCount(); index++ {
		state := &mesh.stripes[index]
		share := float64(max(state.rescuedCount, state.delayedCount)) / float64(max(state.announcedCount, 10))
		isSlow := share >= slowShare && state.supplier != nil && state.hasDelivered && !state.isFaulty
		isChecked := !mesh.isDisabled(settings.CascadeDefence) && !mesh.isDisabled(settings.StaleMapDefence)
		if isSlow && isChecked && (state.wasSlow || share >= failedShare) {
			state.isFaulty, state.faultReason, state.faultTime = true, wire.SlowFault, 0
		}
		state.wasSlow, state.announcedCount, state.rescuedCount, state.delayedCount = isSlow, 0, 0, 0
	}
}
