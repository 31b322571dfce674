package control

import "example.com/meshrelay/internal/base/clock"

// ScheduleReset is a set of the settings that restored servers discard, since a command after the backup can have revoked them.
// Stored logs hold the values.
type ScheduleReset uint8

const (
	// ResetReplays withdraws every replay.
	ResetReplays ScheduleReset = 1 << iota
	// ResetRetention keeps all meetings.
	ResetRetention
)

// MarkRestoredSchedule returns the contents for the installation's log that a backup has as data. They tell the servers to apply reset
// before they serve or delete anything, unless a server has kept running. Of a damaged file they have the intact entries.
func MarkRestoredSchedule(data []byte, reset ScheduleReset) []byte {
	file, err := ParseFile(data)
	file.scheduleReset = reset
	if err != nil {
		return append(EncodeFile(file), 0) // The partial record keeps the damage detectable.
	}
	return EncodeFile(file)
}

// resetRestoredSchedule precedes the end of the catch-up.
func (replica *Replica) resetRestoredSchedule(now clock.Instant) {
	log := replica.logs[installationLog]
	resetsReplays := log.storage.scheduleReset&ResetReplays != 0 || replica.hasMatchedPeer(resetReplaysFlag)
	resetsRetention := log.storage.scheduleReset&ResetRetention != 0 || replica.hasMatchedPeer(resetRetentionFlag)
	if log.storage.scheduleReset != 0 {
		log.storage.scheduleReset, log.storage.isDirty = 0, true
	}
	if replica.hasRunningSource() || !resetsReplays && !resetsRetention {
		return
	}
	var actions []Action
	schedule := newSchedule(log.ordered)
	if resetsRetention && schedule.RetentionDays > 0 {
		actions = append(actions, Action{Kind: SetRetention})
	}
	for _, meeting := range schedule.Meetings {
		if resetsReplays && meeting.Replay.IsRequested() {
			actions = append(actions, Action{Kind: WithdrawReplay, Meeting: meeting.Name})
		}
	}
	for _, action := range actions {
		replica.env.Logger.Warn("a setting of the restored backup is reset, since a later command can be lost", "action", action.Kind, "meeting", action.Meeting)
		if _, err := replica.issueEntry(now, log, restoreActor, action, log.local.received.getHeads(maxParentCount)); err != nil {
			replica.env.Logger.Error("entry that resets a restored setting is invalid", "error", err)
		}
	}
}
