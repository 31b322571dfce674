package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"

	"example.com/meshrelay/internal/app/config"
)

const (
	// Ports are below the ephemeral range, so no other socket takes one before its server binds it, and
	// above the ports that browsers refuse.
	firstPort, blockCount, blockPortCount = 11_000, 100, 100
	// Blocks lie in every second range of rangePortCount ports, because an added server has its WebRTC port that much higher.
	rangePortCount = 1000
	// maxReservationCount is the number of blocks above which a process releases its oldest.
	maxReservationCount = 32
)

// portAllocator takes ports in order from blocks that it reserves, because a port looks free while its server does not run.
// A socket on a block's first port reserves the block against other processes.
type portAllocator struct {
	mutex             sync.Mutex
	reservations      []*net.UDPConn
	blockIndex        int
	nextPort, endPort uint16
}

var processPorts = portAllocator{blockIndex: rand.IntN(blockCount)}

// BuildSpec lists the servers of clusterConfig on free loopback ports. It is safe for concurrent use.
func BuildSpec(clusterConfig Config) (config.ClusterSpec, error) {
	spec := config.ClusterSpec{Meeting: clusterConfig.Meeting}
	for _, name := range clusterConfig.RegionNames {
		region := config.RegionSpec{Name: name}
		for range clusterConfig.ServersPerRegion {
			ingest, err := processPorts.allocateAddress()
			if err != nil {
				return spec, err
			}
			cells := []netip.AddrPort{netip.AddrPortFrom(loopback, ingest.Port()+1)}
			for range clusterConfig.FallbackRegions {
				guestCell, err := processPorts.allocateAddress()
				if err != nil {
					return spec, err
				}
				cells = append(cells, guestCell)
			}
			region.Servers = append(region.Servers, config.ServerSpec{URL: "http://" + ingest.String(), IngestAddress: ingest, CellAddresses: cells})
		}
		spec.Regions = append(spec.Regions, region)
	}
	return spec, nil
}

// allocateAddress returns a loopback address whose port and the next are free for TCP and UDP.
func (allocator *portAllocator) allocateAddress() (netip.AddrPort, error) {
	allocator.mutex.Lock()
	defer allocator.mutex.Unlock()
	for range blockCount + 1 {
		for allocator.nextPort < allocator.endPort {
			address := netip.AddrPortFrom(loopback, allocator.nextPort)
			if allocator.nextPort += 2; isAddressFree(address) && isAddressFree(netip.AddrPortFrom(loopback, address.Port()+1)) {
				return address, nil
			}
		}
		allocator.reserveNextBlock()
	}
	return netip.AddrPort{}, fmt.Errorf("none of %d ports from %d on %v is free", blockCount*blockPortCount, firstPort, loopback)
}

// reserveNextBlock advances blockIndex, and reserves that block unless its first port is in use.
func (allocator *portAllocator) reserveNextBlock() {
	allocator.blockIndex = (allocator.blockIndex + 1) % blockCount
	offset := allocator.blockIndex * blockPortCount
	port := uint16(firstPort + offset + offset/rangePortCount*rangePortCount)
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, port)))
	if err != nil {
		return
	}
	allocator.nextPort, allocator.endPort = port+2, port+blockPortCount
	if allocator.reservations = append(allocator.reservations, socket); len(allocator.reservations) > maxReservationCount {
		_ = allocator.reservations[0].Close() // Nothing was written to it.
		allocator.reservations = allocator.reservations[1:]
	}
}

func isAddressFree(address netip.AddrPort) bool {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return false
	}
	defer listener.Close()
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	return err == nil && socket.Close() == nil
}
