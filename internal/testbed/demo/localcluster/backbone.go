package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/node"
)

const (
	// delayQueueLength bounds the packets in flight from one server to another.
	delayQueueLength  = 4096
	socketBufferBytes = 1 << 20
	// headerBytes is IPv4 and UDP.
	headerBytes = 28
)

// Backbone forwards the packets between servers of different regions.
type Backbone struct {
	delay   time.Duration
	loss    float64
	sockets []*net.UDPConn
	// wireBytes is indexed by source and destination region.
	wireBytes [][]atomic.Int64
}

type delayedPacket struct {
	data    []byte
	dueTime time.Time
}

func newBackbone(clusterConfig Config) *Backbone {
	backbone := &Backbone{delay: clusterConfig.BackboneDelay, loss: clusterConfig.BackboneLoss}
	for range clusterConfig.RegionNames {
		backbone.wireBytes = append(backbone.wireBytes, make([]atomic.Int64, len(clusterConfig.RegionNames)))
	}
	return backbone
}

// GetWireBytes returns the bytes, with IP and UDP headers, that one region has sent to another.
func (backbone *Backbone) GetWireBytes(sourceRegion, destinationRegion int) int64 {
	return backbone.wireBytes[sourceRegion][destinationRegion].Load()
}

// connectServers gives each server a proxy address for every server of another region.
func (backbone *Backbone) connectServers(cluster *config.Cluster) error {
	type pair struct{ source, destination int }
	proxies := map[pair]*net.UDPConn{}
	for sourceIndex := range cluster.Servers {
		source := &cluster.Servers[sourceIndex]
		source.ServerAddresses = map[string]netip.AddrPort{}
		for destinationIndex, destination := range cluster.Servers {
			if destination.ID.Region == source.ID.Region {
				continue
			}
			socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
			if err != nil {
				return fmt.Errorf("open a backbone proxy: %w", err)
			}
			_ = socket.SetReadBuffer(socketBufferBytes) // The system's default is merely smaller.
			backbone.sockets, proxies[pair{sourceIndex, destinationIndex}] = append(backbone.sockets, socket), socket
			source.ServerAddresses[destination.Name] = netip.MustParseAddrPort(socket.LocalAddr().String())
		}
	}
	for key, input := range proxies {
		source, destination := cluster.Servers[key.source].ID, cluster.Servers[key.destination].ID
		// The destination must see the packet come from its own proxy for the source.
		output := proxies[pair{key.destination, key.source}]
		queue := make(chan delayedPacket, delayQueueLength)
		go backbone.receivePackets(input, queue, &backbone.wireBytes[source.Region][destination.Region])
		go sendPackets(queue, output, cluster.Deployment.GetServer(destination).IngestAddress)
	}
	return nil
}

func (backbone *Backbone) receivePackets(socket *net.UDPConn, queue chan<- delayedPacket, wireBytes *atomic.Int64) {
	defer close(queue)
	for buffer := make([]byte, node.MaxPacketBytes); ; {
		size, err := socket.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		wireBytes.Add(int64(size + headerBytes))
		if rand.Float64() >= backbone.loss && len(queue) < cap(queue) {
			queue <- delayedPacket{bytes.Clone(buffer[:size]), time.Now().Add(backbone.delay)}
		}
	}
}

func sendPackets(queue <-chan delayedPacket, socket *net.UDPConn, destination netip.AddrPort) {
	for packet := range queue {
		time.Sleep(time.Until(packet.dueTime))
		_, _ = socket.WriteToUDPAddrPort(packet.data, destination) // To the servers, a failure is packet loss.
	}
}

func (backbone *Backbone) closeSockets() {
	for _, socket := range backbone.sockets {
		_ = socket.Close() // It fails only if the socket is closed already.
	}
}
