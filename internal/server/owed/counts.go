package owed

import (
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

// totalDelay is the age of a second at which GetTotal includes it. By then its media has been published or lost.
const totalDelay = time.Second

// Counts compares what was played on time with what was owed.
type Counts struct {
	AudioOwedChunks, AudioOnTimeChunks uint64
	// The time for which the active speaker's picture was owed, was shown in any quality, and was shown from main video.
	PictureOwedMilliseconds, PictureOnTimeMilliseconds, MainOnTimeMilliseconds uint64
}

// Add adds other to counts.
func (counts *Counts) Add(other Counts) {
	counts.AudioOwedChunks += other.AudioOwedChunks
	counts.AudioOnTimeChunks += other.AudioOnTimeChunks
	counts.PictureOwedMilliseconds += other.PictureOwedMilliseconds
	counts.PictureOnTimeMilliseconds += other.PictureOnTimeMilliseconds
	counts.MainOnTimeMilliseconds += other.MainOnTimeMilliseconds
}

// GetGrowthSince returns the growth since previous. A count below its previous value has not grown.
func (counts *Counts) GetGrowthSince(previous Counts) Counts {
	subtract := func(count, earlier uint64) uint64 { return count - min(count, earlier) }
	return Counts{
		AudioOwedChunks: subtract(counts.AudioOwedChunks, previous.AudioOwedChunks), AudioOnTimeChunks: subtract(counts.AudioOnTimeChunks, previous.AudioOnTimeChunks),
		PictureOwedMilliseconds:   subtract(counts.PictureOwedMilliseconds, previous.PictureOwedMilliseconds),
		PictureOnTimeMilliseconds: subtract(counts.PictureOnTimeMilliseconds, previous.PictureOnTimeMilliseconds),
		MainOnTimeMilliseconds:    subtract(counts.MainOnTimeMilliseconds, previous.MainOnTimeMilliseconds),
	}
}

// Cursor is the position in one attendee's reports. The zero value precedes the first.
type Cursor struct {
	clockID uint16
	// The seconds from firstSecond up to nextSecond have been counted, with the first lossCount losses.
	firstSecond, nextSecond int64
	lossCount               int
	// lacksAudio is true after a second in which the region's servers were down, and lacksPicture from then until a picture is played.
	lacksAudio, lacksPicture bool
	// unowed is the latest run of counted seconds in which no picture was owed.
	unowed secondRange
	// reducedShare is the played share of the thumbnail in the last counted second.
	reducedShare float64
	partial      partialSeconds
	// wholeSecond is the last counted second with a picture that no outage has cut. It has the frame rates of the reduced layers.
	wholeSecond wire.PlayedSecond
}

// partialSeconds sums the uncounted seconds at the ends of an outage in which main video was played. Its frame interval converts
// frameCount to time, and a restarted server knows that only after two consecutive frames.
type partialSeconds struct {
	owedMilliseconds, maxOnTimeMilliseconds uint64
	frameCount                              int
}

// CountReception returns the counts of those seconds of reception that cursor has not passed, and advances it.
func (meter *Meter) CountReception(cursor *Cursor, reception *wire.Reception) (counts Counts) {
	lastSecond := meter.lastEnd.GetSecond()
	if reception.ClockID != meter.clockID || len(reception.Seconds) == 0 || reception.FirstSecond < lastSecond-2*historySeconds {
		return counts
	}
	if cursor.clockID != meter.clockID || reception.FirstSecond > cursor.nextSecond {
		*cursor = Cursor{clockID: meter.clockID, firstSecond: reception.FirstSecond, nextSecond: reception.FirstSecond}
	}
	counts.AudioOwedChunks, counts.PictureOwedMilliseconds = meter.countLateLosses(cursor), meter.countLatePictureLosses(cursor)
	for ; cursor.nextSecond < min(reception.FirstSecond+int64(len(reception.Seconds)), lastSecond+1); cursor.nextSecond++ {
		counts.Add(meter.countReportedSecond(cursor, reception.Seconds[cursor.nextSecond-reception.FirstSecond:]))
	}
	counts.Add(meter.takePartialSeconds(cursor))
	return counts
}

// takePartialSeconds returns the counts of cursor.partial and resets it, unless the frame interval is unknown.
func (meter *Meter) takePartialSeconds(cursor *Cursor) Counts {
	partial, interval := cursor.partial, meter.picture.interval
	if interval <= 0 {
		return Counts{}
	}
	cursor.partial = partialSeconds{}
	shown := min(partial.maxOnTimeMilliseconds, uint64(time.Duration(partial.frameCount)*interval/time.Millisecond))
	return Counts{PictureOwedMilliseconds: partial.owedMilliseconds, PictureOnTimeMilliseconds: shown, MainOnTimeMilliseconds: shown}
}

// isOutage reports whether this server was down in the second with number, and the attendee played nothing in it.
func (meter *Meter) isOutage(number int64, played wire.PlayedSecond) bool {
	return !meter.getSecond(clock.Instant(time.Duration(number)*time.Second)).isObserved &&
		played.AudioCount == 0 && !played.HasPicture()
}

// countReportedSecond counts seconds[0], which is cursor.nextSecond. At both ends of an outage, this server has seen only a part
// of what was published, so the streams' rates give what was owed.
func (meter *Meter) countReportedSecond(cursor *Cursor, seconds []wire.PlayedSecond) Counts {
	played := seconds[0]
	counts, isOutage := meter.countSecond(cursor, played), meter.isOutage(cursor.nextSecond, played)
	precedesOutage := len(seconds) > 1 && meter.isOutage(cursor.nextSecond+1, seconds[1])
	if (precedesOutage || cursor.lacksAudio) && played.AudioCount > 0 {
		counts.AudioOwedChunks = max(counts.AudioOwedChunks, uint64(math.Round(meter.audio.getChunksPerSecond())))
	}
	if (precedesOutage || cursor.lacksPicture) && !played.IsStarting && (meter.sources.HasActiveSpeaker || played.HasPicture()) {
		counts.PictureOwedMilliseconds, cursor.unowed.end = 1000, min(cursor.unowed.end, cursor.nextSecond)
		if played.ReducedCount == 0 && played.MiddleCount == 0 {
			if partial := &cursor.partial; played.MainCount > 0 {
				partial.owedMilliseconds += counts.PictureOwedMilliseconds
				partial.maxOnTimeMilliseconds += counts.MainOnTimeMilliseconds
				partial.frameCount += int(played.MainCount)
				counts.PictureOwedMilliseconds = 0
			}
			counts.PictureOnTimeMilliseconds, counts.MainOnTimeMilliseconds = 0, 0
		} else {
			reducedShare := getShare(played.ReducedCount, int(cursor.wholeSecond.ReducedCount)) + getShare(played.MiddleCount, int(cursor.wholeSecond.MiddleCount))
			counts.PictureOnTimeMilliseconds = min(counts.PictureOnTimeMilliseconds, counts.MainOnTimeMilliseconds+uint64(math.Round(1000*reducedShare)))
		}
	} else if played.HasPicture() {
		cursor.wholeSecond = played
	}
	cursor.lacksAudio = isOutage
	cursor.lacksPicture = isOutage || cursor.lacksPicture && !played.HasPicture()
	return counts
}

// countLateLosses returns the chunks of the counted seconds whose loss became known since the last call.
func (meter *Meter) countLateLosses(cursor *Cursor) (chunkCount uint64) {
	losses := meter.audio.losses
	if cursor.nextSecond > cursor.firstSecond {
		for _, late := range losses[len(losses)-min(max(meter.audio.lossCount-cursor.lossCount, 0), len(losses)):] {
			if late.second >= cursor.firstSecond && late.second < cursor.nextSecond {
				chunkCount += uint64(late.count)
			}
		}
	}
	cursor.lossCount = meter.audio.lossCount
	return chunkCount
}

// countLatePictureLosses returns the time of the seconds that were counted without a picture, and whose picture has proved lost since.
func (meter *Meter) countLatePictureLosses(cursor *Cursor) (milliseconds uint64) {
	unowed := &cursor.unowed
	for _, lost := range meter.picture.losses {
		if first, end := max(lost.first, unowed.first), min(lost.end, unowed.end); first < end {
			milliseconds, unowed.first = milliseconds+1000*uint64(end-first), end
		}
	}
	return milliseconds
}

// getShare returns the share of publishedCount frames that playedCount covers. An attendee may have played frames of
// another server that this one lacks.
func getShare(playedCount uint16, publishedCount int) float64 {
	return min(float64(playedCount)/float64(max(publishedCount, 1)), 1)
}

func (meter *Meter) countSecond(cursor *Cursor, played wire.PlayedSecond) (counts Counts) {
	number := cursor.nextSecond
	entry := *meter.getSecond(clock.Instant(time.Duration(number) * time.Second))
	if meter.isOutage(number, played) {
		entry.cutOff, entry.voiced = ^slotSet(0), 0
	}
	missing := entry.cutOff &^ entry.voiced
	owedCount := entry.audioCount + int(math.Round(missing.getShare()*meter.audio.getChunksPerSecond()))
	// The bound keeps a false report from outweighing the others.
	counts.AudioOnTimeChunks = uint64(min(int(played.AudioCount), max(owedCount, int(math.Ceil(meter.audio.getChunksPerSecond())))))
	counts.AudioOwedChunks = max(uint64(owedCount), counts.AudioOnTimeChunks)

	if entry.mainCount > 0 && meter.control != nil && meter.control.PinnedSpeaker == meter.picture.stream.Speaker {
		missing = 0 // The pinned speaker is the right picture, whoever talks.
	}
	if int(played.MainCount) <= entry.mainCount { // Otherwise another server had the frames.
		entry.stalled |= entry.lost
	}
	hasPicture := entry.mainCount > 0 || entry.stalled|missing != 0 || played.HasPicture()
	if played.IsStarting {
		return counts
	}
	if !hasPicture {
		if cursor.unowed.end != number {
			cursor.unowed.first = number
		}
		cursor.unowed.end = number + 1
		return counts
	}
	if !entry.keepsThumbnail || entry.reducedCount > 0 || played.HasPicture() {
		cursor.reducedShare = getShare(played.ReducedCount, entry.reducedCount)
	}
	mainShare := getShare(played.MainCount, entry.mainCount) * (1 - (entry.stalled | missing).getShare())
	reducedShare := cursor.reducedShare + getShare(played.MiddleCount, entry.middleCount)
	pictureShare := min(mainShare+reducedShare*(1-missing.getShare()), 1-missing.getShare())
	counts.PictureOwedMilliseconds = 1000
	counts.PictureOnTimeMilliseconds, counts.MainOnTimeMilliseconds = uint64(math.Round(1000*pictureShare)), uint64(math.Round(1000*mainShare))
	return counts
}

func (meter *Meter) advanceTotal() {
	cursor, end := &meter.totalCursor, meter.lastEnd.Add(-totalDelay).GetSecond()
	meter.total.AudioOwedChunks += meter.countLateLosses(cursor)
	meter.total.PictureOwedMilliseconds += meter.countLatePictureLosses(cursor)
	for cursor.nextSecond = max(cursor.nextSecond, end-historySeconds); cursor.nextSecond < end; cursor.nextSecond++ {
		meter.total.Add(meter.countSecond(cursor, wire.PlayedSecond{}))
	}
}

// GetTotal returns the counts since the start of one attendee who has played nothing.
func (meter *Meter) GetTotal() Counts { return meter.total }
