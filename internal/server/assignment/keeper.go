package assignment

import (
	"log/slog"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/settings"
)

const (
	announcementInterval = 100 * time.Millisecond
	// silenceTimeout is a little under the time after which attendees replace a silent server by themselves.
	silenceTimeout = 500 * time.Millisecond
	// stableDuration is how long a server has been available before attendees that have a server are moved to it.
	stableDuration = 10 * time.Second
	// A server that has under 1/minorAudienceDivisor of the largest audience does not coordinate. It may have been
	// isolated, and its table then has every group on itself.
	minorAudienceDivisor = 4
)

// Config is the input of NewKeeper.
type Config struct {
	Region   *deployment.Region
	Settings settings.Cells
	// ServerIndex is this server's in Region.
	ServerIndex int
	// CoreCount is the number of cores of this server, or 0 if every cell has one.
	CoreCount int
	// BroadcastAnnouncement passes message to HandleAnnouncement of the region's other servers. It must not retain it.
	BroadcastAnnouncement func(message []byte)
	// SendToPartner passes the coordinator's message, with the attendee count and floor use of all servers, to the keepers that assign the same
	// attendees in another region. It may be nil, and must not retain message.
	SendToPartner func(message []byte)
	// PublishTable is called with each new table.
	PublishTable func(table *Table)
	Logger       *slog.Logger
}

// Keeper holds one server's copy of its region's table.
type Keeper struct {
	config Config
	// servers has the last announcement of each server, this one included, and announceTimes their arrival.
	servers       []announcement
	announceTimes []clock.Instant
	cellCensuses  []Census
	planner       planner
	lossHold      lossHold
	// contactAttendeeCount is the attendees in both regions when the link to the fallback region was last up.
	contactAttendeeCount int
	isFallbackLinkDown   bool
	// resumeTime is the start or the end of the last pause. Siblings seem silent for up to silenceTimeout after it.
	resumeTime, availableSince, lastTick clock.Instant
	buffer                               []byte
}

// NewKeeper returns a keeper without a table.
func NewKeeper(now clock.Instant, config Config) *Keeper {
	serverCount, shardCount := len(config.Region.Servers), len(config.Region.Servers[config.ServerIndex].CellAddresses)
	keeper := &Keeper{
		config: config, servers: make([]announcement, serverCount), announceTimes: make([]clock.Instant, serverCount),
		cellCensuses: make([]Census, shardCount), planner: planner{settings: config.Settings}, resumeTime: now, lastTick: now,
	}
	if config.CoreCount > 0 {
		shardCount = min(shardCount, max(config.CoreCount-1, 1)) // The ingest machine has a core of its own.
	}
	keeper.servers[config.ServerIndex].shardCount = shardCount
	return keeper
}

// GetTable returns the current table, or nil.
func (keeper *Keeper) GetTable() *Table { return keeper.servers[keeper.config.ServerIndex].table }

// SetCensus takes the census of this server's cell at shard.
func (keeper *Keeper) SetCensus(shard int, census Census) { keeper.cellCensuses[shard] = census }

// GetAllowance returns the lowest Census.Allowance of this server's cells that have attendees. After a pause it is 0 until they have reported.
func (keeper *Keeper) GetAllowance(now clock.Instant) (lowest manifest.Allowance) {
	for _, census := range keeper.cellCensuses {
		if census.AttendeeCount > 0 && now.Sub(keeper.lastTick) <= silenceTimeout && (lowest == 0 || census.Allowance < lowest) {
			lowest = census.Allowance
		}
	}
	return lowest
}

// HandleAnnouncement takes a message of the sibling at index.
func (keeper *Keeper) HandleAnnouncement(now clock.Instant, index int, message []byte) error {
	state, err := parseAnnouncement(message, keeper.config.Region, index)
	if err != nil {
		return err
	}
	keeper.servers[index], keeper.announceTimes[index] = state, now
	if state.table != nil && (keeper.GetTable() == nil || keeper.findCoordinator() == index) {
		keeper.setTable(now, state.table)
	}
	return nil
}

