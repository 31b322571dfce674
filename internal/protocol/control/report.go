package control

import (
	"encoding/binary"
	"hash/crc32"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
)

// The flags of a Report. Those of a replica that has caught up fit into one byte of a varint, except startedLiveFlag.
const (
	loadedFlag uint16 = 1 << iota
	caughtUpFlag
	// currentFlag is described at Replica.isCurrent.
	currentFlag
	// committedFlag marks a replica whose on-air commands are all committed.
	committedFlag
	diskFailingFlag
	// continuousFlag is Replica.isContinuous.
	continuousFlag
	// startsLiveFlag is Replica.startsLive.
	startsLiveFlag
	// damagedFlag marks a replica that has lost entries and not yet caught up.
	damagedFlag
	// restoredFlag is Replica.isStartLiveRestored until the catch-up.
	restoredFlag
	// startedLiveFlag is File.HasStartedLive.
	startedLiveFlag
	// fromBackupFlag is File.isFromBackup.
	fromBackupFlag
	// resetReplaysFlag and resetRetentionFlag are File.scheduleReset.
	resetReplaysFlag
	resetRetentionFlag
)

// Report is a replica's part of a heartbeat.
type Report struct {
	flags  uint16
	digest uint64
	// progressChecksum confirms the last progress message of the heartbeat's receiver.
	progressChecksum uint32
}

func (report Report) hasFlag(flag uint16) bool { return report.flags&flag != 0 }

// peer is the replica of another server.
type peer struct {
	id     deployment.ServerID
	report Report
	// progress is its last progress message, or nil.
	progress         *progressMessage
	progressChecksum uint32
	// hasMatched is true once this replica has had all of the peer's entries. matchedFlags are the peer's flags at the last such time.
	hasMatched                     bool
	matchedFlags                   uint16
	nextSyncTime, nextProgressTime clock.Instant
}

// getLogDigest returns a value that is equal on replicas with the same entries.
func (replica *Replica) getLogDigest() uint64 {
	return replica.logs[meetingLog].digest ^ replica.logs[installationLog].digest
}

func (replica *Replica) getFlags(now clock.Instant) (flags uint16) {
	for index, isSet := range [...]bool{
		replica.isLoaded(),
		replica.isCaughtUp,
		replica.isCurrent(now),
		!replica.hasLog(func(log *replicatedLog) bool { return log.committedOnAirCount != log.onAirCount }),
		replica.isDiskFailing(),
		replica.isContinuous,
		replica.startsLive,
		!replica.isCaughtUp && replica.hasLog(func(log *replicatedLog) bool { return log.storage.isDamaged }),
		!replica.isCaughtUp && replica.isStartLiveRestored,
		replica.logs[meetingLog].storage.hasStartedLive,
		replica.logs[meetingLog].storage.isFromBackup,
		replica.logs[installationLog].storage.scheduleReset&ResetReplays != 0,
		replica.logs[installationLog].storage.scheduleReset&ResetRetention != 0,
	} {
		if isSet {
			flags |= 1 << index
		}
	}
	return flags
}

// AppendReport appends the Report for a heartbeat to receiver.
func (replica *Replica) AppendReport(now clock.Instant, receiver deployment.ServerID, buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(replica.getFlags(now))), replica.getLogDigest())
	return binary.AppendUvarint(buffer, uint64(replica.getPeer(receiver).progressChecksum))
}

// ReadReport decodes a result of AppendReport. The caller checks the reader's error.
func ReadReport(reader *binenc.Reader) Report {
	return Report{flags: uint16(reader.ReadUvarint()), digest: reader.ReadUint64(), progressChecksum: uint32(reader.ReadUvarint())}
}

// HandleReport processes the latest heartbeat of sender, which must be another server of the deployment.
func (replica *Replica) HandleReport(now clock.Instant, sender deployment.ServerID, report Report) {
	other := replica.getPeer(sender)
	other.report = report
	if !report.hasFlag(loadedFlag) || !replica.isLoaded() {
		return
	}
	if replica.isCaughtUp && replica.startsLive && report.hasFlag(caughtUpFlag) && !report.hasFlag(startsLiveFlag) &&
		!replica.logs[meetingLog].ResolveStartLive(false) {
		// The two started behind a partition with different values, and no entry decides. Off air wins.
		replica.setStartLive(false)
		replica.handleChange(now)
	}
	if report.hasFlag(startedLiveFlag) && !replica.logs[meetingLog].storage.hasStartedLive {
		replica.markStartedLive()
		replica.handleChange(now)
	}
	if replica.status != nil && now >= other.nextProgressTime && report.progressChecksum != crc32.ChecksumIEEE(replica.status) {
		replica.sendProgress(now, other)
	}
	switch {
	case report.digest != replica.getLogDigest():
		replica.requestEntries(now, other)
		return
	case report.hasFlag(committedFlag):
		replica.commitAllEntries(now)
	case other.progress == nil || other.progress.digest != report.digest:
		return // Only the progress message tells which on-air commands are in effect.
	}
	other.hasMatched, other.matchedFlags = true, report.flags
	if now.Sub(replica.startTime) < minVouchingUptime {
		other.matchedFlags &^= currentFlag
	}
}

func (replica *Replica) commitAllEntries(now clock.Instant) {
	for _, log := range replica.logs {
		if !log.isWhole(log.local.committed) {
			log.local.committed.addClosure(log.local.received.heads...)
			replica.handleChange(now)
		}
	}
}
