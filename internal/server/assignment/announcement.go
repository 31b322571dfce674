package assignment

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/wire"
)

// maxAttendeeCount bounds a count in an announcement, so that sums cannot overflow.
const maxAttendeeCount = 1 << 24

// homeRunningFlag is Census.IsHomeRunning in the byte of announcement.floorUsePercent.
const homeRunningFlag = 0x80

// SiteSize is the number of attendees of one site.
type SiteSize struct {
	Site          SiteHash
	AttendeeCount int
}

// Census counts the attendees that have asked to join a cell or a server, and are present.
type Census struct {
	AttendeeCount int
	// LossyPathCount of them set wire.Ping.PrefersBackup. MeasuredPathCount adds the others that the server feeds.
	// An announcement carries neither.
	LossyPathCount, MeasuredPathCount int
	// IsHomeRunning is true in the fallback region while attendees have proved that their own region signs manifests.
	IsHomeRunning bool
	// Allowance is a cell's. A sum has none.
	Allowance manifest.Allowance
	// LargestSites is sorted from the largest.
	LargestSites []SiteSize
}

// NewCensus returns the census of the attendees that siteCounts has by site.
func NewCensus(siteCounts map[SiteHash]int) (census Census) {
	for _, count := range siteCounts {
		census.AttendeeCount += count
	}
	census.LargestSites = listLargestSites(siteCounts)
	return census
}

func listLargestSites(siteCounts map[SiteHash]int) (sites []SiteSize) {
	for site := range maps.Keys(siteCounts) {
		if siteCounts[site] >= minReportedSiteSize {
			sites = append(sites, SiteSize{Site: site, AttendeeCount: siteCounts[site]})
		}
	}
	slices.SortFunc(sites, func(left, right SiteSize) int {
		return cmp.Or(cmp.Compare(right.AttendeeCount, left.AttendeeCount), cmp.Compare(left.Site, right.Site))
	})
	return sites[:min(len(sites), maxSplitSiteCount)]
}

func sumCensuses(censuses []Census) (sum Census) {
	siteCounts := map[SiteHash]int{}
	for _, census := range censuses {
		sum.AttendeeCount += census.AttendeeCount
		sum.IsHomeRunning = sum.IsHomeRunning || census.IsHomeRunning
		sum.LossyPathCount += census.LossyPathCount
		sum.MeasuredPathCount += census.MeasuredPathCount
		for _, size := range census.LargestSites {
			siteCounts[size.Site] += size.AttendeeCount
		}
	}
	sum.LargestSites = listLargestSites(siteCounts)
	return sum
}

// announcement is one server's state.
type announcement struct {
	// isAvailable is true if the server takes attendees, and isStable if it has for stableDuration.
	isAvailable, isStable bool
	// isLossy is true while the path to its attendees counts as lossy.
	isLossy bool
	// shardCount is the number of cells that the server has cores for.
	shardCount int
	// floorUsePercent is the part of the region's floor that the server needs.
	floorUsePercent uint8
	census          Census
	// table is nil until the server has one.
	table *Table
}

func (state *announcement) appendTo(buffer []byte) []byte {
	buffer = binenc.AppendBool(binenc.AppendBool(buffer, state.isAvailable), state.isStable)
	floorUse := state.floorUsePercent
	if state.census.IsHomeRunning {
		floorUse |= homeRunningFlag
	}
	buffer = append(binenc.AppendBool(buffer, state.isLossy), byte(state.shardCount), floorUse)
	buffer = append(binary.AppendUvarint(buffer, uint64(state.census.AttendeeCount)), byte(len(state.census.LargestSites)))
	for _, size := range state.census.LargestSites {
		buffer = binary.AppendUvarint(binary.BigEndian.AppendUint32(buffer, uint32(size.Site)), uint64(size.AttendeeCount))
	}
	if state.table == nil {
		return append(buffer, 0)
	}
	buffer = append(buffer, byte(len(state.table.Groups)))
	for _, group := range state.table.Groups {
		buffer = append(buffer, group.Primary.Server, group.Primary.Shard, group.Backup.Server, group.Backup.Shard)
	}
	buffer = append(buffer, byte(len(state.table.SplitSites)))
	for _, split := range state.table.SplitSites {
		buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(split.Site)), split.PartCount)
	}
	return buffer
}

// parseAnnouncement decodes the announcement of the server at index of region.
func parseAnnouncement(message []byte, region *deployment.Region, index int) (announcement, error) {
	reader := binenc.NewReader(message)
	readCount := func() int { return int(min(reader.ReadUvarint(), maxAttendeeCount)) }
	state := announcement{isAvailable: reader.ReadBool(), isStable: reader.ReadBool(), isLossy: reader.ReadBool(), shardCount: int(reader.ReadUint8())}
	floorUse := reader.ReadUint8()
	state.floorUsePercent, state.census.IsHomeRunning, state.census.AttendeeCount = floorUse&^homeRunningFlag, floorUse&homeRunningFlag != 0, readCount()
	for range reader.ReadUint8() {
		state.census.LargestSites = append(state.census.LargestSites, SiteSize{Site: SiteHash(reader.ReadUint32()), AttendeeCount: readCount()})
	}
	if groupCount := reader.ReadUint8(); groupCount > 0 {
		state.table = readTable(&reader, int(groupCount))
	}
	if err := reader.GetError(); err != nil {
		return announcement{}, fmt.Errorf("parse cell announcement: %w", err)
	}
	if maxCount := len(region.Servers[index].CellAddresses); state.shardCount < 1 || state.shardCount > maxCount {
		return announcement{}, fmt.Errorf("parse cell announcement: shard count is %d, expected 1 to %d", state.shardCount, maxCount)
	}
	if state.table != nil {
		if err := state.table.checkBounds(region); err != nil {
			return announcement{}, fmt.Errorf("parse cell announcement: %w", err)
		}
	}
	return state, nil
}

func readTable(reader *binenc.Reader, groupCount int) *Table {
	table := &Table{}
	readCell := func() wire.CellID { return wire.CellID{Server: reader.ReadUint8(), Shard: reader.ReadUint8()} }
	for range groupCount {
		table.Groups = append(table.Groups, Placement{Primary: readCell(), Backup: readCell()})
	}
	for range reader.ReadUint8() {
		table.SplitSites = append(table.SplitSites, SplitSite{Site: SiteHash(reader.ReadUint32()), PartCount: max(reader.ReadUint8(), 1)})
	}
	return table
}

func (table *Table) checkBounds(region *deployment.Region) error {
	if len(table.Groups) > maxGroupCount || len(table.SplitSites) > maxSplitSiteCount {
		return fmt.Errorf("table has %d groups and %d split sites, expected at most %d and %d",
			len(table.Groups), len(table.SplitSites), maxGroupCount, maxSplitSiteCount)
	}
	for _, group := range table.Groups {
		if !region.HasCell(group.Primary.Server, group.Primary.Shard) || !region.HasCell(group.Backup.Server, group.Backup.Shard) {
			return fmt.Errorf("a group has the cells %+v, expected cells of region %s", group, region.Name)
		}
	}
	return nil
}