// HandleTick announces whether this server takes attendees, and updates the table if this server coordinates.
func (keeper *Keeper) HandleTick(now clock.Instant, isAvailable bool) {
	own := &keeper.servers[keeper.config.ServerIndex]
	if now.Sub(keeper.lastTick) > silenceTimeout {
		keeper.resumeTime, keeper.availableSince = now, now
		clear(keeper.cellCensuses)
	}
	keeper.lastTick, isAvailable = now, isAvailable && !keeper.isAvoided(now)
	if !isAvailable || !own.isAvailable || keeper.isAlone(now) {
		keeper.availableSince = now
	}
	if isAvailable == own.isAvailable && now.Sub(keeper.announceTimes[keeper.config.ServerIndex]) < announcementInterval {
		return
	}
	own.isAvailable, own.isStable = isAvailable, now.Sub(keeper.availableSince) >= stableDuration
	own.census, keeper.announceTimes[keeper.config.ServerIndex] = sumCensuses(keeper.cellCensuses), now
	keeper.updatePathLoss(now)
	if now.Sub(keeper.resumeTime) >= silenceTimeout {
		keeper.expireAnnouncements(now)
		if keeper.findCoordinator() == keeper.config.ServerIndex {
			keeper.setTable(now, keeper.planner.planTable(now, own.table, keeper.servers))
		}
	}
	keeper.buffer = own.appendTo(keeper.buffer[:0])
	keeper.config.BroadcastAnnouncement(keeper.buffer)
	if keeper.config.SendToPartner != nil && keeper.findCoordinator() == keeper.config.ServerIndex {
		regionState := *own
		regionState.census, regionState.floorUsePercent = Census{AttendeeCount: keeper.countAttendees()}, keeper.sumFloorUse()
		keeper.buffer = regionState.appendTo(keeper.buffer[:0])
		keeper.config.SendToPartner(keeper.buffer)
	}
}

// HandleFallbackAnnouncement takes a message of the GuestKeeper at index of fallback.
func (keeper *Keeper) HandleFallbackAnnouncement(now clock.Instant, fallback *deployment.Region, index int, message []byte) error {
	state, err := parseAnnouncement(message, fallback, index)
	if err == nil && state.table != nil {
		keeper.planner.setPartnerTable(now, state)
	}
	return err
}

// isAlone reports whether the server has siblings and hears none. Its table may then be wrong about all of them.
func (keeper *Keeper) isAlone(now clock.Instant) bool {
	for index, announceTime := range keeper.announceTimes {
		if index != keeper.config.ServerIndex && now.Sub(announceTime) <= silenceTimeout {
			return false
		}
	}
	return keeper.config.Region.CountServers() > 1
}

// expireAnnouncements keeps the shard count of a silent server, which is expected back.
func (keeper *Keeper) expireAnnouncements(now clock.Instant) {
	for index, announceTime := range keeper.announceTimes {
		if now.Sub(announceTime) > silenceTimeout {
			keeper.servers[index] = announcement{shardCount: keeper.servers[index].shardCount}
		}
	}
}

// findCoordinator returns the first available server that is stable and has attendees, or the nearest to that. It
// returns -1 if no server is available.
func (keeper *Keeper) findCoordinator() int {
	largestCount := 0
	for _, server := range keeper.servers {
		if server.isAvailable {
			largestCount = max(largestCount, server.census.AttendeeCount)
		}
	}
	coordinator, bestRank := -1, -1
	for index, server := range keeper.servers {
		rank := 0
		if server.census.AttendeeCount*minorAudienceDivisor >= largestCount {
			rank += 2
		}
		if server.isStable {
			rank++
		}
		if server.isAvailable && rank > bestRank {
			coordinator, bestRank = index, rank
		}
	}
	return coordinator
}

func (keeper *Keeper) setTable(now clock.Instant, table *Table) {
	own := &keeper.servers[keeper.config.ServerIndex]
	if table.isEqual(own.table) {
		return
	}
	own.table, keeper.planner.changeTime = table, now
	keeper.config.Logger.Debug("cells assigned", "groups", table.Groups, "split_sites", table.SplitSites)
	keeper.config.PublishTable(table)
}
