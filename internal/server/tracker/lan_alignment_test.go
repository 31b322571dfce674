package tracker

import (
	"math"
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// testLAN is a site whose first member, entry, has all stripes from the server.
type testLAN struct {
	*placement
	entry *Member
}

func newTestLAN() *testLAN {
	lan := &testLAN{placement: newTestPlacement(50e6)}
	lan.entry = addTestMember(lan.topology, wire.Symmetric, 0)
	lan.entry.subnet, lan.entry.siteRate = &subnet{}, 50e6/8
	lan.entry.enterSite(&site{})
	for index := range lan.entry.nodes {
		lan.topology.attachNode(&lan.entry.nodes[index], &lan.topology.trees[index].root)
	}
	return lan
}

// addMember adds a member that has only audio, from supplier unless that is nil. siteRate is in bit/s.
func (lan *testLAN) addMember(supplier *Member, siteRate int) *Member {
	member := addTestMember(lan.topology, wire.Symmetric, 0)
	member.subnet, member.siteRate = lan.entry.subnet, siteRate/8
	if member.enterSite(lan.entry.site); supplier != nil {
		lan.topology.attachNode(&member.nodes[stripe.Base], &supplier.nodes[stripe.Base])
	}
	return member
}

func (member *Member) getLastMainNode() *node { return &member.nodes[len(member.nodes)-1] }

func TestVideoOnAProvenLANTakesThePathOfTheAudio(t *testing.T) {
	for name, testCase := range map[string]struct {
		// The member takes its audio from a supplier that has no video.
		supplierRate     int
		supplierMaxLevel stripe.Level
		// The expected hops from the entry.
		audioDepth, videoDepth int
	}{
		"supplier at a lower level":   {50e6, stripe.FullLevel, 2, 2},
		"supplier with little upload": {200e3, stripe.FullLevel, 1, 1},
		"supplier on a narrow link":   {50e6, stripe.PictureLevel, 2, 1},
	} {
		lan := newTestLAN()
		lan.entry.site.copies.provenCount = 2
		supplier := lan.addMember(lan.entry, testCase.supplierRate)
		supplier.maxLevel = testCase.supplierMaxLevel
		member := lan.addMember(supplier, 50e6)
		audio, video := &member.nodes[stripe.Base], member.getLastMainNode()
		if lan.placeNode(video); video.lag >= detachedLag || audio.getLocalDepth() != testCase.audioDepth || video.getLocalDepth() != testCase.videoDepth {
			t.Errorf("%s: audio is %d hops deep and video %d, with a lag of %v, expected %+v", name, audio.getLocalDepth(), video.getLocalDepth(), video.lag, testCase)
		}
	}
}

func TestAgentDisplacesAPageThatReachesOnlyAgents(t *testing.T) {
	lan := newTestLAN()
	lan.entry.subnet.pagePairing = failedPairing
	for range maxLocalFanOut {
		lan.addMember(lan.entry, 50e6).profile.IsPage = true
	}
	audio := &lan.addMember(nil, 20e6).nodes[stripe.Base]
	if lan.placeNode(audio); audio.parent != &lan.entry.nodes[stripe.Base] {
		t.Errorf("the agent is %d hops deep, expected it directly below the first agent", audio.getLocalDepth())
	}
}

type probeCounter int

func (count *probeCounter) SendDirective(*Member, wire.Directive) { *count++ }

func TestUnpaidRoundOfProbesIsRepeatedOnceTheCellHasCredit(t *testing.T) {
	lan, count := newTestLAN(), new(probeCounter)
	lan.addMember(lan.entry, 50e6)
	lan.entry.level = stripe.FullLevel
	sites := siteLevels{topology: lan.topology, capacity: lan.capacity, outbox: count}
	checkProbeCount := func(isOnFloor bool, expected probeCounter) {
		t.Helper()
		lan.topology.now = lan.topology.now.Add(minSiteProbeInterval)
		lan.entry.lastReport, lan.entry.site.copies.isExhausted, lan.budget.limits.IsOnFloor = lan.topology.now, true, isOnFloor
		if sites.probeForCopies(lan.entry, &wire.Report{}); *count != expected {
			t.Fatalf("%d probes were requested, expected %d", *count, expected)
		}
	}
	lan.entry.site.copies.interval = maxCopyProbeInterval
	checkProbeCount(false, 1)
	checkProbeCount(false, 1)
	lan.entry.NoteUnpaidPadding(lan.topology.now)
	checkProbeCount(true, 1)
	checkProbeCount(false, 2)
}

func TestCopyStaysWhileItKeepsAnUncongestedLANShallow(t *testing.T) {
	for _, isCongested := range []bool{false, true} {
		lan := newTestLAN()
		second := lan.addMember(nil, 50e6)
		audio, deepest := &second.nodes[stripe.Base], second
		lan.topology.attachNode(audio, &audio.tree.root)
		for index := range minCopyWeight {
			if added := lan.addMember(deepest, 50e6); index < targetLocalDepth-1 {
				deepest = added
			}
		}
		second.site.stalls.debtEnd = lan.topology.now.Add(maxStallDebt)
		if isCongested {
			second.site.congestionEnd = lan.topology.now.Add(congestionMemory)
		}
		if lan.improveLocalNode(audio); audio.isLocal != isCongested {
			t.Errorf("with isCongested %t the second copy's isLocal is %t, expected the same", isCongested, audio.isLocal)
		}
	}
}

// Audio needs no proof, so a burst of joins can leave it more entries than the link has shown room for.
func TestVideoFollowsTheEntriesOfAudioAsFarAsTheLinkIsProven(t *testing.T) {
	const entryCount, provenCount = 4, 3
	lan := newTestLAN()
	site := lan.entry.site
	site.copies.provenCount, site.stalls.debtEnd = provenCount, lan.topology.now.Add(maxStallDebt)
	var entries []*Member
	for range entryCount - 1 {
		entry := lan.addMember(nil, 50e6)
		lan.topology.attachNode(&entry.nodes[stripe.Base], &lan.topology.trees[stripe.Base].root)
		lan.topology.attachNode(entry.getLastMainNode(), lan.entry.getLastMainNode())
		for range minCopyWeight {
			lan.topology.attachNode(lan.addMember(entry, 50e6).getLastMainNode(), entry.getLastMainNode())
		}
		entries = append(entries, entry)
	}
	for _, entry := range entries {
		lan.followAudioEntry(entry.getLastMainNode())
	}
	if count := site.entryCounts[len(lan.entry.nodes)-1]; count != provenCount || !site.copies.isExhausted {
		t.Errorf("video enters %d times and isExhausted is %t, expected %d and true", count, site.copies.isExhausted, provenCount)
	}
}

func TestRoundOfProbesGrowsWithTheCopiesAndOutlastsAFewFailures(t *testing.T) {
	const flowingCount, step = 30, 30 / copyStepDivisor
	for failedCount, expectedCount := range map[int]int32{2 * step / failedProbeDivisor: flowingCount + step, step: flowingCount} {
		lan := newTestLAN()
		site := lan.entry.site
		for range 4 * step {
			lan.addMember(lan.entry, 50e6).level = stripe.FullLevel
		}
		site.entryCounts[len(lan.entry.nodes)-1], site.copies = flowingCount, copyAllowance{provenCount: flowingCount, isExhausted: true}
		lan.budget.limits.AdmissionRate = 50e6
		sites := siteLevels{topology: lan.topology, capacity: lan.capacity, outbox: new(probeCounter)}
		sites.probeForCopies(lan.entry, &wire.Report{})
		for _, id := range slices.Clone(site.copies.pending[failedCount:]) {
			sites.probeForCopies(lan.topology.memberByID[id], &wire.Report{ReachedPeer: wire.ServerSupplier})
		}
		if site.copies.provenCount != expectedCount {
			t.Errorf("%d copies are proven after %d failed probes, expected %d", site.copies.provenCount, failedCount, expectedCount)
		}
	}
}

func TestVideoRescuesIntoAProvenLANTakeAtMostTheProvenCopies(t *testing.T) {
	const provenCount, chunkBytes = 2 * minRescueCopyCount, 1000
	lan := newTestLAN()
	tracker, member, index := Tracker{topology: lan.topology}, lan.addMember(lan.entry, 50e6), len(lan.entry.nodes)-1
	member.site.copies.provenCount = provenCount
	expectedBytes, admittedBytes := int(rescueBurst.Seconds()*provenCount*float64(lan.topology.getFullCost())), 0
	for admittedBytes < 2*expectedBytes && tracker.AdmitVideoRescue(lan.topology.now, member, index, chunkBytes) {
		admittedBytes += chunkBytes
	}
	if math.Abs(float64(admittedBytes-expectedBytes)) > 2*chunkBytes {
		t.Errorf("%d bytes were admitted at once, expected about %d", admittedBytes, expectedBytes)
	}
	if !tracker.AdmitVideoRescue(lan.topology.now, lan.entry, index, chunkBytes) {
		t.Error("the entry is refused, expected its rescues to be exempt")
	}
}
