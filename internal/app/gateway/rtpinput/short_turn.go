package rtpinput

import (
	"cmp"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// turnStartMargin exceeds the usual error with which an export dates a command.
const turnStartMargin = 100 * time.Millisecond

// recordStillPictureOfShortTurn covers a time on air that ends before the late audio has shown that the still picture was current
// in it. A repetition would then be off air, so the recording gets a copy with a source time in that turn.
func (receiver *Receiver) recordStillPictureOfShortTurn(now clock.Instant, isStill bool) {
	if receiver.audio == nil || receiver.audio.lateSourceTime == 0 {
		receiver.awaitedTurnStart = 0
		return
	}
	if receiver.isAudioBehindOnAirStart(now) {
		receiver.awaitedTurnStart = cmp.Or(receiver.awaitedTurnStart, receiver.pacer.readOnAirStart(now))
	}
	turnStart := receiver.awaitedTurnStart
	sourceTime := turnStart.Add(turnStartMargin)
	if turnStart == 0 || receiver.audio.lateSourceTime < sourceTime || (!isStill && receiver.main.group.hasOnlyKeyFrameBefore(sourceTime)) {
		return
	}
	if receiver.awaitedTurnStart = 0; !isStill || receiver.pacer.readOnAirStart(now) == turnStart {
		return
	}
	for _, output := range [...]*videoOutput{&receiver.main, &receiver.thumbnail} {
		group := &output.group
		if !group.hasOnlyKeyFrameBefore(sourceTime) {
			continue
		}
		if frame := group.copyFrame(0, 0, output.pacer.getPresentTime(now)); frame.SourceTime >= sourceTime {
			frame.SourceTime, frame.LatestSourceTime, frame.IsRecordingOnly = sourceTime, sourceTime, true
			output.publishFrame(now, frame, 0)
		}
	}
}

func (group *pictureGroup) hasOnlyKeyFrameBefore(sourceTime clock.Instant) bool {
	return group.frameCount == 1 && group.publishedCount == 1 && group.frames[0].GetSourceTime() < sourceTime
}
