package tracker_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/allocator"
	"example.com/meshrelay/internal/server/tracker"
)

// maxDirectivesPerCall is far above what one event needs. A cycle of displacements never ends, and is
// caught by the test's timeout instead.
const maxDirectivesPerCall = 100_000

// peer is what one member has been told.
type peer struct {
	id        wire.PeerID
	member    *tracker.Member
	profile   tracker.Profile
	report    wire.Report
	level     stripe.Level
	suppliers [stripe.MaxCount]wire.PeerID
}

// cell drives a tracker and applies its directives.
type cell struct {
	t          *testing.T
	tracker    *tracker.Tracker
	random     *rand.Rand
	now        clock.Instant
	allowance  float64
	limits     tracker.Limits
	allocation allocator.Allocation
	// getCapacity replaces estimateCapacity unless it is nil.
	getCapacity    func() allocator.Capacity
	peers          []*peer
	peerByID       map[wire.PeerID]*peer
	directiveCount int
	// measurementCount counts the directives with wire.MeasureAction.
	measurementCount int
	// hasPages makes addPeer add pages.
	hasPages bool
	// addsOfficeRelay makes it add an office relay.
	addsOfficeRelay bool
}

func newCell(t *testing.T, seed uint64, allowance float64) *cell {
	t.Helper()
	created := &cell{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: clock.Instant(time.Hour), allowance: allowance, peerByID: map[wire.PeerID]*peer{}}
	created.tracker = tracker.New(settings.GetDefaults(), created.random, created)
	created.setLimits(tracker.Limits{Efficiency: 1, AdmissionRate: math.Inf(1), FeedRate: math.Inf(1)})
	created.handleTick()
	return created
}

func (cell *cell) SendDirective(member *tracker.Member, directive wire.Directive) {
	if cell.directiveCount++; cell.directiveCount > maxDirectivesPerCall {
		cell.t.Fatalf("one tick sent %d directives, expected at most %d", cell.directiveCount, maxDirectivesPerCall)
	}
	target := member.Owner.(*peer)
	if directive.Action == wire.MeasureAction {
		cell.measurementCount++
	}
	if directive.Action == wire.SetLevelAction {
		target.level = directive.Level
	}
	if directive.Action == wire.ProbeAction && cell.random.IntN(2) == 0 {
		target.report.ReachedPeer = directive.Peer
	}
	if directive.Action == wire.PullAction {
		for index := range directive.Stripes.IterateIndices() {
			target.suppliers[index] = directive.Peer
		}
	}
}

func (cell *cell) addPeer(reachability wire.Reachability, site string, uplinkBits int) {
	cell.addPeerWithJoin(reachability, site, uplinkBits, &wire.Join{})
}

func (cell *cell) addPeerWithJoin(reachability wire.Reachability, site string, uplinkBits int, join *wire.Join) {
	added := &peer{report: wire.Report{UplinkRate: uplinkBits / 8, UploadLimit: math.MaxInt32, MaxLevel: stripe.FullLevel, RoundTrip: time.Duration(20+cell.random.IntN(40)) * time.Millisecond}}
	added.profile = tracker.Profile{Reachability: reachability, Site: site, LocalAddress: netip.MustParseAddrPort("10.0.0.1:4000"), IsPage: cell.hasPages, IsOfficeRelay: cell.addsOfficeRelay}
	for index := range 8 {
		added.profile.Key[index] = byte(cell.random.Uint32())
	}
	added.id = wire.GetPeerID(added.profile.Key)
	cell.peers, cell.peerByID[added.id] = append(cell.peers, added), added
	added.member = cell.tracker.AddMember(cell.now, added, added.profile, join, &added.report)
}

func (cell *cell) removePeer(index int) {
	removed := cell.peers[index]
	cell.peers = append(cell.peers[:index], cell.peers[index+1:]...)
	delete(cell.peerByID, removed.id)
	cell.tracker.RemoveMember(cell.now, removed.member, false)
}

func (cell *cell) setLimits(limits tracker.Limits) {
	cell.limits = limits
	cell.tracker.SetLimits(limits)
}

// estimateCapacity returns that of a cell whose income is its allowance, without any unplanned traffic.
func (cell *cell) estimateCapacity() allocator.Capacity {
	floorRate := cmp.Or(cell.limits.FloorRate, cell.allowance)
	return allocator.EstimateCapacity(&allocator.Conditions{
		Allowance: cell.allowance, PlanAllowance: cell.allowance, PeakAllowance: min(cell.allowance, cell.limits.AdmissionRate), FloorRate: floorRate,
		GetAffordableRate: func(steadyRate, _ float64, _ time.Duration) float64 { return cell.allowance - steadyRate },
		MeetingRate:       math.Inf(1), NewLeafRate: cell.limits.FeedRate, AudioRate: cell.allocation.AudioRate, EarningRate: cell.allocation.EarningRate,
		FullRate: float64(cell.tracker.GetCost(cell.tracker.GetLayout().GetLevelStripes(stripe.FullLevel))), WaitingAudioRate: cell.tracker.EstimateWaitingAudioRate(),
		PossibleDelivery: cell.tracker.EstimateVideoRate(), BreakEvenRate: 4 * floorRate,
		IsAwaitingCredit: cell.limits.IsAwaitingCredit, IsHoldingPlan: cell.limits.IsAwaitingCredit,
	})
}

func (cell *cell) handleTick() {
	capacity := cell.estimateCapacity()
	if cell.getCapacity != nil {
		capacity = cell.getCapacity()
	}
	copies := cell.tracker.AppendCopies(cell.now, nil, capacity.CanEarn)
	cell.allocation = allocator.Allocate(cell.now, copies, capacity)
	cell.tracker.ApplyAllocation(&cell.allocation, copies)
	cell.tracker.HandleTick(cell.now, cell.allowance)
}

