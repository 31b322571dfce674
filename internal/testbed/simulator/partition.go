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
	// A run aims for targetShardCount shards of attendees: four for each of 32 cores. The number of cores
	// has no influence, since the shards decide the order of simultaneous events.
	targetShardCount = 128
	// Below minShardAttendees, handing a shard to a worker costs a noticeable part of its window.
	minShardAttendees = 48
	// maxEpoch bounds the epoch of a meeting with one region.
	maxEpoch = 50 * time.Millisecond
)

// splitRegion returns the hosts of each shard of a region, the busiest shard first. The servers share
// one shard, as they are only link.ServerDelay apart.
func splitRegion(hosts []link.HostConfig, region, shardAttendees int) [][]int {
	var servers, speakers []int
	var groups [][]int
	groupBySite := map[int]int{}
	attendeeCount := 0
	for index, host := range hosts {
		switch group, hasGroup := groupBySite[host.Site]; {
		case host.Region != region:
			continue
		case host.Role == link.Server:
			servers = append(servers, index)
			continue
		case host.Role == link.Speaker:
			speakers = append(speakers, index)
			continue
		case hasGroup && host.Site != link.NoSite:
			groups[group] = append(groups[group], index)
		default:
			groupBySite[host.Site], groups = len(groups), append(groups, []int{index})
		}
		attendeeCount++
	}
	if attendeeCount <= minShardAttendees {
		return [][]int{slices.Concat(servers, speakers, slices.Concat(groups...))}
	}
	// Each site or home goes to the smallest shard so far, largest site first.
	slices.SortStableFunc(groups, func(left, right []int) int { return cmp.Compare(len(right), len(left)) })
	shards := make([][]int, (attendeeCount+shardAttendees-1)/shardAttendees)
	// The speakers stay together, since two programs of one speaker share an observer.
	for _, group := range append(groups, speakers) {
		smallest := 0
		for index := range shards {
			if len(shards[index]) < len(shards[smallest]) {
				smallest = index
			}
		}
		shards[smallest] = append(shards[smallest], group...)
	}
	return append([][]int{servers}, slices.DeleteFunc(shards, func(shard []int) bool { return len(shard) == 0 })...)
}

func getShardAttendees(run *plan.Plan) int {
	return max(len(run.Attendees)/targetShardCount, minShardAttendees)
}

// computeLookahead returns the least delays between shards and between regions that occur at any time.
func computeLookahead(source *scenario.Scenario, config link.Config) engine.Config {
	lookahead := engine.Config{Windows: slices.Repeat([]time.Duration{maxEpoch}, len(source.Regions)), Epoch: maxEpoch}
	leastEventDelay := maxEpoch
	for _, event := range source.Events {
		if event.Access.Delay != nil {
			leastEventDelay = min(leastEventDelay, *event.Access.Delay)
		}
		if event.Link.Delay != nil {
			lookahead.Epoch = min(lookahead.Epoch, *event.Link.Delay)
		}
	}
	for _, host := range config.Hosts {
		if host.Role != link.Server {
			delay := min(host.Access.Delay, leastEventDelay)
			serverDelay := delay + plan.Position(host.Position).GetDelay(plan.Position{}) + link.GetServerAccess().Delay
			lookahead.Windows[host.Region] = min(lookahead.Windows[host.Region], 2*delay, serverDelay)
		}
	}
	for to, links := range config.Backbone {
		for from, backbone := range links {
			if from != to {
				lookahead.Epoch = min(lookahead.Epoch, backbone.Delay)
			}
		}
	}
	lookahead.Epoch = max(lookahead.Epoch, engine.MinLookahead)
	return lookahead
}
