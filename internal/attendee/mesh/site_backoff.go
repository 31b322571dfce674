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
}

// isSparingSiteLink reports whether this attendee leaves all rescues and leases to the members that bring the media into its site.
func (supervisor *stripeSupervisor) isSparingSiteLink() bool {
	return supervisor.now < supervisor.downlink.siteCongestionEnd && supervisor.backoff.isInside
}

func (supervisor *stripeSupervisor) updateInside() {
	backoff := &supervisor.backoff
	if base := supervisor.table.states[stripe.Base].supplier; base != nil && base.isLocal {
		backoff.isInside, backoff.isWhollyInside = true, true
	}
	for index := range supervisor.store.Layout.GetCount() {
		if state := &supervisor.table.states[index]; state.planned == wire.ServerSupplier || state.supplier != nil && !state.supplier.isLocal {
			backoff.isInside, backoff.isWhollyInside = backoff.isInside && index != stripe.Base, false
		}
	}
}

// superviseSiteBackoff suspends all leases and rescues during a backoff, and the leases of video on a LAN at all times.
// It reports whether it has suspended any.
func (supervisor *stripeSupervisor) superviseSiteBackoff() bool {
	backoff := &supervisor.backoff
	supervisor.updateInside()
	isStale := supervisor.regionNow.Sub(supervisor.store.Coverage.GetContiguousEnd()) > staleAudioLag+supervisor.manifestInterval
	switch {
	case !backoff.isInside:
		backoff.staleSince, backoff.end = 0, min(backoff.end, supervisor.now)
	case supervisor.now < backoff.end:
	case !isStale:
		backoff.staleSince = 0
	case backoff.staleSince == 0:
		backoff.staleSince = supervisor.now
	case supervisor.now.Sub(backoff.staleSince) >= rescueTrial+supervisor.serverRoundTrip && supervisor.hasAskedServer():
		if supervisor.now.Sub(backoff.end) > maxSiteBackoff {
			backoff.duration = 0
		}
		backoff.duration = min(max(2*backoff.duration, minSiteBackoff), maxSiteBackoff)
		backoff.staleSince, backoff.end = 0, supervisor.now.Add(backoff.duration+time.Duration(supervisor.env.Random.Int64N(int64(backoff.duration))))
	}
	// The retry times are renewed with each call, so they end soon after their cause.
	isBackingOff, retryTime := supervisor.now < backoff.end || supervisor.isSparingSiteLink(), supervisor.now.Add(rescueTrial)
	for class := 0; isBackingOff && class < stripe.LevelCount; class++ {
		supervisor.suppliers.retryTimes[class] = retryTime
	}
	for index := range supervisor.store.Layout.GetCount() {
		if isBackingOff || index > stripe.SecondBase && backoff.isWhollyInside && supervisor.uplink.isOnLAN() {
			supervisor.table.states[index].leaseRetryTime = retryTime
		}
	}
	return isBackingOff || backoff.isWhollyInside && supervisor.uplink.isOnLAN()
}

func (supervisor *stripeSupervisor) hasAskedServer() bool {
	return supervisor.table.states[stripe.Base].isLeased || supervisor.now.Sub(supervisor.manifests.rescueRetryTime) < rescueTrial
}

// takeFaultTurn reports whether faults may be sent now.
func (backoff *siteBackoff) takeFaultTurn(now clock.Instant) bool {
	if now < backoff.end && now < backoff.nextFault {
		return false
	}
	backoff.nextFault = now.Add(backoffFaultInterval)
	return true
}
