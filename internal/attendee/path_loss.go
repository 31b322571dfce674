package attendee

import (
	"math/bits"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// A path is lossy if it lost lossyPathPercent of at least minLossPacketCount packets in the last lossWindow.
	lossyPathPercent, minLossPacketCount, lossWindow = 15, 20, 2 * time.Second
	// minPromptAnswerCount answers of the backup without a loss show that the attendee's own link is not the cause.
	// An answer is prompt up to maxPromptQueueDelay above the least round trip. A full queue drops few small packets, but delays them.
	minPromptAnswerCount, maxPromptQueueDelay = 20, 40 * time.Millisecond
	// The backup's answers are small, and the attendee's own link may lose only large packets. So on UDP the primary must have
	// lost minLostAnswerCount of the answers in pathLoss.lostAnswerBits.
	minLostAnswerCount = 4
	// maxVerdictAge is how long after its hold a failed server's path still counts as lossy.
	maxVerdictAge = 10 * time.Second
	// A third server replaces a lossy backup for backupTrialDuration. The next trial starts backupTrialBackoff after that at the earliest.
	backupTrialDuration, backupTrialBackoff = 20 * time.Second, 40 * time.Second
)

// backupTrial is the last unassigned cell that was dialed to compare its path with the primary's. It may be the backup until end.
type backupTrial struct {
	cell wire.CellID
	end  clock.Instant
	// unqueuedAnswerCount counts the backups' prompt answers in comparisons. Any late answer resets it, as does a lossless primary.
	unqueuedAnswerCount int
}

// pathLoss measures the loss from one server by the gaps in its packet counters.
type pathLoss struct {
	windowStart clock.Instant
	// receivedCount of the counters from firstCounter up to nextCounter have arrived since windowStart.
	firstCounter, nextCounter uint32
	receivedCount             int
	isLossy, isLossless       bool
	// promptAnswerCount counts a backup's answers since its last loss, while the primary's path is lossy.
	promptAnswerCount int
	// lostAnswerBits has a bit for each of the last sampled pings, which is set if its answer was lost.
	lostAnswerBits uint32
	// sampledPingTime is the send time of the sampled ping that awaits its answer, or 0.
	sampledPingTime clock.Instant
	// delays is used only on TCP.
	delays congestion.DelayFilter
}

func (path *pathLoss) addPacket(now clock.Instant, counter uint32, isLate bool) {
	if counter > path.nextCounter {
		path.promptAnswerCount = 0
	}
	if path.nextCounter = max(path.nextCounter, counter+1); !isLate {
		path.receivedCount++
	}
	if now.Sub(path.windowStart) >= lossWindow {
		path.closeWindow(now)
	}
}

func (path *pathLoss) closeWindow(now clock.Instant) {
	sentCount := int(path.nextCounter - path.firstCounter)
	path.isLossy = sentCount >= minLossPacketCount && 100*(sentCount-path.receivedCount) >= lossyPathPercent*sentCount
	path.isLossless = sentCount >= minLossPacketCount && path.receivedCount >= sentCount
	path.windowStart, path.firstCounter, path.receivedCount = now, path.nextCounter, 0
}

func (path *pathLoss) addPing(ping wire.Ping) {
	if path.sampledPingTime == 0 && !ping.IsOptional {
		path.sampledPingTime = ping.SendTime
	}
}

// addAnswer counts the answer to the sampled ping as lost if pingTime is that of a later ping.
func (path *pathLoss) addAnswer(pingTime clock.Instant) {
	if path.sampledPingTime == 0 || pingTime < path.sampledPingTime {
		return
	}
	if path.lostAnswerBits <<= 1; pingTime > path.sampledPingTime {
		path.lostAnswerBits |= 1
	}
	path.sampledPingTime = 0
}

func (path *pathLoss) isLosingAnswers() bool {
	return bits.OnesCount32(path.lostAnswerBits) >= minLostAnswerCount
}

// measureServerPath takes a packet of link. TCP hides its loss, so a packet counts as lost there if one retransmission cannot explain its delay.
func (attendee *Attendee) measureServerPath(link *serverLink, counter uint32, plaintext []byte) {
	isLate := false
	if attendee.connection.isStream {
		link.path.delays.AddSample(attendee.now, wire.NewPacketReader(plaintext).Timestamp)
		isLate = link.path.delays.GetLastDelay() > attendee.getRoundTrip()+maxPromptQueueDelay
	}
	link.path.addPacket(attendee.now, counter, isLate)
}

// isComparingPaths reports whether the attendee measures the backup's path because the primary's is lossy.
func (attendee *Attendee) isComparingPaths() bool {
	primary, backup := attendee.connection.primary, attendee.connection.backup
	return primary.isEstablished() && primary.path.isLossy && backup.isEstablished() && backup.health == wire.Healthy &&
		backup.cell.Server != primary.cell.Server && !attendee.isHeardOnLAN(primary) && !attendee.connection.allowance.isScarce()
}

