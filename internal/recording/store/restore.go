package store

import (
	"example.com/meshrelay/internal/recording/protocol"
)

// restoreState tells whether a restore can have lost a part of one meeting that no server of the region knows of.
type restoreState struct {
	// isRestored is segment.Ledger.IsRestored.
	isRestored bool
	// refilledSibling, if not nil, was restored while this process kept the meeting. That is the loss of one disk, which loses nothing saved.
	refilledSibling *siblingState
	// isRefilled is true if this server is a sibling's refilledSibling.
	isRefilled bool
}

// detectRestore sets isRestored if Config.IsLostInRestore holds, unless the region signed log before it lost its disks.
func (store *Store) detectRestore(log *meetingLog) {
	region, state := store.config.Deployment.Regions[store.config.ID.Region].Name, &log.restore
	if !state.isRestored && !state.isRefilled && !log.seal.HasRegion(region) && store.config.IsLostInRestore != nil && store.config.IsLostInRestore(log.id) {
		state.isRestored, log.ledger.isDirty = true, true
	}
}

// mergeRestoreState applies the flags of a sibling's page of log. Servers that have started empty take over a restored one's flag.
func (store *Store) mergeRestoreState(sibling *siblingState, log *meetingLog, page protocol.ListReply) {
	state := &log.restore
	// The sibling has restarted since this process last had a whole listing of it, so this one's copy is from before that restore.
	hasOutlastedRestore := page.IsStale && sibling.freshListingTime != 0 && !store.isStale()
	switch {
	case page.RefillsReceiver:
		log.ledger.isDirty = log.ledger.isDirty || state.isRestored
		state.isRestored, state.isRefilled = false, true
	case !page.IsRestored || state.isRestored || state.refilledSibling == sibling:
	case state.refilledSibling == nil && hasOutlastedRestore:
		state.refilledSibling = sibling
	default:
		*state, log.ledger.isDirty = restoreState{isRestored: true}, true
	}
}
