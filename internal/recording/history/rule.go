package history

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// ControlLog is the union of the servers' control logs that could be read.
type ControlLog struct {
	Entries    []control.Entry
	StartsLive bool
	// HasStartedLive is that of control.File. Without StartsLive, only a source's marks tell which value applied to it; see NoteMarks.
	HasStartedLive bool
	// IsRead tells, by region and server index, whose whole log Entries includes.
	IsRead [][]bool
	// RecordedEnds has the RecordEnd entries of Meeting in the installation's log.
	Meeting      string
	RecordedEnds []control.Entry
}

// GetMissingRegions returns the regions that can have acknowledged a command which Entries lacks. Two servers of a
// region store a command before it is acknowledged, so the log of one may be missing.
func (log ControlLog) GetMissingRegions() (regions []int) {
	for region, servers := range log.IsRead {
		unread := slices.DeleteFunc(slices.Clone(servers), func(isRead bool) bool { return isRead })
		if len(unread) > getSpareCount(len(servers)) {
			regions = append(regions, region)
		}
	}
	return regions
}

func getSpareCount(serverCount int) int { return min(serverCount-1, 1) }

func (log ControlLog) isServerRead(server deployment.ServerID) bool {
	return int(server.Region) < len(log.IsRead) && int(server.Index) < len(log.IsRead[server.Region]) && log.IsRead[server.Region][server.Index]
}

// maxErrorBound is the distance from the middle of a command's bounds to their ends that a connected speaker stays within.
const maxErrorBound = media.MaxErrorBound

// Verdict is what the control log says about a frame.
type Verdict uint8

const (
	// OnAir holds wherever the commands lie within their error bounds.
	OnAir Verdict = iota
	// Uncertain depends on where a command lies within its error bound, or on a missing log.
	Uncertain
	// OffAir holds wherever the commands lie.
	OffAir
)

// Rule places each command on each speaker's own timestamps, and applies the control log there.
type Rule struct {
	collector *Collector
	input     ControlLog
	log       *control.Log
	entries   []control.Entry
	final     *control.Snapshot
	graph     clockGraph
	// followsEnd has the entries whose issuer knew of the meeting's end. They change nothing on air, so they need no date.
	followsEnd map[control.EntryID]bool
	// placements caches the position of each entry on every clock.
	placements map[control.EntryID]event
	// matches has, for each server, the times up to which its commands are in the log.
	matches map[deployment.ServerID][]event
	// measured has the sources whose clock some server has noted, or that are linked to a later one.
	measured map[Source]bool
	// contactTimestamps has each source's first reading, and onAirTimestamps when its program first knew that it was on air.
	contactTimestamps, onAirTimestamps map[Source]uint32
	// recordedEnd is nil until placeRecordedEnd needs it.
	recordedEnd *recordedEnd
}

// NewRule returns the rule of the collected notes and of log.
func (collector *Collector) NewRule(log ControlLog) *Rule {
	observers := collector.getObservers(0)
	rule := &Rule{
		collector: collector, input: log, log: control.NewLog(log.Entries...), graph: newClockGraph(observers, collector.observers, log.Entries),
		placements: map[control.EntryID]event{}, matches: map[deployment.ServerID][]event{}, measured: map[Source]bool{},
		contactTimestamps: map[Source]uint32{}, onAirTimestamps: map[Source]uint32{},
	}
	rule.input.StartsLive = rule.log.ResolveStartLive(log.StartsLive)
	rule.input.HasStartedLive = log.HasStartedLive || log.StartsLive || rule.log.HasStartedLive()
	rule.entries, rule.final = rule.log.GetEntries(), rule.log.GetSnapshot("", log.StartsLive, nil)
	rule.followsEnd = findEntriesAfterEnd(rule.entries)
	latestMatches := map[ClockID]logMatch{}
	for _, author := range observers {
		for _, reading := range author.readings {
			rule.measured[Source(reading.Clock)] = true
			keepEarliest(rule.contactTimestamps, Source(reading.Clock), toTimestamp(reading.RemoteTime))
		}
		for id, match := range author.matches {
			if log.isServerRead(author.server) && !log.isServerRead(match.server) && match.time > latestMatches[id].time {
				latestMatches[id] = match
			}
		}
	}
	for _, link := range listEpochLinks(observers) {
		rule.measured[link.getEarlierSource()] = true
	}
	for _, match := range latestMatches {
		rule.matches[match.server] = append(rule.matches[match.server], rule.graph.placeEvent(match.clock, match.time))
	}
	return rule
}

