package checker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/plan"
)

const (
	// restrictionDelay is how long after a command is complete an attendee may still play rewound media that it withholds.
	restrictionDelay = 10 * time.Second
	// maxJumpError is how far before its target, or before the last frame, a jump may land.
	maxJumpError = 8 * time.Second
	// audioLag is how far behind the picture rewound audio is judged, and audioRingLength covers that and any lead.
	audioLag, audioRingLength = 300 * time.Millisecond, 256
)

// rewindState follows one attendee's rewinds.
type rewindState struct {
	// requestTime is that of a request that has no sound and picture yet, or 0.
	requestTime time.Duration
	// isActive is true from the request's jump until the next live frame.
	isActive, hasSound, hasPicture bool
	// earliestCapture is the earliest capture time that may be played next.
	earliestCapture time.Duration
	// countTime is up to when the rewind is counted. debt is the time since its start without sound and main video.
	countTime, debt time.Duration
	// audioCounts is a ring buffer of the frames played in each audio slot, from nextAudioIndex on. That is 0 after a jump.
	audioCounts    [audioRingLength]uint8
	nextAudioIndex int
	nextMainIndex  uint32
	// played has the slots of audio and of pictures that the attendee has played in any way.
	played [2]slotSet
}

// NoteRewind reports that the user now asks to go back by at most offset. No live media is owed from the jump until 2 s after its return.
func (attendee *Attendee) NoteRewind(offset time.Duration) {
	state, now := attendee.rewind, attendee.shard.getTime()
	if !state.isActive {
		state.earliestCapture = now
	}
	attendee.finishRewindRequest(now)
	state.requestTime, state.hasSound, state.hasPicture, state.earliestCapture = now, false, false, state.earliestCapture-offset-maxJumpError
}

// NotePause reports that the user pauses the live media, which starts a rewind without a jump. NoteRewind reports its continuation.
func (attendee *Attendee) NotePause() {
	if state := attendee.rewind; !state.isActive {
		state.isActive, state.nextAudioIndex, state.earliestCapture = true, 0, attendee.shard.getTime()-maxJumpError
		attendee.BeginExemption()
	}
}

// HandleJump implements rewind.Player.
func (attendee *Attendee) HandleJump(clock.Instant) {
	state, now := attendee.rewind, attendee.shard.getTime()
	if state == nil || !state.isActive && state.requestTime == 0 {
		attendee.addViolation(Order, now, "jumped without a rewind, expected live frames in order")
		return
	}
	if !state.isActive {
		attendee.BeginExemption()
	}
	clear(attendee.positions)
	state.isActive, state.nextAudioIndex, state.nextMainIndex, attendee.screen.picture = true, 0, 0, tile{}
}

// finishRewindRequest counts a request that has not started as a wait until now, if that is long enough to be one.
func (attendee *Attendee) finishRewindRequest(now time.Duration) {
	state, meeting := attendee.rewind, attendee.shard.meeting
	if state.requestTime == 0 {
		attendee.countRewindTime(now, 0)
	} else if now-state.requestTime > startDelay && meeting.measured.containsTime(state.requestTime) && !attendee.hasLeft {
		attendee.sums.Histograms[rewindStartDelay].addSample(now - state.requestTime)
		attendee.sums.Seconds[meeting.getSecond(state.requestTime)][rewindTime] += int64(now - state.requestTime)
	}
	state.requestTime, state.countTime = 0, 0
}

// countRewindTime counts the time since its last call, of which playedTime had sound and main video. Playing ahead earns nothing.
func (attendee *Attendee) countRewindTime(now, playedTime time.Duration) {
	state := attendee.rewind
	if state.countTime == 0 || attendee.hasLeft {
		return
	}
	state.debt += now - state.countTime
	playedTime = min(playedTime, state.debt+audioLag)
	second := &attendee.sums.Seconds[attendee.shard.meeting.getSecond(now)]
	second[rewindTime] += int64(now - state.countTime)
	second[rewindOnTime] += int64(playedTime)
	state.countTime, state.debt = now, state.debt-playedTime
}

