package peerlink

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

// pacingBurst is how far a supplier may be ahead of the rate. It spans the supplier's timer.
const pacingBurst = 24 * time.Millisecond

// VideoPacer keeps the video on one link under the receiver's wire.Demand.MaxVideoRate. The zero value has no limit.
type VideoPacer struct {
	rate    int
	limiter ratelimit.Limiter
}

// SetRate sets the limit in bytes per second, or none with 0. The debits of a much lower one are forgotten.
func (pacer *VideoPacer) SetRate(rate int) {
	if rate == 0 || rate > 2*pacer.rate {
		pacer.limiter = 0
	}
	pacer.rate = rate
}

// IsLimited reports whether the receiver has set a limit.
func (pacer *VideoPacer) IsLimited() bool { return pacer.rate > 0 }

// CanSend reports whether the limit allows another chunk.
func (pacer *VideoPacer) CanSend(now clock.Instant) bool {
	return pacer.rate != wire.PausedVideoRate && pacer.limiter.HasTokens(now, pacingBurst)
}

// AddItem counts an item with data that is being sent. Manifests are free.
func (pacer *VideoPacer) AddItem(now clock.Instant, item store.Item, data []byte) {
	if pacer.rate > 0 && !item.IsManifest() {
		pacer.limiter.DebitTokens(now, time.Duration(GetWireBytes(item, data))*time.Second/time.Duration(pacer.rate))
	}
}
