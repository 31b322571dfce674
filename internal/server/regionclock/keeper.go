// Package regionclock maintains the clock.Region that the servers of a region share.
//
// A starting server adopts the timeline of a running sibling, or founds one if it hears none. Of two
// timelines the earlier founded one wins, so servers converge after a partition. Within a timeline, a
// server slews toward the reachable sibling with the lowest index below its own. Region time never
// steps under one ID: a server that is too far off founds a winning timeline, which all adopt.
// A server that has adopted its offset over a slow path ranks after all others until it has slewed to theirs.
//
// The owner puts GetAnnouncement into its heartbeats to siblings, passes theirs to
// HandleAnnouncement, calls HandleTick regularly, and compares GetRegion with its previous value.
package regionclock

import (
	"encoding/binary"
	"math"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	// A server founds a timeline after creationDelay, and creationStagger later for each lower index,
	// so that servers that start together found only one.
	creationDelay, creationStagger = 300 * time.Millisecond, 60 * time.Millisecond
	// slewStep per slewInterval corrects 5 ms per second, far above any drift.
	slewStep, slewInterval = 250 * time.Microsecond, 50 * time.Millisecond
	// tolerance is the difference that is left uncorrected.
	tolerance = 100 * time.Microsecond
	// maxSlewError is the largest difference that is corrected by slewing.
	maxSlewError = 30 * time.Millisecond
	// referenceTimeout is how long a silent sibling remains the reference.
	referenceTimeout = 250 * time.Millisecond
)

// Announcement is a server's timeline. Its Region.ID is 0 if the server has none yet.
type Announcement struct {
	Region clock.Region
	// rank is the founder's calendar time in milliseconds. The lower rank wins.
	rank int64
	// adoptionError bounds the error of an offset that was adopted with an error bound above maxSlewError. It is 0 for any other
	// offset, and once a faster path has confirmed it.
	adoptionError time.Duration
}

// getReferenceOrder returns the position of the server at index among the references of its timeline. The lowest is followed.
func (announcement Announcement) getReferenceOrder(index uint8) int {
	if announcement.adoptionError > 0 {
		return deployment.MaxServersPerRegion + int(index)
	}
	return int(index)
}

func (announcement Announcement) isPreferredTo(other Announcement) bool {
	return announcement.rank < other.rank || (announcement.rank == other.rank && announcement.Region.ID < other.Region.ID)
}

// AppendAnnouncement appends the encoding of announcement.
func AppendAnnouncement(buffer []byte, announcement Announcement) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, announcement.Region.ID)
	buffer = binary.AppendVarint(binary.AppendVarint(buffer, int64(announcement.Region.Offset)), announcement.rank)
	return binary.AppendVarint(buffer, int64(announcement.adoptionError))
}

// ReadAnnouncement reads a field that AppendAnnouncement wrote. The caller checks reader.GetError.
func ReadAnnouncement(reader *binenc.Reader) Announcement {
	region := clock.Region{ID: reader.ReadUint16(), Offset: time.Duration(reader.ReadVarint())}
	return Announcement{Region: region, rank: reader.ReadVarint(), adoptionError: time.Duration(reader.ReadVarint())}
}

// Sibling describes the sender of an Announcement.
type Sibling struct {
	// RegionDistance is the index of this server's region minus that of the sender's, which may be another that shares the clock.
	RegionDistance int
	Index          uint8
	// Offset is the sibling's local time minus this server's. It is wrong by at most ErrorBound.
	Offset, ErrorBound time.Duration
	// IsAsymmetric is true if the calendars give another offset within ErrorBound.
	IsAsymmetric bool
}

type senderID struct {
	regionDistance int
	index          uint8
}

// Keeper is one server's view of the region clock.
type Keeper struct {
	env                        node.Environment
	index                      uint8
	current                    Announcement
	offsets                    map[senderID]*stableOffset
	pendingSince, pendingUntil clock.Instant
	// creationTime is when to found a timeline if none is adopted by then.
	creationTime                clock.Instant
	referenceOrder              int
	referenceTime, nextSlewTime clock.Instant
}

// NewKeeper returns the keeper of the server at index among serverCount servers.
func NewKeeper(now clock.Instant, env node.Environment, index uint8, serverCount int) *Keeper {
	keeper := &Keeper{env: env, index: index, offsets: map[senderID]*stableOffset{}, creationTime: now}
	if serverCount > 1 {
		keeper.creationTime = now.Add(creationDelay + time.Duration(index)*creationStagger)
	}
	return keeper
}

