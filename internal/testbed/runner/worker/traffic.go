//go:build linux

package worker

import (
	"encoding/binary"
	"sync"
	"time"

	"example.com/meshrelay/internal/base/binenc"
)

const (
	trafficSampleInterval = 250 * time.Millisecond
	// trafficSampleAge is the least age of a sample that is used. By then every worker has it, so all
	// select the same busiest server.
	trafficSampleAge = 500 * time.Millisecond
)

// serverTraffic holds the bytes that servers have sent, at multiples of trafficSampleInterval. The
// workers that host a region's servers send each other these samples. It is safe for concurrent use.
type serverTraffic struct {
	mutex   sync.Mutex
	samples []map[uint32]int64
}

func newServerTraffic(serverCount int) *serverTraffic {
	traffic := &serverTraffic{samples: make([]map[uint32]int64, serverCount)}
	for host := range traffic.samples {
		traffic.samples[host] = map[uint32]int64{}
	}
	return traffic
}

func encodeTrafficSample(runID uint64, host int, sampleIndex uint32, sentBytes int64) []byte {
	encoded := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, runID), uint16(host))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(encoded, sampleIndex), uint64(sentBytes))
}

// addSample ignores anything but a sample of the run with runID.
func (traffic *serverTraffic) addSample(runID uint64, encoded []byte) {
	reader := binenc.NewReader(encoded)
	senderRunID, host, sampleIndex, sentBytes := reader.ReadUint64(), int(reader.ReadUint16()), reader.ReadUint32(), int64(reader.ReadUint64())
	if reader.GetError() == nil && senderRunID == runID && host < len(traffic.samples) {
		traffic.mutex.Lock()
		defer traffic.mutex.Unlock()
		traffic.samples[host][sampleIndex] = sentBytes
	}
}

// getSentBytes returns the latest sample of the server that is old enough at the given time.
func (traffic *serverTraffic) getSentBytes(host int, at time.Duration) int64 {
	traffic.mutex.Lock()
	defer traffic.mutex.Unlock()
	for sampleIndex := (at - trafficSampleAge) / trafficSampleInterval; sampleIndex >= 0; sampleIndex-- {
		if sentBytes, isKnown := traffic.samples[host][uint32(sampleIndex)]; isKnown {
			return sentBytes
		}
	}
	return 0
}

// publishTraffic sends a sample, if one is due, to the workers of the region's servers.
func (server *serverProxy) publishTraffic() {
	worker, now := server.loop.worker, server.loop.now
	server.uploadedBytes.Store(server.host.GetUploadedBytes())
	if now < server.nextSampleTime || !server.isFirst() {
		return
	}
	server.nextSampleTime = now.Truncate(trafficSampleInterval) + trafficSampleInterval
	var sentBytes int64
	for _, proxy := range worker.hosts[server.hostIndex].proxies {
		sentBytes += proxy.uploadedBytes.Load()
	}
	sample := encodeTrafficSample(worker.runID, server.hostIndex, uint32(now/trafficSampleInterval), sentBytes)
	for host, id := range worker.Plan.Servers {
		if id.Region == server.process.id.Region {
			worker.peers.sendMessage(worker.placement.Workers[host], serverTrafficMessage, sample, now)
		}
	}
}
