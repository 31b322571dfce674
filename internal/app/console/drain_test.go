package console_test

import (
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/consoletest"
	"example.com/meshrelay/internal/testbed/testutil"
)

var (
	oneRegionSpec  = consoletest.Spec{RegionNames: []string{"europe"}, ServersPerRegion: 3, SitesPerRegion: 1}
	drainingClaims = auth.Claims{Subject: "olga", Role: auth.Operator}
)

func TestOnlyOneOfConcurrentDrainsIsAccepted(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, oneRegionSpec)
	var acceptedCount int64
	testutil.WaitUntil(t, "a drain is accepted", func() bool {
		var requests sync.WaitGroup
		for index := range deployment.Nodes {
			requests.Go(func() {
				_ = deployment.GetClient(index, drainingClaims).StartDrain(t.Context(), console.DrainRequest{})
			})
		}
		requests.Wait()
		for _, node := range deployment.Nodes {
			acceptedCount += node.StopRequestCount.Load()
		}
		return acceptedCount > 0
	})
	if acceptedCount != 1 {
		t.Errorf("%d servers were asked to stop, expected 1", acceptedCount)
	}
}

func TestDrainWaitsForASiblingThatLacksChunks(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, oneRegionSpec)
	setChunkCount := func(index int, count uint32) {
		deployment.Nodes[index].Server.SetHoldings(store.Holdings{7: {Durable: ranges.Set{{End: count}}}})
	}
	for index, count := range []uint32{100, 100, 99} {
		setChunkCount(index, count)
	}
	client := deployment.GetClient(0, drainingClaims)
	testutil.CheckError(t, client.StartDrain(t.Context(), console.DrainRequest{}), "europe-3 lacks a part")
	setChunkCount(2, 100)
	testutil.CheckNoError(t, client.StartDrain(t.Context(), console.DrainRequest{}))
}

func TestDrainWaitsForASiblingThatLacksAnEarlierControlLog(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, oneRegionSpec)
	deployment.Nodes[0].Server.EarlierLogDigest.Store(1)
	deployment.Nodes[1].Server.EarlierLogDigest.Store(1)
	client := deployment.GetClient(0, drainingClaims)
	testutil.CheckError(t, client.StartDrain(t.Context(), console.DrainRequest{}), "europe-3 has not yet fetched the commands")
	deployment.Nodes[2].Server.EarlierLogDigest.Store(1)
	testutil.CheckNoError(t, client.StartDrain(t.Context(), console.DrainRequest{}))
}

func TestRehearsalIsRefusedWhileAServerLacksChunks(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, oneRegionSpec)
	_, err := deployment.Nodes[0].Server.SubmitAction("ann", control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(t, err)
	for _, node := range deployment.Nodes[:2] {
		node.Server.SetHoldings(store.Holdings{7: {Durable: ranges.Set{{End: 100}}}})
	}
	_, err = deployment.GetClient(0, drainingClaims).StartRehearsal(t.Context(), time.Hour)
	testutil.CheckError(t, err, "europe-3 the recording lacks 100 chunk(s)")
}

func TestDrainWaitsForASiblingThatLacksText(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, oneRegionSpec)
	const origin = 7
	push := textlog.Push{Meeting: "earlier", Entries: [][]byte{append(binary.BigEndian.AppendUint64(nil, origin), 0, 'q')}}
	saveRecord := func(node *consoletest.Node) {
		testutil.WaitUntil(t, "the record is durable", func() bool {
			reply, err := node.TextStore.HandlePush(t.Context(), push)
			return err == nil && reply.Durable[origin] == 1
		})
	}
	saveRecord(deployment.Nodes[0])
	saveRecord(deployment.Nodes[1])
	client := deployment.GetClient(0, drainingClaims)
	testutil.CheckError(t, client.StartDrain(t.Context(), console.DrainRequest{}), "europe-3 lacks a part of the captions")
	saveRecord(deployment.Nodes[2])
	testutil.CheckNoError(t, client.StartDrain(t.Context(), console.DrainRequest{}))
}

func TestDrainLeavesTheServersReportWithEachSibling(t *testing.T) {
	t.Parallel()
	spec := oneRegionSpec
	spec.AttendeeCount = 30
	deployment := consoletest.Start(t, spec)
	client := deployment.GetClient(0, drainingClaims)
	testutil.WaitUntil(t, "the report has every attendee", func() bool { return len(fetchReport(t, client).Attendees) == spec.AttendeeCount })
	testutil.CheckNoError(t, client.StartDrain(t.Context(), console.DrainRequest{}))
	for _, node := range deployment.Nodes[1:] {
		hasCopy := false
		for id := range readSequences(node, statistics.Period{Meeting: consoletest.Meeting}) {
			hasCopy = hasCopy || id.Server == "europe-1"
		}
		if !hasCopy {
			t.Errorf("%s has no report of europe-1 after its drain, expected one", node.Directory)
		}
	}
}
