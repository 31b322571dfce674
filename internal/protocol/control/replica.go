package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
)

// The indexes of a replica's logs.
const (
	meetingLog = iota
	installationLog
	logCount
)

// The refusals that depend on the state of the servers and not on the action.
var (
	// ErrNotCaughtUp is returned by a server that may lack commands.
	ErrNotCaughtUp = errors.New("the server is starting")
	// ErrNoQuorum is returned for an on-air command that could not become durable.
	ErrNoQuorum = errors.New("no region has enough reachable servers with a working disk to store the command")
)

// Transport connects a replica to those of the other servers.
type Transport interface {
	// SendMessage must not retain message. It may lose it.
	SendMessage(server deployment.ServerID, message []byte)
	// IsReachable reports whether heartbeats have recently passed in both directions.
	IsReachable(now clock.Instant, server deployment.ServerID) bool
}

// StartPolicy selects what a starting replica waits for.
type StartPolicy uint8

const (
	// AwaitCatchUp waits without a timeout until other servers prove that no acknowledged command is missing.
	AwaitCatchUp StartPolicy = iota
	// ForceAfterTimeout is the operator's way out after a disaster. Without a proof after mergeTimeout, the replica
	// goes on with what it has, records a ForceStart entry, and moves the speakers backstage.
	ForceAfterTimeout
	// SkipCatchUp is for a rehearsal, which takes no commands, and for a replica that directly succeeds one of the same
	// meeting with a Handover. That is a running server after a short partition.
	SkipCatchUp
)

// Config is the input of NewReplica.
type Config struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	// Incarnation identifies this process.
	Incarnation uint64
	Meeting     string
	// StartLive is described at NewSnapshot. Servers whose values differ agree on one.
	StartLive   bool
	StartPolicy StartPolicy
	Transport   Transport
	// Selection is why the server runs Meeting.
	Selection Selection
	// Handover is nil unless an earlier replica of this process had caught up.
	Handover *Handover
	// GetClockBounds returns Entry.ClockBounds for a command about speaker, or about any speaker if that is 0. It may be nil.
	GetClockBounds func(now clock.Instant, speaker media.SpeakerID) []ClockBound
}

// Replica is one server's copy of the meeting's log and the installation's.
type Replica struct {
	env    node.Environment
	config Config
	logs   [logCount]*replicatedLog
	// peers has every other server, and peersByID has them by region in the order of their indexes, with nil for this one.
	peers     []*peer
	peersByID [][]*peer

	startTime, nextSyncTime clock.Instant
	isCaughtUp              bool
	// isStartLiveRestored is set by restoreStartLive.
	isStartLiveRestored bool
	// startsLive is the value of Config.StartLive in effect; see chooseStartLive.
	startsLive     bool
	restrictions   []recentRestriction
	nextResendTime clock.Instant
	limiters       map[actorKind]ratelimit.Limiter
	// isContinuous is true if the handover has every entry that this server has acknowledged.
	isContinuous     bool
	selection        Selection
	damagedFileCount int
	// redactedCount is the number of entries in both logs at the last applyErasures.
	redactedCount int
	// status is the last encoded progress message. hasChanged is true if it may be out of date.
	status     []byte
	hasChanged bool
	// snapshot has the entries that snapshotCounts counts: those received and committed in each log.
	snapshot       *Snapshot
	snapshotCounts [2 * logCount]int
	snapshotDigest uint64
}

// NewReplica returns an empty replica, and starts loading its logs from env.Disk.
func NewReplica(now clock.Instant, env node.Environment, config Config) *Replica {
	replica := &Replica{env: env, config: config, startTime: now, selection: config.Selection, startsLive: config.StartLive}
	if config.Handover != nil && config.Handover.files[meetingLog].Meeting == config.Meeting {
		replica.startsLive = config.Handover.files[meetingLog].StartsLive
	}
	replica.limiters = map[actorKind]ratelimit.Limiter{}
	replica.isContinuous = config.Handover.hasAllEntries(config.Meeting)
	for regionIndex, region := range config.Deployment.Regions {
		var regionPeers []*peer
		for index := range region.IterateServers() {
			var other *peer
			if id := (deployment.ServerID{Region: uint8(regionIndex), Index: uint8(index)}); id != config.ID {
				other = &peer{id: id}
				replica.peers = append(replica.peers, other)
			}
			regionPeers = append(regionPeers, other)
		}
		replica.peersByID = append(replica.peersByID, regionPeers)
	}
	for index, fileName := range [logCount]string{meetingLog: GetFileName(config.Meeting), installationLog: InstallationFileName} {
		replica.logs[index] = newReplicatedLog(config.Deployment, config.ID, fileName)
		replica.loadLog(replica.logs[index])
	}
	return replica
}

