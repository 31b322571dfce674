package tracker

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/allocator"
)

// serverCopies is the tracker's side of the allocator. It lists the nodes on the server, and applies what is decided about them.
type serverCopies struct {
	topology *topology
	// load was the planned egress when allocation was applied.
	allocation *allocator.Allocation
	load       float64
	// maxVideoLoad, unless it is 0, is the planned egress up to which a stepDown admits video.
	maxVideoLoad float64
}

// copyGroup identifies an allocator.Copy.Group.
type copyGroup struct {
	class  stripe.Level
	site   *site
	member *Member
}

// estimatePlayerCount returns the members that play the node's copy, or are about to.
func (copies *serverCopies) estimatePlayerCount(own *node) int {
	count := max(own.getExpectedWeight(), int(own.reportedWeight))
	if !own.isOnServer() || copies.topology.now.Sub(own.attachTime) < visitInterval {
		count = max(count, min(int(own.quota)+1, len(copies.topology.members)))
	}
	return count
}

// findHeaviestVideo returns the member's node of video on the server with the most players, or nil.
func (member *Member) findHeaviestVideo() (heaviest *node) {
	for index := range (member.serverStripes &^ stripe.Manifests).IterateIndices() {
		if own := &member.nodes[index]; heaviest == nil || own.weight > heaviest.weight {
			heaviest = own
		}
	}
	return heaviest
}

// getRankedNode returns own, or the node of video that own brings the manifests for.
func (own *node) getRankedNode() *node {
	if own.isSecondBaseOfSeed() {
		return own.member.findHeaviestVideo()
	}
	return own
}

func (copies *serverCopies) getRank(own *node, weight int, canEarn bool) allocator.Rank {
	if own.tree.index == stripe.SecondBase {
		return allocator.GetSecondAudioRank()
	}
	return allocator.GetRank(own.tree.class, weight, canEarn)
}

// getGroup returns the group of own, which weight members play. The trees of a class's stripes divide the members differently, so
// a part of their large seeds would give few members whole frames.
func (copies *serverCopies) getGroup(own *node, weight int) copyGroup {
	switch {
	case own.tree.index == stripe.SecondBase:
		return copyGroup{class: stripe.LevelCount, member: own.member}
	case own.tree.index == stripe.Base || !copies.topology.isClassSplit(own.tree.index):
	case own.quota == 0 && own.member.HasSiteNeighbor() && weight > 1:
		return copyGroup{class: own.tree.class, site: own.member.site}
	case weight >= EarningWeight:
		return copyGroup{class: own.tree.class}
	}
	return copyGroup{class: own.tree.class, member: own.member}
}

// AppendCopies appends the nodes on the server to list. canEarn is allocator.Capacity.CanEarn. Each Receiver is a *Member.
func (tracker *Tracker) AppendCopies(now clock.Instant, list []allocator.Copy, canEarn bool) []allocator.Copy {
	type groupSum struct {
		first         *node
		weight, count int
	}
	tracker.topology.now = now
	copies, start := tracker.copies, len(list)
	groups, sums := map[copyGroup]int{}, []groupSum{}
	for index := range tracker.topology.trees {
		for _, own := range tracker.topology.trees[index].root.children {
			ranked := own.getRankedNode()
			weight := copies.estimatePlayerCount(ranked)
			key := copies.getGroup(ranked, weight)
			group, isKnown := groups[key]
			if !isKnown {
				group, groups[key], sums = len(sums), len(sums), append(sums, groupSum{first: ranked})
			}
			sums[group].weight, sums[group].count = sums[group].weight+weight, sums[group].count+1
			list = append(list, allocator.Copy{
				Receiver: own.member, Index: index, Rate: float64(own.tree.cost - tracker.topology.getExcerptSaving(own)), Weight: weight,
				Group: group, Rank: copies.getRank(ranked, weight, canEarn), Decision: own.decision,
			})
		}
	}
	for index := start; index < len(list); index++ {
		sum := sums[list[index].Group]
		list[index].GroupRank, list[index].AdmissionTime = copies.getRank(sum.first, sum.weight/sum.count, canEarn), sum.first.member.firstAdmission
	}
	return list
}

