package placement_test

import (
	"math"
	"net/netip"
	"slices"
	"testing"

	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/runner/placement"
	"example.com/meshrelay/internal/testbed/scenario"
)

func checkSitesAreWhole(t *testing.T, run *plan.Plan, placed *placement.Placement) {
	t.Helper()
	for index, site := range run.Sites {
		for _, attendee := range site.Attendees {
			if placed.Workers[run.GetAttendeeHost(attendee)] != placed.Workers[run.GetAttendeeHost(site.Attendees[0])] {
				t.Fatalf("%d workers split site %d, expected it in one", len(placed.Hosts), index)
			}
		}
	}
}

func TestPlacementIsBalancedAndKeepsSitesWhole(t *testing.T) {
	source, err := scenario.Load("../../../../scenarios/all-hands.yaml")
	if err != nil {
		t.Fatal(err)
	}
	run := plan.New(source)
	for _, testCase := range []struct{ workerCount, serverWorkerCount, maxHostCount int }{{1, 0, 41600}, {7, 0, 6000}, {230, 18, 225}, {1000, 0, 225}} {
		placed, err := placement.New(run, testCase.workerCount, testCase.serverWorkerCount)
		if err != nil {
			t.Fatal(err)
		}
		hostCount := 0
		for worker, hosts := range placed.Hosts {
			hostCount += len(hosts)
			if len(hosts) > testCase.maxHostCount || worker < testCase.serverWorkerCount && len(hosts) != 1 {
				t.Fatalf("%+v: worker %d has %d hosts", testCase, worker, len(hosts))
			}
			for slot, host := range hosts {
				role, _ := run.LocateHost(host)
				if placed.Workers[host] != worker || placed.Slots[host] != slot || testCase.serverWorkerCount > 0 && (role == link.Server) != (worker < testCase.serverWorkerCount) {
					t.Fatalf("%+v: host %d with role %d is in slot %d of worker %d", testCase, host, role, slot, worker)
				}
			}
		}
		if hostCount != run.GetHostCount() {
			t.Errorf("%+v: %d hosts are placed, expected %d", testCase, hostCount, run.GetHostCount())
		}
		checkSitesAreWhole(t, run, placed)
	}
	if _, err := placement.New(run, 3, 3); err == nil {
		t.Error("New accepted 3 server workers of 3, expected an error")
	}
}

func TestPlacementFollowsTheWeightsAndSpreadsTheSpeakers(t *testing.T) {
	source, err := scenario.Load("../../../../scenarios/all-hands.yaml")
	if err != nil {
		t.Fatal(err)
	}
	run, weights := plan.New(source), slices.Repeat([]float64{1, 3, 4}, 20)
	placed, err := placement.NewWeighted(run, weights, 3)
	if err != nil {
		t.Fatal(err)
	}
	for worker := 3; worker < len(weights); worker++ {
		hosts, expected := placed.Hosts[worker], float64(len(run.Attendees))*weights[worker]/(19*8)
		if math.Abs(float64(len(hosts))-expected) > 5 || hosts[1] < run.GetAttendeeHost(0) {
			t.Errorf("worker %d has %d hosts, from %v on, expected about %.0f with at most one speaker", worker, len(hosts), hosts[:2], expected)
		}
	}
	checkSitesAreWhole(t, run, placed)
}

func TestPlacementKeepsEachGroupOfALargeRegionOnFewWorkers(t *testing.T) {
	source, err := scenario.Load("../../../../scenarios/town-hall.yaml")
	if err != nil {
		t.Fatal(err)
	}
	const serverWorkerCount, attendeeWorkerCount, groupCount = 29, 200, 32
	run := plan.New(source)
	network := link.NewNetwork(run.GetLinkConfig())
	getAddress := func(host int) netip.Addr { return network.GetHost(host).GetPublicAddress() }
	placed, err := placement.NewByGroups(run, slices.Repeat([]float64{1}, serverWorkerCount+attendeeWorkerCount), serverWorkerCount, getAddress)
	if err != nil {
		t.Fatal(err)
	}
	table, workersByGroup := assignment.Table{Groups: make([]assignment.Placement, groupCount)}, make([][]int, groupCount)
	for index, attendee := range run.Attendees {
		if host := run.GetAttendeeHost(index); attendee.Region == 0 {
			group := table.Assign(assignment.Applicant{Site: assignment.HashSite("", getAddress(host))}, 0).Group
			workersByGroup[group] = append(workersByGroup[group], placed.Workers[host])
		}
	}
	for group, workers := range workersByGroup {
		slices.Sort(workers)
		if workerCount := len(slices.Compact(workers)); workerCount < 2 || workerCount > 18 {
			t.Errorf("group %d is on %d workers, expected 2 to 18 of the region's 90", group, workerCount)
		}
	}
	for worker, hosts := range placed.Hosts[serverWorkerCount:] {
		if expected := len(run.Attendees) / attendeeWorkerCount; math.Abs(float64(len(hosts)-expected)) > 5 {
			t.Errorf("worker %d has %d hosts, expected about %d", serverWorkerCount+worker, len(hosts), expected)
		}
	}
	checkSitesAreWhole(t, run, placed)
}
