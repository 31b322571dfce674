package promisetest_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// commandBound is the error bound of docs/reference/promises.md, within which an export may leave frames out.
	commandBound = 250 * time.Millisecond
	// maxLearningDelay is the time in which a connected speaker must show a complete command.
	maxLearningDelay = time.Second
	// maxVoiceGap is two windows of the programme's voice, and maxPictureGap two key frame intervals of the clips.
	maxVoiceGap, maxPictureGap = 400 * time.Millisecond, 2 * time.Second
	// minJudgedFrameCount is 10 s of one speaker's audio.
	minJudgedFrameCount = 500
)

type interval struct{ start, end time.Duration }

// commandMeetingRecord adds a producer's commands and the playable files to a meetingRecord.
type commandMeetingRecord struct {
	*meetingRecord
	commands []*commandRecord
	samples  []stateSample
	// faults has the intervals in which a speaker may be unable to learn of a command.
	faults []interval
	// deletedSpeaker is the sound check, which was deleted.
	deletedSpeaker *speakerRecord
	fileSets       []map[string]exportedFile
}

// commandChecker judges promises 6 and 7.
type commandChecker struct {
	*checker
	record *commandMeetingRecord
	// owedFrames has the saved on-air frames, in capture order. offAirCauses has the off-air ones by tag.
	owedFrames   []capturedFrame
	offAirCauses map[uint32]*commandRecord
	framesByTag  map[uint32]capturedFrame
}

func checkCommandRecord(record *commandMeetingRecord) *commandChecker {
	check := &commandChecker{
		checker: newChecker(record.meetingRecord), record: record,
		offAirCauses: map[uint32]*commandRecord{}, framesByTag: map[uint32]capturedFrame{},
	}
	check.checkRecording()
	check.classifyFrames()
	for index, attendee := range record.attendees {
		check.checkOrder(index, attendee)
		check.checkModeration(attendee)
	}
	for region := range regionCount {
		check.checkPlayedFrames(region)
	}
	for index, files := range record.fileSets {
		check.checkFiles(index, files)
	}
	check.checkSamples()
	return check
}

// initialState stands for the start of the meeting, at which every speaker is off air.
var initialState = &commandRecord{acceptTime: -neverTime, answerTime: -neverTime, completeTime: -neverTime}

// findOffAirCause returns the earliest accepted command that keeps kind of a speaker off air at captureTime, or nil.
// getTime selects the time from which a command counts.
func (check *commandChecker) findOffAirCause(
	speakerIndex int, kind media.Kind, captureTime time.Duration, getTime func(command *commandRecord, isOnAir bool) time.Duration,
) *commandRecord {
	waiting, backstage, muted := initialState, initialState, initialState
	var final *commandRecord
	for _, command := range check.record.commands {
		action := command.action
		isOnAir := slices.Contains([]control.ActionKind{control.GoLive, control.MoveOnStage, control.UnmuteSpeaker}, action.Kind)
		isForOther := !slices.Contains([]string{"", getSpeakerSubject(speakerIndex)}, action.Subject+action.Text)
		if command.outcome == refusedOutcome || command.isConcurrent || isForOther || getTime(command, isOnAir) > captureTime {
			continue
		}
		switch action.Kind { //nolint:exhaustive // The test gives no other command.
		case control.GoLive:
			waiting = nil
		case control.MoveOnStage:
			backstage, muted = nil, nil
		case control.UnmuteSpeaker:
			muted = nil
		case control.MoveBackstage:
			backstage = cmp.Or(backstage, command)
		case control.MuteSpeaker:
			muted = cmp.Or(muted, command)
		case control.EndMeeting, control.RevokeSubject:
			final = cmp.Or(final, command)
		}
	}
	if kind != media.Audio {
		muted = nil
	}
	return cmp.Or(waiting, backstage, muted, final)
}

// getLeakTime allows no error: off air lasts from a command's acceptance until its reversal is sent.
func getLeakTime(command *commandRecord, isOnAir bool) time.Duration {
	if isOnAir {
		return command.sendTime
	}
	return command.acceptTime
}

// getOwedTime excuses the frames within a command's error bound.
func getOwedTime(command *commandRecord, isOnAir bool) time.Duration {
	if isOnAir {
		return command.answerTime + commandBound
	}
	return command.sendTime - commandBound
}

