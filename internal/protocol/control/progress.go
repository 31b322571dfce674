package control

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	// maxProgressHeadCount and maxRelayedRegionCount let a progress message fit one datagram.
	maxProgressHeadCount, maxRelayedRegionCount = 12, 64
	// progressInterval is the least time between two progress messages to a peer that does not await them. It is above the
	// longest round trip, within which a heartbeat confirms one.
	progressInterval = 500 * time.Millisecond
)

// progressMessage is what one replica has received, stored and committed, and what it knows of the others.
type progressMessage struct {
	incarnation, digest uint64
	logs                [logCount]logProgress
}

// logProgress has the heads of the sender's sets. acknowledged is that of the sender's region.
type logProgress struct {
	received, stored, committed, acknowledged []EntryID
	// regions relays what the sender knows about all of received, for the servers that the receiver cannot reach.
	regions []regionProgress
}

type regionProgress struct {
	hasAcknowledged  bool
	committedServers deployment.ServerSet
}

// appendProgress appends this replica's progressMessage.
func (replica *Replica) appendProgress(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, replica.config.Incarnation), replica.getLogDigest())
	for _, log := range replica.logs {
		for _, set := range []*closedSet{log.local.received, log.local.stored, log.local.committed, log.acknowledged[replica.config.ID.Region]} {
			buffer = appendIDs(buffer, set.getHeads(maxProgressHeadCount))
		}
		for region, servers := range log.remote[:min(len(log.remote), maxRelayedRegionCount)] {
			var committedServers deployment.ServerSet
			for index, server := range servers {
				if server != nil && log.isWhole(server.committed) {
					committedServers.Add(uint8(index))
				}
			}
			buffer = binary.AppendUvarint(binenc.AppendBool(buffer, log.isWhole(log.acknowledged[region])), uint64(committedServers))
		}
	}
	return buffer
}

func parseProgress(body []byte, regionCount int) (*progressMessage, error) {
	reader := binenc.NewReader(body)
	message := &progressMessage{incarnation: reader.ReadUint64(), digest: reader.ReadUint64()}
	for index := range message.logs {
		log := logProgress{received: readIDs(&reader), stored: readIDs(&reader), committed: readIDs(&reader), acknowledged: readIDs(&reader)}
		for range min(regionCount, maxRelayedRegionCount) {
			log.regions = append(log.regions, regionProgress{hasAcknowledged: reader.ReadBool(), committedServers: deployment.ServerSet(reader.ReadUvarint())})
		}
		message.logs[index] = log
	}
	if err := reader.GetError(); err != nil {
		return nil, fmt.Errorf("parse control progress: %w", err)
	}
	return message, nil
}

// broadcastProgress tells the servers that await a change: siblings, which acknowledge with this one, and the issuers of the latest
// entries. The others get it in answer to a heartbeat. Nobody needs it before the first command.
func (replica *Replica) broadcastProgress(now clock.Instant) {
	if !replica.isLoaded() || !replica.hasLog(func(log *replicatedLog) bool { return log.commandCount > 0 }) {
		return
	}
	status := replica.appendProgress([]byte{progressType})
	if bytes.Equal(status, replica.status) {
		return
	}
	replica.status = status
	for _, other := range replica.peers {
		isIssuer := replica.hasLog(func(log *replicatedLog) bool {
			return slices.ContainsFunc(log.local.received.heads, func(id EntryID) bool {
				entry := log.entries[log.indexes[id]]
				return entry.Stamp.Server == other.id && entry.Kind != NameSpeaker
			})
		})
		if (isIssuer || other.id.Region == replica.config.ID.Region) && replica.isReachable(now, other) {
			replica.sendProgress(now, other)
		}
	}
}

func (replica *Replica) sendProgress(now clock.Instant, other *peer) {
	other.nextProgressTime = now.Add(progressInterval)
	replica.config.Transport.SendMessage(other.id, replica.status)
}

func (replica *Replica) handleProgress(now clock.Instant, sender *peer, encoded []byte) error {
	message, err := parseProgress(encoded[1:], len(replica.peersByID))
	if err != nil {
		return err
	}
	for logIndex, log := range replica.logs {
		// The sender may have returned with another disk, or has found its file damaged.
		if sender.progress != nil && (sender.progress.incarnation != message.incarnation || len(message.logs[logIndex].stored) == 0) {
			log.remote[sender.id.Region][sender.id.Index].stored = log.newSet()
		}
	}
	sender.progress, sender.progressChecksum = message, crc32.ChecksumIEEE(encoded)
	replica.applyProgress(sender)
	replica.handleChange(now)
	return nil
}

// applyProgress adds other's last message to the sets. It is repeated when entries arrive, since the message may name them.
func (replica *Replica) applyProgress(other *peer) {
	if other.progress == nil {
		return
	}
	for logIndex, log := range replica.logs {
		message, server := &other.progress.logs[logIndex], log.remote[other.id.Region][other.id.Index]
		server.received.addClosure(message.received...)
		server.stored.addClosure(message.stored...)
		server.committed.addClosure(message.committed...)
		log.local.committed.addClosure(message.committed...)
		log.acknowledged[other.id.Region].addClosure(message.acknowledged...)
		for region, relayed := range message.regions {
			if relayed.hasAcknowledged {
				log.acknowledged[region].addClosure(message.received...)
			}
			for index, third := range log.remote[region] {
				if third != nil && relayed.committedServers.Contains(uint8(index)) {
					third.received.addClosure(message.received...)
					third.committed.addClosure(message.received...)
				}
			}
		}
	}
}

// Outcome is how far an accepted command has come. It is pending until IsComplete.
type Outcome struct {
	Entry Entry
	// IsInEffect is true if this server applies the command. An on-air command waits until some region has acknowledged it.
	IsInEffect bool
	// LackingRegions has the regions that are not known to have held the command on a quorum of disks.
	LackingRegions []uint8
	// UnappliedServers has the servers that are not known to have applied it.
	UnappliedServers []deployment.ServerID
}

// IsDurable reports whether every region has acknowledged the command, so that no restart loses it.
func (outcome *Outcome) IsDurable() bool { return len(outcome.LackingRegions) == 0 }

// IsComplete reports whether the command is durable and every server has applied it.
func (outcome *Outcome) IsComplete() bool {
	return outcome.IsDurable() && len(outcome.UnappliedServers) == 0
}

// GetOutcome returns what this server knows about the command with id, which any server may have accepted.
func (replica *Replica) GetOutcome(id EntryID) (outcome Outcome, isKnown bool) {
	for _, log := range replica.logs {
		if !log.hasEntry(id) {
			continue
		}
		entry := log.entries[log.indexes[id]]
		outcome = Outcome{Entry: *entry, IsInEffect: log.isInEffect(entry)}
		for region, servers := range log.remote {
			if len(servers) > 0 && !log.acknowledged[region].hasEntry(entry) {
				outcome.LackingRegions = append(outcome.LackingRegions, uint8(region))
			}
			for index, server := range servers {
				if server != nil && !server.hasApplied(entry) {
					outcome.UnappliedServers = append(outcome.UnappliedServers, deployment.ServerID{Region: uint8(region), Index: uint8(index)})
				}
			}
		}
		return outcome, true
	}
	return Outcome{}, false
}
