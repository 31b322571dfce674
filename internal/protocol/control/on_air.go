package control

import (
	"slices"
	"time"
)

// offAirPeriod lasts from a command that takes a person off air to the first one that causally follows and reverts it.
type offAirPeriod struct {
	start, end time.Time
	isLifted   bool
	commands   OffAirSpan
}

func (snapshot *Snapshot) addOffAirPeriods(target person, added ...offAirPeriod) {
	snapshot.offAirPeriods[target] = append(snapshot.offAirPeriods[target], added...)
}

// listOffAirPeriods returns the periods of one person's stage and mute commands, which are in the log's order.
func (log *Log) listOffAirPeriods(commands []*Entry) (periods []offAirPeriod) {
	for _, offKind := range []ActionKind{MoveBackstage, MuteSpeaker} {
		var pending []*Entry
		seen := &closedSet{log: log}
		for _, command := range commands {
			if command.Kind == offKind {
				pending = append(pending, command)
			}
			if len(pending) == 0 || command.Kind != MoveOnStage && (command.Kind != UnmuteSpeaker || offKind != MuteSpeaker) {
				continue
			}
			seen.addClosure(command.parents...)
			pending = slices.DeleteFunc(pending, func(earlier *Entry) bool {
				isLifted := earlier.IsVersion1 || seen.hasEntry(earlier)
				if isLifted {
					periods = append(periods, offAirPeriod{start: earlier.Time, end: command.Time, isLifted: true, commands: OffAirSpan{earlier, command}})
				}
				return isLifted
			})
		}
		for _, command := range pending {
			periods = append(periods, offAirPeriod{start: command.Time, commands: OffAirSpan{Start: command}})
		}
	}
	return periods
}

// WasRestricted reports whether a mute, a move backstage or a removal applied to the speaker with subject at some time from start to
// end, or the meeting had ended. An empty subject asks only for the latter. It compares whole milliseconds of the servers' calendars.
func (snapshot *Snapshot) WasRestricted(subject string, start, end time.Time) bool {
	if hasEnded := !snapshot.endTime.IsZero() && snapshot.endTime.UnixMilli() < end.UnixMilli(); hasEnded || subject == "" {
		return hasEnded
	}
	overlaps := func(period offAirPeriod) bool {
		return period.start.UnixMilli() <= end.UnixMilli() && (!period.isLifted || start.UnixMilli() < period.end.UnixMilli())
	}
	return slices.ContainsFunc(snapshot.offAirPeriods[person{subject: subject}], overlaps) ||
		snapshot.hasRevokedPseudonym && slices.ContainsFunc(snapshot.offAirPeriods[person{subject: GetPseudonym(subject)}], overlaps)
}

// GetOnAirTime returns the Time of the last command that put the speaker with subject on air, or for an empty subject the meeting.
// It is zero if that needed no command.
func (snapshot *Snapshot) GetOnAirTime(subject string) time.Time {
	times, commands := []time.Time{snapshot.liveTime}, snapshot.speakerCommands[person{subject: subject}]
	if index := slices.IndexFunc(commands, func(command *Entry) bool { return command.Kind == MoveOnStage }); index >= 0 && !snapshot.startsLive {
		times = append(times, commands[index].Time)
	}
	for _, period := range snapshot.offAirPeriods[person{subject: subject}] {
		times = append(times, period.end)
	}
	return slices.MaxFunc(times, time.Time.Compare)
}