// ApplyAllocation takes the result of allocator.Allocate for the list of AppendCopies. It detaches the evicted nodes, which the
// next HandleTick gives a peer or a lower level.
func (tracker *Tracker) ApplyAllocation(allocation *allocator.Allocation, list []allocator.Copy) {
	for index := range list {
		own := &list[index].Receiver.(*Member).nodes[list[index].Index]
		if own.decision = list[index].Decision; own.decision.State == allocator.Evicted {
			tracker.topology.orphanNode(own)
		}
	}
	tracker.growth.isAdmittingAudioOnly, tracker.growth.needsCredit = allocation.Capacity.IsAdmittingAudioOnly, allocation.Capacity.NeedsCredit
	tracker.growth.isDeferringCredit = allocation.Capacity.IsDeferringCredit
	tracker.growth.earners.updateEnd(tracker.topology.now, &allocation.Capacity)
	tracker.topology.updateExcerptSavings()
	tracker.copies.allocation, tracker.copies.load = allocation, tracker.topology.getServerLoad()
}

// hasRoom reports whether the allocation admits own to the server. Without isRequired it displaces no other copy.
func (copies *serverCopies) hasRoom(own *node, isRequired bool) bool {
	if copies.maxVideoLoad > 0 && own.tree.index != stripe.Base && copies.topology.getServerLoad()+float64(own.tree.cost) > copies.maxVideoLoad {
		return false
	}
	rank, ranked := allocator.LastRank, own.getRankedNode()
	if isRequired {
		rank = copies.getRank(ranked, copies.estimatePlayerCount(ranked), copies.allocation.Capacity.CanEarn)
	}
	hadNeighbor := own.announced == noAnnouncement || own.announced.IsAttendee()
	isReplacement := isRequired && (hadNeighbor && own.parent == nil || own.tree.index == stripe.Base && own.member.isReturning())
	room := copies.allocation.GetRoom(rank, isReplacement)
	if isReplacement && rank.GetClass() == allocator.LeafAudioClass {
		room += copies.allocation.SumLaterAudio(own.member.firstAdmission)
	}
	return copies.topology.getServerLoad()-copies.load+float64(own.tree.cost) <= room
}

// IsPaused reports whether the member takes the stripe at index from the server, and the allocator has paused that copy.
func (member *Member) IsPaused(index int) bool {
	own := &member.nodes[index]
	return own.decision.State == allocator.Paused && own.isOnServer()
}

// GetSentLevel returns stripe.AudioLevel if the member takes all its video from the server, relays none, and all of it is paused.
// Otherwise it returns the member's level.
func (member *Member) GetSentLevel() stripe.Level {
	for index := range (member.neededStripes &^ stripe.Manifests).IterateIndices() {
		if !member.IsPaused(index) || member.nodes[index].weight > 1 {
			return member.level
		}
	}
	return stripe.AudioLevel
}

// GetPrecedingRate returns allocator.Decision.PrecedingRate of the member's copy of the stripe at index.
func (member *Member) GetPrecedingRate(index int) float64 {
	return member.nodes[index].decision.PrecedingRate
}

// EstimateVideoRate returns the bytes per second of all the video that peers can carry and the members' downlinks accept.
func (tracker *Tracker) EstimateVideoRate() float64 {
	var counts [stripe.LevelCount]int
	for _, member := range tracker.topology.members {
		if !member.isServerOnly() {
			counts[member.maxLevel]++
		}
	}
	acceptedRate := 0
	for level, count := range counts {
		acceptedRate += count * tracker.topology.getCost(tracker.topology.layout.GetLevelStripes(stripe.Level(level)))
	}
	return min(tracker.capacity.estimateVideoRate(), float64(acceptedRate))
}

// EstimateWaitingAudioRate returns the egress in bytes per second for the audio of the waiting members that no relay will supply.
func (tracker *Tracker) EstimateWaitingAudioRate() (rate float64) {
	topology := tracker.topology
	cost, savings := topology.trees[stripe.Base].cost, &topology.excerptSavings
	for _, member := range tracker.admission.queue {
		switch {
		case !member.isWaiting || member.isRemoved || member.profile.Reachability <= wire.Cone || topology.now.Sub(member.lastReport) >= reportTimeout:
		case !member.HasSiteNeighbor():
			rate += float64(cost - savings.levelRates[stripe.AudioLevel] - savings.coalescingRate + streamHeaderRate)
		case member.siteIndex == 0 && member.site.entryCounts[stripe.Base] == 0:
			rate += float64(cost - savings.audioManifestRate)
		}
	}
	return rate
}

// isClassSplit reports whether the class of the stripe at index has another stripe.
func (topology *topology) isClassSplit(index int) bool {
	class := topology.trees[index].class
	return topology.trees[index-1].class == class || index+1 < len(topology.trees) && topology.trees[index+1].class == class
}

// FindSeed returns the member through which the server supplies this one with the stripe at index, or nil if there is no such path.
func (member *Member) FindSeed(index int) *Member {
	own := &member.nodes[index]
	for own != nil && !own.isOnServer() {
		own = own.parent
	}
	if own == nil {
		return nil
	}
	return own.member
}
