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
	// probeHistoryLength is a power of two that spans the longest round trip of a session, and a train of padding.
	probeHistoryLength = 256
	// referenceTimeUnit is the unit of rtcp.TransportLayerCC.ReferenceTime.
	referenceTimeUnit = 64 * time.Millisecond
)

// probePacket is a packet with a transport-wide sequence number.
type probePacket struct {
	sendTime  clock.Instant
	trainID   uint8
	isPadding bool
}

// downlinkProbe measures transit times to a viewer, by the transport-wide feedback on a few of its packets. A transit time
// is the arrival time on the viewer's clock minus the send time on this one, so only differences between two have a meaning.
type downlinkProbe struct {
	// addArrival may be nil.
	addArrival func(packet probePacket, arrivalTime time.Duration)

	mutex sync.Mutex
	// lastSequence is the number of the last numbered packet. packets is indexed by number.
	lastSequence uint16
	packets      [probeHistoryLength]probePacket
	leastTransit time.Duration
	hasTransit   bool
}

// numberPacket returns packet, or a copy with a transport-wide sequence number if one is due.
func (probe *downlinkProbe) numberPacket(now clock.Instant, packet *rtp.Packet, extensionID uint8) *rtp.Packet {
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if now.Sub(probe.packets[probe.lastSequence%probeHistoryLength].sendTime) < downlinkProbeInterval {
		return packet
	}
	numbered := &rtp.Packet{Header: packet.Header.Clone(), Payload: packet.Payload}
	probe.addPacket(&numbered.Header, extensionID, probePacket{sendTime: now})
	return numbered
}

func (probe *downlinkProbe) numberPadding(now clock.Instant, header *rtp.Header, extensionID, trainID uint8) {
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	probe.addPacket(header, extensionID, probePacket{sendTime: now, trainID: trainID, isPadding: true})
}

func (probe *downlinkProbe) addPacket(header *rtp.Header, extensionID uint8, packet probePacket) {
	probe.lastSequence++
	probe.packets[probe.lastSequence%probeHistoryLength] = packet
	_ = header.SetExtension(extensionID, binary.BigEndian.AppendUint16(nil, probe.lastSequence)) // Without it there is no feedback.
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
		packet := probe.packets[sequence%probeHistoryLength]
		if packet.sendTime == 0 || probe.lastSequence-sequence >= probeHistoryLength {
			continue
		}
		if probe.addArrival != nil {
			probe.addArrival(packet, arrivalTime)
		}
		if transit := arrivalTime - time.Duration(packet.sendTime); !probe.hasTransit || transit < probe.leastTransit {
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
