package browsertest

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

const (
	// lossShare applies to the backbone and to every packet that an attendee sends.
	lossShare   = 0.005
	uplinkDelay = 10 * time.Millisecond
)

// uplinkEmulator delays and drops what attendees send, and counts it by destination.
type uplinkEmulator struct {
	mutex        sync.Mutex
	packetCounts map[netip.AddrPort]int
}

func (emulator *uplinkEmulator) wrapNetwork(env node.Environment) node.Network {
	return &emulatedUplink{Network: env.Network, mailbox: env.Mailbox, emulator: emulator}
}

// findBusiestServer returns the index of the server to whose cell the attendees have sent the most.
func (emulator *uplinkEmulator) findBusiestServer(cluster *localcluster.Cluster) (busiestIndex int) {
	emulator.mutex.Lock()
	defer emulator.mutex.Unlock()
	highestCount := 0
	for index, server := range cluster.Servers {
		if count := emulator.packetCounts[cluster.Deployment.GetServer(server.ID).CellAddresses[0]]; count > highestCount {
			busiestIndex, highestCount = index, count
		}
	}
	return busiestIndex
}

type emulatedUplink struct {
	node.Network
	mailbox  node.Mailbox
	emulator *uplinkEmulator
	// queue keeps packets in order whichever timer fires first. Only the machine's context uses it.
	queue []func()
}

func (uplink *emulatedUplink) SendPacket(destination node.Endpoint, packet []byte) {
	emulator := uplink.emulator
	emulator.mutex.Lock()
	if emulator.packetCounts == nil {
		emulator.packetCounts = map[netip.AddrPort]int{}
	}
	emulator.packetCounts[destination.Address]++
	emulator.mutex.Unlock()
	if rand.Float64() < lossShare {
		return
	}
	packet = bytes.Clone(packet)
	uplink.queue = append(uplink.queue, func() { uplink.Network.SendPacket(destination, packet) })
	time.AfterFunc(uplinkDelay, func() {
		uplink.mailbox.Post(func(clock.Instant) {
			uplink.queue[0]()
			uplink.queue = uplink.queue[1:]
		})
	})
}
