package checker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/plan"
)

// removalDelay is how long the peers of a removed attendee may go on supplying it.
const removalDelay = 10 * time.Second

// airedKey selects the frames of one speaker and kind that the attendees of one region played.
type airedKey struct {
	Region  uint8
	Speaker media.SpeakerID
	Kind    media.Kind
	// IsFallback selects only the thumbnail frames that were the picture.
	IsFallback bool
}

// slotSet has one bit for each slot.
type slotSet []uint64

func (set slotSet) hasSlot(index int) bool { return set[index/64]&(1<<(index%64)) != 0 }

func (set slotSet) addSet(other slotSet) slotSet {
	set = extendSlice(set, len(other))
	for index, word := range other {
		set[index] |= word
	}
	return set
}

func mergeSlotSets[Key comparable](sets, others map[Key]slotSet) {
	for key, slots := range others {
		sets[key] = sets[key].addSet(slots)
	}
}

func (attendee *Attendee) noteAiredFrame(frame *verifiedFrame, channels media.ChannelSet) {
	if !attendee.shard.meeting.config.HasCommands {
		return
	}
	attendee.record.LastCapture = max(attendee.record.LastCapture, frame.captureTime)
	key := airedKey{Region: attendee.record.Host.Region, Speaker: frame.stream.Speaker, Kind: frame.stream.Kind}
	summary, index := attendee.shard.summary, int(frame.Frame.Index)
	addSlot(summary.Aired, key, index)
	attendee.noteServedFrame(key, index, frame.captureTime)
	if key.IsFallback = key.Kind == media.ThumbnailVideo && channels&media.FallbackChannel != 0; key.IsFallback {
		addSlot(summary.Aired, key, index)
	}
}

func addSlot[Key comparable](sets map[Key]slotSet, key Key, index int) {
	slots := sets[key]
	if len(slots) <= index/64 {
		slots = extendSlice(slots, index/64+1)
		sets[key] = slots
	}
	slots[index/64] |= 1 << (index % 64)
}

// isEnforced reports whether every server of region must apply command to a frame that was captured at captureTime.
// A restart can lose a command until every region has acknowledged it.
func (evaluation *evaluation) isEnforced(command *Command, region int, captureTime time.Duration) bool {
	if captureTime <= command.AppliedTimes[region] || !evaluation.isProtected(command) {
		return false
	}
	return !slices.ContainsFunc(evaluation.summary.ServerOutages, func(outage ServerOutage) bool {
		isBeforeAcknowledgment := outage.Start < slices.Max(command.DurableTimes) && outage.End > command.Time
		return int(outage.Server.Region) == region && outage.IsRestart && isBeforeAcknowledgment && outage.End < captureTime+PlayDeadline
	})
}

// checkAiredFrames checks that nobody played a frame that the speaker, the region of its server or that of their own knew to be off air.
func (evaluation *evaluation) checkAiredFrames() {
	meeting, summary := evaluation.meeting, evaluation.summary
	for served, slots := range summary.Served {
		key := served.Aired
		for _, restriction := range evaluation.listRestrictions(key.Speaker, key.Kind) {
			for index := range 64 * len(slots) {
				captureTime := meeting.getCaptureTime(key.Speaker, key.Kind, uint32(index))
				if !slots.hasSlot(index) || captureTime >= restriction.getEndTime() {
					continue
				}
				var informed string
				switch command := restriction.command; {
				case command == nil:
					informed = "every server"
				case captureTime <= command.Time:
					continue
				case evaluation.isEnforcedAtSource(command, noticeKey{key.Speaker, key.Kind}, uint32(index)):
					informed = "the speaker or its server"
				case evaluation.isEnforcedByAll(command, int(key.Region), served.Regions, captureTime):
					informed = "the attendee's server"
				default:
					continue
				}
				summary.Violations.addViolation(OffAirPlayed, captureTime, label("region "+meeting.scenario.Regions[key.Region].Name),
					"played %v of speaker %d, which %s knew to be off air after %v", key.Kind, key.Speaker-1, informed, restriction)
			}
		}
	}
	for stream, frames := range summary.Played {
		log := summary.Sent[stream]
		for _, played := range frames {
			if sent, isSent := log.findFrame(played.Frame.FirstCounter); isSent && log.getChunks(sent)[0].IsMarked {
				summary.Violations.addViolation(OffAirPlayed, meeting.getCaptureTime(stream.Speaker, stream.Kind, sent.Index), label("attendees"),
					"played %v counter %d, which the speaker marked as off air", stream, sent.FirstCounter)
			}
		}
	}
}

// checkRemovals checks that a removed attendee plays nothing, and that no server records a removed speaker.
func (evaluation *evaluation) checkRemovals() {
	for index := range evaluation.summary.Commands {
		switch command := &evaluation.summary.Commands[index]; {
		case command.Kind != control.RevokeSubject || command.CompleteTime == plan.Never || !evaluation.isProtected(command):
		case command.Target.Role == RoleAttendee:
			evaluation.checkRemovedAttendee(command)
		default:
			evaluation.checkRemovedSpeaker(command)
		}
	}
}

func (evaluation *evaluation) checkRemovedAttendee(removal *Command) {
	for _, record := range evaluation.summary.Attendees {
		isLater := record.Stay.Start > removal.CompleteTime
		if record.Host.Index == removal.Target.Index && (isLater && record.LastCapture > 0 || record.LastCapture > removal.CompleteTime+removalDelay) {
			evaluation.summary.Violations.addViolation(RemovedAdmitted, record.LastCapture, record.Host,
				"played media in its stay from %v, although its removal was complete at %v", record.Stay.Start, removal.CompleteTime)
		}
	}
}

func (evaluation *evaluation) checkRemovedSpeaker(removal *Command) {
	for stream, log := range evaluation.summary.Sent {
		if int32(stream.Speaker)-1 != removal.Target.Index {
			continue
		}
		for _, frame := range log.Frames {
			captureTime := evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
			if captureTime > removal.CompleteTime && log.getChunks(frame)[0].AcknowledgedBy != 0 {
				evaluation.summary.Violations.addViolation(RemovedAdmitted, captureTime, removal.Target,
					"had %v counter %d acknowledged, although its removal was complete at %v", stream, frame.FirstCounter, removal.CompleteTime)
			}
		}
	}
}
