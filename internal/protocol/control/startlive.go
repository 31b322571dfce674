package control

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
)

// startMode is the value of Config.StartLive that was in effect on the issuer of an entry. Stored logs hold the values.
type startMode uint8

const (
	// unknownStart is the mode in the installation's log, and of the entries of earlier programs.
	unknownStart startMode = 0
	// version1Marker replaces the mode in the encoding of a version 1 entry.
	version1Marker                          byte      = 1
	waitingStart, liveStart, startModeCount startMode = 2, 3, 4
)

func (replica *Replica) getStartMode() startMode {
	if replica.startsLive {
		return liveStart
	}
	return waitingStart
}

// ResolveStartLive returns the value of Config.StartLive under which the entries were issued: false if any was issued while
// waiting, true if all were issued live, and otherwise fallback.
func (log *Log) ResolveStartLive(fallback bool) bool {
	counts := log.startModeCounts
	return counts[waitingStart] == 0 && (fallback || counts[liveStart] > 0 && counts[unknownStart] == 0)
}

// HasStartedLive reports whether a server with Config.StartLive in effect has issued an entry.
func (log *Log) HasStartedLive() bool { return log.startModeCounts[liveStart] > 0 }

// HasJoinedLive reports whether the speaker with subject has connected, and only to servers with Config.StartLive in effect.
func (log *Log) HasJoinedLive(subject string) (hasJoined bool) {
	for _, entry := range log.entries {
		if entry.Kind == NameSpeaker && entry.Subject == subject {
			if entry.startMode != liveStart {
				return false
			}
			hasJoined = true
		}
	}
	return hasJoined
}

// reconcileStartLive applies the value that new entries decide, and dates a return to waiting for the export.
func (replica *Replica) reconcileStartLive(now clock.Instant) {
	if !replica.isCaughtUp {
		return
	}
	log := replica.logs[meetingLog]
	replica.setStartLive(replica.startsLive)
	if !replica.startsLive && (log.HasStartedLive() || log.storage.hasStartedLive) && !log.hasReturnToWaiting {
		if _, err := replica.issueEntry(now, log, "", Action{Kind: ReturnToWaiting}, log.local.received.getHeads(maxParentCount)); err != nil {
			replica.env.Logger.Error("entry of the return to waiting is invalid", "error", err)
		}
	}
}

// restoreStartLive keeps the value of a meeting that has had a speaker or a command, since it decides what was on air.
func (replica *Replica) restoreStartLive(file File) {
	if file.HasStartedLive {
		replica.markStartedLive()
	}
	if file.Meeting != "" && !file.isProvisional && len(file.Entries) > 0 && !replica.isCaughtUp {
		replica.setStartLive(file.StartsLive)
		replica.isStartLiveRestored = true
	}
}

// chooseStartLive ends the catch-up with the value of Config.StartLive on which the servers agree. The servers that run the
// meeting or have restored its value decide, or else all starting servers. The result is true only if all of those have it.
func (replica *Replica) chooseStartLive() {
	hasPeer := func(mask, flags uint16) bool {
		return slices.ContainsFunc(replica.peers, func(other *peer) bool { return other.report.hasFlag(loadedFlag) && other.report.flags&mask == flags })
	}
	switch {
	case replica.isStartLiveRestored || hasPeer(caughtUpFlag, caughtUpFlag) || hasPeer(restoredFlag, restoredFlag):
		hasWaitingPeer := hasPeer(caughtUpFlag|startsLiveFlag, caughtUpFlag) || hasPeer(restoredFlag|startsLiveFlag, restoredFlag)
		replica.setStartLive(!hasWaitingPeer && (replica.startsLive || !replica.isStartLiveRestored))
	case replica.config.StartPolicy != SkipCatchUp && hasPeer(startsLiveFlag, 0):
		replica.setStartLive(false)
	default:
		replica.setStartLive(replica.startsLive)
	}
}

// setStartLive puts startsLive into effect, unless the entries decide otherwise, and marks it for storage. The caller calls handleChange.
func (replica *Replica) setStartLive(startsLive bool) {
	startsLive = replica.logs[meetingLog].ResolveStartLive(startsLive)
	if startsLive != replica.startsLive {
		replica.env.Logger.Warn("start_live differs from the value of the meeting or of another server, and this server's value is ignored", "configured", replica.config.StartLive, "in_effect", startsLive)
		if !startsLive && (replica.isCaughtUp || replica.isStartLiveRestored) && len(replica.logs[meetingLog].entries) > 0 {
			replica.markStartedLive()
		}
		replica.startsLive, replica.snapshot = startsLive, nil
	}
	if state := &replica.logs[meetingLog].storage; state.startsLive != startsLive || state.isProvisional {
		state.startsLive, state.isProvisional, state.isDirty = startsLive, false, true
	}
}

// markStartedLive sets File.HasStartedLive, by which the export keeps what was aired. The caller calls handleChange.
func (replica *Replica) markStartedLive() {
	if state := &replica.logs[meetingLog].storage; !state.hasStartedLive {
		state.hasStartedLive, state.isDirty = true, true
	}
}
