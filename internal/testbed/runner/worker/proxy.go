//go:build linux

package worker

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/link/stun"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/provision"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/script"
)

const (
	// flowTimeout closes an unused UDP flow, which bounds the descriptors. The server may send only on an open
	// flow, so this is longer than any silence that its sessions survive.
	flowTimeout = 30 * time.Second
	// probeFlowTimeout applies to a flow of at most maxProbeCount packets, which is too few for a session.
	// Every attendee probes all servers of its region, and uses two.
	probeFlowTimeout = 5 * time.Second
	maxProbeCount    = 2
	// stunFlowTimeout applies to a flow of unanswered STUN requests. The client repeats them sooner.
	stunFlowTimeout   = 2 * time.Second
	flowSweepInterval = time.Second
	// maxSweepCount flows take up to 2 ms to close.
	maxSweepCount = 64
)

// flowKey names the packets between one of a server's emulated ports and one emulated remote endpoint.
type flowKey struct {
	remote node.Endpoint
	port   uint16
}

// flow is a real socket or connection to the server process whose source is the remote endpoint's
// visible address. What the server sends to that address therefore comes back on the flow.
type flow struct {
	key flowKey
	// index is the flow's index in serverProxy.flowList.
	index int
	// socket is -1 if the flow has a bridge.
	socket  int
	bridge  *streamBridge
	lastUse time.Duration
	// packetCount counts the packets to the server.
	packetCount int
	// stunCount of them were STUN requests, and replyCount packets came back.
	stunCount, replyCount int
}

// hasEnded is true for a connection that the server or the client has closed, and for a UDP flow after its timeout.
func (flow *flow) hasEnded(now time.Duration) bool {
	if flow.bridge != nil {
		return flow.bridge.hasEnded()
	}
	// Each of a page's peer connections asks from another port, so these would be most of the descriptors.
	if flow.stunCount > 0 && flow.stunCount == flow.packetCount {
		return flow.replyCount >= flow.stunCount || flow.lastUse < now-stunFlowTimeout
	}
	return flow.lastUse < now-flowTimeout || flow.packetCount <= maxProbeCount && flow.lastUse < now-probeFlowTimeout
}

// serverProxy connects a server process to its host in the link model. Only its loop uses it.
type serverProxy struct {
	loop      *loop
	hostIndex int
	host      *link.Host
	process   *serverProcess
	flows     map[flowKey]*flow
	// flowList has the values of flows. The sweep began at sweepLength, and has checked those from sweepIndex on.
	flowList                []*flow
	sweepLength, sweepIndex int
	// waitingBridges holds the bridges that have output or do not read.
	waitingBridges []*streamBridge
	// bridgeInput and bridgePackets are the bridges' scratch space.
	bridgeInput                    []byte
	bridgePackets                  []native.Packet
	sweepStartTime, nextSampleTime time.Duration
	// uploadedBytes is the count of host, for the first proxy.
	uploadedBytes atomic.Int64
}

// addProxy returns a new proxy for the process of the server at host.
func (loop *loop) addProxy(host int, process *serverProcess) *serverProxy {
	created := &serverProxy{loop: loop, hostIndex: host, host: loop.emulator.AttachHost(host, nil), process: process, flows: map[flowKey]*flow{}}
	loop.servers = append(loop.servers, created)
	return created
}

// isFirst reports whether the proxy is the one of its server that controls the process and carries the packets of other servers.
func (server *serverProxy) isFirst() bool {
	return server.loop.worker.hosts[server.hostIndex].proxies[0] == server
}

func (server *serverProxy) applyAction(action script.Action) {
	switch action.Kind {
	case script.Start:
		server.loop.emulator.AttachHost(server.hostIndex, server)
	case script.Stop:
		server.host.Detach()
		server.closeFlows()
	case script.SetIsolated:
		server.host.SetBlocked(action.IsOn, action.IsOn)
		server.host.SetCutFromServers(action.IsCutFromServers)
	default:
	}
	if !server.isFirst() {
		return
	}
	if action.Kind == script.Start {
		server.openServerFlows()
	}
	if action.Kind == script.Stop || action.IsOn || action.IsCutFromServers {
		event := &server.loop.worker.Plan.Events[action.Event]
		losesDisk := action.Kind == script.Stop && (event.Disk != scenario.DiskKept || event.End == plan.Never)
		server.loop.shard.NoteServerOutage(checker.ServerOutage{
			Server: server.process.id, Start: event.Start, End: event.End, LosesDisk: losesDisk, IsRestart: action.Kind == script.Stop,
		})
	}
	server.process.submitAction(action)
}

