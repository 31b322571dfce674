package checker

import (
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/plan"
)

const producerLabel label = "producer"

// Command is a producer's command that a server accepted, with the outcomes that the producer got. A refused command
// has no record, so every check requires that it changed nothing. The time of an outcome that never came is plan.Never.
type Command struct {
	Kind control.ActionKind
	// Target is the speaker or attendee that the command names, if any.
	Target Host
	// Cut is the span of a CutRewind.
	Cut Period
	// Time is when a server of the region at index Region accepted it.
	Time   time.Duration
	Region int
	// Predecessors has the indexes of the earlier commands that the server knew then.
	Predecessors []int
	// AppliedTimes has, for each region, when each of its servers was first reported to apply the command, or was down while
	// every region had acknowledged it. DurableTimes has when the region was first reported to have acknowledged it.
	AppliedTimes, DurableTimes []time.Duration
	CompleteTime               time.Duration
	// LostTime is when all servers were running and none knew the command.
	LostTime time.Duration
	// MissedTime is when a server that reported itself as ready first lacked the command after it was complete.
	MissedTime time.Duration
}

// NewCommand returns a command that was accepted at acceptTime, and has no outcome yet.
func NewCommand(kind control.ActionKind, target Host, acceptTime time.Duration, regionCount int) Command {
	never := slices.Repeat([]time.Duration{plan.Never}, regionCount)
	return Command{
		Kind: kind, Target: target, Time: acceptTime,
		AppliedTimes: never, DurableTimes: slices.Clone(never), CompleteTime: plan.Never, LostTime: plan.Never, MissedTime: plan.Never,
	}
}

func (command *Command) String() string {
	if command.Kind == control.GoLive || command.Kind == control.EndMeeting || command.Kind.IsRewindCommand() {
		return fmt.Sprintf("%v at %v", command.Kind, command.Time)
	}
	return fmt.Sprintf("%v of %v at %v", command.Kind, command.Target, command.Time)
}

// getSettleTime returns from when every server of region applies the command, also after a restart.
func (command *Command) getSettleTime(region int) time.Duration {
	return max(command.AppliedTimes[region], command.DurableTimes[region])
}

// Deletion is a deletion of the recording that was not refused.
type Deletion struct {
	// The servers agreed at PrepareTime. CompleteTime is when all had confirmed it, or plan.Never.
	PrepareTime, CompleteTime time.Duration
}

// NoteCommands reports all accepted commands and deletions of the run, each in order of time. One shard calls it once.
func (shard *Shard) NoteCommands(commands []Command, deletions []Deletion) {
	shard.summary.Commands, shard.summary.Deletions = commands, deletions
}

// restriction is one reason why a speaker's frames of a kind are off air.
type restriction struct {
	// command is nil for the initial state of a meeting that starts waiting.
	command *Command
	// reversals has the commands that follow it causally and revert it. repetitions has those that were given after it was lost.
	reversals, repetitions []*Command
}

func (restriction restriction) String() string {
	if restriction.command == nil {
		return "the start of a waiting meeting"
	}
	return restriction.command.String()
}

// getEndTime returns the earliest time at which the restriction can have ended.
func (restriction restriction) getEndTime() time.Duration {
	if len(restriction.reversals) == 0 {
		return plan.Never
	}
	return restriction.reversals[0].Time
}

func (evaluation *evaluation) listRestrictions(speaker media.SpeakerID, kind media.Kind) (restrictions []restriction) {
	commands := evaluation.summary.Commands
	isConcerned := func(command *Command) bool {
		isTarget := command.Target.Role == RoleSpeaker && command.Target.Index == int32(speaker)-1
		return isTarget || command.Kind == control.GoLive || command.Kind == control.EndMeeting
	}
	addRestriction := func(cause *Command, causeIndex int, reversingKinds ...control.ActionKind) {
		added := restriction{command: cause}
		for index := range commands {
			switch other := &commands[index]; {
			case !isConcerned(other) || !slices.Contains(reversingKinds, other.Kind):
			case cause == nil || slices.Contains(other.Predecessors, causeIndex):
				added.reversals = append(added.reversals, other)
			case other.Time >= cause.LostTime:
				added.repetitions = append(added.repetitions, other)
			}
		}
		restrictions = append(restrictions, added)
	}
	if evaluation.meeting.config.StartsWaiting {
		addRestriction(nil, 0, control.GoLive)
		addRestriction(nil, 0, control.MoveOnStage)
	}
	for index := range commands {
		switch command := &commands[index]; {
		case !isConcerned(command):
		case command.Kind == control.MoveBackstage:
			addRestriction(command, index, control.MoveOnStage)
		case command.Kind == control.MuteSpeaker && kind == media.Audio:
			addRestriction(command, index, control.MoveOnStage, control.UnmuteSpeaker)
		case command.Kind == control.EndMeeting || command.Kind == control.RevokeSubject:
			addRestriction(command, index)
		}
	}
	return restrictions
}

