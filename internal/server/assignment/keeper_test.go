package assignment_test

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/assignment"
)

const tickInterval = 20 * time.Millisecond

type testServer struct {
	// keeper is nil while the server is down.
	keeper                           *assignment.Keeper
	isPaused, isIsolated, isDraining bool
}

// testRegion has attendees that follow the table of the connected server that has most of them.
type testRegion struct {
	t         testing.TB
	now       clock.Instant
	region    deployment.Region
	coreCount int
	servers   []testServer
	// siteSizes has the number of attendees of each site.
	siteSizes map[assignment.SiteHash]int
	// isolatedCount is the number of attendees that stay on server 0 whatever the table says.
	isolatedCount int
	lossShare     float64
	random        *rand.Rand
	// moveCount counts the changes of a group's primary in the followed table.
	moveCount int
	followed  *assignment.Table
	last      []byte
}

func newTestRegion(t testing.TB, serverCount, coreCount int) *testRegion {
	region := &testRegion{t: t, now: 1, coreCount: coreCount, servers: make([]testServer, serverCount), random: rand.New(rand.NewPCG(1, 2))}
	region.region.Servers = slices.Repeat([]deployment.Server{{CellAddresses: make([]netip.AddrPort, 16)}}, serverCount)
	for index := range serverCount {
		region.startServer(index)
	}
	region.runFor(11 * time.Second)
	return region
}

func (region *testRegion) startServer(index int) {
	region.servers[index] = testServer{keeper: assignment.NewKeeper(region.now, assignment.Config{
		Region: &region.region, ServerIndex: index, CoreCount: region.coreCount, Logger: slog.New(slog.DiscardHandler),
		Settings: settings.GetDefaults().Cells, PublishTable: func(*assignment.Table) {},
		BroadcastAnnouncement: func(message []byte) {
			region.last = slices.Clone(message)
			for other, server := range region.servers {
				if other == index || !region.isConnected(other) || !region.isConnected(index) || region.random.Float64() < region.lossShare {
					continue
				}
				if err := server.keeper.HandleAnnouncement(region.now, index, message); err != nil {
					region.t.Fatal(err)
				}
			}
		},
	})}
}

func (region *testRegion) isConnected(index int) bool {
	server := &region.servers[index]
	return server.keeper != nil && !server.isPaused && !server.isIsolated
}

// setAudience gives the region attendeeCount attendees in sites of 50.
func (region *testRegion) setAudience(attendeeCount int) {
	region.siteSizes = map[assignment.SiteHash]int{}
	for index := range attendeeCount / 50 {
		region.siteSizes[assignment.SiteHash(index)] = 50
	}
}

func (region *testRegion) followTable() {
	groupCounts, largestCount, previous := make([]int, len(region.servers)), -1, region.followed
	for group := 0; previous != nil && group < len(previous.Groups); group++ {
		groupCounts[previous.Groups[group].Primary.Server]++
	}
	for index, server := range region.servers {
		if region.isConnected(index) && server.keeper.GetTable() != nil && groupCounts[index] > largestCount {
			region.followed, largestCount = server.keeper.GetTable(), groupCounts[index]
		}
	}
	for group := 0; previous != nil && group < min(len(previous.Groups), len(region.followed.Groups)); group++ {
		if previous.Groups[group].Primary != region.followed.Groups[group].Primary {
			region.moveCount++
		}
	}
}

func (region *testRegion) runFor(duration time.Duration) {
	for end := region.now.Add(duration); region.now < end; region.now = region.now.Add(tickInterval) {
		region.followTable()
		siteCounts := make([]map[assignment.SiteHash]int, len(region.servers))
		for index := range siteCounts {
			siteCounts[index] = map[assignment.SiteHash]int{}
		}
		siteCounts[0][1<<20] = region.isolatedCount
		for site, size := range region.siteSizes {
			if server := region.followed.Assign(assignment.Applicant{Site: site}, 0).Primary.Server; region.isConnected(int(server)) {
				siteCounts[server][site] = size
			}
		}
		for index, server := range region.servers {
			if server.keeper != nil && !server.isPaused {
				server.keeper.SetCensus(0, assignment.NewCensus(siteCounts[index]))
				server.keeper.HandleTick(region.now, !server.isDraining)
			}
		}
	}
}

