// Package rewindstore keeps what a server has aired while the meeting is live, for attendees who rewind.
//
// Every slot of rewindwire.SlotDuration becomes one file, without any hashing. Only when a cell asks for a segment does the store read
// it, remove what the control log withholds now, and sign the rest. The files are derived data: a server that lacks one asks its
// siblings, and all are removed when the meeting is no longer live.
//
// The owner calls AddChunk for each chunk that it airs and HandleTick about every 10 ms, and
// passes the siblings' messages to HandleMessage. Cells use the Catalog.
package rewindstore

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

// DirectoryName is the directory of the store's files in a server's data directory.
const DirectoryName = "rewind"

const (
	noSlot = rewindwire.Slot(math.MaxInt32)
	// announcementInterval is the time between two announcements to the siblings. A server chooses an origin if it has heard of none for
	// announcementTimeout.
	announcementInterval, announcementTimeout = 500 * time.Millisecond, 1200 * time.Millisecond
	// maxLoadCount bounds the segments that are being read or fetched. One starts in each tick, which bounds the time spent on digests.
	maxLoadCount = 8
	// A segment that no server has is looked for again after missingTimeout, or after announcementTimeout if one has not answered.
	missingTimeout = 10 * time.Second
)

// Host is the store's view of its server.
type Host interface {
	// ListSiblings returns the indexes of the reachable siblings.
	ListSiblings(now clock.Instant) []uint8
	// SendToSibling sends message, which fits a datagram, without retransmission.
	SendToSibling(index uint8, message []byte)
	// DateCommand translates stamp to the local clock. isDated is false if that clock has ended or has not been measured.
	DateCommand(now clock.Instant, stamp control.IssueStamp) (localTime clock.Instant, errorBound time.Duration, isDated bool)
}

// Config is the input of New.
type Config struct {
	Meeting    string
	SigningKey ed25519.PrivateKey
	// Disk has a directory that nothing else uses.
	Disk node.Disk
	Host Host
}

// Conditions is the state of the server at a tick.
type Conditions struct {
	// Snapshot is nil, and Region has no ID, until the server is ready.
	Snapshot *control.Snapshot
	Region   clock.Region
	// HasCommands is false while the server may lack commands that its region has.
	HasCommands bool
	// CompleteSince is the local time since which the server has received all media that its siblings have.
	CompleteSince clock.Instant
}

// Store is one server's segments of one meeting.
type Store struct {
	env       node.Environment
	config    Config
	catalog   Catalog
	files     segmentFiles
	exchange  siblingExchange
	assembler frameAssembler
	rule      onAirRule
	state     rewindwire.Range
	region    clock.Region
	// timeline has the clockID of region once the origin is known. Until originDeadline it is expected from a sibling.
	timeline       timeline
	originDeadline clock.Instant
	// nextRegionSlot is the first slot of the region clock that is not sealed.
	nextRegionSlot   rewindwire.Slot
	nextAnnouncement clock.Instant
	// siblingFirstSlots has what each sibling last announced.
	siblingFirstSlots [deployment.MaxServersPerRegion]rewindwire.Slot
	// loading has the slots that are being read or fetched.
	loading []rewindwire.Slot
	isLive  bool
}

// New returns a store that finds its files, and removes those of other meetings.
func New(env node.Environment, config Config) *Store {
	store := &Store{env: env, config: config, catalog: Catalog{segments: map[rewindwire.Slot]*segment{}}}
	digest := sha256.Sum256([]byte(config.Meeting))
	store.files = segmentFiles{disk: config.Disk, logger: env.Logger, prefix: fmt.Sprintf("%x-", digest[:8])}
	store.exchange = siblingExchange{host: config.Host, files: &store.files, finish: store.finishDownload}
	for index := range store.siblingFirstSlots {
		store.siblingFirstSlots[index] = noSlot
	}
	store.rule.dates.byID = map[control.EntryID]date{}
	store.files.listFiles(store.rule.dates.addEncodedDates)
	return store
}

// GetCatalog returns the cells' view.
func (store *Store) GetCatalog() *Catalog { return &store.catalog }

// AddChunk takes a chunk that the server airs on channels. captureTime is in region time.
func (store *Store) AddChunk(chunk *livechunk.Chunk, channels media.ChannelSet, captureTime clock.Instant) {
	if store.hasTimeline() {
		rewindwire.VisitParts(chunk.Stream.Kind, &chunk.Header, channels, func(part rewindwire.Part) {
			store.assembler.chunks = append(store.assembler.chunks, airedChunk{
				Chunk: chunk.Chunk, part: part, index: chunk.Header.Index, count: chunk.Header.Count, captureTime: captureTime,
			})
		})
	}
}

