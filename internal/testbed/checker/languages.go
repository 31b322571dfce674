package checker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

// languageChangeDelay is the time from a change of language until the new interpreter's audio is owed.
const languageChangeDelay = time.Second

// listening is the interpreter that an attendee has selected.
type listening struct {
	// interpreter is 0 for media.OriginalLanguage.
	interpreter media.SpeakerID
	// owedFrom is the earliest capture time that is owed of the interpreter.
	owedFrom time.Duration
	// onTime is a ring buffer as slotWindow.audioCounts.
	onTime []bool
}

func (meeting *Meeting) isInterpreter(speaker media.SpeakerID) bool {
	return meeting.config.Plan.Speakers[speaker-1].IsInterpreter()
}

// SetLanguage reports the attendee's choice. What the previous interpreter has captured within the deadline is then not owed.
func (attendee *Attendee) SetLanguage(language media.Language) {
	if language == attendee.record.Language {
		return
	}
	now, speakers := attendee.shard.getTime(), attendee.shard.meeting.config.Plan.Speakers
	attendee.settleSlots(now)
	attendee.record.Language, attendee.sums = language, attendee.shard.getLanguageGroup(attendee.record.Host, language)
	attendee.listening = listening{owedFrom: now + languageChangeDelay, onTime: make([]bool, len(attendee.window.audioCounts))}
	if language != media.OriginalLanguage {
		attendee.listening.interpreter = speakers[slices.IndexFunc(speakers, func(speaker plan.Speaker) bool { return speaker.Language == language })].ID
	}
}

func (shard *Shard) getLanguageGroup(host Host, language media.Language) *group {
	if language == media.OriginalLanguage {
		return shard.getGroup(host)
	}
	key := groupKey{Region: host.Region, Class: host.Class, Language: language}
	if shard.summary.Groups[key] == nil {
		shard.summary.Groups[key] = shard.meeting.newGroup()
	}
	return shard.summary.Groups[key]
}

// checkLanguage checks that the attendee has selected the interpreter of frame, and that frame says so, since a page mixes by that.
func (attendee *Attendee) checkLanguage(now time.Duration, frame *media.PlayedFrame) {
	expected := attendee.shard.meeting.config.Plan.Speakers[frame.Stream.Speaker-1].Language
	if frame.Header.Language != expected || expected != media.OriginalLanguage && expected != attendee.record.Language {
		attendee.addViolation(WrongChunk, now, "played %v in the language %q, expected %q and the selected %q or the original",
			frame.Stream, frame.Header.Language, expected, attendee.record.Language)
	}
}

// settleInterpretation returns the owed and the played chunks of the selected interpreter in the audio slot at index.
func (attendee *Attendee) settleInterpretation(index int, truth *slot, isSlotOwed bool) (owedCount, onTimeCount int64) {
	state := &attendee.listening
	if state.interpreter == 0 {
		return 0, 0
	}
	isOnTime := &state.onTime[index&(len(state.onTime)-1)]
	if isSlotOwed && truth.interpreters&getSpeakerBit(state.interpreter) != 0 && time.Duration(index)*attendee.shard.meeting.intervals[media.Audio] >= state.owedFrom {
		if owedCount = 1; *isOnTime {
			onTimeCount = 1
		}
	}
	*isOnTime = false
	attendee.sums.Seconds[truth.second][interpretationOwed] += owedCount
	attendee.sums.Seconds[truth.second][interpretationOnTime] += onTimeCount
	return owedCount, onTimeCount
}

// sumClassSecond returns the counters of a class of a region in second, for the listeners of all languages.
func (evaluation *evaluation) sumClassSecond(region, class uint8, second int) (total counters) {
	for _, language := range append([]scenario.Language{{}}, evaluation.meeting.scenario.Languages...) {
		if sums := evaluation.summary.Groups[groupKey{Region: region, Class: class, Language: language.Language}]; sums != nil {
			total.addCounters(&sums.Seconds[second])
		}
	}
	return total
}

// computeLanguageFigures returns the figures of the listeners of language. Those of single attendees are of its last listeners. A
// packet belongs to no language, so the figures of traffic are missing.
func (evaluation *evaluation) computeLanguageFigures(language media.Language) Figures {
	selected := evaluation.selectGroups(scenario.Any, scenario.Any, func(key groupKey) bool { return key.Language == language })
	figures, missing := selected.computeFigures(), getMissingFigure()
	figures.EgressShare, figures.MaxWindowEgressShare, figures.MeshEgressShare, figures.UploadPerDelivered = missing, missing, missing, missing
	figures.SavedShare, figures.SiteCopies, figures.MaxStarvingCount, figures.EgressByCause = missing, missing, missing, nil
	figures.RewindServerShare = missing
	figures.AttendeesPerServerCore, figures.ServerCPUSeconds, figures.ServerMaxResidentBytes = missing, missing, missing
	return figures
}