// checkGroupCounts checks that the connected servers agree, how many groups each has, and that every group has a
// cell of its own and a backup on another server.
func (region *testRegion) checkGroupCounts(expected ...int) {
	region.t.Helper()
	for index, server := range region.servers {
		if region.isConnected(index) && !reflect.DeepEqual(server.keeper.GetTable(), region.followed) {
			region.t.Fatalf("server %d has the table %v, expected %v", index, server.keeper.GetTable(), region.followed)
		}
	}
	actual, isOccupied := make([]int, len(region.servers)), map[wire.CellID]bool{}
	for _, group := range region.followed.Groups {
		actual[group.Primary.Server]++
		hasBackup := group.Backup.Server != group.Primary.Server && region.isConnected(int(group.Backup.Server))
		if len(region.servers) > 1 && !hasBackup || isOccupied[group.Primary] && region.coreCount > 2 {
			region.t.Errorf("a group of %v is at %+v, expected a cell of its own and a backup on another server", region.followed, group)
		}
		isOccupied[group.Primary] = true
	}
	if !slices.Equal(actual, expected) {
		region.t.Fatalf("the servers have %v groups, expected %v", actual, expected)
	}
}

func TestGroupsFollowTheAudienceAndTheCores(t *testing.T) {
	for _, testCase := range []struct {
		attendeeCount, coreCount int
		expected                 []int
	}{
		{400, 26, []int{1, 0, 0}}, {1500, 26, []int{1, 0, 0}}, {1600, 2, []int{1, 1, 1}}, {7000, 4, []int{1, 1, 1}},
		{13_000, 6, []int{2, 2, 2}}, {13_000, 2, []int{1, 1, 1}}, {65_000, 26, []int{16, 16, 16}},
		{2000, 8, []int{1}}, {6000, 8, []int{4}}, {1200, 8, []int{1, 1}},
	} {
		region := newTestRegion(t, len(testCase.expected), testCase.coreCount)
		region.setAudience(testCase.attendeeCount)
		region.runFor(2 * time.Second)
		region.checkGroupCounts(testCase.expected...)
	}
}

func TestGroupsMergeOnlyWhenTheAudienceStaysSmall(t *testing.T) {
	region := newTestRegion(t, 3, 6)
	for _, step := range []struct {
		attendeeCount int
		duration      time.Duration
		expected      []int
	}{
		{10_000, time.Second, []int{2, 2, 2}}, {0, 20 * time.Second, []int{2, 2, 2}}, {4000, time.Minute, []int{2, 2, 2}},
		{3000, 35 * time.Second, []int{1, 1, 1}}, {500, 35 * time.Second, []int{1, 0, 0}},
	} {
		region.setAudience(step.attendeeCount)
		region.runFor(step.duration)
		region.checkGroupCounts(step.expected...)
	}
}

func TestGroupsOfAFailedServerGoToTheirBackupsAndReturn(t *testing.T) {
	for name, fault := range map[string]testServer{"kill": {}, "pause": {isPaused: true}, "isolation": {isIsolated: true}, "drain": {isDraining: true}} {
		t.Run(name, func(t *testing.T) {
			region := newTestRegion(t, 3, 6)
			region.setAudience(10_000)
			region.runFor(5 * time.Second)
			for index := range region.servers {
				before, keeper := region.followed, region.servers[index].keeper
				region.moveCount, region.servers[index] = 0, fault
				if name != "kill" {
					region.servers[index].keeper = keeper
				}
				region.runFor(700 * time.Millisecond)
				for group, placement := range before.Groups {
					if actual := region.followed.Groups[group].Primary; int(placement.Primary.Server) == index && actual != placement.Backup {
						t.Errorf("group %d is at %v, expected its backup %v", group, actual, placement.Backup)
					}
				}
				region.runFor(5 * time.Second)
				expected := []int{3, 3, 3}
				expected[index] = 0
				region.checkGroupCounts(expected...)
				if region.servers[index] = (testServer{keeper: keeper}); name == "kill" {
					region.startServer(index)
				}
				region.runFor(9 * time.Second)
				region.checkGroupCounts(expected...)
				region.runFor(10 * time.Second)
				region.checkGroupCounts(2, 2, 2)
				if region.moveCount != 4 {
					t.Errorf("the failure of server %d moved groups %d times, expected 2 away and 2 back", index, region.moveCount)
				}
			}
		})
	}
}