// classifyFrames decides from the producer's record alone which frames are off air, and which saved ones are owed.
func (check *commandChecker) classifyFrames() {
	isSaved, savedChunks := map[uint64]bool{}, map[chunkID]bool{}
	for _, speaker := range check.record.speakers {
		check.checkAcknowledgments(speaker, savedChunks)
	}
	for first, frame := range check.frames {
		isSaved[frame.digest] = true
		for index := range uint32(len(frame.chunkDigests)) {
			isSaved[frame.digest] = isSaved[frame.digest] && savedChunks[chunkID{first.stream, first.counter + index}]
		}
	}
	var isDecodable [commandSpeakerCount][media.KindCount]bool
	var lastTimes [commandSpeakerCount]time.Duration
	for _, digest := range slices.SortedFunc(maps.Keys(check.captured), func(left, right uint64) int {
		return cmp.Compare(check.captured[left].tag, check.captured[right].tag)
	}) {
		frame := check.captured[digest]
		check.framesByTag[frame.tag] = frame
		if cause := check.findOffAirCause(frame.speakerIndex, frame.kind, frame.time, getLeakTime); cause != nil {
			check.offAirCauses[frame.tag] = cause
		}
		isOnAir := check.findOffAirCause(frame.speakerIndex, frame.kind, frame.time, getOwedTime) == nil
		if isOnAir && !frame.isShownOnAir && check.mustShowOnAir(frame) {
			check.addViolation("on_air_not_exported", "%+v is shown as off air, expected on air", frame)
		}
		if !frame.isShownOnAir && frame.kind != media.Audio {
			lastTimes[frame.speakerIndex] = frame.time
		}
		// A speaker who goes on air waits for a new key frame.
		isEntry := frame.isKey && (frame.kind == media.Audio || frame.time > lastTimes[frame.speakerIndex]+commandBound)
		state := &isDecodable[frame.speakerIndex][frame.kind]
		*state = isOnAir && frame.isShownOnAir && isSaved[digest] && (*state || isEntry)
		if *state {
			check.owedFrames = append(check.owedFrames, frame)
		}
	}
	if len(check.owedFrames) < minJudgedFrameCount || len(check.offAirCauses) < minJudgedFrameCount {
		check.addViolation("empty_record", "%d frames are owed and %d off air, expected %d each",
			len(check.owedFrames), len(check.offAirCauses), minJudgedFrameCount)
	}
}

// mustShowOnAir reports whether the speaker of frame has had time to learn that it is on air.
func (check *commandChecker) mustShowOnAir(frame capturedFrame) bool {
	return check.findOffAirCause(frame.speakerIndex, frame.kind, frame.time-maxLearningDelay, getOwedTime) == nil &&
		!slices.ContainsFunc(check.record.faults, func(fault interval) bool {
			return frame.time >= fault.start && frame.time <= fault.end+maxLearningDelay
		})
}

// getAppliedTime returns the time from which every server of region that answered has shown command.
func (check *commandChecker) getAppliedTime(command *commandRecord, region int) time.Duration {
	appliedTime := command.answerTime
	for _, sample := range check.record.samples {
		if sample.serverIndex/serversPerRegion == region && sample.requestTime < command.completeTime && !sample.hasEntry(command.id) {
			appliedTime = max(appliedTime, sample.answerTime+2*statePollPeriod)
		}
	}
	return min(appliedTime, command.completeTime)
}

// checkPlayedFrames checks that the attendees of region got nothing off air once the speaker or their servers had the command.
func (check *commandChecker) checkPlayedFrames(region int) {
	appliedTimes := map[*commandRecord]time.Duration{initialState: -neverTime}
	for _, command := range check.record.commands {
		appliedTimes[command] = check.getAppliedTime(command, region)
	}
	heardTags, excusedTags := map[uint32]bool{}, map[uint32]bool{}
	for _, attendee := range check.record.attendees {
		for _, event := range attendee.events {
			frame, isCaptured := check.captured[event.digest]
			if attendee.region != region || !isCaptured {
				continue
			}
			if frame.kind == media.Audio && event.time-frame.time > playDeadline {
				check.addViolation("late_audio", "%+v was played at %v, expected at most %v later", frame, event.time, playDeadline)
			}
			switch cause := check.offAirCauses[frame.tag]; {
			case cause == nil:
				heardTags[frame.tag] = true
			case frame.time > appliedTimes[cause] || (frame.isStateKnown && !frame.isShownOnAir):
				check.addViolation("off_air_played", "attendee %v played %+v after %+v", attendee.address, frame, *cause)
			default:
				excusedTags[frame.tag] = true
			}
		}
	}
	if len(heardTags) < minJudgedFrameCount {
		check.addViolation("empty_record", "region %d played %d on-air frames, expected %d", region, len(heardTags), minJudgedFrameCount)
	}
	check.addFigure("P6 region %d: %d on-air frames played, and %d off-air ones before the command reached it",
		region, len(heardTags), len(excusedTags))
}

