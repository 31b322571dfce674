package simulator

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator/engine"
)

const (
	// A run aims for targetShardCount shards of attendees. At full size, the state that one of them uses in
	// a window then fits a core's own cache. The number of cores has no influence, since the shards decide
	// the order of simultaneous events.
	targetShardCount = 256
	// Below minShardAttendees, handing a shard to a worker costs a noticeable part of its window.
	minShardAttendees = 48
	// maxEpoch bounds the epoch of a meeting with one region.
	maxEpoch = 50 * time.Millisecond
)

// hostGroup is a set of hosts and the least delay of a packet to one of them from another group.
type hostGroup struct {
	hosts     []int
	lookahead time.Duration
}

func (group *hostGroup) addHosts(lookahead time.Duration, hosts ...int) {
	if len(group.hosts) == 0 || lookahead < group.lookahead {
		group.lookahead = lookahead
	}
	group.hosts = append(group.hosts, hosts...)
}

// groupHosts returns the sets of a region's hosts that must share a shard: the servers, which are only
// link.ServerDelay apart; the speakers, since two programs of one share an observer; each site and home.
func groupHosts(source *scenario.Scenario, hosts []link.HostConfig, region int) (servers, speakers hostGroup, networks []hostGroup) {
	leastEventDelay := maxEpoch
	for _, event := range source.Events {
		if event.Access.Delay != nil {
			leastEventDelay = min(leastEventDelay, *event.Access.Delay)
		}
	}
	leastDelay := leastEventDelay
	for _, host := range hosts {
		if host.Region == region && host.Role != link.Server {
			leastDelay = min(leastDelay, host.Access.Delay)
		}
	}
	networkBySite, serverLookahead := map[int]int{}, maxEpoch
	for index, host := range hosts {
		if host.Region != region {
			continue
		}
		if host.Role == link.Server {
			servers.addHosts(0, index)
			continue
		}
		// The link model rounds positions, which can shorten a distance by a few nanoseconds.
		serverDistance := max(plan.Position(host.Position).GetDelay(plan.Position{})-source.Regions[region].DataCentreDelay, 0) + link.GetServerAccess().Delay - time.Microsecond
		delay, group := min(host.Access.Delay, leastEventDelay), &speakers
		if host.Role == link.Attendee {
			if _, isKnown := networkBySite[host.Site]; !isKnown || host.Site == link.NoSite {
				networkBySite[host.Site], networks = len(networks), append(networks, hostGroup{})
			}
			group = &networks[networkBySite[host.Site]]
		}
		group.addHosts(delay+min(leastDelay, serverDistance), index)
		serverLookahead = min(serverLookahead, delay+serverDistance)
	}
	servers.lookahead = serverLookahead
	return servers, speakers, networks
}

// splitRegion returns the shards of a region, the busiest first. Hosts with a long delay share shards,
// which run seldom and handle many events of each host while its state is in the cache.
func splitRegion(run *plan.Plan, hosts []link.HostConfig, region int) []hostGroup {
	servers, speakers, networks := groupHosts(run.Scenario, hosts, region)
	slices.SortStableFunc(networks, func(left, right hostGroup) int { return cmp.Compare(left.lookahead, right.lookahead) })
	shardAttendees := max(len(run.Attendees)/targetShardCount, minShardAttendees)
	var shards []hostGroup
	for _, network := range networks {
		if len(shards) == 0 || len(shards[len(shards)-1].hosts)+len(network.hosts)/2 >= shardAttendees {
			shards = append(shards, hostGroup{})
		}
		shards[len(shards)-1].addHosts(network.lookahead, network.hosts...)
	}
	if len(shards) == 0 {
		shards = []hostGroup{{}}
	}
	if len(shards) == 1 && len(shards[0].hosts) <= minShardAttendees {
		return []hostGroup{{hosts: slices.Concat(servers.hosts, speakers.hosts, shards[0].hosts), lookahead: maxEpoch}}
	}
	if len(speakers.hosts) > 0 {
		shards = append(shards, speakers)
	}
	slices.SortStableFunc(shards, func(left, right hostGroup) int {
		return cmp.Compare(time.Duration(len(right.hosts))*right.lookahead, time.Duration(len(left.hosts))*left.lookahead)
	})
	return slices.Insert(shards, 0, servers)
}

// computeEpoch returns the least delay between two regions that occurs at any time.
func computeEpoch(source *scenario.Scenario) time.Duration {
	epoch := maxEpoch
	for _, event := range source.Events {
		if event.Link.Delay != nil {
			epoch = min(epoch, *event.Link.Delay)
		}
	}
	for from, links := range source.Backbone {
		for to, backbone := range links {
			if from != to {
				epoch = min(epoch, backbone.Delay)
			}
		}
	}
	return max(epoch, engine.MinLookahead)
}
