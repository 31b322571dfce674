package control

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
)

// restoreActor is the actor of the entries that finishRestore issues.
const restoreActor = "restore"

// MarkRestoredFile returns the contents for a meeting's log that a backup has as data. If the meeting was live, they tell the servers that
// later commands can be lost. A damaged file stays as it is, and so does one of version 1.
func MarkRestoredFile(data []byte) []byte {
	file, err := ParseFile(data)
	if err != nil || file.IsVersion1 || NewLog(file.Entries...).GetSnapshot(file.Meeting, file.StartsLive, nil).Phase != Live {
		return data
	}
	file.isFromBackup = true
	return EncodeFile(file)
}

func (replica *Replica) hasMatchedPeer(flags uint16) bool {
	return slices.ContainsFunc(replica.peers, func(other *peer) bool { return other.matchedFlags&flags != 0 })
}

// hasRunningSource reports whether the catch-up has merged the logs of a server that kept running, or has itself finished a restore.
func (replica *Replica) hasRunningSource() bool {
	return replica.isContinuous || replica.hasMatchedPeer(caughtUpFlag|continuousFlag)
}

// finishRestore precedes the end of the catch-up. If that rests on a backup, and on no server that kept running, a lost command
// can have taken any speaker off air. So all go backstage.
func (replica *Replica) finishRestore(now clock.Instant) {
	log := replica.logs[meetingLog]
	usesBackup := log.storage.isFromBackup || replica.hasMatchedPeer(fromBackupFlag)
	if log.storage.isFromBackup {
		log.storage.isFromBackup, log.storage.isDirty = false, true
	}
	if usesBackup && !replica.hasRunningSource() && log.GetSnapshot("", replica.startsLive, nil).Phase == Live {
		replica.env.Logger.Warn("the meeting was live in the restored backup, and later commands can be lost; check the console")
		if replica.startsLive {
			replica.revokeStartLive(now)
		}
		replica.moveSpeakersBackstage(now, restoreActor)
	}
}

// revokeStartLive keeps the meeting live, and makes its speakers join backstage. A backup does not name those who joined after it.
func (replica *Replica) revokeStartLive(now clock.Instant) {
	log := replica.logs[meetingLog]
	replica.startsLive, replica.snapshot = false, nil // The entry records this value, which then decides on all servers.
	replica.markStartedLive()
	if _, err := replica.issueEntry(now, log, restoreActor, Action{Kind: GoLive}, log.local.received.getHeads(maxParentCount)); err != nil {
		replica.env.Logger.Error("entry that keeps a restored meeting live is invalid", "error", err)
	}
	replica.setStartLive(false)
}
