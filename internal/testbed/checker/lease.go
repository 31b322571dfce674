package checker

import (
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// leaseEndDelay is how long a server must have sent nothing on a lease before a neighbor's delivery
// counts as the merge. A failing supplier that still delivers some chunks does not end a lease.
const leaseEndDelay = 500 * time.Millisecond

// leaseState follows the rescue leases of one attendee.
type leaseState struct {
	attendee *Attendee
	open     stripe.Mask
	starts   [stripe.MaxCount]time.Duration
	// supplyTimes holds a neighbor's first delivery since the server's last, or 0.
	supplyTimes [stripe.MaxCount]time.Duration
}

// trackLeases follows the media that arrives at an attendee from a server, or during a lease.
func (decoder *packetDecoder) trackLeases(from, to Host, packet []byte) {
	attendee, now := decoder.shard.attendees[to.Index], decoder.shard.getTime()
	if attendee == nil || attendee.hasLeft || decoder.shard.meeting.isServerFed(to.Class) {
		return
	}
	lease, reader := decoder.leases[to.Index], readPacket(packet)
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		if messageType == wire.StatusType && from.Role == RoleServer {
			if status, err := wire.ParseStatus(body); err == nil {
				attendee.layout = status.Layout
			}
		}
		cause, isMedia := getCause(messageType, body)
		if isMedia && cause == wire.LeaseCause && attendee.exemptionCount == 0 {
			if lease == nil {
				lease = &leaseState{attendee: attendee}
				decoder.leases[to.Index] = lease
			}
			if stripes := attendee.findStripes(messageType, body); lease.extendLeases(now, stripes) {
				decoder.countStarving(to)
			}
		} else if isMedia && lease != nil {
			lease.noteSupply(now, attendee.findStripes(messageType, body), cause)
		}
	}
	if lease != nil && lease.open == 0 {
		delete(decoder.leases, to.Index)
	}
}

// findStripes returns the stripes of a media message, or none if the attendee has not played its stream.
func (attendee *Attendee) findStripes(messageType wire.Type, body []byte) stripe.Mask {
	if messageType == wire.ManifestType {
		return stripe.GetMask(stripe.Base)
	}
	message, _ := wire.ParseChunk(body)
	kind := message.Key.GetKind()
	if messageType != wire.ChunkType || kind >= media.KindCount || !attendee.layout.IsValid() {
		return 0
	}
	for speaker := range attendee.positions {
		position := &attendee.positions[speaker][kind]
		nextKey := media.NewChunkKey(media.StreamID{Epoch: position.epoch, Speaker: media.SpeakerID(speaker + 1), Kind: kind}, position.nextCounter)
		if offset, isSameStream := message.Key.GetOffsetFrom(nextKey); isSameStream && position.hasPlayed {
			return attendee.layout.GetChunkStripes(position.channels, position.nextCounter+uint32(offset))
		}
	}
	return 0
}

// extendLeases notes a server's delivery on stripes and reports whether it starts a lease.
func (lease *leaseState) extendLeases(now time.Duration, stripes stripe.Mask) (isNew bool) {
	lease.closeMergedStripes(now)
	for index := range stripes.IterateIndices() {
		if !lease.open.Contains(index) {
			lease.starts[index], isNew = now, true
		}
		lease.supplyTimes[index] = 0
	}
	lease.open |= stripes
	return isNew
}

func (lease *leaseState) noteSupply(now time.Duration, stripes stripe.Mask, cause wire.Cause) {
	if stripes != 0 && lease.attendee.layout.IsValid() && lease.attendee.layout.GetClass(stripes.GetFirst()) >= stripe.MiddleLevel {
		stripes |= stripe.GetMask(stripe.Fallback) // Middle or main video replaces the fallback picture.
	}
	switch cause {
	case wire.SeedCause, wire.ServerFedCause:
		lease.open &^= stripes // The server has become the planned supplier, so no merge is due.
	case wire.StandingCause:
		for index := range (stripes & lease.open).IterateIndices() {
			if lease.supplyTimes[index] == 0 {
				lease.supplyTimes[index] = now
			}
		}
	default:
	}
	lease.closeMergedStripes(now)
}

func (lease *leaseState) closeMergedStripes(now time.Duration) {
	for index := range lease.open.IterateIndices() {
		if supplyTime := lease.supplyTimes[index]; supplyTime != 0 && now-supplyTime >= leaseEndDelay {
			lease.closeStripe(index, supplyTime)
		}
	}
}

func (lease *leaseState) closeStripe(index int, end time.Duration) {
	lease.open &^= stripe.GetMask(index)
	if start := lease.starts[index]; lease.attendee.shard.meeting.measured.containsTime(start) {
		lease.attendee.sums.Histograms[mergeDelay].addSample(end - start)
	}
}

// closeAllStripes counts a lease that no neighbor took over with the rest of the attendee's stay.
func (lease *leaseState) closeAllStripes() {
	for index := range lease.open.IterateIndices() {
		end := lease.supplyTimes[index]
		if end == 0 {
			end = min(lease.attendee.record.Stay.End, lease.attendee.shard.getTime())
		}
		lease.closeStripe(index, end)
	}
}