// GetRegion returns the region clock. Its ID is 0 until a timeline is adopted or founded.
func (keeper *Keeper) GetRegion() clock.Region { return keeper.current.Region }

// GetAnnouncement returns what to tell the siblings.
func (keeper *Keeper) GetAnnouncement() Announcement { return keeper.current }

// HandleTick founds a timeline when it is due.
func (keeper *Keeper) HandleTick(now clock.Instant) {
	if keeper.current.Region.ID == 0 && now >= keeper.creationTime && !keeper.IsAdoptionPending(now) {
		keeper.foundTimeline(0, keeper.env.GetWallTime().UnixMilli())
	}
}

func (keeper *Keeper) foundTimeline(offset time.Duration, rank int64) {
	id := keeper.current.Region.ID
	for id == keeper.current.Region.ID {
		id = uint16(1 + keeper.env.Random.UintN(math.MaxUint16))
	}
	keeper.current = Announcement{Region: clock.Region{ID: id, Offset: offset}, rank: rank}
}

// HandleAnnouncement adopts or follows the timeline of sibling.
func (keeper *Keeper) HandleAnnouncement(now clock.Instant, sibling Sibling, announcement Announcement) {
	announcement.Region.Offset += sibling.Offset
	sender := senderID{sibling.RegionDistance, sibling.Index}
	if keeper.offsets[sender] == nil {
		keeper.offsets[sender] = &stableOffset{}
	}
	isConfirmed := keeper.offsets[sender].confirmOffset(now, sibling)
	switch ownID := keeper.current.Region.ID; {
	case announcement.Region.ID == 0:
	case ownID == announcement.Region.ID:
		keeper.current.rank = min(keeper.current.rank, announcement.rank)
		keeper.followSibling(now, sibling, announcement)
	case ownID != 0 && !announcement.isPreferredTo(keeper.current):
	case isConfirmed || (keeper.IsAdoptionPending(now) && now.Sub(keeper.pendingSince) >= adoptionTimeout):
		if sibling.ErrorBound > maxSlewError {
			announcement.adoptionError += sibling.ErrorBound
		}
		keeper.current, keeper.pendingUntil = announcement, 0
	default:
		if keeper.pendingUntil == 0 || now.Sub(keeper.pendingUntil) >= adoptionTimeout {
			keeper.pendingSince = now
		}
		keeper.pendingUntil = now.Add(creationDelay)
	}
}

// IsAdoptionPending reports whether a sibling has a winning timeline, whose offset is not confirmed yet.
func (keeper *Keeper) IsAdoptionPending(now clock.Instant) bool { return now < keeper.pendingUntil }

func (keeper *Keeper) followSibling(now clock.Instant, sibling Sibling, announcement Announcement) {
	offset, order := announcement.Region.Offset, announcement.getReferenceOrder(sibling.Index)
	hasReference := keeper.referenceTime != 0 && now.Sub(keeper.referenceTime) < referenceTimeout
	if sibling.RegionDistance < 0 || sibling.RegionDistance == 0 && order > keeper.current.getReferenceOrder(keeper.index) {
		return
	}
	if sibling.RegionDistance > 0 { // Siblings come first, since their offsets are more exact, and then the lowest region.
		order += (math.MaxUint8 + 1 - sibling.RegionDistance) << 16
	}
	if hasReference && order > keeper.referenceOrder {
		return
	}
	keeper.referenceOrder, keeper.referenceTime = order, now
	switch difference := offset - keeper.current.Region.Offset; {
	case difference.Abs() > maxSlewError+sibling.ErrorBound+keeper.current.adoptionError+announcement.adoptionError:
		keeper.foundTimeline(offset, keeper.current.rank-1)
	case difference.Abs() <= max(tolerance, sibling.ErrorBound-maxAdoptionError):
		if sibling.ErrorBound <= maxSlewError && announcement.adoptionError == 0 {
			keeper.current.adoptionError = 0
		}
	case now >= keeper.nextSlewTime:
		keeper.current.Region.Offset += min(max(difference, -slewStep), slewStep)
		keeper.nextSlewTime = now.Add(slewInterval)
	}
}
