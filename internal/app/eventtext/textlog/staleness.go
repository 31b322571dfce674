package textlog

import (
	"context"
	"sync"

	"example.com/meshrelay/internal/base/clock/timeutil"
)

// SiblingHoldings has what each other server of the region held at its first reply to this process. The zero value has no reply.
// It outlasts a Store, since the disk loses nothing at a change of meeting or a reload.
type SiblingHoldings struct {
	// byServer maps a server's name to its Holdings.
	byServer sync.Map
}

// fetchSiblingHoldings repeats its request until sibling has replied to this process or ctx ends.
func (store *Store) fetchSiblingHoldings(ctx context.Context, sibling string) {
	if _, isKnown := store.siblingHoldings.byServer.Load(sibling); isKnown {
		return
	}
	for isRunning := true; isRunning; isRunning = timeutil.SleepUnlessDone(ctx, retryDelay) {
		requestContext, cancel := context.WithTimeout(ctx, siblingTimeout)
		reply, err := store.config.SendPush(requestContext, sibling, Push{Meeting: store.config.Meeting, RequestsHoldings: true})
		if cancel(); err == nil {
			holdings := Holdings{store.config.Meeting: reply.Held} // A server that ignores RequestsHoldings replies with Held.
			holdings.AddHoldings(reply.Holdings)
			store.siblingHoldings.byServer.Store(sibling, holdings)
			return
		}
	}
}

// IsStale is true until the log of meeting has all that each other server of the region held after this process's start. Until then
// it can lack records that a lost or replaced disk has confirmed. Without Config.Sealing, it is true in a region of several servers.
func (store *Store) IsStale(meeting string) bool {
	var held Vector
	expected := Vector{}
	store.mutex.Lock()
	log := store.logs[meeting]
	store.mutex.Unlock()
	for _, peer := range store.config.Peers {
		value, _ := store.siblingHoldings.byServer.Load(peer)
		holdings, isKnown := value.(Holdings)
		if !isKnown && store.config.isSibling(peer) {
			return true
		}
		expected.addVector(holdings[meeting])
	}
	if log != nil {
		held, _ = log.getVectors()
	}
	return !held.includesVector(expected)
}