// markPlayed reports whether the attendee plays the sound or the picture of the frame's time for the first time.
func (attendee *Attendee) markPlayed(frame *verifiedFrame) (isFirst bool) {
	set, index := &attendee.rewind.played[0], int(frame.Frame.Index)
	if frame.stream.Kind != media.Audio {
		set, index = &attendee.rewind.played[1], int(frame.captureTime/attendee.shard.meeting.intervals[media.MainVideo])
	}
	*set = extendSlice(*set, index/64+1)
	isFirst = !set.hasSlot(index)
	(*set)[index/64] |= 1 << (index % 64)
	return isFirst
}

// noteLiveFrame ends a rewind.
func (attendee *Attendee) noteLiveFrame(now time.Duration, frame *verifiedFrame, channels media.ChannelSet) {
	state := attendee.rewind
	if state == nil {
		return
	}
	if frame.stream.Kind == media.Audio || channels&media.PictureChannels != 0 {
		attendee.markPlayed(frame)
	}
	if state.isActive {
		attendee.finishRewindRequest(now)
		state.isActive = false
		attendee.EndExemption()
	}
}

// noteRewoundFrame takes a frame whose payload is verified.
func (attendee *Attendee) noteRewoundFrame(now time.Duration, frame *verifiedFrame, played *media.PlayedFrame, isInOrder bool) {
	state, shard := attendee.rewind, attendee.shard
	if state == nil || !state.isActive || frame.captureTime < state.earliestCapture {
		attendee.addViolation(Order, now, "played %v counter %d as rewound, expected it only during a rewind to its time", frame.stream, played.FirstCounter)
		return
	}
	state.earliestCapture = max(state.earliestCapture, frame.captureTime-maxJumpError)
	if shard.meeting.config.HasCommands {
		key, index := airedKey{Region: attendee.record.Host.Region, Speaker: frame.stream.Speaker, Kind: frame.stream.Kind}, int(frame.Frame.Index)
		times := extendSlice(shard.summary.Rewound[key], index+1)
		times[index], shard.summary.Rewound[key], attendee.record.LastCapture = now, times, now
		addSlot(shard.summary.RewoundTicks, key.Region, shard.meeting.getTick(now))
	}
	if !isInOrder || attendee.hasLeft {
		return
	}
	if frame.stream.Kind == media.Audio {
		state.hasSound, attendee.record.FirstAudio = true, min(attendee.record.FirstAudio, now)
		if !shard.meeting.isInterpreter(frame.stream.Speaker) && int(frame.Frame.Index) >= state.nextAudioIndex {
			state.audioCounts[frame.Frame.Index%audioRingLength]++
		}
	} else if isShown, _ := attendee.screen.showFrame(frame, played.Channels, 0); !isShown {
		return
	} else {
		state.hasPicture, attendee.record.FirstPicture = true, min(attendee.record.FirstPicture, now)
		attendee.countRewoundPicture(now, frame, played.RewindRate)
	}
	attendee.sums.Seconds[shard.meeting.getSecond(now)][rewoundBytes] += int64(frame.byteCount)
	if attendee.markPlayed(frame) {
		attendee.countDelivery(now, frame.byteCount)
	}
	if state.requestTime != 0 && state.hasSound && state.hasPicture {
		if shard.meeting.measured.containsTime(state.requestTime) {
			attendee.sums.Histograms[rewindStartDelay].addSample(now - state.requestTime)
		}
		state.requestTime, state.countTime, state.debt = 0, now, 0
	}
}

// countRewoundPicture counts a frame of main video, less the audio that was missed up to audioLag before it.
func (attendee *Attendee) countRewoundPicture(now time.Duration, frame *verifiedFrame, rate float64) {
	state, meeting := attendee.rewind, attendee.shard.meeting
	var mediaTime time.Duration
	if frame.stream.Kind == media.MainVideo && frame.Frame.Index >= state.nextMainIndex {
		state.nextMainIndex, mediaTime = frame.Frame.Index+1, meeting.intervals[media.MainVideo]
	}
	slots, interval := attendee.window.slots[media.Audio], meeting.intervals[media.Audio]
	endIndex := min(int((frame.captureTime-audioLag)/interval), len(slots))
	if state.nextAudioIndex == 0 || endIndex-state.nextAudioIndex > audioRingLength/2 {
		state.nextAudioIndex, state.audioCounts = int((frame.captureTime+audioLag)/interval), [audioRingLength]uint8{}
	}
	for ; state.nextAudioIndex < endIndex; state.nextAudioIndex++ {
		count := &state.audioCounts[state.nextAudioIndex%audioRingLength]
		state.hasSound = state.hasSound || slots[state.nextAudioIndex].owedCount == 0
		if *count < slots[state.nextAudioIndex].owedCount {
			mediaTime -= interval
		}
		*count = 0
	}
	attendee.countRewindTime(now, time.Duration(float64(mediaTime)/rate))
}