func (attendee *Attendee) countBackupAnswer(link *serverLink, roundTrip time.Duration) {
	isPrompt, trial := roundTrip <= attendee.connection.clock.GetMinRoundTrip()+maxPromptQueueDelay, &attendee.connection.cells.trial
	if !isPrompt || link == attendee.connection.primary && link.path.isLossless {
		trial.unqueuedAnswerCount = 0
	}
	switch {
	case link != attendee.connection.backup || !attendee.isComparingPaths():
		link.path.promptAnswerCount = 0
	case isPrompt:
		link.path.promptAnswerCount++
		trial.unqueuedAnswerCount++
	case attendee.connection.isStream:
		link.path.promptAnswerCount = 0
	}
}

// saveLossVerdict keeps the verdict on the path from the primary, which has failed, for restoreLossVerdict.
func (attendee *Attendee) saveLossVerdict() {
	primary := attendee.connection.primary
	wasLossy := primary.path.isLossy
	primary.path.closeWindow(attendee.now)
	attendee.connection.cells.holds[primary.cell.Server].wasLossy = wasLossy || primary.path.isLossy
}

// restoreLossVerdict precedes a return to the assigned primary. Heavy loss would cause the next failover before a new comparison ends.
func (attendee *Attendee) restoreLossVerdict() {
	current, assigned := attendee.connection.primary, attendee.connection.backup
	hold := &attendee.connection.cells.holds[assigned.cell.Server]
	if hold.wasLossy && current.path.isLossless && attendee.now.Sub(hold.end) < maxVerdictAge {
		assigned.path.closeWindow(attendee.now)
		assigned.path.isLossy, current.path.promptAnswerCount = true, minPromptAnswerCount
		assigned.path.lostAnswerBits = 1<<minLostAnswerCount - 1 // The failover followed unanswered pings.
	}
	hold.wasLossy = false
}

// isPrimaryLosingAnswers reports whether the primary's loss extends to small packets. TCP does not show that, so it is true there.
func (attendee *Attendee) isPrimaryLosingAnswers() bool {
	return attendee.connection.isStream || attendee.connection.primary.path.isLosingAnswers()
}

// samplePrimaryAnswers pings the primary as often as the backup while the comparison needs that.
func (attendee *Attendee) samplePrimaryAnswers() {
	primary, backup := attendee.connection.primary, attendee.connection.backup
	if attendee.isComparingPaths() && backup.path.promptAnswerCount >= minPromptAnswerCount/2 && !attendee.isPrimaryLosingAnswers() &&
		attendee.now.Sub(primary.lastPing) >= 2*urgentPingInterval {
		attendee.sendPing(primary)
	}
}

// prefersBackup returns wire.Ping.PrefersBackup.
func (attendee *Attendee) prefersBackup() bool {
	return attendee.isComparingPaths() && attendee.connection.backup.path.promptAnswerCount >= minPromptAnswerCount && attendee.isPrimaryLosingAnswers()
}

// superviseBackupTrial replaces the assigned backup by a third server if both assigned paths are lossy. That is not needed with
// several groups, where each server is the backup of another's group, or on TCP, where such loss causes failovers.
func (attendee *Attendee) superviseBackupTrial() {
	connection := &attendee.connection
	backup, cells := connection.backup, &connection.cells
	if connection.isStream || cells.assignment.GroupCount != 1 || !attendee.isComparingPaths() {
		return
	}
	if attendee.hasTrialBackup() && attendee.prefersBackup() {
		cells.trial.end = attendee.now.Add(backupTrialDuration) // The primary needs the verdicts of half of its seeds at once.
	}
	// Late answers show a full queue in the attendee's own link, which no server avoids.
	isBackupLossy := backup.path.isLosingAnswers() && cells.trial.unqueuedAnswerCount >= minPromptAnswerCount
	isReplaceable := backup.cell == cells.assignment.Backup && connection.suspectSince == 0 && !connection.primary.isUnwell() && attendee.canDialBackup()
	if !isBackupLossy || !isReplaceable || cells.trial.end != 0 && attendee.now.Sub(cells.trial.end) < backupTrialBackoff {
		return
	}
	if cell, isFound := cells.findNextCell(cells.trial.cell.Server, deployment.NewServerSet(connection.primary.cell.Server, backup.cell.Server)); isFound {
		cells.trial = backupTrial{cell: cell, end: attendee.now.Add(backupTrialDuration)}
		attendee.dropServer(backup)
		connection.backup = attendee.dialServer(cell)
	}
}

func (attendee *Attendee) hasTrialBackup() bool {
	backup, trial := attendee.connection.backup, attendee.connection.cells.trial
	return attendee.now < trial.end && backup.cell == trial.cell && backup.health == wire.Healthy
}