func TestReturningGroupHasItsNextPrimaryAsBackupBeforeItMoves(t *testing.T) {
	region := newTestRegion(t, 3, 6)
	region.setAudience(10_000)
	region.runFor(5 * time.Second)
	region.servers[1].isDraining = true
	region.runFor(5 * time.Second)
	region.servers[1].isDraining = false
	var tables []*assignment.Table
	for range 20 {
		region.runFor(time.Second)
		tables = append(tables, region.followed)
	}
	for second := 2; second < len(tables); second++ {
		for index, group := range tables[second].Groups {
			if earlier := tables[second-2].Groups[index]; group.Primary != earlier.Primary && group.Primary != earlier.Backup {
				t.Errorf("group %d is at %v in second %d, expected one of its cells 2 s earlier, %+v", index, group.Primary, second, earlier)
			}
		}
	}
	region.checkGroupCounts(2, 2, 2)
}

func TestServerThatKeptItsAttendeesInAnIsolationDoesNotTakeTheOthers(t *testing.T) {
	region := newTestRegion(t, 3, 6)
	region.setAudience(10_000)
	region.runFor(5 * time.Second)
	region.servers[0].isIsolated, region.isolatedCount = true, 3300
	region.runFor(20 * time.Second)
	region.servers[0].isIsolated, region.moveCount = false, 0
	region.runFor(time.Second)
	region.checkGroupCounts(0, 3, 3)
}

func TestServersAgreeOnAnEvenSpreadAfterRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		region := newTestRegion(t, 3, 6)
		region.random = rand.New(rand.NewPCG(seed, 0))
		region.setAudience(10_000)
		region.lossShare = 0.3
		for range 12 {
			index := region.random.IntN(len(region.servers))
			if server := &region.servers[index]; region.random.IntN(4) == 0 {
				region.startServer(index)
			} else {
				server.isPaused, server.isIsolated = region.random.IntN(3) == 0, region.random.IntN(3) == 0
			}
			region.runFor(time.Duration(region.random.Int64N(int64(2 * time.Second))))
		}
		for index := range region.servers {
			region.servers[index].isPaused, region.servers[index].isIsolated, region.lossShare = false, false, 0
		}
		region.runFor(30 * time.Second)
		region.checkGroupCounts(2, 2, 2)
	}
}

func TestLargeSiteIsSpreadAndNobodyOfItMoves(t *testing.T) {
	const site = assignment.SiteHash(77)
	region := newTestRegion(t, 3, 6)
	region.siteSizes = map[assignment.SiteHash]int{site: 5000}
	region.runFor(2 * time.Second)
	groupSizes := make([]int, len(region.followed.Groups))
	for port := range uint16(3000) {
		applicant := assignment.Applicant{Site: site, Port: 1024 + 6*port}
		applicant.Previous = region.followed.Assign(applicant, time.Hour)
		groupSizes[applicant.Previous.Group]++
		if applicant.Port++; region.followed.Assign(applicant, time.Hour) != applicant.Previous {
			t.Fatalf("%+v is moved, expected it to stay", applicant)
		}
	}
	if len(groupSizes) != 3 || slices.Min(groupSizes) < 900 {
		t.Errorf("3,000 arrivals give the group sizes %v, expected 3 of about 1,000", groupSizes)
	}
}

func TestSplitMovesHalfOfTheSitesGradually(t *testing.T) {
	before, after := &assignment.Table{Groups: make([]assignment.Placement, 3)}, &assignment.Table{Groups: make([]assignment.Placement, 6)}
	for sinceSplit, expected := range map[time.Duration]int{0: 0, 5 * time.Second: 500, 10 * time.Second: 1000, time.Minute: 2000} {
		movedCount := 0
		for index := range 4000 {
			applicant := assignment.Applicant{Site: assignment.HashSite("", netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)}))}
			applicant.Previous = before.Assign(applicant, 0)
			current := after.Assign(applicant, sinceSplit)
			if current.Group != applicant.Previous.Group {
				movedCount++
			}
			if current.Group%3 != applicant.Previous.Group {
				t.Fatalf("group %d gives group %d, expected itself or its own half", applicant.Previous.Group, current.Group)
			}
		}
		if movedCount < expected-100 || movedCount > expected+100 {
			t.Errorf("%d of 4,000 sites have moved after %v, expected about %d", movedCount, sinceSplit, expected)
		}
	}
}

func FuzzHandleAnnouncement(f *testing.F) {
	region := newTestRegion(f, 3, 6)
	region.siteSizes = map[assignment.SiteHash]int{1: 9000}
	region.runFor(time.Second)
	f.Add(region.last)
	f.Fuzz(func(t *testing.T, message []byte) {
		region := newTestRegion(t, 3, 6)
		region.startServer(0)
		if region.servers[0].keeper.HandleAnnouncement(region.now, 1, message) == nil {
			region.setAudience(100)
			region.runFor(time.Second)
		}
	})
}