func (check *commandChecker) checkFiles(index int, files map[string]exportedFile) {
	for name, file := range files {
		for tag := range file.storedTags {
			frame, isCaptured := check.framesByTag[tag]
			isInOwnFile := !strings.HasPrefix(name, "speakers/") || strings.HasPrefix(name, getSpeakerFilePrefix(frame))
			if cause := check.offAirCauses[tag]; cause != nil {
				check.addViolation("off_air_exported", "export %d: %s has %+v after %+v", index, name, frame, *cause)
			} else if !isCaptured || !isInOwnFile {
				check.addViolation("off_air_exported", "export %d: %s has tag %d of the sound check or of another speaker", index, name, tag)
			}
		}
	}
	programme := files["programme.mkv"].demuxedTags
	var programmeTimes [2][]time.Duration
	for tag := range programme {
		isVideo := map[bool]int{true: 1}[check.framesByTag[tag].kind != media.Audio]
		programmeTimes[isVideo] = append(programmeTimes[isVideo], check.framesByTag[tag].time)
	}
	slices.Sort(programmeTimes[0])
	slices.Sort(programmeTimes[1])
	for _, frame := range check.owedFrames {
		name := getSpeakerFilePrefix(frame) + map[bool]string{true: "-thumbnail"}[frame.kind == media.ThumbnailVideo] + ".mkv"
		if !files[name].demuxedTags[frame.tag] {
			check.addViolation("on_air_not_exported", "export %d: %s lacks %+v", index, name, frame)
		}
		times, maxGap := programmeTimes[0], maxVoiceGap
		if frame.kind != media.Audio {
			times, maxGap = programmeTimes[1], maxPictureGap
		}
		next, _ := slices.BinarySearch(times, frame.time-maxGap/2)
		if next == len(times) || times[next] > frame.time+maxGap/2 {
			check.addViolation("programme_gap", "export %d: the programme has no %v within %v of %+v", index, frame.kind, maxGap/2, frame)
		}
	}
	check.addFigure("P6 export %d: %d files; %d frames owed, %d off air, %d in the programme",
		index, len(files), len(check.owedFrames), len(check.offAirCauses), len(programme))
}

func getSpeakerFilePrefix(frame capturedFrame) string {
	return fmt.Sprint("speakers/speaker-", frame.speakerIndex+1)
}

// checkSamples checks that every server that answers has each complete command, that a server that has restarted has each
// stored one, and that the state follows from the accepted commands alone.
func (check *commandChecker) checkSamples() {
	var lastSamples [serverCount]stateSample
	for _, sample := range check.record.samples {
		previous := lastSamples[sample.serverIndex]
		lastSamples[sample.serverIndex] = sample
		hasRestarted := previous.answerTime > 0 && sample.requestTime-previous.answerTime > 2*statePollTimeout
		for _, command := range check.record.commands {
			isRequired := command.completeTime < sample.requestTime || (hasRestarted && command.storedTime < sample.requestTime)
			if isRequired && !sample.hasEntry(command.id) {
				check.addViolation("command_lost", "server %d lacks %+v at %v", sample.serverIndex, *command, sample.requestTime)
			}
		}
		for _, entry := range sample.Log {
			if !slices.ContainsFunc(check.record.commands, func(command *commandRecord) bool { return command.id == entry.ID }) {
				check.addViolation("refused_command_applied", "server %d has %+v at %v", sample.serverIndex, entry, sample.requestTime)
			}
		}
	}
	for _, sample := range lastSamples {
		check.checkFinalState(sample)
	}
	check.addFigure("P7: %d commands, %d states read", len(check.record.commands), len(check.record.samples))
}