// findEntriesAfterEnd returns the descendants of the EndMeeting entries among entries, which are in causal order.
func findEntriesAfterEnd(entries []control.Entry) map[control.EntryID]bool {
	isEnd, followsEnd := map[control.EntryID]bool{}, map[control.EntryID]bool{}
	for _, entry := range entries {
		isEnd[entry.ID] = entry.Kind == control.EndMeeting
		hasEndedParent := slices.ContainsFunc(entry.GetParentIDs(), func(id control.EntryID) bool { return isEnd[id] || followsEnd[id] })
		followsEnd[entry.ID] = hasEndedParent && !isEnd[entry.ID] // A later end can stand for an earlier recorded one.
	}
	return followsEnd
}

func keepEarliest(timestamps map[Source]uint32, source Source, timestamp uint32) {
	if kept, isPresent := timestamps[source]; !isPresent || timestamp < kept {
		timestamps[source] = timestamp
	}
}

// NoteMarks takes the timestamps and marks of one stream of source, in order, and precedes ApplyToSource. A program that has
// heard from a server leaves a frame unmarked only after the meeting's start and a move on stage, which dates those commands.
func (rule *Rule) NoteMarks(source Source, marks iter.Seq2[uint32, media.Mark]) {
	contactTimestamp, hasContact := rule.contactTimestamps[source]
	wasMarked := false
	for timestamp, mark := range marks {
		if mark != media.OnAir {
			wasMarked = true
		} else if wasMarked || (hasContact && timestamp > contactTimestamp) {
			keepEarliest(rule.onAirTimestamps, source, timestamp)
			return
		}
	}
}

// HasStartedLive reports whether a server has run the meeting with start_live.
func (rule *Rule) HasStartedLive() bool { return rule.input.HasStartedLive }

// GetPerson returns the person who published source.
func (rule *Rule) GetPerson(source Source) control.SpeakerState {
	return rule.final.GetSpeakerAt(source.Speaker, source.Epoch)
}

// SourceRule is the result of a Rule for one source.
type SourceRule struct {
	source Source
	// offAir and notOnAir hold timestamps, and the second includes the first. observed overrides both.
	offAir, notOnAir, observed ranges.Set
	// wideBounds has the timestamps within the bounds of the commands that exceed maxErrorBound.
	wideBounds ranges.Set
	// earlierOnAirTime is the latest time before the timestamp 0 at which a command can have put the source on air, or farPast.
	earlierOnAirTime clock.Instant
	// IsMeasured is false if no server has noted the source's clock, so that any command can have touched any frame.
	IsMeasured bool
	// HasPossibleRemoval is true if a removal of version 1 during a partition can have named the source's speaker.
	HasPossibleRemoval bool
	// LogEnd is the timestamp from which a missing log can hold a command, or math.MaxUint32.
	LogEnd uint32
}

// JudgeFrame returns the verdict on a frame of kind that lasts from timestamp for duration.
func (applied *SourceRule) JudgeFrame(kind media.Kind, timestamp uint32, duration time.Duration) Verdict {
	stream := applied.source.getStream(kind)
	switch {
	case applied.observed.HasCounter(stream, timestamp):
		return OnAir
	case applied.offAir.HasCounter(stream, timestamp):
		return OffAir
	}
	end := toTimestamp(clock.Instant(time.Duration(timestamp)*media.TimestampUnit + duration + media.TimestampUnit))
	for range applied.notOnAir.IterateOverlaps(ranges.Range{Stream: stream, First: timestamp, End: end}) {
		return Uncertain
	}
	return OnAir
}

// JudgeContent returns the verdict on a frame of kind at timestamp that holds content from sourceTimestamp on.
func (applied *SourceRule) JudgeContent(kind media.Kind, sourceTimestamp, timestamp uint32) Verdict {
	content := ranges.Range{Stream: applied.source.getStream(kind), First: sourceTimestamp, End: timestamp}
	if sourceTimestamp == timestamp {
		return OnAir
	}
	for range applied.offAir.IterateOverlaps(content) {
		return OffAir
	}
	for range applied.notOnAir.IterateOverlaps(content) {
		return Uncertain
	}
	return OnAir
}

func (applied *SourceRule) noteEarlierCommand(entry *control.Entry, bounds interval) {
	if entry.Kind.IsOnAir() && bounds.earliest < 0 {
		applied.earlierOnAirTime = max(applied.earlierOnAirTime, min(bounds.latest, 0))
	}
}

// JudgeTimeBeforeOrigin returns the verdict on content from duration before the timestamp 0, if that timestamp is on air.
func (applied *SourceRule) JudgeTimeBeforeOrigin(duration time.Duration) Verdict {
	if clock.Instant(-duration) < applied.earlierOnAirTime {
		return Uncertain
	}
	return OnAir
}