// GetSnapshot returns the state in effect. The pointer changes only when that does.
func (replica *Replica) GetSnapshot() *Snapshot {
	log, installation := replica.logs[meetingLog], replica.logs[installationLog]
	counts := [...]int{len(log.entries), log.local.committed.count, len(installation.entries), installation.local.committed.count}
	if replica.snapshot != nil && counts == replica.snapshotCounts {
		return replica.snapshot
	}
	replica.snapshotCounts, replica.snapshotDigest = counts, 0
	var version uint64
	for _, counted := range replica.logs {
		for _, entry := range counted.entries {
			if counted.isInEffect(entry) {
				replica.snapshotDigest ^= uint64(entry.ID)
				version++
			}
		}
	}
	if replica.snapshot == nil || version != replica.snapshot.Version {
		replica.snapshot = log.GetSnapshot(replica.config.Meeting, replica.startsLive, log.isInEffect)
		entries := slices.DeleteFunc(slices.Clone(installation.ordered), func(entry *Entry) bool { return !installation.isInEffect(entry) })
		replica.snapshot.Version, replica.snapshot.Schedule = version, newSchedule(installation.dropWithdrawnPublications(entries))
		replica.snapshot.Erasures, replica.snapshot.replayCommands = collectErasures(entries), collectReplayCommands(entries)
		replica.snapshot.applyRebroadcast()
		replica.snapshot.applyRecordedEnd()
		for _, entry := range entries {
			replica.selection.applyEntry(entry)
			if entry.Kind == RevokeOperator {
				replica.snapshot.revokedOperators[entry.Text] = true
			}
		}
	}
	return replica.snapshot
}

// GetDigest returns a value that is equal on replicas with the same entries in effect.
func (replica *Replica) GetDigest() uint64 {
	replica.GetSnapshot()
	return replica.snapshotDigest
}

// GetAuditLog returns the meeting's entries that people issued, in causal order.
func (replica *Replica) GetAuditLog() []Entry {
	return slices.DeleteFunc(replica.logs[meetingLog].GetEntries(), func(entry Entry) bool { return entry.Actor == "" })
}

// GetEntriesFrom returns the meeting's entries in the order of their arrival, without the first index.
func (replica *Replica) GetEntriesFrom(index int) []Entry {
	return copyEntries(replica.logs[meetingLog].entries[index:])
}

// GetFile returns the meeting's log, with the entries that are not on disk yet.
func (replica *Replica) GetFile() File { return replica.getFile(replica.logs[meetingLog]) }

// SubmitAction adds an entry that follows all known ones, and sends it to all servers. An error is a refusal,
// which has changed nothing: ErrNotCaughtUp, ErrNoQuorum, or one that names the invalid field.
func (replica *Replica) SubmitAction(now clock.Instant, actor string, action Action) (Entry, error) {
	action, log := action.Normalize(), replica.logs[meetingLog]
	if action.Kind == RevokeOperator || action.Kind == ErasePerson || action.Kind.IsScheduleCommand() {
		log = replica.logs[installationLog]
	}
	err := action.Validate()
	switch {
	case err != nil:
		return Entry{}, err
	case action.Kind == ForceStart:
		return Entry{}, fmt.Errorf("action kind is %v, which only a starting server issues", action.Kind)
	case action.Kind == ReturnToWaiting:
		return Entry{}, fmt.Errorf("action kind is %v, which only a server issues", action.Kind)
	case !replica.isCaughtUp:
		return Entry{}, ErrNotCaughtUp
	case action.Kind.IsOnAir() && !replica.hasQuorum(now):
		return Entry{}, fmt.Errorf("%v: %w", action.Kind, ErrNoQuorum)
	case action.Kind.IsSpeakerCommand():
		action, err = replica.resolveSpeaker(action)
		if err != nil {
			return Entry{}, err
		}
	}
	if err := replica.checkCapacity(log, actor, action); err != nil {
		return Entry{}, err
	}
	return replica.issueEntry(now, log, actor, action, log.local.received.getHeads(maxParentCount))
}

