package gateway

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// downlinkProbeInterval is the least time between two numbered packets, and so bounds the rate of the viewer's feedback.
	downlinkProbeInterval = 200 * time.Millisecond
	// probeHistoryLength is a power of two that spans the longest round trip of a session.
	probeHistoryLength = 64
	// referenceTimeUnit is the unit of rtcp.TransportLayerCC.ReferenceTime.
	referenceTimeUnit = 64 * time.Millisecond
)

// downlinkProbe measures transit times to a viewer, by the transport-wide feedback on a few of its packets. A transit time
// is the arrival time on the viewer's clock minus the send time on this one, so only differences between two have a meaning.
type downlinkProbe struct {
	mutex sync.Mutex
	// lastSequence is the number of the last numbered packet. sendTimes is indexed by number.
	lastSequence uint16
	sendTimes    [probeHistoryLength]clock.Instant
	leastTransit time.Duration
	hasTransit   bool
}

// numberPacket returns packet, or a copy with a transport-wide sequence number if one is due.
func (probe *downlinkProbe) numberPacket(now clock.Instant, packet *rtp.Packet, extensionID uint8) *rtp.Packet {
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if now.Sub(probe.sendTimes[probe.lastSequence%probeHistoryLength]) < downlinkProbeInterval {
		return packet
	}
	probe.lastSequence++
	probe.sendTimes[probe.lastSequence%probeHistoryLength] = now
	numbered := &rtp.Packet{Header: packet.Header.Clone(), Payload: packet.Payload}
	_ = numbered.SetExtension(extensionID, binary.BigEndian.AppendUint16(nil, probe.lastSequence)) // Without it there is no feedback.
	return numbered
}

// listReceivedOffsets returns the received packets of feedback, as offsets below probeHistoryLength from its base sequence number.
func listReceivedOffsets(feedback *rtcp.TransportLayerCC) (offsets []uint16) {
	var symbols []uint16
	for _, chunk := range feedback.PacketChunks[:min(len(feedback.PacketChunks), probeHistoryLength)] {
		switch chunk := chunk.(type) {
		case *rtcp.RunLengthChunk:
			for range min(chunk.RunLength, probeHistoryLength) {
				symbols = append(symbols, chunk.PacketStatusSymbol)
			}
		case *rtcp.StatusVectorChunk:
			symbols = append(symbols, chunk.SymbolList...)
		}
	}
	for offset, symbol := range symbols[:min(len(symbols), probeHistoryLength)] {
		if symbol == rtcp.TypeTCCPacketReceivedSmallDelta || symbol == rtcp.TypeTCCPacketReceivedLargeDelta {
			offsets = append(offsets, uint16(offset))
		}
	}
	return offsets[:min(len(offsets), len(feedback.RecvDeltas))]
}

func (probe *downlinkProbe) handleFeedback(feedback *rtcp.TransportLayerCC) {
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	arrivalTime := time.Duration(feedback.ReferenceTime) * referenceTimeUnit
	for index, offset := range listReceivedOffsets(feedback) {
		arrivalTime += time.Duration(feedback.RecvDeltas[index].Delta) * time.Microsecond
		sequence := feedback.BaseSequenceNumber + offset
		sendTime := probe.sendTimes[sequence%probeHistoryLength]
		if sendTime == 0 || probe.lastSequence-sequence >= probeHistoryLength {
			continue
		}
		if transit := arrivalTime - time.Duration(sendTime); !probe.hasTransit || transit < probe.leastTransit {
			probe.leastTransit, probe.hasTransit = transit, true
		}
	}
}

// takeTransit returns the least transit time since the last call, if there was feedback.
func (probe *downlinkProbe) takeTransit() (transit time.Duration, hasTransit bool) {
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	hasTransit, probe.hasTransit = probe.hasTransit, false
	return probe.leastTransit, hasTransit
}
