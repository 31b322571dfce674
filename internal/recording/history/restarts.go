package history

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/epochlog"
)

// maxSpeakerLinkCount bounds the links that one process notes for one speaker ID.
const maxSpeakerLinkCount = 4096

// epochLink relates two starts of the program of speaker.
type epochLink struct {
	speaker media.SpeakerID
	epochlog.Link
}

func (link epochLink) getEarlierSource() Source { return Source{link.speaker, link.Earlier} }

func (link epochLink) getLaterSource() Source { return Source{link.speaker, link.Later} }

func (link epochLink) encodeItem() []byte {
	return epochlog.AppendLink(binary.BigEndian.AppendUint16([]byte{epochLinkItem}, uint16(link.speaker)), link.Link)
}

// SetBootID adds node.Environment.BootID to every clock note.
func (recorder *Recorder) SetBootID(bootID uint64) { recorder.clocks.bootID = bootID }

// NoteEpochLink adds link to the next note, and returns false if it was noted before or speaker has too many.
func (recorder *Recorder) NoteEpochLink(now clock.Instant, speaker media.SpeakerID, link epochlog.Link) bool {
	clocks := &recorder.clocks
	if noted := clocks.notedLinks[speaker]; len(noted) >= maxSpeakerLinkCount || slices.Contains(noted, link) {
		return false
	}
	clocks.notedLinks[speaker] = append(clocks.notedLinks[speaker], link)
	clocks.links, clocks.isActive = append(clocks.links, epochLink{speaker, link}), true
	clocks.scheduleNote(now, promptFlushDelay)
	return true
}

// listEpochLinks returns the distinct links of observers, the exact ones first.
func listEpochLinks(observers []*observer) []epochLink {
	var exact, estimated []epochLink
	isListed := map[epochLink]bool{}
	for _, author := range observers {
		for _, link := range author.links {
			switch {
			case isListed[link]:
			case link.IsExact:
				exact = append(exact, link)
			default:
				estimated = append(estimated, link)
			}
			isListed[link] = true
		}
	}
	return append(exact, estimated...)
}

// addExactGap states that second showed startTime exactly gap after first showed endTime.
func (orderings clockOrderings) addExactGap(first ClockID, endTime clock.Instant, gap time.Duration, second ClockID, startTime clock.Instant) {
	for _, times := range [...][2]clock.Instant{{endTime, startTime.Add(-gap)}, {endTime.Add(gap), startTime}} {
		orderings.addOrdering(first, times[0], second, times[1])
		orderings.addOrdering(second, times[1], first, times[0])
	}
}

// addEpochLinks adds the orderings of the links, and precedes all others. An exact gap bounds only sources without a reading,
// so a computer whose clock is inexact during sleep cannot contradict a measurement. The order of two starts holds for all.
func (orderings clockOrderings) addEpochLinks(observers []*observer) {
	for _, link := range listEpochLinks(observers) {
		earlier, later := ClockID(link.getEarlierSource()), ClockID(link.getLaterSource())
		if link.IsExact {
			orderings.addExactGap(earlier, link.EndTime, link.Gap, later, link.StartTime)
		}
	}
	hasReading := map[ClockID]bool{}
	for _, author := range observers {
		for _, reading := range author.readings {
			hasReading[reading.Clock] = true
		}
	}
	hasMeasuredTarget := func(pair [2]ClockID, _ []ordering) bool { return hasReading[pair[1]] }
	maps.DeleteFunc(orderings.forward, hasMeasuredTarget)
	maps.DeleteFunc(orderings.backward, hasMeasuredTarget)
	for _, link := range listEpochLinks(observers) {
		orderings.addOrdering(ClockID(link.getEarlierSource()), link.EndTime, ClockID(link.getLaterSource()), link.StartTime)
	}
}

// addServerBoots equates the clocks of consecutive starts of one server within one boot of its computer.
func (orderings clockOrderings) addServerBoots(observers []*observer) {
	type boot struct {
		server deployment.ServerID
		id     uint64
	}
	latestStarts := map[boot]*observer{}
	for _, author := range slices.SortedStableFunc(slices.Values(observers), func(left, right *observer) int { return cmp.Compare(left.startTime, right.startTime) }) {
		if earlier := latestStarts[boot{author.server, author.bootID}]; earlier != nil && author.bootID != 0 {
			gap, elapsed := author.startTime.Sub(earlier.lastNoteTime), author.lastNoteTime.Sub(earlier.lastNoteTime)
			if gap >= 0 && epochlog.IsClockContinuous(elapsed, elapsed+author.wallOffset-earlier.wallOffset) {
				orderings.addExactGap(earlier.clock, earlier.lastNoteTime, gap, author.clock, author.startTime)
			}
		}
		latestStarts[boot{author.server, author.bootID}] = author
	}
}

// addLinkedSources gives an anchor to each source without one that a chain of links connects to a source with one.
// It prefers the earlier elements of links.
func (common commonClock) addLinkedSources(links []epochLink) {
	for {
		index := slices.IndexFunc(links, func(link epochLink) bool {
			return (common[link.getEarlierSource()] == nil) != (common[link.getLaterSource()] == nil)
		})
		if index < 0 {
			return
		}
		link := links[index]
		known, added := anchor{source: link.getEarlierSource(), timestamp: toTimestamp(link.EndTime)}, anchor{source: link.getLaterSource(), timestamp: toTimestamp(link.StartTime)}
		if common[known.source] == nil {
			known, added, link.Gap = added, known, -link.Gap
		}
		known.time, _ = common.translateTimestamp(known.source, known.timestamp)
		added.time = known.time + link.Gap
		common[added.source] = []anchor{common.clampAnchor(added, links)}
	}
}

// clampAnchor moves added, which a wrong calendar can have dated, between the starts that precede and follow its source.
func (common commonClock) clampAnchor(added anchor, links []epochLink) anchor {
	anchorTime := clock.Instant(time.Duration(added.timestamp) * media.TimestampUnit)
	for _, link := range links {
		earlier, later := link.getEarlierSource(), link.getLaterSource()
		if later == added.source && common[earlier] != nil {
			endTime, _ := common.translateTimestamp(earlier, toTimestamp(link.EndTime))
			added.time = max(added.time, endTime+anchorTime.Sub(link.StartTime))
		} else if earlier == added.source && common[later] != nil {
			startTime, _ := common.translateTimestamp(later, toTimestamp(link.StartTime))
			added.time = min(added.time, startTime+anchorTime.Sub(link.EndTime))
		}
	}
	return added
}
