package rtpinput

import (
	"slices"
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/base/clock"
)

// maxSequenceDistance bounds a reorder buffer. A packet farther than this from the expected sequence
// number starts a new sequence, as after an encoder restart.
const maxSequenceDistance = 1024

type arrivedPacket struct {
	*rtp.Packet
	arrivalTime clock.Instant
	// socketDelay is for how long the packet had waited for this process at arrivalTime.
	socketDelay time.Duration
	// dating is nil unless the caller has dated the packet's frame.
	dating *Dating
}

// reorderBuffer restores sequence order and drops duplicates. It waits for a missing packet until
// timeout after the arrival of the packet that follows it.
type reorderBuffer struct {
	timeout      time.Duration
	isStarted    bool
	isRestarted  bool
	nextSequence uint16
	// packets is sorted by distance from nextSequence.
	packets []arrivedPacket
}

func (buffer *reorderBuffer) getDistance(sequence uint16) int {
	return int(int16(sequence - buffer.nextSequence))
}

// insertPacket stores packet and returns the sequence numbers that it newly shows to be missing.
func (buffer *reorderBuffer) insertPacket(packet arrivedPacket) (missing []uint16) {
	distance := buffer.getDistance(packet.SequenceNumber)
	if !buffer.isStarted || distance >= maxSequenceDistance || distance <= -maxSequenceDistance {
		buffer.isRestarted, buffer.isStarted = buffer.isStarted, true
		buffer.nextSequence, buffer.packets, distance = packet.SequenceNumber, nil, 0
	}
	index, isDuplicate := slices.BinarySearchFunc(buffer.packets, distance, func(stored arrivedPacket, target int) int {
		return buffer.getDistance(stored.SequenceNumber) - target
	})
	if distance < 0 || isDuplicate {
		return nil
	}
	if index == len(buffer.packets) {
		sequence := buffer.nextSequence
		if index > 0 {
			sequence = buffer.packets[index-1].SequenceNumber + 1
		}
		for ; sequence != packet.SequenceNumber; sequence++ {
			missing = append(missing, sequence)
		}
	}
	buffer.packets = slices.Insert(buffer.packets, index, packet)
	return missing
}

// listMissing returns the sequence numbers among the next count that have not arrived.
func (buffer *reorderBuffer) listMissing(count uint16) (missing []uint16) {
	stored := buffer.packets
	for offset := range count {
		if sequence := buffer.nextSequence + offset; len(stored) > 0 && stored[0].SequenceNumber == sequence {
			stored = stored[1:]
		} else {
			missing = append(missing, sequence)
		}
	}
	return missing
}

// popPacket returns the next due packet and the number of packets lost just before it. A restarted
// sequence counts as one loss.
func (buffer *reorderBuffer) popPacket(now clock.Instant) (packet arrivedPacket, lostCount int, isDue bool) {
	if len(buffer.packets) == 0 {
		return arrivedPacket{}, 0, false
	}
	packet = buffer.packets[0]
	lostCount = buffer.getDistance(packet.SequenceNumber)
	if lostCount > 0 && now.Sub(packet.arrivalTime) < buffer.timeout {
		return arrivedPacket{}, 0, false
	}
	if buffer.isRestarted {
		buffer.isRestarted, lostCount = false, 1
	}
	buffer.packets = buffer.packets[1:]
	buffer.nextSequence = packet.SequenceNumber + 1
	return packet, lostCount, true
}
