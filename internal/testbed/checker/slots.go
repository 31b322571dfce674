package checker

import (
	"math/bits"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// settleInterval is how often an attendee's expired slots are added to its group's counters.
const settleInterval = 200 * time.Millisecond

// mainOutcome is a set of flags that tells what became of one slot of main video.
type mainOutcome uint8

const (
	isOwed mainOutcome = 1 << iota
	isMainOnTime
	isPictureOnTime
	isLate
	isUndecodable
	isMiddleOnTime
)

// thumbnailOutcome is what became of one slot of thumbnails.
type thumbnailOutcome struct {
	// OnTime holds the speakers whose frame was on time.
	OnTime speakerSet
	IsOwed bool
}

type thumbnailSlot struct {
	onTime speakerSet
	index  uint32
	// fallbackBytes is the size of the active speaker's thumbnail frame, played at fallbackTime. It
	// counts as delivered unless hasMain tells that a main frame of the same period did.
	fallbackBytes  uint32
	fallbackTime   time.Duration
	deliveredCount uint8
	hasMain        bool
}

// slotWindow holds the playout of the slots whose deadline has not passed, in ring buffers. A slot is
// counted only after its deadline, because a pause or a leave before then means that it was not owed.
type slotWindow struct {
	slots      *[media.KindCount][]slot
	nextSettle time.Duration
	// nextIndex is the first slot that is not settled, and firstOwedIndex the first that can be owed.
	nextIndex, firstOwedIndex [media.KindCount]int
	audioCounts               []uint8
	main                      []mainOutcome
	thumbnails                []thumbnailSlot
}

func newSlotWindow(meeting *Meeting, region uint8, start time.Duration) slotWindow {
	span := PlayDeadline + settleInterval + maxClockError + 2*max(meeting.intervals[media.MainVideo], meeting.intervals[media.ThumbnailVideo])
	window := slotWindow{slots: &meeting.slots[region]}
	var lengths [media.KindCount]int
	for kind, interval := range meeting.intervals {
		lengths[kind] = 1 << bits.Len(uint(span/interval+2))
		window.nextIndex[kind] = int(max(start-PlayDeadline-interval, 0) / interval)
		window.firstOwedIndex[kind] = meeting.getFirstOwedIndex(media.Kind(kind), start)
	}
	window.audioCounts, window.main = make([]uint8, lengths[media.Audio]), make([]mainOutcome, lengths[media.MainVideo])
	window.thumbnails = make([]thumbnailSlot, lengths[media.ThumbnailVideo])
	return window
}

// getFirstOwedIndex returns the first slot that starts at least 2 s after an attendee's start, and is owed to anybody.
func (meeting *Meeting) getFirstOwedIndex(kind media.Kind, start time.Duration) int {
	return int((max(start+startDelay, meeting.getFirstOwedTime(kind)) + meeting.intervals[kind] - 1) / meeting.intervals[kind])
}

// getThumbnailSlot returns the entry for index, which stays readable for a while after it is settled.
func (window *slotWindow) getThumbnailSlot(index int) *thumbnailSlot {
	entry := &window.thumbnails[index&(len(window.thumbnails)-1)]
	if entry.index != uint32(index) {
		*entry = thumbnailSlot{index: uint32(index)}
	}
	return entry
}

// countFrame records a frame that is correct and in order. isShown is the result of screen.showFrame for video.
func (attendee *Attendee) countFrame(now time.Duration, frame *verifiedFrame, isShown bool) {
	window, kind, index := &attendee.window, frame.stream.Kind, int(frame.Frame.Index)
	if now >= window.nextSettle {
		attendee.settleSlots(now)
	}
	if index >= len(window.slots[kind]) {
		return
	}
	speaker, accepted := getSpeakerBit(frame.stream.Speaker), window.slots[kind][index].accepted
	if kind == media.Audio {
		attendee.countAudio(now, frame, accepted&speaker != 0)
		return
	}
	isOnTime := now-frame.captureTime <= PlayDeadline
	if isShown && accepted&speaker != 0 {
		attendee.record.FirstPicture = min(attendee.record.FirstPicture, now)
	}
	switch {
	case kind == media.ThumbnailVideo:
		if isOnTime && isShown {
			attendee.countThumbnail(now, frame, accepted)
		}
	case kind == media.MiddleVideo:
		if isOnTime && isShown && accepted&speaker != 0 && index >= window.nextIndex[media.MainVideo] {
			attendee.countPicture(now, frame, isMiddleOnTime)
		}
	case accepted&speaker != 0:
		attendee.countMain(now, frame, isOnTime, isShown)
	}
}

func (attendee *Attendee) countAudio(now time.Duration, frame *verifiedFrame, isAccepted bool) {
	attendee.record.FirstAudio = min(attendee.record.FirstAudio, now)
	if attendee.shard.meeting.measured.containsTime(frame.captureTime) {
		attendee.sums.Histograms[audioPlayDelay].addSample(now - frame.captureTime)
	}
	if now-frame.captureTime > PlayDeadline {
		return
	}
	attendee.countDelivery(now, frame.byteCount)
	if counts := attendee.window.audioCounts; isAccepted {
		counts[int(frame.Frame.Index)&(len(counts)-1)]++
	} else if frame.stream.Speaker == attendee.listening.interpreter {
		attendee.listening.onTime[int(frame.Frame.Index)&(len(counts)-1)] = true
	}
}

func (attendee *Attendee) countMain(now time.Duration, frame *verifiedFrame, isOnTime, isShown bool) {
	window, index := &attendee.window, int(frame.Frame.Index)
	if index < window.nextIndex[media.MainVideo] {
		if truth := &window.slots[media.MainVideo][index]; frame.captureTime >= attendee.owedFrom && truth.owedCount > 0 {
			attendee.sums.Seconds[truth.second][mainLate]++
		}
		return
	}
	outcome := &window.main[index&(len(window.main)-1)]
	switch {
	case !isOnTime:
		*outcome |= isLate
	case !isShown:
		*outcome |= isUndecodable
	default:
		attendee.countPicture(now, frame, isMainOnTime)
	}
}

// countPicture sets flag in the slot of a frame of main or middle video, which share their slots. Only the slot's first frame is delivered.
func (attendee *Attendee) countPicture(now time.Duration, frame *verifiedFrame, flag mainOutcome) {
	window := &attendee.window
	outcome := &window.main[int(frame.Frame.Index)&(len(window.main)-1)]
	isFirst := *outcome&isPictureOnTime == 0
	if *outcome |= flag | isPictureOnTime; isFirst {
		attendee.countDelivery(now, frame.byteCount)
		window.getThumbnailSlot(int(frame.captureTime / attendee.shard.meeting.intervals[media.ThumbnailVideo])).hasMain = true
	}
}

func (attendee *Attendee) countThumbnail(now time.Duration, frame *verifiedFrame, accepted speakerSet) {
	entry, speaker := attendee.window.getThumbnailSlot(int(frame.Frame.Index)), getSpeakerBit(frame.stream.Speaker)
	if entry.onTime&speaker != 0 {
		return
	}
	entry.onTime |= speaker
	isFull := int(entry.deliveredCount) >= attendee.shard.meeting.scenario.Media.ThumbnailCount
	switch {
	case accepted&speaker != 0 && (isFull || accepted&^entry.onTime == 0):
		entry.fallbackBytes, entry.fallbackTime = uint32(frame.byteCount), now
	case !isFull:
		entry.deliveredCount++
		attendee.countDelivery(now, frame.byteCount)
	}
}

func (attendee *Attendee) countDelivery(now time.Duration, byteCount int) {
	meeting := attendee.shard.meeting
	attendee.sums.Seconds[meeting.getSecond(now)][deliveredBytes] += int64(byteCount)
	attendee.sums.DeliveredTicks[meeting.getTick(now)] += int64(byteCount)
}

// settleSlots counts every slot in which all frames have passed their deadline.
func (attendee *Attendee) settleSlots(now time.Duration) {
	if attendee.hasLeft {
		return
	}
	window, meeting := &attendee.window, attendee.shard.meeting
	window.nextSettle = now + settleInterval
	if attendee.TakeLinkStalls != nil {
		attendee.ownStalls.addStalls(attendee.TakeLinkStalls(now)...)
	}
	for kind := range media.Kind(media.RecordedKindCount) {
		interval, slots := meeting.intervals[kind], window.slots[kind]
		endIndex := min(int((now-PlayDeadline-1)/interval), len(slots))
		for index := window.nextIndex[kind]; index < endIndex; index++ {
			isSlotOwed := time.Duration(index)*interval >= attendee.owedFrom
			switch kind {
			case media.Audio:
				attendee.settleAudio(index, &slots[index], isSlotOwed)
			case media.MainVideo:
				attendee.settleMain(index, &slots[index], isSlotOwed)
			case media.ThumbnailVideo:
				attendee.settleThumbnails(index, &slots[index], isSlotOwed)
			}
		}
		window.nextIndex[kind] = max(window.nextIndex[kind], endIndex)
	}
	attendee.ownStalls.discardBefore(time.Duration(window.nextIndex[media.Audio]) * meeting.intervals[media.Audio])
}

func (attendee *Attendee) settleAudio(index int, truth *slot, isSlotOwed bool) {
	count := &attendee.window.audioCounts[index&(len(attendee.window.audioCounts)-1)]
	owedCount, onTimeCount := attendee.settleInterpretation(index, truth, isSlotOwed)
	owedCount, onTimeCount = owedCount+int64(truth.owedCount), onTimeCount+int64(min(*count, truth.owedCount))
	if *count = 0; !isSlotOwed || onTimeCount == owedCount {
		attendee.audioGap = 0
	} else {
		attendee.countAudioMiss(index, truth)
	}
	if !isSlotOwed {
		return
	}
	second := &attendee.sums.Seconds[truth.second]
	second[audioOwed] += owedCount
	second[audioOnTime] += onTimeCount
	interval := attendee.shard.meeting.intervals[media.Audio]
	if start := time.Duration(index) * interval; !attendee.ownStalls.overlapsPeriod(Period{start, start + interval + PlayDeadline}, attendee.shard.getTime()) {
		second[unstalledAudioOwed] += owedCount
		second[unstalledAudioMissed] += owedCount - onTimeCount
	}
	if attendee.shard.meeting.isInFlightAtEvent(media.Audio, index) {
		second[audioOwedAtEvent] += owedCount
		second[audioOnTimeAtEvent] += onTimeCount
	}
	if attendee.shard.meeting.isMeasuredSlot(truth) {
		attendee.record.AudioOwed += owedCount
		attendee.record.AudioOnTime += onTimeCount
	}
}

// audioLoss is the time in which an attendee missed some of the audio that it was owed.
type audioLoss struct {
	Total, LongestGap time.Duration
}

func (attendee *Attendee) countAudioMiss(index int, truth *slot) {
	meeting, record := attendee.shard.meeting, &attendee.record
	interval := meeting.intervals[media.Audio]
	captureTime := time.Duration(index) * interval
	if attendee.audioGap == 0 {
		attendee.audioGapStart = captureTime
	}
	attendee.audioGap += interval
	addMiss := func(loss *audioLoss) {
		*loss = audioLoss{loss.Total + interval, max(loss.LongestGap, attendee.audioGap)}
	}
	if meeting.isMeasuredSlot(truth) {
		addMiss(&record.AudioLoss)
	}
	for event, horizon := range meeting.recoveryHorizons {
		// A gap that starts within the horizon counts to its end.
		if captureTime+PlayDeadline >= meeting.config.Plan.Events[event].Start && attendee.audioGapStart < horizon.End {
			record.EventAudioLosses = extendSlice(record.EventAudioLosses, event+1)
			addMiss(&record.EventAudioLosses[event])
		}
	}
}

// isStartupSlot reports whether a stream may have had no key frame since the first owed slot.
func (attendee *Attendee) isStartupSlot(kind media.Kind, index int) bool {
	offset := index - attendee.window.firstOwedIndex[kind]
	return offset >= 0 && offset <= attendee.shard.meeting.source.GetGroupLength(kind)
}

func (attendee *Attendee) settleMain(index int, truth *slot, isSlotOwed bool) {
	entry := &attendee.window.main[index&(len(attendee.window.main)-1)]
	outcome := *entry
	*entry = 0
	if isSlotOwed && truth.owedCount > 0 {
		if outcome |= isOwed; outcome&isMainOnTime == 0 && attendee.hasLatestThumbnail(index, truth.accepted) {
			outcome |= isPictureOnTime
		}
	}
	if attendee.isStartupSlot(media.MainVideo, index) {
		attendee.record.StartupMain = append(attendee.record.StartupMain, outcome)
		return
	}
	attendee.sums.Seconds[truth.second].addMainOutcome(outcome)
	if outcome&isOwed != 0 && attendee.shard.meeting.isInFlightAtEvent(media.MainVideo, index) {
		second := &attendee.sums.Seconds[truth.second]
		if second[mainOwedAtEvent]++; outcome&isMainOnTime != 0 {
			second[mainOnTimeAtEvent]++
		}
	}
	if outcome&isOwed != 0 && attendee.shard.meeting.isMeasuredSlot(truth) {
		if attendee.record.MainOwed++; outcome&isPictureOnTime != 0 {
			attendee.record.PictureOnTime++
		}
	}
}

func (sums *counters) addMainOutcome(outcome mainOutcome) {
	if outcome&isOwed == 0 {
		return
	}
	sums[mainOwed]++
	switch {
	case outcome&isMainOnTime != 0:
		sums[mainOnTime]++
	case outcome&isLate != 0:
		sums[mainLate]++
	case outcome&isUndecodable != 0:
		sums[mainUndecodable]++
	}
	if outcome&(isMainOnTime|isMiddleOnTime) == isMiddleOnTime {
		sums[middleOnTime]++
	}
	if outcome&isPictureOnTime != 0 {
		sums[pictureOnTime]++
	}
}

// hasLatestThumbnail reports whether, for one of speakers, the last thumbnail frame that was captured
// no later than the main frame at mainIndex was on time.
func (attendee *Attendee) hasLatestThumbnail(mainIndex int, speakers speakerSet) bool {
	meeting, thumbnails := attendee.shard.meeting, attendee.window.thumbnails
	for ; speakers != 0; speakers &= speakers - 1 {
		speaker := media.SpeakerID(bits.TrailingZeros64(speakers) + 1)
		elapsed := meeting.getCaptureTime(speaker, media.MainVideo, uint32(mainIndex)) - meeting.phases[speaker-1][media.ThumbnailVideo]
		index := int(max(elapsed, 0) / meeting.intervals[media.ThumbnailVideo])
		if entry := &thumbnails[index&(len(thumbnails)-1)]; entry.index == uint32(index) && entry.onTime&getSpeakerBit(speaker) != 0 {
			return true
		}
	}
	return false
}

func (attendee *Attendee) settleThumbnails(index int, truth *slot, isSlotOwed bool) {
	outcome := thumbnailOutcome{IsOwed: isSlotOwed}
	if entry := &attendee.window.thumbnails[index&(len(attendee.window.thumbnails)-1)]; entry.index == uint32(index) {
		if outcome.OnTime = entry.onTime; entry.fallbackBytes > 0 && !entry.hasMain {
			attendee.countDelivery(entry.fallbackTime, int(entry.fallbackBytes))
		}
	}
	if attendee.isStartupSlot(media.ThumbnailVideo, index) {
		attendee.record.StartupThumbnails = append(attendee.record.StartupThumbnails, outcome)
	} else if isSlotOwed {
		attendee.sums.Seconds[truth.second].addThumbnailOutcome(outcome.OnTime, truth.accepted, int(truth.owedCount))
	}
}

// countOtherSpeakers returns the size of speakers without the active one, which may be any of accepted.
func countOtherSpeakers(speakers, accepted speakerSet) int {
	if accepted&^speakers == 0 {
		return bits.OnesCount64(speakers) - 1
	}
	return bits.OnesCount64(speakers)
}

func (sums *counters) addThumbnailOutcome(onTime, accepted speakerSet, owedCount int) {
	sums[thumbnailOwed] += int64(owedCount)
	sums[thumbnailOnTime] += int64(min(countOtherSpeakers(onTime, accepted), owedCount))
}
