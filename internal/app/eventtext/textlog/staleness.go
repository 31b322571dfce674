package textlog

import (
	"context"
	"slices"

	"example.com/meshrelay/internal/base/clock/timeutil"
)

// fetchSiblingHoldings repeats its request until sibling has replied or ctx ends.
func (store *Store) fetchSiblingHoldings(ctx context.Context, sibling string) {
	for isRunning := true; isRunning; isRunning = timeutil.SleepUnlessDone(ctx, retryDelay) {
		requestContext, cancel := context.WithTimeout(ctx, siblingTimeout)
		reply, err := store.config.SendPush(requestContext, sibling, Push{Meeting: store.config.Meeting, RequestsHoldings: true})
		if cancel(); err == nil {
			holdings := Holdings{store.config.Meeting: reply.Held} // A server that ignores RequestsHoldings replies with Held.
			holdings.AddHoldings(reply.Holdings)
			store.mutex.Lock()
			store.siblingHoldings[sibling] = holdings
			store.mutex.Unlock()
			return
		}
	}
}

// IsStale is true until the log of meeting has all that each other server of the region held after this store's start. Until then
// it can lack records that a lost or replaced disk has confirmed. Without Config.Sealing, it is true in a region of several servers.
func (store *Store) IsStale(meeting string) bool {
	var held Vector
	expected := Vector{}
	store.mutex.Lock()
	log := store.logs[meeting]
	hasUnknownSibling := slices.ContainsFunc(store.config.Peers, func(peer string) bool {
		return store.config.isSibling(peer) && store.siblingHoldings[peer] == nil
	})
	for _, holdings := range store.siblingHoldings {
		expected.addVector(holdings[meeting])
	}
	store.mutex.Unlock()
	if log != nil {
		held, _ = log.getVectors()
	}
	return hasUnknownSibling || !held.includesVector(expected)
}
