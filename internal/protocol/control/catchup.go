package control

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	// minVouchingUptime exceeds the timeout between siblings. A peer's currentFlag can then no longer rest on
	// this server's previous process.
	minVouchingUptime = 150 * time.Millisecond
	// A replica that has its proof from other than a current sibling still waits for pending commands: for silent servers until
	// silentMergeTimeout, which covers a handshake with one retransmission on the longest link, and for reachable ones until mergeTimeout.
	silentMergeTimeout, mergeTimeout = 1500 * time.Millisecond, 5 * time.Second
	// forcedStartActor is the actor of the entries that ForceAfterTimeout issues.
	forcedStartActor = "forced start"
)

// Health describes a replica to the operator.
type Health struct {
	IsCaughtUp bool
	// AwaitedServers has the servers whose logs a starting replica has not merged yet.
	AwaitedServers []deployment.ServerID
	// IsDamaged is true until a damaged or unreadable file is rewritten. DamagedFileCount counts such files.
	IsDamaged        bool
	DamagedFileCount int
	IsDiskFailing    bool
}

// GetHealth returns the state of the catch-up and of the files.
func (replica *Replica) GetHealth() Health {
	health := Health{
		IsCaughtUp: replica.isCaughtUp, DamagedFileCount: replica.damagedFileCount, IsDiskFailing: replica.isDiskFailing(),
		IsDamaged: replica.hasLog(func(log *replicatedLog) bool { return log.storage.isDamaged }),
	}
	for _, other := range replica.peers {
		if !replica.isCaughtUp && !other.hasMatched {
			health.AwaitedServers = append(health.AwaitedServers, other.id)
		}
	}
	return health
}

// IsCaughtUp reports whether the replica has had every durable command since its start. It never becomes false again.
func (replica *Replica) IsCaughtUp() bool { return replica.isCaughtUp }

// IsSynchronized reports whether server is reachable, has caught up, and had this replica's entries in its last heartbeat.
func (replica *Replica) IsSynchronized(now clock.Instant, server deployment.ServerID) bool {
	other := replica.getPeer(server)
	return other.report.hasFlag(caughtUpFlag) && other.report.digest == replica.getLogDigest() && replica.isReachable(now, other)
}

// isCurrent reports whether the replica has every entry that its region has acknowledged until now. That holds if it has
// caught up and is synchronized with all siblings but one, since an acknowledgment takes two.
func (replica *Replica) isCurrent(now clock.Instant) bool {
	absentCount := 0
	for _, sibling := range replica.peersByID[replica.config.ID.Region] {
		if sibling != nil && !replica.IsSynchronized(now, sibling.id) {
			absentCount++
		}
	}
	return replica.isCaughtUp && absentCount <= 1
}

func (replica *Replica) updateCatchUp(now clock.Instant) {
	uptime := now.Sub(replica.startTime)
	isAwaited := func(other *peer) bool {
		return !other.hasMatched && uptime < mergeTimeout && (uptime < silentMergeTimeout || replica.isReachable(now, other))
	}
	hasSelection := replica.commitSelection()
	switch {
	case replica.isSuperseded():
		return
	case replica.config.StartPolicy == SkipCatchUp, hasSelection && slices.ContainsFunc(replica.peersByID[replica.config.ID.Region], hasVouched):
	case hasSelection && replica.hasProof(now):
		if slices.ContainsFunc(replica.peers, isAwaited) {
			return
		}
	case replica.config.StartPolicy == ForceAfterTimeout && uptime >= mergeTimeout:
		replica.chooseStartLive()
		replica.forceStart(now)
	default:
		return
	}
	replica.chooseStartLive()
	replica.finishRestore(now)
	replica.resetRestoredSchedule(now)
	replica.isCaughtUp = true
	replica.handleChange(now)
}

func hasVouched(other *peer) bool { return other != nil && other.matchedFlags&currentFlag != 0 }

// hasProof reports whether the merged logs must contain every durable command, given that at most one disk of each region
// is old, empty or damaged. They do if they include a current server, a whole region of several servers that was not resumed, or all
// servers. Continuous and caught-up replicas do not depend on their disks, so all but one of a region suffice.
func (replica *Replica) hasProof(now clock.Instant) bool {
	isWhole := func(group []*peer) bool {
		damagedCount := 0
		for _, other := range group {
			switch {
			case other != nil && !other.hasMatched:
				return false
			case other == nil && replica.getFlags(now)&damagedFlag != 0, other != nil && other.matchedFlags&damagedFlag != 0:
				damagedCount++
			}
		}
		return damagedCount < getQuorum(len(group))
	}
	isContinuous := func(region []*peer) bool {
		count := 0
		for _, other := range region {
			if other == nil && replica.isContinuous || other != nil && other.matchedFlags&(continuousFlag|caughtUpFlag) != 0 {
				count++
			}
		}
		return count > len(region)-getQuorum(len(region))
	}
	for index, region := range replica.peersByID {
		if len(region) > 1 && isWhole(region) && !slices.Contains(replica.config.Deployment.ResumedRegions, index) {
			return true
		}
	}
	return slices.ContainsFunc(replica.peers, hasVouched) || slices.ContainsFunc(replica.peersByID, isContinuous) || isWhole(slices.Concat(replica.peersByID...))
}

// forceStart puts the entries at hand into effect. A missing command may have taken a speaker off air, so all go backstage.
func (replica *Replica) forceStart(now clock.Instant) {
	replica.env.Logger.Error("forced start without a catch-up; commands may be missing, so check the console")
	issueEntry := func(log *replicatedLog, action Action, parents []EntryID) {
		if _, err := replica.issueEntry(now, log, forcedStartActor, action.Normalize(), parents); err != nil {
			replica.env.Logger.Error("entry of the forced start is invalid", "error", err)
		}
	}
	marker := Action{Kind: ForceStart, Text: TruncateText(replica.config.Deployment.GetServer(replica.config.ID).Name, MaxNameBytes)}
	for _, log := range replica.logs {
		for lostIDs := range slices.Chunk(log.getMissingIDs(), maxParentCount) {
			issueEntry(log, marker, lostIDs)
		}
	}
	log := replica.logs[meetingLog]
	issueEntry(log, marker, nil)
	replica.moveSpeakersBackstage(now, forcedStartActor)
	replica.commitAllEntries(now)
}

// moveSpeakersBackstage does nothing in a meeting that starts live, which may have no producer to bring them back.
func (replica *Replica) moveSpeakersBackstage(now clock.Instant, actor string) {
	log := replica.logs[meetingLog]
	for _, speaker := range log.GetSnapshot(replica.config.Meeting, replica.startsLive, nil).GetSpeakers() {
		if speaker.IsOnStage && !replica.startsLive {
			action := Action{Kind: MoveBackstage, Subject: speaker.Subject, Speaker: speaker.ID}.Normalize()
			if _, err := replica.issueEntry(now, log, actor, action, log.local.received.getHeads(maxParentCount)); err != nil {
				replica.env.Logger.Error("entry of a move backstage is invalid", "actor", actor, "error", err)
			}
		}
	}
}
