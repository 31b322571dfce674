package speaker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

const (
	// A packet is lost once reorderCount later ones have arrived, or one that was sent reorderDelay later.
	reorderCount, reorderDelay = 3, 5 * time.Millisecond
	// lossDelay is how much later a received packet must be to shrink the window. Reordering then costs a
	// retransmission, but no throughput.
	lossDelay = 30 * time.Millisecond
	// inFlightTimeout ends the wait for a packet's acknowledgment. It exceeds a deep access queue.
	inFlightTimeout = 1500 * time.Millisecond
)

// applyReceipts settles the packets up to the largest received one. It returns false for feedback that
// acknowledges no new packet.
func (speaker *Speaker) applyReceipts(now clock.Instant, link *serverLink, feedback *speakerwire.Feedback) bool {
	index := slices.IndexFunc(link.inFlight, func(packet sentPacket) bool { return packet.counter == feedback.LargestCounter })
	if index < 0 {
		return false
	}
	link.acknowledgedTime = link.inFlight[index].sendTime
	link.clock.AddSample(link.acknowledgedTime, feedback.ReceiveTime, feedback.SendTime, now)
	link.path.addSample(now, offsetBounds{lower: feedback.SendTime.Sub(now), upper: feedback.ReceiveTime.Sub(link.acknowledgedTime)})
	offset, hasOffset := link.clock.GetOffset(now)
	link.calendar.compareMidpoint(offset, &link.path)
	sample := acknowledgment{inFlightBytes: link.inFlight[index].inFlightBytes, minRoundTrip: link.clock.GetMinRoundTrip()}
	sample.queueDelay = feedback.ReceiveTime.Sub(link.acknowledgedTime) - offset - sample.minRoundTrip/2
	sample.returnDelay = now.Sub(feedback.SendTime) + offset - sample.minRoundTrip/2
	remaining := link.inFlight[:0]
	for _, packet := range link.inFlight {
		isReceived, lead := feedback.HasPacket(packet.counter), link.acknowledgedTime.Sub(packet.sendTime)
		if packet.chunk != nil && (isReceived || packet.counter+reorderCount <= feedback.LargestCounter || lead >= reorderDelay) {
			speaker.transport.addOutcome(now, &packet, isReceived)
			speaker.settlePacket(link, packet, isReceived)
			packet.chunk, packet.settledBytes = nil, packet.bodyBytes
		}
		if isReceived {
			sample.acknowledgedBytes += packet.settledBytes
		}
		if !isReceived && lead < lossDelay {
			remaining = append(remaining, packet)
			continue
		}
		link.path.addOutcome(isReceived)
		link.pingLoss.addOutcome(packet.counter, isReceived)
		if packet.settledBytes > 0 {
			speaker.sender.window.addOutcome(packet.settledBytes, isReceived)
		}
	}
	clear(link.inFlight[len(remaining):])
	link.inFlight = remaining
	speaker.uplink.receivedBytes += sample.acknowledgedBytes
	if link == speaker.forwarder {
		hasVideo := slices.ContainsFunc(remaining, func(packet sentPacket) bool { return packet.chunk != nil && packet.chunk.Stream.Kind != media.Audio })
		speaker.uplink.addSample(feedback.ReceiveTime, sample.queueDelay-max(sample.returnDelay, 0), hasVideo) // A longer route delays both.
		speaker.downlink.addDelay(now, sample.returnDelay, sample.queueDelay)
	}
	if sample.queueDelay > copyPauseDelay {
		speaker.sender.copyPauseEnd = now.Add(copyPauseDuration)
	}
	speaker.sender.window.addAcknowledgment(sample)
	if window := &speaker.sender.window; speaker.uplink.isNarrow() && speaker.uplink.ownDelay > minTargetDelay {
		window.setSize(min(window.sizeBytes, speaker.getInFlightBytes())) // It must not grow while hasRoomForVideo holds video back.
	}
	return hasOffset
}

// settlePacket queues the packet's chunk again if no server has it and no other copy is in flight.
func (speaker *Speaker) settlePacket(link *serverLink, packet sentPacket, isReceived bool) {
	chunk := packet.chunk
	if chunk == nil {
		return
	}
	link.inFlightBytes -= packet.bodyBytes
	chunk.inFlightCount--
	if isReceived && link == speaker.forwarder {
		chunk.receiver = link.session
	}
	if chunk.isDelivered = chunk.isDelivered || isReceived; chunk.isDelivered || chunk.inFlightCount > 0 {
		return
	}
	queue := &speaker.sender.queues[chunk.Stream.Kind]
	index := slices.IndexFunc(*queue, func(other *outgoingChunk) bool { return other.Counter >= chunk.Counter })
	if index < 0 {
		*queue = append(*queue, chunk)
	} else if (*queue)[index] != chunk {
		*queue = slices.Insert(*queue, index, chunk)
	}
}

// expirePackets abandons the packets that have been in flight for inFlightTimeout.
func (speaker *Speaker) expirePackets(now clock.Instant, link *serverLink) {
	for len(link.inFlight) > 0 && now.Sub(link.inFlight[0].sendTime) > inFlightTimeout {
		speaker.settlePacket(link, link.inFlight[0], false)
		link.pingLoss.removePacket(link.inFlight[0].counter)
		link.inFlight = link.inFlight[1:]
	}
}

// abandonChunks counts the chunks in flight to link as lost.
func (speaker *Speaker) abandonChunks(link *serverLink) {
	for index, packet := range link.inFlight {
		speaker.settlePacket(link, packet, false)
		link.inFlight[index].chunk = nil
	}
}
