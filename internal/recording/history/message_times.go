package history

import (
	"cmp"
	"maps"
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

// maxBoundCount is the most speakers' clocks, and the most servers' clocks, in a result of GetClockBounds.
const maxBoundCount = 6

// advanceTo returns the ordering that known implies for the later instant of the second clock.
func (known ordering) advanceTo(instant clock.Instant) ordering {
	elapsed := instant.Sub(known.to)
	return ordering{from: known.from.Add(elapsed - elapsed.Abs()/clock.DriftDivisor), to: instant}
}

// NoteMessage records that a message has arrived which was sent at sendTime on sender, or later. That bounds a clock
// from one side. The notes have it for a server with which no round trip was completed.
func (recorder *Recorder) NoteMessage(now clock.Instant, sender ClockID, sendTime clock.Instant) {
	clocks := &recorder.clocks
	clocks.messageTimes[sender] = ordering{from: sendTime, to: now}
	if _, hasReading := clocks.notedBounds[sender]; sender.Speaker != 0 || hasReading {
		return
	}
	if noted, isNoted := clocks.notedMessages[sender]; !isNoted || sendTime.Sub(noted.advanceTo(now).from) > minBoundGain {
		clocks.notedMessages[sender] = clocks.messageTimes[sender]
		clocks.messages[sender] = entryArrival{clock: sender, issueTime: sendTime, localTime: now}
		clocks.scheduleNote(now, promptFlushDelay)
	}
}

// GetClockBounds returns control.Entry.ClockBounds for an entry that is issued at now and concerns speaker, or any
// speaker if that is 0. It prefers the clocks of the latest calls of NoteMessage, and lists those of speakers first.
func (recorder *Recorder) GetClockBounds(now clock.Instant, speaker media.SpeakerID) []control.ClockBound {
	times := recorder.clocks.messageTimes
	var speakerBounds, serverBounds []control.ClockBound
	for _, id := range slices.SortedFunc(maps.Keys(times), func(left, right ClockID) int {
		return cmp.Or(cmp.Compare(times[right].to, times[left].to), compareClocks(left, right))
	}) {
		bound := control.ClockBound{Speaker: id.Speaker, Epoch: id.Epoch, Time: times[id].advanceTo(now).from}
		if id.Speaker == 0 {
			serverBounds = append(serverBounds, bound)
		} else if speaker == 0 || id.Speaker == speaker {
			speakerBounds = append(speakerBounds, bound)
		}
	}
	return slices.Concat(speakerBounds[:min(len(speakerBounds), maxBoundCount)], serverBounds[:min(len(serverBounds), maxBoundCount)])
}