// SelectOnAirTimestamps returns those of timestamps that are on air wherever the commands lie.
func (applied *SourceRule) SelectOnAirTimestamps(timestamps ranges.Set) ranges.Set {
	return timestamps.GetDifference(applied.notOnAir)
}

// GetUncertainDuration returns the longest period of Uncertain verdicts that overlaps the timestamps from first up to end.
// It can extend beyond the source's frames.
func (applied *SourceRule) GetUncertainDuration(first, end uint32) (longest time.Duration) {
	for _, part := range applied.notOnAir.GetDifference(applied.offAir) {
		if part.First < end && first < part.End {
			longest = max(longest, time.Duration(part.End-part.First)*media.TimestampUnit)
		}
	}
	return longest
}

// HasWideBound reports whether a command that cannot be dated to within 250 ms can lie among the timestamps from first up to end.
func (applied *SourceRule) HasWideBound(first, end uint32) bool {
	return len(applied.wideBounds.GetIntersection(ranges.Set{{First: first, End: end}})) > 0
}

// toTimestamp converts a reading of a speaker's clock, and limits it to the range of timestamps.
func toTimestamp(instant clock.Instant) uint32 {
	return uint32(min(max(toDuration(instant)/media.TimestampUnit, 0), math.MaxUint32))
}

// placedCommand is a command that takes effect at some timestamp from first to last.
type placedCommand struct {
	id          control.EntryID
	isOnAir     bool
	first, last uint32
}

// ApplyToSource returns the rule for the frames of source.
func (rule *Rule) ApplyToSource(source Source) *SourceRule {
	applied := &SourceRule{source: source, earlierOnAirTime: farPast, IsMeasured: rule.measured[source], LogEnd: rule.findLogEnd(source)}
	startsLive, placeEntry := rule.input.StartsLive, func(entry *control.Entry) interval { return rule.placeEntry(entry, source) }
	old := rule.collector.findVersion1Source(source)
	if old != nil {
		applied.IsMeasured, placeEntry = true, old.placeEntry
		// A programme of version 1 without its GoLive entry started live, whatever the servers did after the upgrade.
		startsLive = !slices.ContainsFunc(rule.entries, func(entry control.Entry) bool {
			return entry.Kind == control.GoLive && (entry.IsVersion1 || !rule.collector.HasVersion1Programme())
		})
	}
	var commands []placedCommand
	person := rule.GetPerson(source)
	startsLive = startsLive || old == nil && rule.log.HasJoinedLive(person.Subject)
	firstReturn := interval{farFuture, farFuture}
	for index := range rule.entries {
		if entry := &rule.entries[index]; entry.ConcernsSpeaker(person) && !rule.followsEnd[entry.ID] || entry.Kind == control.ReturnToWaiting && old == nil {
			bounds := placeEntry(entry)
			if entry.Kind == control.ReturnToWaiting {
				firstReturn = interval{min(firstReturn.earliest, bounds.earliest), min(firstReturn.latest, bounds.latest)}
			}
			applied.noteEarlierCommand(entry, bounds)
			commands = append(commands, placedCommand{
				id: entry.ID, isOnAir: entry.Kind.IsOnAir(), first: toTimestamp(bounds.earliest), last: toTimestamp(bounds.latest),
			})
		}
	}
	applied.offAir = rule.findOffAir(source, startsLive || old == nil && rule.input.HasStartedLive, commands, false)
	applied.notOnAir = rule.findOffAir(source, startsLive, commands, true)
	if onAirTimestamp, isKnown := rule.onAirTimestamps[source]; isKnown {
		later := source.getTimestampsFrom(onAirTimestamp)
		applied.notOnAir = applied.notOnAir.GetDifference(later.GetDifference(rule.findOffAir(source, true, commands, true)))
	}
	if firstReturn.earliest != farFuture {
		applied.offAir.AddSet(source.getTimestampsFrom(toTimestamp(firstReturn.latest)).GetIntersection(rule.findOffAir(source, false, commands, false)))
		applied.notOnAir.AddSet(source.getTimestampsFrom(toTimestamp(firstReturn.earliest)).GetIntersection(rule.findOffAir(source, false, commands, true)))
	}
	for _, command := range commands {
		if time.Duration(command.last-command.first)*media.TimestampUnit > 2*maxErrorBound {
			applied.wideBounds.AddRange(ranges.Range{First: command.first, End: command.last})
		}
	}
	if old != nil {
		old.addObservations(applied)
		if person.Subject == "" {
			rule.withholdPossibleRemovals(old, applied)
		}
	}
	for kind := range media.Kind(media.RecordedKindCount) {
		stream := source.getStream(kind)
		applied.notOnAir.AddRange(ranges.Range{Stream: stream, First: applied.LogEnd, End: math.MaxUint32})
	}
	if !applied.IsMeasured && rule.canHaveOtherHolder(source, person) && !slices.Contains(rule.collector.GetLiveSources(), source) {
		applied.offAir, applied.notOnAir = nil, source.getTimestampsFrom(0)
	}
	for _, marked := range rule.collector.marked {
		applied.addMarkedFrames(marked, commands)
	}
	applied.notOnAir.AddSet(applied.offAir)
	return applied
}

