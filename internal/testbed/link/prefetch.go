package link

// cacheLineBytes is the usual size of a cache line.
const cacheLineBytes = 64

// PrefetchPackets reads what AdvancePacket will need for packets, and changes nothing. In a large
// simulation all of it has left the cache. Independent reads overlap, so a batch costs a small part of
// what the same cache misses cost one after another.
func (emulator *Emulator) PrefetchPackets(packets []*Packet) {
	network, sum := emulator.network, 0
	for _, packet := range packets {
		sum += int(packet.stage)
	}
	for _, packet := range packets {
		if packet.stage == arrivalStage || packet.stage == downlinkStage || packet.stage == deliveryStage {
			host := &network.hosts[packet.to]
			sum += int(host.info.Index) + int(host.mtu) + int(host.uplink.queue) + int(host.uplink.wasLost) + int(host.downlink.queue) + int(host.uploadedBytes)
		}
	}
	for _, packet := range packets {
		switch packet.stage {
		case arrivalStage:
			if table := &network.hosts[packet.to].nat; len(table.entries) > 0 {
				sum += int(table.entries[table.getFirstIndex(packet.source)].remoteIP)
			}
		case deliveryStage:
			sum += int(network.routes[packet.from].delay)
			for offset := 0; offset < int(packet.length); offset += cacheLineBytes {
				sum += int(packet.data[offset])
			}
		default:
		}
	}
	emulator.prefetchSum = sum
}
