//go:build linux

package worker

import (
	"net/netip"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/testbed/provision"
	"example.com/meshrelay/internal/testbed/runner/machine"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSweepClosesFinishedFlowsInSmallSteps(t *testing.T) {
	const flowsPerKind = 50
	kinds := []struct {
		packetCount, stunCount, replyCount int
		expectedEnd                        time.Duration
	}{{1, 1, 1, 0}, {3, 3, 1, stunFlowTimeout}, {1, 0, 1, probeFlowTimeout}, {9, 1, 9, flowTimeout}}
	run, _ := loadNetwork(t, 0.01)
	created, err := newWorker(t.Context(), Config{Plan: run, Hosts: []machine.Host{{Address: "127.0.0.1", Weight: 1}}, StartTime: time.Now()})
	testutil.CheckNoError(t, err)
	owner, err := created.addLoop(created.network)
	testutil.CheckNoError(t, err)
	addresses, err := drawFreeAddresses(1)
	testutil.CheckNoError(t, err)
	proxy := owner.addProxy(0, &serverProcess{addresses: addresses})
	defer proxy.closeFlows()
	ip := mapToEmulated(created.credentials.Deployment.GetServer(run.Servers[1]).IngestAddress).Addr()
	for index := range flowsPerKind * len(kinds) {
		opened := proxy.getOrOpenFlow(flowKey{node.Endpoint{Address: netip.AddrPortFrom(ip, uint16(20000+index))}, provision.IngestPort})
		if opened == nil {
			t.Fatalf("flow %d was not opened: %v", index, created.problems)
		}
		kind := kinds[index%len(kinds)]
		opened.packetCount, opened.stunCount, opened.replyCount = kind.packetCount, kind.stunCount, kind.replyCount
	}
	var now time.Duration
	for index, kind := range kinds {
		for ; now < kind.expectedEnd+2*flowSweepInterval-proxyInterval; now += proxyInterval {
			previousCount := len(proxy.flows)
			if proxy.sweepFlows(now); previousCount-len(proxy.flows) > 1 {
				t.Fatalf("the sweep at %v closed %d flows, expected at most 1", now, previousCount-len(proxy.flows))
			}
		}
		if expected := flowsPerKind * (len(kinds) - 1 - index); len(proxy.flows) != expected || len(proxy.flowList) != expected {
			t.Errorf("%d flows are open and %d listed at %v, expected %d", len(proxy.flows), len(proxy.flowList), now, expected)
		}
	}
}