// canHaveOtherHolder reports whether no entry names the epoch of source, and the log has another holder of its ID than person
// or restricts somebody who had no ID yet.
func (rule *Rule) canHaveOtherHolder(source Source, person control.SpeakerState) bool {
	isNamed := slices.ContainsFunc(rule.entries, func(entry control.Entry) bool { return entry.Speaker == source.Speaker && entry.Epoch == source.Epoch })
	return !isNamed && slices.ContainsFunc(rule.entries, func(entry control.Entry) bool {
		isRestriction := entry.Kind == control.MoveBackstage || entry.Kind == control.MuteSpeaker
		return entry.Subject != "" && entry.Subject != person.Subject && (entry.Speaker == person.ID || entry.Speaker == 0 && isRestriction)
	})
}

// getTimestampsFrom returns the timestamps of every stream of source from first on.
func (source Source) getTimestampsFrom(first uint32) (timestamps ranges.Set) {
	for kind := range media.Kind(media.RecordedKindCount) {
		timestamps.AddRange(ranges.Range{Stream: source.getStream(kind), First: first, End: math.MaxUint32})
	}
	return timestamps
}

// placeEntry returns the bounds of entry on the clock of source.
func (rule *Rule) placeEntry(entry *control.Entry, source Source) interval {
	switch {
	case !rule.measured[source]:
		return unknownInterval
	case entry.IsVersion1:
		return interval{farPast, farPast} // Servers that measure clocks write no such entry, and talk to none that does.
	}
	placed, isCached := rule.placements[entry.ID]
	if !isCached {
		placed = rule.graph.placeEvent(GetServerClock(entry.Stamp.Incarnation), entry.Stamp.Time)
		rule.placements[entry.ID] = placed
	}
	if entry.Kind == control.EndMeeting && entry.Actor == control.GetStartActor(rule.input.Meeting) {
		return rule.placeRecordedEnd(source, placed.getInterval(ClockID(source)))
	}
	return placed.getInterval(ClockID(source))
}

// findOffAir returns the timestamps of source that are off air if each command lies at one end of its bounds: with
// isWorstCase, the end that leaves the least on air, and otherwise the other one.
func (rule *Rule) findOffAir(source Source, startsLive bool, commands []placedCommand, isWorstCase bool) (offAir ranges.Set) {
	timestamps := make(map[control.EntryID]uint32, len(commands))
	for _, command := range commands {
		timestamps[command.id] = command.first
		if command.isOnAir == isWorstCase {
			timestamps[command.id] = command.last
		}
	}
	steps := append(slices.Collect(maps.Values(timestamps)), 0, math.MaxUint32)
	slices.Sort(steps)
	steps = slices.Compact(steps)
	for index, step := range steps[:len(steps)-1] {
		snapshot := rule.log.GetSnapshot("", startsLive, func(entry *control.Entry) bool {
			timestamp, isPlaced := timestamps[entry.ID]
			return entry.Kind == control.NameSpeaker || (isPlaced && timestamp <= step)
		})
		state := livechunk.NewStageState(snapshot, snapshot.GetSpeakerAt(source.Speaker, source.Epoch))
		for kind := range media.Kind(media.RecordedKindCount) {
			if state.GetMark(kind) != media.OnAir {
				offAir.AddRange(ranges.Range{Stream: source.getStream(kind), First: step, End: steps[index+1]})
			}
		}
	}
	return offAir
}

// findLogEnd returns the timestamp of source up to which the log has the acknowledged commands of every region.
func (rule *Rule) findLogEnd(source Source) uint32 {
	logEnd := uint32(math.MaxUint32)
	for _, region := range rule.input.GetMissingRegions() {
		serverEnds := make([]uint32, len(rule.input.IsRead[region]))
		for index, isRead := range rule.input.IsRead[region] {
			if isRead {
				serverEnds[index] = math.MaxUint32
			}
			for _, match := range rule.matches[deployment.ServerID{Region: uint8(region), Index: uint8(index)}] {
				serverEnds[index] = max(serverEnds[index], toTimestamp(match.getInterval(ClockID(source)).earliest))
			}
		}
		slices.Sort(serverEnds)
		logEnd = min(logEnd, serverEnds[getSpareCount(len(serverEnds))])
	}
	return logEnd
}
