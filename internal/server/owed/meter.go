package owed

import (
	"math/bits"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// historySeconds exceeds wire.MaxReceptionSeconds.
	historySeconds = 128
	// A second has slotCount slots, each with one bit in a slotSet.
	slotCount    = 16
	slotDuration = time.Second / slotCount
	// cutOffDelay is the time from the last media of a region until Sources.IsCutOff is true.
	cutOffDelay = 1200 * time.Millisecond
)

// Sources is what only the ingest machine knows about the speakers.
type Sources struct {
	// IsCutOff is true while an unmuted speaker on stage is in a region that this server cannot reach.
	IsCutOff bool
	// HasActiveSpeaker is true while a present speaker is selected for the main picture.
	HasActiveSpeaker bool
	// IsDelayed is true while no speaker is selected, and the media of one who is on stage arrives too late to play.
	IsDelayed bool
}

type slotSet uint16

func (slots slotSet) getShare() float64 { return float64(bits.OnesCount16(uint16(slots))) / slotCount }

// second is what was owed in one second of capture time.
type second struct {
	number int64
	// audioCount is the published and the lost chunks. The other two count the published frames of the picture.
	audioCount, mainCount, middleCount, reducedCount int
	// voiced holds the slots with a published voice, stalled those without main video, and cutOff those with Sources.IsCutOff.
	voiced, stalled, cutOff slotSet
	// lost holds the slots whose main video never reached this server.
	lost slotSet
	// keepsThumbnail is true if the thumbnail needs no frame in this second: it has only key frames, or the picture is still.
	keepsThumbnail bool
	// isObserved is false if this server was not running from the start of the second.
	isObserved bool
}

// Meter follows one server's published media. The zero value is ready for use. Its times are region times.
type Meter struct {
	clockID uint16
	// lastEnd is the End of the last manifest.
	lastEnd clock.Instant
	// firstWholeSecond is the first second whose first slot this server saw.
	firstWholeSecond int64
	sources          Sources
	control          *control.Snapshot
	history          [historySeconds]second
	audio            audioState
	picture          pictureState
	// total is what one attendee was owed since the start, up to the second totalCursor.nextSecond.
	total       Counts
	totalCursor Cursor
}

// getSecond returns the entry of the second that contains instant. For one outside the history it returns an unshared entry.
func (meter *Meter) getSecond(instant clock.Instant) *second {
	number := instant.GetSecond()
	if age := meter.lastEnd.GetSecond() - number; age < -1 || age > wire.MaxReceptionSeconds {
		return &second{number: number}
	}
	entry := &meter.history[number&(historySeconds-1)]
	if entry.number != number {
		*entry = second{number: number}
	}
	return entry
}

func getSlot(instant clock.Instant) slotSet {
	return 1 << ((time.Duration(instant) - time.Duration(instant.GetSecond())*time.Second) / slotDuration)
}

// visitSlots calls visit for each slot of the history from that of start to that of end.
func (meter *Meter) visitSlots(start, end clock.Instant, visit func(entry *second, slot slotSet)) {
	start = max(start, end.Add(-wire.MaxReceptionSeconds*time.Second))
	for instant := start; instant < end; instant = instant.Add(slotDuration) {
		visit(meter.getSecond(instant), getSlot(instant))
	}
	visit(meter.getSecond(end), getSlot(end))
}

// SetSources takes the ingest machine's view of the speakers.
func (meter *Meter) SetSources(sources Sources) {
	if sources.IsCutOff && !meter.sources.IsCutOff {
		meter.markCutOff(meter.lastEnd.Add(-cutOffDelay), meter.lastEnd)
	}
	meter.sources = sources
}

func (meter *Meter) markCutOff(start, end clock.Instant) {
	if meter.control != nil && meter.control.Phase == control.Live {
		meter.visitSlots(start, end, func(entry *second, slot slotSet) { entry.cutOff |= slot })
		meter.audio.cutOffTime = end
	}
}

// AddBatch counts batch, which was published under snapshot.
func (meter *Meter) AddBatch(batch *manifest.Batch, snapshot *control.Snapshot) {
	signed := &batch.Manifest
	if signed.ClockID != meter.clockID {
		*meter = Meter{clockID: signed.ClockID, sources: meter.sources, total: meter.total}
		meter.firstWholeSecond = signed.Start.Add(time.Second - slotDuration).GetSecond()
		meter.totalCursor = Cursor{clockID: signed.ClockID, firstSecond: signed.End.GetSecond(), nextSecond: signed.End.GetSecond()}
	}
	if snapshot != meter.control {
		meter.audio.applyControl(meter.control, snapshot)
		meter.picture.isOnAir = meter.picture.isOnAir && isOnAir(snapshot, meter.picture.stream.Speaker)
		meter.control = snapshot
	}
	meter.lastEnd = signed.End
	meter.getSecond(signed.End).isObserved = signed.End.GetSecond() >= meter.firstWholeSecond
	if meter.sources.IsCutOff {
		meter.markCutOff(signed.Start, signed.End)
	}
	bodies := batch.Bodies
	for index := range signed.Runs {
		run := &signed.Runs[index]
		if run.Stream.Kind == media.Audio {
			meter.addAudio(run)
			continue
		}
		header, _, err := media.ParseBody(bodies[0])
		if err == nil && header.Index == 0 && run.Channels&media.PictureChannels != 0 {
			meter.addPicture(run, header)
		}
		bodies = bodies[run.GetChunkCount():]
	}
	meter.checkMainTimeout()
	meter.settleGaps()
	meter.advanceTotal()
}
