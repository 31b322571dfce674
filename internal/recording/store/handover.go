package store

import (
	"slices"

	"example.com/meshrelay/internal/recording/segment"
)

// Handover is the memory of a store that was not stale, for the next store of the same process. It proves that the disk is
// no old copy, so that store need not reconcile with every sibling.
type Handover struct {
	holdings    Holdings
	serverNames []string
}

// GetHandover returns nil if the store is stale. The store must acknowledge nothing afterwards.
func (store *Store) GetHandover() *Handover {
	if !store.isRecovered && store.handover != nil {
		store.handover.holdings.AddHoldings(store.GetHoldings())
		return store.handover
	}
	if store.isStale() {
		return nil
	}
	return &Handover{holdings: store.GetHoldings(), serverNames: store.getServerNames()}
}

// AcceptHandover ends the stale state once the recovery has found every chunk of handover, unless the region's servers
// have changed. handover may be nil.
func (store *Store) AcceptHandover(handover *Handover) {
	if store.handover = handover; !store.isRecovered || handover == nil {
		return
	}
	store.handover = nil
	if slices.Equal(handover.serverNames, store.getServerNames()) && store.GetHoldings().CountLackedChunks(handover.holdings) == 0 {
		for _, sibling := range store.siblings {
			sibling.isReconciled = true
		}
		store.logReconciliation()
	}
}

func (store *Store) getServerNames() []string {
	return segment.NewIdentity(store.config.Deployment, store.config.ID).Regions[store.config.ID.Region].Servers
}
