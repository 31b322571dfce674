package mesh

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// Audio is stale if it is staleAudioLag behind, after which a rescue has had two round trips.
	staleAudioLag = 400 * time.Millisecond
	// rescueTrial is how long stale audio is requested from the server before each backoff.
	rescueTrial = 150 * time.Millisecond
	// A backoff lasts between once and twice minSiteBackoff, and twice as long each time until the audio has been
	// fresh for maxSiteBackoff.
	minSiteBackoff = time.Second
	maxSiteBackoff = 8 * time.Second
	// backoffFaultInterval replaces faultRetryInterval during a backoff.
	backoffFaultInterval = 2 * time.Second
	// congestionMemory spans a failover. The next server learns of a narrow link only once its answers have filled it.
	congestionMemory = 8 * time.Second
)

// siteBackoff keeps a member that is supplied within its site from asking the server while that does not help. All
// members share one link, and their leases and requests would keep the site's own copy from passing.
type siteBackoff struct {
	// isInside is true if the last supplier of audio was in the site, and isWhollyInside if the last suppliers all were.
	isInside, isWhollyInside bool
	// staleSince is when the audio became stale or the last backoff ended, and 0 while the audio is fresh.
	staleSince, end, nextFault clock.Instant
	duration                   time.Duration
	// congestionEnd is congestionMemory after the last wire.Status with IsSiteCongested.
	congestionEnd clock.Instant
}

// SetSiteCongested takes wire.Status.IsSiteCongested of the primary server.
func (mesh *Mesh) SetSiteCongested(isCongested bool) {
	if isCongested {
		mesh.site.backoff.congestionEnd = mesh.now.Add(congestionMemory)
	}
}

// isSparingSiteLink reports whether this attendee leaves all rescues and leases to the members that bring the media into its site.
func (mesh *Mesh) isSparingSiteLink() bool {
	return mesh.now < mesh.site.backoff.congestionEnd && mesh.site.backoff.isInside
}

func (mesh *Mesh) updateInside() {
	backoff := &mesh.site.backoff
	if base := mesh.stripes[stripe.Base].supplier; base != nil && base.isLocal {
		backoff.isInside, backoff.isWhollyInside = true, true
	}
	for index := range mesh.store.Layout.GetCount() {
		if state := &mesh.stripes[index]; state.planned == wire.ServerSupplier || state.supplier != nil && !state.supplier.isLocal {
			backoff.isInside, backoff.isWhollyInside = backoff.isInside && index != stripe.Base, false
		}
	}
}

// superviseSiteBackoff suspends all leases and rescues during a backoff, and the leases of video on a LAN at all times.
// It reports whether it has suspended any.
func (mesh *Mesh) superviseSiteBackoff() bool {
	backoff := &mesh.site.backoff
	mesh.updateInside()
	isStale := mesh.regionNow.Sub(mesh.store.Coverage.GetContiguousEnd()) > staleAudioLag+mesh.repair.manifestInterval
	switch {
	case !backoff.isInside:
		backoff.staleSince, backoff.end = 0, min(backoff.end, mesh.now)
	case mesh.now < backoff.end:
	case !isStale:
		backoff.staleSince = 0
	case backoff.staleSince == 0:
		backoff.staleSince = mesh.now
	case mesh.now.Sub(backoff.staleSince) >= rescueTrial+mesh.repair.roundTrip && mesh.hasAskedServer():
		if mesh.now.Sub(backoff.end) > maxSiteBackoff {
			backoff.duration = 0
		}
		backoff.duration = min(max(2*backoff.duration, minSiteBackoff), maxSiteBackoff)
		backoff.staleSince, backoff.end = 0, mesh.now.Add(backoff.duration+time.Duration(mesh.env.Random.Int64N(int64(backoff.duration))))
	}
	// The retry times are renewed with each call, so they end soon after their cause.
	isBackingOff, retryTime := mesh.now < backoff.end || mesh.isSparingSiteLink(), mesh.now.Add(rescueTrial)
	for class := 0; isBackingOff && class < stripe.LevelCount; class++ {
		mesh.repair.retryTimes[class] = retryTime
	}
	for index := range mesh.store.Layout.GetCount() {
		if isBackingOff || index > stripe.SecondBase && backoff.isWhollyInside && mesh.isOnLAN() {
			mesh.stripes[index].leaseRetryTime = retryTime
		}
	}
	return isBackingOff || backoff.isWhollyInside && mesh.isOnLAN()
}

func (mesh *Mesh) hasAskedServer() bool {
	return mesh.stripes[stripe.Base].isLeased || mesh.now.Sub(mesh.repair.manifestRetryTime) < rescueTrial
}

// takeFaultTurn reports whether faults may be sent now.
func (backoff *siteBackoff) takeFaultTurn(now clock.Instant) bool {
	if now < backoff.end && now < backoff.nextFault {
		return false
	}
	backoff.nextFault = now.Add(backoffFaultInterval)
	return true
}