func (store *Store) hasTimeline() bool {
	return store.region.ID != 0 && store.timeline.clockID == store.region.ID
}

func (store *Store) getInstant(now clock.Instant) instant {
	position := store.timeline.origin.GetPosition(store.region.ToRegionTime(now))
	return instant{timeline: store.timeline, position: position, calendarOffset: getCalendarInstant(store.env.GetWallTime()).position - position}
}

// setOrigin starts a timeline with the next whole slot.
func (store *Store) setOrigin(now clock.Instant, origin rewindwire.Slot) {
	store.timeline, store.nextAnnouncement = timeline{clockID: store.region.ID, origin: origin}, now
	store.assembler, store.nextRegionSlot = frameAssembler{}, rewindwire.GetSlot(time.Duration(store.region.ToRegionTime(now)))+1
}

// handleAnnouncement adopts the highest origin, so that siblings agree and positions never decrease.
func (store *Store) handleAnnouncement(now clock.Instant, index uint8, announced timeline, firstSlot rewindwire.Slot) {
	store.siblingFirstSlots[index] = firstSlot
	if announced.clockID == store.region.ID && (!store.hasTimeline() || announced.origin > store.timeline.origin) {
		store.setOrigin(now, announced.origin)
	}
}

// updateTimeline follows the region clock. A new timeline starts at the calendar's time, and after all stored slots.
func (store *Store) updateTimeline(now clock.Instant, region clock.Region) {
	if region.ID != store.region.ID {
		if store.originDeadline = now; len(store.config.Host.ListSiblings(now)) > 0 {
			store.originDeadline = now.Add(announcementTimeout)
		}
	}
	if store.region = region; region.ID == 0 || store.hasTimeline() || now < store.originDeadline {
		return
	}
	regionTime := time.Duration(region.ToRegionTime(now))
	origin := rewindwire.GetSlot(getCalendarInstant(store.env.GetWallTime()).position - regionTime)
	if slots := store.files.slots; len(slots) > 0 {
		origin = max(origin, slots[len(slots)-1]-rewindwire.GetSlot(regionTime))
	}
	store.setOrigin(now, origin)
}

// HandleTick seals the slots that are due, applies the control log, and loads what the cells have asked for.
func (store *Store) HandleTick(now clock.Instant, conditions Conditions) {
	if !store.files.isListed || conditions.Snapshot == nil {
		return
	}
	if store.updateTimeline(now, conditions.Region); !store.hasTimeline() {
		return
	}
	store.isLive = conditions.Snapshot.Phase == control.Live
	store.sealSlots(now, conditions.CompleteSince)
	endSlot := store.timeline.origin + store.nextRegionSlot
	oldestSlot := endSlot - rewindwire.MaxSlotCount
	if !store.isLive {
		oldestSlot, store.exchange.served = noSlot, nil
	}
	store.files.removeFiles(math.MinInt32, oldestSlot)
	isAnnouncing := now >= store.nextAnnouncement
	if isAnnouncing {
		store.nextAnnouncement = now.Add(announcementInterval)
		message := encodeMessage(announcementKind, [3]int64{int64(store.timeline.clockID), int64(store.timeline.origin), int64(store.files.findNextSlot(oldestSlot))},
			store.rule.dates.takeAnnouncedDates())
		for _, index := range store.config.Host.ListSiblings(now) {
			store.config.Host.SendToSibling(index, message)
		}
	}
	firstChangedSlot := noSlot
	if isAnnouncing || conditions.Snapshot != store.rule.snapshot || store.isTimelineNew() || store.rule.dates.isChanged {
		firstChangedSlot = store.applyControl(now, conditions.Snapshot)
	}
	store.saveDates()
	state, expiry := store.state, clock.Instant(0)
	state.FirstSlot = max(min(store.files.findNextSlot(oldestSlot), slices.Min(store.siblingFirstSlots[:]), endSlot), oldestSlot)
	if !store.isLive || conditions.Snapshot.IsRewindOff {
		state, firstChangedSlot = rewindwire.Range{IsOff: true}, 0
	}
	if conditions.HasCommands {
		expiry = now.Add(stateTimeout)
	}
	store.catalog.publishState(state, expiry, endSlot, firstChangedSlot)
	store.exchange.repeatRequests(now)
	store.startLoad(now)
}