func (cell *cell) runTicks(count int) {
	for range count {
		cell.now, cell.directiveCount = cell.now.Add(tracker.TickInterval), 0
		for index, reporting := range cell.peers {
			if (index+int(cell.now/clock.Instant(tracker.TickInterval)))%5 == 0 {
				cell.tracker.HandleReport(cell.now, reporting.member, &reporting.report)
			}
		}
		cell.handleTick()
	}
}

// checkPaths requires that every stripe of every member's level leads to the server over links that
// the NATs allow, without a loop. A member may wait only while the server has no room for its audio.
func (cell *cell) checkPaths(maxWaitingCount int) {
	cell.t.Helper()
	waitingCount := 0
	for _, start := range cell.peers {
		if start.member.IsWaiting() {
			waitingCount++
			continue
		}
		for index := range cell.tracker.GetLayout().GetLevelStripes(start.level).IterateIndices() {
			for current, hopCount := start, 0; current.suppliers[index] != wire.ServerSupplier; hopCount++ {
				supplier := cell.peerByID[current.suppliers[index]]
				if supplier == nil || hopCount > len(cell.peers) {
					cell.t.Fatalf("stripe %d at level %d has supplier %x after %d hops, expected a path to the server", index, start.level, current.suppliers[index], hopCount)
				}
				own, other := current.profile, supplier.profile
				isLocal := own.Site != "" && own.Site == other.Site
				isDialable := own.Reachability != wire.Blocked && other.Reachability == wire.Open || max(own.Reachability, other.Reachability) <= wire.Cone ||
					own.Reachability == wire.Open && other.Reachability == wire.Symmetric
				if !isLocal && !isDialable {
					cell.t.Fatalf("reachability %d is supplied by reachability %d, expected a pair that can connect", own.Reachability, other.Reachability)
				}
				current = supplier
			}
		}
	}
	load := cell.tracker.GetServerLoad() + float64(cell.tracker.GetCost(stripe.GetMask(stripe.Base)))
	if waitingCount > 0 && load <= 0.82*cell.allowance {
		cell.t.Errorf("%d members wait although one more would book %.2f of the allowance, expected none up to 0.82", waitingCount, load/cell.allowance)
	}
	if waitingCount > maxWaitingCount {
		cell.t.Errorf("%d of %d members wait for admission, expected at most %d", waitingCount, len(cell.peers), maxWaitingCount)
	}
}

func TestEveryMemberHasPathUnderChurnAndScarcity(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			meeting := newCell(t, seed, 600_000)
			uplinks := [][]int{{1e6, 1e6, 1e6, 1e6, 2.5e6, 5e5}, {1e6, 2.5e6, 5e6, 20e6}}[seed%2]
			for range 60 {
				for range 4 {
					reachability := []wire.Reachability{wire.Open, wire.Cone, wire.Cone, wire.Cone, wire.Cone, wire.Symmetric, wire.Blocked}[meeting.random.IntN(7)]
					meeting.addPeer(reachability, []string{"", "", "", "", "a", "b"}[meeting.random.IntN(6)], uplinks[meeting.random.IntN(len(uplinks))])
				}
				meeting.removePeer(meeting.random.IntN(len(meeting.peers)))
				faulty, index := meeting.peers[meeting.random.IntN(len(meeting.peers))], meeting.random.IntN(meeting.tracker.GetLayout().GetCount())
				meeting.tracker.HandleFault(meeting.now, faulty.member, wire.Fault{Supplier: faulty.suppliers[index], Stripes: stripe.GetMask(index), Reason: wire.SilentFault})
				meeting.allowance = 300_000 + 4e6*meeting.random.Float64()
				meeting.runTicks(2)
			}
			meeting.runTicks(40)
			meeting.checkPaths(len(meeting.peers) / 20) // The lowest allowances cannot pay for every blocked member.
		})
	}
}

func TestSiteReceivesOneCopyOfEachStripe(t *testing.T) {
	meeting := newCell(t, 1, 10e6)
	for index := range 120 {
		if index%3 == 0 {
			meeting.addPeer(wire.Open, "", 50e6)
		} else {
			meeting.addPeer(wire.Symmetric, "office", 50e6)
		}
	}
	meeting.runTicks(100)
	meeting.checkPaths(0)
	for index := range meeting.tracker.GetLayout().GetLevelStripes(stripe.FullLevel).IterateIndices() {
		copyCount := 0
		for _, member := range meeting.peers {
			if supplier := meeting.peerByID[member.suppliers[index]]; member.profile.Site != "" && (supplier == nil || supplier.profile.Site == "") {
				copyCount++
			}
		}
		if copyCount != 1 {
			t.Errorf("stripe %d enters the site %d times, expected 1", index, copyCount)
		}
	}
}

func TestServerFedAudioDoesNotDisplaceSeeds(t *testing.T) {
	meeting := newCell(t, 1, 1.5e6) // The audio of the blocked members alone costs 2 MB/s.
	for range 100 {
		meeting.addPeer(wire.Cone, "", 50e6)
		meeting.addPeer(wire.Blocked, "", 0)
	}
	meeting.runTicks(300)
	meeting.checkPaths(len(meeting.peers) / 3)
	for _, member := range meeting.peers {
		if member.profile.Reachability == wire.Cone && member.level < stripe.ThumbnailLevel {
			t.Fatalf("a member that can peer has level %d, expected at least %d", member.level, stripe.ThumbnailLevel)
		}
	}
}