func (check *commandChecker) checkFinalState(sample stateSample) {
	var stageSubjects []string
	for _, speaker := range sample.Speakers {
		if speaker.IsOnStage {
			stageSubjects = append(stageSubjects, speaker.Subject)
		}
	}
	actual := fmt.Sprint(sample.Phase, " ", slices.Sorted(slices.Values(sample.RemovedSubjects)), slices.Sorted(slices.Values(stageSubjects)))
	expected := fmt.Sprint("ended ", []string{removedSubject, getSpeakerSubject(3)}, []string{getSpeakerSubject(0), getSpeakerSubject(1)})
	if actual != expected || len(sample.Pending) > 0 {
		check.addViolation("command_lost", "server %d ends with %s and %d pending commands, expected %s and none",
			sample.serverIndex, actual, len(sample.Pending), expected)
	}
}

// checkCommandCorruptionsAreDetected expects each corruption of the record to add a violation to baseline's.
func checkCommandCorruptionsAreDetected(t *testing.T, original *commandMeetingRecord, baseline *commandChecker) {
	findDigest := func(isMatch func(frame capturedFrame) bool) uint64 {
		for digest, frame := range baseline.captured {
			if isMatch(frame) {
				return digest
			}
		}
		t.Fatal("no captured frame matches, expected one")
		return 0
	}
	// The speaker of unmarked did not know that it was off air.
	unmarked := findDigest(func(frame capturedFrame) bool {
		cause := baseline.offAirCauses[frame.tag]
		return cause != nil && frame.isShownOnAir && frame.time > cause.completeTime
	})
	owed := baseline.owedFrames[len(baseline.owedFrames)/2]
	addProgrammeTag := func(record *commandMeetingRecord, tag uint32) {
		record.fileSets[0]["programme.mkv"] = exportedFile{storedTags: map[uint32]bool{tag: true}}
	}
	for _, corruption := range []struct {
		name, violation string
		corruptRecord   func(record *commandMeetingRecord)
	}{
		{"off-air frame played", "off_air_played", func(record *commandMeetingRecord) {
			record.attendees[0].events = append(record.attendees[0].events, playEvent{digest: unmarked})
		}},
		{"off-air frame exported", "off_air_exported", func(record *commandMeetingRecord) {
			addProgrammeTag(record, baseline.captured[unmarked].tag)
		}},
		{"sound check exported", "off_air_exported", func(record *commandMeetingRecord) {
			addProgrammeTag(record, record.deletedSpeaker.captured[record.deletedSpeaker.sent[0].digest].tag)
		}},
		{"programme of one frame", "programme_gap", func(record *commandMeetingRecord) { addProgrammeTag(record, owed.tag) }},
		{"owed frame missing", "on_air_not_exported", func(record *commandMeetingRecord) {
			for name, file := range record.fileSets[0] {
				file.demuxedTags = maps.Clone(file.demuxedTags)
				delete(file.demuxedTags, owed.tag)
				record.fileSets[0][name] = file
			}
		}},
		{"first command lost", "command_lost", func(record *commandMeetingRecord) {
			sample := &record.samples[len(record.samples)-1]
			sample.Log = sample.Log[1:]
		}},
		{"meeting live again", "command_lost", func(record *commandMeetingRecord) { record.samples[len(record.samples)-1].Phase = "live" }},
		{"refused command logged", "refused_command_applied", func(record *commandMeetingRecord) {
			record.commands[0] = &commandRecord{outcome: refusedOutcome, storedTime: neverTime, completeTime: neverTime}
		}},
	} {
		t.Run(corruption.name, func(t *testing.T) {
			t.Parallel()
			record := *original
			record.meetingRecord, record.fileSets = cloneRecord(record.meetingRecord), []map[string]exportedFile{maps.Clone(record.fileSets[0])}
			record.commands, record.samples = slices.Clone(record.commands), slices.Clone(record.samples)
			corruption.corruptRecord(&record)
			if count := len(checkCommandRecord(&record).violations[corruption.violation]); count <= len(baseline.violations[corruption.violation]) {
				t.Errorf("count of %s is %d, expected more than without the corruption", corruption.violation, count)
			}
		})
	}
}
