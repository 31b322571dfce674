package control

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
)

// Handover is the memory of a replica that had caught up, for a later replica of the same process. Unlike a file, it cannot
// be an old copy, so a catch-up among such replicas needs one server fewer.
type Handover struct {
	files [logCount]File
}

// GetHandover returns nil unless the replica has caught up. The replica must not be used afterwards.
func (replica *Replica) GetHandover() *Handover {
	if !replica.isCaughtUp {
		return nil
	}
	handover := &Handover{}
	for index, log := range replica.logs {
		handover.files[index] = replica.getFile(log)
	}
	return handover
}

// hasAllEntries reports whether handover has every entry of meeting that this server can have acknowledged: it ran that
// meeting last, or no server can have left it. A concurrent start of another meeting also makes servers leave.
func (handover *Handover) hasAllEntries(meeting string) bool {
	if handover == nil || handover.files[meetingLog].Meeting == meeting {
		return handover != nil
	}
	entries := handover.files[installationLog].Entries
	var latestOther Selection
	for index := range entries {
		if entries[index].Meeting != meeting {
			latestOther.applyEntry(&entries[index])
		}
	}
	return !slices.ContainsFunc(entries, func(entry Entry) bool {
		return entry.Kind == StartMeeting && (entry.Text == meeting || entry.Meeting == meeting && latestOther.Supersedes(entry.getSelection()))
	})
}

// mergeHandover adds the entries of the process's earlier replica to log.
func (replica *Replica) mergeHandover(log *replicatedLog) {
	handover := replica.config.Handover
	switch {
	case handover == nil:
	case log == replica.logs[installationLog]:
		log.mergeFile(handover.files[installationLog])
	case handover.files[meetingLog].Meeting == replica.config.Meeting:
		log.mergeFile(handover.files[meetingLog])
		replica.restoreStartLive(handover.files[meetingLog])
	}
}

// GetSelection returns the latest selection that the replica knows of. If that names another meeting than Config.Meeting, the
// owner replaces the replica.
func (replica *Replica) GetSelection() Selection {
	replica.GetSnapshot()
	return replica.selection
}

// NoteSelection takes another server's result of GetSelection. Servers that run different meetings exchange nothing else.
func (replica *Replica) NoteSelection(selection Selection) {
	if selection.Supersedes(replica.selection) {
		replica.selection = selection
	}
}

// IsSelectionConfirmed reports whether the other servers confirm that Config.Meeting is the selected meeting. A replica that
// is starting or partitioned can have missed the start of another one.
func (replica *Replica) IsSelectionConfirmed(now clock.Instant) bool {
	isSynchronized := func(other *peer) bool { return replica.IsSynchronized(now, other.id) }
	return replica.isCurrent(now) && !replica.isSuperseded() && (len(replica.peers) == 0 || slices.ContainsFunc(replica.peers, isSynchronized))
}

// isSuperseded reports whether the servers have switched to another meeting than this replica's. A rehearsal is never selected.
func (replica *Replica) isSuperseded() bool {
	selected := replica.GetSelection().Meeting
	return selected != "" && selected != replica.config.Meeting && replica.config.StartPolicy != SkipCatchUp
}

// commitSelection commits the entry of the selection, which some region has acknowledged. It returns false if the log lacks it.
func (replica *Replica) commitSelection() bool {
	log := replica.logs[installationLog]
	log.local.committed.addClosure(replica.selection.id)
	return replica.selection.Meeting == "" || log.hasEntry(replica.selection.id)
}