func (audience *audience) addRewindFigures(figures *Figures, total *counters) {
	figures.RewindOnTime = getRatio(min(max(total[rewindOnTime], 0), total[rewindTime]), total[rewindTime])
	figures.RewindStartP99 = audience.sums.Histograms[rewindStartDelay].getPercentile(0.99)
	figures.RewindServerShare = getRatio(total[rewindServerBytes], total[rewoundBytes])
}

// getRewindDeadline returns the time after which no rewound frame may contradict command, or plan.Never.
func (evaluation *evaluation) getRewindDeadline(command *Command) time.Duration {
	if command.CompleteTime == plan.Never || !evaluation.isProtected(command) {
		return plan.Never
	}
	return command.CompleteTime + restrictionDelay
}

// checkRewoundFrames checks that nobody rewound to a frame that the log withheld by then, even if it had been played live.
func (evaluation *evaluation) checkRewoundFrames() {
	meeting, summary := evaluation.meeting, evaluation.summary
	for key, playTimes := range summary.Rewound {
		checkSpan := func(span Period, cause any, isWithheld func(index int) bool) {
			for index, playTime := range playTimes {
				if captureTime := meeting.getCaptureTime(key.Speaker, key.Kind, uint32(index)); playTime != 0 && captureTime > span.Start && captureTime < span.End && isWithheld(index) {
					summary.Violations.addViolation(OffAirPlayed, playTime, label("region "+meeting.scenario.Regions[key.Region].Name),
						"rewound to %v of speaker %d from %v, which is withheld after %v", key.Kind, key.Speaker-1, captureTime, cause)
				}
			}
		}
		for _, restriction := range evaluation.listRestrictions(key.Speaker, key.Kind) {
			if command := restriction.command; command == nil {
				checkSpan(Period{0, restriction.getEndTime()}, restriction, func(int) bool { return true })
			} else {
				checkSpan(Period{command.Time, restriction.getEndTime()}, restriction, func(index int) bool {
					return playTimes[index] > evaluation.getRewindDeadline(command) || evaluation.isEnforcedAtSource(command, noticeKey{key.Speaker, key.Kind}, uint32(index))
				})
			}
		}
		for index := range summary.Commands {
			if cut := &summary.Commands[index]; cut.Kind == control.CutRewind {
				checkSpan(cut.Cut, cut, func(index int) bool { return playTimes[index] > evaluation.getRewindDeadline(cut) })
			}
		}
	}
	for index := range summary.Commands {
		if command := &summary.Commands[index]; command.Kind == control.DisableRewind || command.Kind == control.EndMeeting {
			evaluation.checkRewindStop(index)
		}
	}
}

// checkRewindStop checks that nobody rewinds after the command at stopIndex, until an EnableRewind whose server knew of it.
func (evaluation *evaluation) checkRewindStop(stopIndex int) {
	meeting, summary := evaluation.meeting, evaluation.summary
	stop, end := &summary.Commands[stopIndex], meeting.GetEndTime()
	for _, other := range summary.Commands {
		if stop.Kind == control.DisableRewind && other.Kind == control.EnableRewind && slices.Contains(other.Predecessors, stopIndex) {
			end = min(end, other.Time)
		}
	}
	for region, ticks := range summary.RewoundTicks {
		for playTime := evaluation.getRewindDeadline(stop); playTime < end-2*tickDuration; playTime += tickDuration {
			if tick := meeting.getTick(playTime) + 1; tick < 64*len(ticks) && ticks.hasSlot(tick) {
				summary.Violations.addViolation(OffAirPlayed, playTime, label("region "+meeting.scenario.Regions[region].Name), "played rewound media after %v", stop)
			}
		}
	}
}

func (summary *Summary) mergeRewinds(other *Summary) {
	mergeSlotSets(summary.RewoundTicks, other.RewoundTicks)
	for key, otherTimes := range other.Rewound {
		times := extendSlice(summary.Rewound[key], len(otherTimes))
		for index, playTime := range otherTimes {
			times[index] = max(times[index], playTime)
		}
		summary.Rewound[key] = times
	}
}