// sealSlots stores only the slots of which the server has all media. Siblings supply the others.
func (store *Store) sealSlots(now, completeSince clock.Instant) {
	for ; store.nextRegionSlot < rewindwire.GetSlot(time.Duration(store.region.ToRegionTime(now))-rewindwire.SealDelay); store.nextRegionSlot++ {
		start := clock.Instant(store.nextRegionSlot.GetStart())
		file := segmentFile{slot: store.timeline.origin + store.nextRegionSlot, timeline: store.timeline, frames: store.assembler.takeFrames(start)}
		if store.isLive && len(file.frames) > 0 && store.region.ToLocalTime(start) >= completeSince {
			file.calendarOffset = store.getInstant(now).calendarOffset
			store.files.writeFile(file.slot, file.encodeFile())
		}
	}
}

func (store *Store) isTimelineNew() bool {
	return store.timeline != timeline{clockID: store.state.ClockID, origin: store.state.Origin}
}

func (store *Store) saveDates() {
	if dates := &store.rule.dates; !store.isLive {
		dates.isChanged = false
		store.files.removeDates()
	} else if dates.isChanged || !store.files.hasDates && len(dates.byID) > 0 {
		dates.isChanged = false
		store.files.writeDates(dates.encodeDates(0, len(dates.byID)))
	}
}

// applyControl returns the first slot whose segment may have changed, or noSlot.
func (store *Store) applyControl(now clock.Instant, snapshot *control.Snapshot) (firstChangedSlot rewindwire.Slot) {
	firstChangedSlot, store.rule.snapshot = noSlot, snapshot
	if store.isTimelineNew() {
		firstChangedSlot = 0
	}
	current := store.getInstant(now)
	if start := store.rule.updateRestrictions(now, current, store.config.Host); start != openEnd {
		// The files of an earlier timeline have another calendar offset, by up to a slot.
		firstChangedSlot = min(firstChangedSlot, rewindwire.GetSlot(start)-1)
	}
	if firstChangedSlot != noSlot {
		store.state.Revision = store.env.Random.Uint32()
	}
	store.state.ClockID, store.state.Origin = store.timeline.clockID, store.timeline.origin
	store.state.CalendarOffset, store.state.Cuts = current.calendarOffset, store.rule.listCuts(current)
	return firstChangedSlot
}

func (store *Store) startLoad(now clock.Instant) {
	if len(store.loading) == maxLoadCount {
		return
	}
	slot, isFound := store.catalog.takeRequest(func(slot rewindwire.Slot) bool { return slices.Contains(store.loading, slot) })
	if !isFound {
		return
	}
	store.loading = append(store.loading, slot)
	if store.files.findNextSlot(slot) != slot {
		store.exchange.startDownload(now, slot)
		return
	}
	store.files.readFile(slot, func(now clock.Instant, file *segmentFile, data []byte) {
		if file == nil {
			store.exchange.startDownload(now, slot)
		} else {
			store.addFile(file, data)
		}
	})
}

func (store *Store) finishDownload(now clock.Instant, ended *download, file *segmentFile) {
	if file != nil && store.isLive {
		store.files.writeFile(file.slot, ended.data)
		store.addFile(file, ended.data)
		return
	}
	endSlot := store.timeline.origin + store.nextRegionSlot
	missing := &segment{nextSlot: max(min(ended.nextSlot, endSlot), ended.slot+1), expiry: now.Add(missingTimeout)}
	if !ended.isCertain || ended.slot+1 >= endSlot { // A sibling may seal the newest slot a little later.
		missing.nextSlot, missing.expiry = ended.slot+1, now.Add(announcementTimeout)
	}
	store.finishLoad(ended.slot, missing)
}

func (store *Store) addFile(file *segmentFile, data []byte) {
	pieces := buildPieces(store.env.Suite, store.config.SigningKey, file.slot, store.rule.selectFrames(file))
	loaded := &segment{pieces: pieces, nextSlot: file.slot, expiry: clock.Never, file: data}
	if len(pieces) == 0 {
		loaded.nextSlot, loaded.file = file.slot+1, nil
	}
	store.finishLoad(file.slot, loaded)
}

func (store *Store) finishLoad(slot rewindwire.Slot, loaded *segment) {
	store.loading = slices.DeleteFunc(store.loading, func(other rewindwire.Slot) bool { return other == slot })
	store.catalog.addSegment(slot, loaded)
}