// isProtected reports whether at most one disk of each region was lost after command, which its promises assume.
func (evaluation *evaluation) isProtected(command *Command) bool {
	for region := range evaluation.meeting.slots {
		if command.Time <= evaluation.findLastDoubleDiskLoss(region) {
			return false
		}
	}
	return true
}

// checkCommands checks that no acknowledged command was lost, and that no server was ready or accepted one while it
// lacked a complete one.
func (evaluation *evaluation) checkCommands() {
	commands, violations := evaluation.summary.Commands, &evaluation.summary.Violations
	for index := range commands {
		command := &commands[index]
		if !evaluation.isProtected(command) {
			continue
		}
		durableTime := slices.Min(command.DurableTimes)
		if command.LostTime != plan.Never && durableTime != plan.Never {
			violations.addViolation(CommandLost, command.LostTime, producerLabel,
				"found %v on no server, although a region acknowledged it at %v", command, durableTime)
		}
		if command.MissedTime != plan.Never {
			violations.addViolation(CommandLost, command.MissedTime, producerLabel,
				"found a ready server without %v, which was complete at %v", command, command.CompleteTime)
		}
		for _, later := range commands[index+1:] {
			if later.Time > command.CompleteTime && !slices.Contains(later.Predecessors, index) {
				violations.addViolation(CommandLost, later.Time, producerLabel,
					"had %v accepted by a server that lacked %v, which was complete at %v", &later, command, command.CompleteTime)
			}
		}
	}
}

// hasCommand reports whether a command of kind matches.
func (evaluation *evaluation) hasCommand(kind control.ActionKind, isMatch func(command *Command) bool) bool {
	return slices.ContainsFunc(evaluation.summary.Commands, func(command Command) bool { return command.Kind == kind && isMatch(&command) })
}

// canHaveEnded reports whether a server had accepted the end of the meeting at instant.
func (evaluation *evaluation) canHaveEnded(instant time.Duration) bool {
	return evaluation.hasCommand(control.EndMeeting, func(command *Command) bool { return command.Time <= instant })
}

// isDeletable reports whether a deletion can have removed a chunk that was captured at captureTime. One of a waiting
// meeting covers only what was captured before it.
func (evaluation *evaluation) isDeletable(captureTime time.Duration) bool {
	return slices.ContainsFunc(evaluation.summary.Deletions, func(deletion Deletion) bool {
		return captureTime <= deletion.PrepareTime || evaluation.canHaveEnded(deletion.PrepareTime)
	})
}

// checkDeletions checks that no live meeting was deleted, and that a complete deletion left no chunk that was saved before it.
func (evaluation *evaluation) checkDeletions() {
	meeting, summary := evaluation.meeting, evaluation.summary
	for _, deletion := range summary.Deletions {
		hasStarted := !meeting.config.StartsWaiting || evaluation.hasCommand(control.GoLive, func(command *Command) bool {
			return slices.Min(command.AppliedTimes) <= deletion.PrepareTime && command.LostTime == plan.Never && evaluation.isProtected(command)
		})
		if hasStarted && !evaluation.canHaveEnded(deletion.PrepareTime) {
			summary.Violations.addViolation(WrongDeletion, deletion.PrepareTime, recordingLabel, "was deleted while live, expected a refusal")
		}
		if deletion.CompleteTime == plan.Never || summary.Export == nil {
			continue
		}
		for stream, log := range summary.Sent {
			for counter, chunk := range log.Chunks {
				if chunk.IsSaved && chunk.SaveTime < deletion.PrepareTime && summary.Export.Chunks.HasCounter(stream, uint32(counter)) &&
					!evaluation.isUndone(deletion, meeting.getSpeakerRegion(stream.Speaker)) {
					summary.Violations.addViolation(WrongDeletion, deletion.CompleteTime, recordingLabel,
						"holds %v counter %d, which was saved before a complete deletion", stream, counter)
				}
			}
		}
	}
}