// resolveSpeaker completes a speaker command's subject from its ID, or its ID from its subject.
func (replica *Replica) resolveSpeaker(action Action) (Action, error) {
	snapshot := replica.GetSnapshot()
	if action.Subject != "" {
		action.Speaker = snapshot.GetPerson(action.Subject).ID
		return action, nil
	}
	if !snapshot.HasSpeaker(action.Speaker) {
		return action, fmt.Errorf("%v: speaker %d has never connected, expected a known speaker or a subject", action.Kind, action.Speaker)
	}
	action.Subject = snapshot.GetSpeaker(action.Speaker).Subject
	return action, nil
}

func (replica *Replica) issueEntry(now clock.Instant, log *replicatedLog, actor string, action Action, parents []EntryID) (Entry, error) {
	entry := &Entry{
		Action: action, Actor: actor, Time: time.UnixMilli(replica.env.GetWallTime().UnixMilli()).UTC(),
		parents: parents, nonce: replica.env.Random.Uint64(),
		Stamp: IssueStamp{Server: replica.config.ID, Incarnation: replica.config.Incarnation, Time: now},
	}
	if log == replica.logs[meetingLog] {
		entry.startMode = replica.getStartMode()
	}
	if len(log.ordered) > 0 {
		entry.counter = log.ordered[len(log.ordered)-1].counter + 1
	}
	replica.addClockBounds(entry)
	if err := entry.seal(); err != nil {
		return Entry{}, err
	}
	log.mergeEntry(entry)
	replica.broadcastLatestEntries(log)
	replica.noteRestriction(now, entry, resendDuration)
	replica.handleChange(now)
	return *entry, nil
}

// hasQuorum reports whether some region could acknowledge a new entry.
func (replica *Replica) hasQuorum(now clock.Instant) bool {
	for _, peers := range replica.peersByID {
		diskCount := 0
		for _, other := range peers {
			if (other == nil && !replica.isDiskFailing()) || (other != nil && replica.isReachable(now, other) && !other.report.hasFlag(diskFailingFlag)) {
				diskCount++
			}
		}
		if diskCount >= getQuorum(len(peers)) {
			return true
		}
	}
	return false
}

// getPeer returns the server with id, which must be another one than this.
func (replica *Replica) getPeer(id deployment.ServerID) *peer {
	region := replica.peersByID[id.Region]
	return region[slices.IndexFunc(region, func(other *peer) bool { return other != nil && other.id == id })]
}

func (replica *Replica) isReachable(now clock.Instant, other *peer) bool {
	return replica.config.Transport.IsReachable(now, other.id)
}

func (replica *Replica) hasLog(isMatch func(log *replicatedLog) bool) bool {
	return slices.ContainsFunc(replica.logs[:], isMatch)
}

func (replica *Replica) isLoaded() bool {
	return !replica.hasLog(func(log *replicatedLog) bool { return !log.storage.isLoaded })
}

func (replica *Replica) isDiskFailing() bool {
	return replica.hasLog(func(log *replicatedLog) bool { return log.storage.writeErr != nil })
}

// handleChange draws the conclusions from new entries, a completed write or a peer's progress.
func (replica *Replica) handleChange(now clock.Instant) {
	replica.hasChanged = true
	replica.reconcileStartLive(now)
	replica.applyErasures()
	for _, log := range replica.logs {
		log.acknowledgeEntries(replica.config.ID.Region)
		// The file records that an on-air command took effect, so that it also does after a restart without a quorum.
		log.storage.isDirty = log.storage.isDirty || log.committedOnAirCount != log.storage.onAirCount
		replica.storeLog(now, log)
	}
}

// HandleTick repeats failed writes, scrubs the files, completes the catch-up and sends the replica's progress if it has changed.
func (replica *Replica) HandleTick(now clock.Instant) {
	for _, log := range replica.logs {
		if !log.storage.isLoaded && now.Sub(replica.startTime) >= loadTimeout {
			replica.markDamaged(log, errLoadTimeout)
			replica.mergeHandover(log)
		}
		replica.storeLog(now, log)
		replica.scrubLog(now, log)
	}
	if !replica.isCaughtUp && replica.isLoaded() {
		replica.updateCatchUp(now)
	}
	replica.resendRestrictions(now)
	if replica.hasChanged {
		replica.hasChanged = false
		replica.broadcastProgress(now)
	}
}
