package ingest

import (
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/server/backbone"
)

// stageGates applies the control log to the chunks of every region by their capture times.
type stageGates struct {
	bySpeaker map[media.SpeakerID]*sourceGate
	// initial follows a speaker whom no entry names. A speaker's gate starts as a copy of it.
	initial livechunk.Gate
	// entryCount is the number of log entries that the gates have seen.
	entryCount int
	// unboundSubjects has the people whom a command has restricted, until they have a speaker ID.
	unboundSubjects map[string]bool
	// backstageCounts has the number of moves backstage by subject.
	backstageCounts map[string]uint64
	// onStageTimes has the arrival time of the last move on stage by subject. The key "" applies to everybody, and includes going live.
	onStageTimes map[string]clock.Instant
	// unmuteTimes has the arrival time of the last unmute by subject. A move on stage is one for a subject in mutedSubjects.
	unmuteTimes   map[string]clock.Instant
	mutedSubjects map[string]bool
}

// sourceGate follows the person who publishes epoch, the latest one of a speaker ID.
type sourceGate struct {
	livechunk.Gate
	epoch media.Epoch
}

func (machine *Machine) getConnectionState(speaker *connection) livechunk.StageState {
	state := livechunk.NewStageState(machine.snapshot, machine.snapshot.GetPerson(speaker.claims.Subject))
	if machine.isExpiringGuest(speaker.claims, guestUploadDuration) {
		state.Phase = control.Ended
	}
	return state
}

// describeRestriction sets the fields by which a speaker tells a lifted restriction from one that this server lacks.
func (machine *Machine) describeRestriction(speaker *connection, feedback *speakerwire.Feedback) {
	snapshot, subject := machine.snapshot, speaker.claims.Subject
	feedback.Restrictions, feedback.BackstageCount = snapshot.GetRestrictions(subject), machine.gates.backstageCounts[subject]
	earlierCounts := speaker.moveOnStageCounts
	speaker.moveOnStageCounts = nil
	for _, id := range speaker.ping.RestrictionIDs {
		restriction := control.Restriction{ID: id, Status: snapshot.GetRestrictionStatus(subject, id)}
		if restriction.Status == control.RestrictionMissing {
			count := snapshot.CountMovesOnStage(subject)
			if earlierCount, wasNamed := earlierCounts[id]; wasNamed && earlierCount < count {
				count, restriction.Status = earlierCount, control.RestrictionOverridden
			}
			if speaker.moveOnStageCounts == nil {
				speaker.moveOnStageCounts = map[control.EntryID]int{}
			}
			speaker.moveOnStageCounts[id] = count
		}
		if !slices.Contains(feedback.Restrictions, restriction) {
			feedback.Restrictions = append(feedback.Restrictions, restriction)
		}
	}
}

// describeTimeOnStage sets OnStageMilliseconds and UnmuteDelayMilliseconds of feedback for subject, who is on stage.
func (gates *stageGates) describeTimeOnStage(now clock.Instant, subject string, feedback *speakerwire.Feedback) {
	getMillisecondsSince := func(times map[string]clock.Instant) uint32 {
		return uint32(min(max(now.Sub(max(times[subject], times[""])).Milliseconds(), 0), math.MaxUint32))
	}
	feedback.OnStageMilliseconds = getMillisecondsSince(gates.onStageTimes)
	feedback.UnmuteDelayMilliseconds = feedback.OnStageMilliseconds - min(getMillisecondsSince(gates.unmuteTimes), feedback.OnStageMilliseconds)
}

// applyLastUnmute makes a new gate restrict audio from before the last unmute of subject, who can have missed the mute.
func (gates *stageGates) applyLastUnmute(gate *livechunk.Gate, subject string) {
	if unmuteTime, wasUnmuted := gates.unmuteTimes[subject]; wasUnmuted {
		gate.SetState(unmuteTime, livechunk.StageState{Phase: control.Live, IsOnStage: true, IsMuted: true})
		gate.SetState(unmuteTime, livechunk.StageState{Phase: control.Live, IsOnStage: true})
	}
}