// openServerFlows opens the flows on which the server sends first: those to the other servers.
func (server *serverProxy) openServerFlows() {
	worker := server.loop.worker
	for host, id := range worker.Plan.Servers {
		if host != server.hostIndex {
			remote := node.Endpoint{Address: mapToEmulated(worker.credentials.Deployment.GetServer(id).IngestAddress)}
			if opened := server.getOrOpenFlow(flowKey{remote, provision.IngestPort}); opened != nil {
				opened.lastUse = plan.Never
			}
		}
	}
}

// getOrOpenFlow returns nil if the server has no such port or no socket is available.
func (server *serverProxy) getOrOpenFlow(key flowKey) *flow {
	if known := server.flows[key]; known != nil {
		return known
	}
	machineIndex := int(key.port - provision.IngestPort)
	if machineIndex >= len(server.process.addresses) {
		return nil
	}
	opened := &flow{key: key, index: len(server.flowList), socket: -1}
	if key.remote.IsStream {
		opened.bridge = server.dialBridge(key)
	} else if err := server.openFlowSocket(key, opened, server.process.addresses[machineIndex]); err != nil {
		server.loop.worker.noteProblem(fmt.Errorf("open a flow to %s: %w", server.process.name, err))
		return nil
	}
	server.flows[key], server.flowList = opened, append(server.flowList, opened)
	return opened
}

func (server *serverProxy) openFlowSocket(key flowKey, opened *flow, destination netip.AddrPort) (err error) {
	source := mapToVisible(key.remote.Address)
	if opened.socket, err = openSocket(source, destination); err != nil {
		// Only a symmetric NAT's later ports map outside the reserved range, and any other port stands
		// for such a mapping equally well.
		if opened.socket, err = openSocket(netip.AddrPortFrom(source.Addr(), 0), destination); err != nil {
			return err
		}
	}
	return server.loop.addSocket(opened.socket, func(data []byte) {
		opened.replyCount++
		server.host.SendPacket(server.loop.readClock(), key.port, key.remote, data)
	})
}

// ReceivePacket implements link.Receiver.
func (server *serverProxy) ReceivePacket(now time.Duration, port uint16, source node.Endpoint, data []byte) {
	target := server.getOrOpenFlow(flowKey{source, port})
	if target == nil {
		return
	}
	target.lastUse, target.packetCount = max(target.lastUse, now), target.packetCount+1
	if target.bridge != nil {
		target.bridge.sendPacket(data)
		return
	}
	if stun.IsRequest(data) {
		target.stunCount++
	}
	server.loop.output.addDatagram(target.socket, data)
}

// maintainFlows runs once in each iteration of the loop.
func (server *serverProxy) maintainFlows() {
	server.resumeBridges()
	server.publishTraffic()
	server.sweepFlows(server.loop.now)
}

// sweepFlows checks each flow once in about flowSweepInterval. All at once would delay the packets of 4,000 pages by over 10 ms.
func (server *serverProxy) sweepFlows(now time.Duration) {
	if elapsed := now - server.sweepStartTime; server.sweepIndex == 0 && (elapsed >= flowSweepInterval || elapsed < 0) {
		server.sweepStartTime, server.sweepIndex, server.sweepLength = now, len(server.flowList), len(server.flowList)
	}
	server.sweepIndex = min(server.sweepIndex, len(server.flowList))
	remainingTime := max(server.sweepStartTime+flowSweepInterval-now, 0)
	endIndex := max(int(time.Duration(server.sweepLength)*remainingTime/flowSweepInterval), server.sweepIndex-maxSweepCount)
	for server.sweepIndex > endIndex {
		if server.sweepIndex--; server.flowList[server.sweepIndex].hasEnded(now) {
			server.closeFlow(server.flowList[server.sweepIndex])
		}
	}
}

// closeFlow gives the index of closed to the last flow.
func (server *serverProxy) closeFlow(closed *flow) {
	if closed.bridge != nil {
		closed.bridge.closeConnections()
	} else {
		server.loop.closeSocket(closed.socket)
	}
	delete(server.flows, closed.key)
	last := server.flowList[len(server.flowList)-1]
	server.flowList[closed.index], last.index = last, closed.index
	server.flowList = slices.Delete(server.flowList, len(server.flowList)-1, len(server.flowList))
}

func (server *serverProxy) closeFlows() {
	for len(server.flowList) > 0 {
		server.closeFlow(server.flowList[0])
	}
}
