package assignment_test

import (
	"log/slog"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// regionPair is a region and its fallback region, with one server each.
type regionPair struct {
	now   clock.Instant
	home  *assignment.Keeper
	guest *assignment.GuestKeeper
}

func newRegionPair(t *testing.T, homeCount, guestCount int) *regionPair {
	pair := &regionPair{now: clock.Instant(time.Hour)}
	region := &deployment.Region{Servers: []deployment.Server{{CellAddresses: make([]netip.AddrPort, 1)}}}
	config := assignment.Config{
		Region: region, Settings: settings.GetDefaults().Cells, Logger: slog.New(slog.DiscardHandler),
		PublishTable: func(*assignment.Table) {}, BroadcastAnnouncement: func([]byte) {},
	}
	config.SendToPartner = func(message []byte) {
		testutil.CheckNoError(t, pair.guest.HandlePartnerAnnouncement(pair.now, 0, slices.Clone(message)))
	}
	pair.home = assignment.NewKeeper(pair.now, config)
	config.SendToPartner = func(message []byte) {
		testutil.CheckNoError(t, pair.home.HandleFallbackAnnouncement(pair.now, region, 0, slices.Clone(message)))
	}
	pair.guest = assignment.NewGuestKeeper(pair.now, config, region, func(*assignment.Table, bool) {})
	pair.runFor(time.Second, true, homeCount, guestCount)
	return pair
}

func (pair *regionPair) runFor(duration time.Duration, isHomeRunning bool, homeCount, guestCount int) {
	for end := pair.now.Add(duration); pair.now < end; pair.now = pair.now.Add(tickInterval) {
		if isHomeRunning {
			pair.home.SetCensus(0, assignment.Census{AttendeeCount: homeCount})
			pair.home.HandleTick(pair.now, true)
		}
		pair.guest.SetCensus(0, assignment.Census{AttendeeCount: guestCount})
		pair.guest.HandleTick(pair.now, true, true)
	}
}

func TestFallbackRegionKeepsItsGuestsAfterAReturnOnlyIfTheyAreTheMajority(t *testing.T) {
	for guestCount, expected := range map[int]bool{100: false, 400: true} {
		pair := newRegionPair(t, 500, 0)
		pair.runFor(2*time.Second, false, 0, guestCount)
		if !pair.guest.IsHosting() {
			t.Fatal("the fallback region does not host a lost region, expected it to")
		}
		if pair.runFor(1500*time.Millisecond, true, 500-guestCount, guestCount); pair.guest.IsHosting() != expected {
			t.Errorf("IsHosting is %t with %d guests of 500 attendees after the return, expected %t", !expected, guestCount, expected)
		}
	}
}

func TestFewGuestsGetLessOfTheFloorWhileTheirRegionNeedsIt(t *testing.T) {
	for _, test := range []struct {
		guestCount             int
		homeUse, expectedShare float64
	}{{5, 0.1, 0.3}, {5, 0.6, 0.15}, {5, 0.9, 0.08}, {250, 0.9, 0.5}} {
		pair := newRegionPair(t, 500, 0)
		pair.home.SetFloorUse(test.homeUse)
		pair.runFor(time.Second, true, 500-test.guestCount, test.guestCount)
		guestShare, homeShare := pair.home.GetFloorDivision(pair.now).PartnerShare, pair.guest.GetFloorDivision(pair.now).PartnerShare
		if math.Abs(guestShare-test.expectedShare) > 1e-9 || math.Abs(guestShare+homeShare-1) > 1e-9 {
			t.Errorf("%+v: the shares are %v for the guests and %v for their region, expected a sum of 1", test, guestShare, homeShare)
		}
	}
}