// updateGates applies a new snapshot.
func (machine *Machine) updateGates(now clock.Instant) {
	gates, snapshot := &machine.gates, machine.snapshot
	if gates.bySpeaker == nil {
		gates.bySpeaker, gates.unboundSubjects, gates.backstageCounts = map[media.SpeakerID]*sourceGate{}, map[string]bool{}, map[string]uint64{}
		gates.onStageTimes, gates.unmuteTimes, gates.mutedSubjects = map[string]clock.Instant{}, map[string]clock.Instant{}, map[string]bool{}
	}
	entries := machine.replica.GetEntriesFrom(gates.entryCount)
	gates.entryCount += len(entries)
	machine.uninformed.addEntries(entries)
	gates.updateUnboundSubjects(machine.speakers, entries)
	for _, entry := range entries {
		if entry.Kind == control.MoveBackstage {
			gates.backstageCounts[entry.Subject]++
		}
		if entry.Kind == control.MoveOnStage {
			gates.onStageTimes[entry.Subject] = now
		}
		if entry.Kind == control.MuteSpeaker {
			gates.mutedSubjects[entry.Subject] = true
		}
		if entry.Kind == control.UnmuteSpeaker || (entry.Kind == control.MoveOnStage && gates.mutedSubjects[entry.Subject]) {
			gates.unmuteTimes[entry.Subject] = now
			delete(gates.mutedSubjects, entry.Subject)
		}
		if entry.Kind == control.GoLive {
			gates.onStageTimes[""] = now
		}
	}
	updateGate := func(gate *livechunk.Gate, speaker control.SpeakerState) {
		// A command and its reversal can arrive together, and the snapshot then shows neither.
		for _, entry := range entries {
			if (entry.Kind == control.MoveBackstage || entry.Kind == control.MuteSpeaker) && entry.ConcernsSpeaker(speaker) {
				isOnStage := speaker.IsOnStage && entry.Kind == control.MuteSpeaker
				gate.SetState(now, livechunk.StageState{Phase: snapshot.Phase, IsOnStage: isOnStage, IsMuted: true})
			}
		}
		gate.SetState(now, gates.getState(snapshot, speaker))
	}
	for _, speaker := range machine.speakers {
		gates.getGate(speaker.ID)
	}
	for id, gate := range gates.bySpeaker {
		updateGate(&gate.Gate, snapshot.GetSpeakerAt(id, gate.epoch))
	}
	for _, speaker := range machine.connections {
		updateGate(&speaker.gate, snapshot.GetPerson(speaker.claims.Subject))
	}
	gates.initial.SetState(now, gates.getState(snapshot, snapshot.GetSpeaker(0)))
}

func (gates *stageGates) updateUnboundSubjects(speakers []control.SpeakerState, entries []control.Entry) {
	for _, entry := range entries {
		if entry.Kind == control.RevokeSubject {
			gates.unboundSubjects[entry.Text] = true
		} else if (entry.Kind == control.MoveBackstage || entry.Kind == control.MuteSpeaker) && entry.Subject != "" {
			gates.unboundSubjects[entry.Subject] = true
		}
	}
	for _, speaker := range speakers {
		delete(gates.unboundSubjects, speaker.Subject)
	}
}

// getState keeps a speaker ID without a subject off air while it can belong to somebody whom a command restricted. Its chunks can
// overtake the entry that names it.
func (gates *stageGates) getState(snapshot *control.Snapshot, speaker control.SpeakerState) livechunk.StageState {
	if speaker.Subject == "" && len(gates.unboundSubjects) > 0 {
		speaker.IsOnStage = false
	}
	return livechunk.NewStageState(snapshot, speaker)
}

func (gates *stageGates) getGate(id media.SpeakerID) *sourceGate {
	if gates.bySpeaker[id] == nil {
		gates.bySpeaker[id] = &sourceGate{Gate: gates.initial}
	}
	return gates.bySpeaker[id]
}

func (machine *Machine) getSourceGate(now clock.Instant, source *backbone.Source) *sourceGate {
	gate := machine.gates.getGate(source.Speaker)
	if gate.epoch != source.Epoch {
		gate.epoch = source.Epoch
		gate.SetState(now, machine.gates.getState(machine.snapshot, machine.snapshot.GetSpeakerAt(source.Speaker, gate.epoch)))
	}
	return gate
}

// markSpeakerChunk adds this server's mark before chunk leaves it, for servers that lack the command. The stored body
// cannot change, so the history gets the mark if this server's log is longer than the one that the speaker follows.
func (machine *Machine) markSpeakerChunk(now clock.Instant, speaker *connection, chunk *livechunk.Chunk) {
	isAhead := machine.snapshot.Version > speaker.ping.ControlVersion
	sourceTime, timestamp := chunk.CaptureTime, chunk.Header.Timestamp
	if chunk.Header.Repeat == media.Original {
		sourceTime = sourceTime.Add(-time.Duration(chunk.Header.SourceAge) * media.TimestampUnit)
		timestamp = chunk.Header.GetSourceTimestamp()
	}
	chunk.Mark = max(chunk.Mark, speaker.gate.GetMark(chunk.Stream.Kind, sourceTime))
	if isAhead && chunk.Stream.Kind.IsRecorded() && chunk.Header.Mark == media.OnAir && speaker.gate.IsCapturedOffAir(chunk.Stream.Kind, sourceTime) {
		machine.recording.GetHistoryRecorder().NoteMarkedFrame(now, chunk.Stream, timestamp, machine.snapshot.GetRestrictionIDs(speaker.claims.Subject))
	}
}
