package rewind

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/datachannel"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/rewindlink"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

const (
	// maxTicketCount covers the pieces of all consumers during a lease.
	maxTicketCount = 128
	// maxBacklogBytes keeps what SCTP has not sent below the size at which a data channel drops packets.
	maxBacklogBytes = 4000
)

type ticket struct {
	rewindwire.Ticket
	expiry clock.Instant
}

// holder sends its cached chunks to the consumers that its cell names. It sends only the chunks that a ticket lists, and only until
// that expires, so it needs no knowledge of restrictions or removals.
type holder struct {
	*sharedState
	cache   *cache
	links   *linkSet
	tickets []*ticket
	// nextTime is 0 without uploads.
	nextTime clock.Instant
	// offered is what the cell believes until offerExpiry.
	offered     rewindwire.Holdings
	offerExpiry clock.Instant
}

func (holder *holder) handlePoll() {
	holder.offerExpiry = holder.now.Add(rewindwire.PollInterval)
	holder.sendHoldings()
}

func (holder *holder) sendHoldings() {
	holder.offered = holder.cache.getHoldings(rewindwire.GetSlot(holder.getLiveTime()))
	holder.config.Host.SendToServer(holder.offered)
}

// noteEviction corrects the cell's map, so that no consumer dials in vain.
func (holder *holder) noteEviction(evicted []rewindwire.PieceID) {
	liveSlot := rewindwire.GetSlot(holder.getLiveTime())
	if holder.now < holder.offerExpiry && slices.ContainsFunc(evicted, func(id rewindwire.PieceID) bool { return holder.offered.HasPiece(id, liveSlot, true) }) {
		holder.sendHoldings()
	}
}

func (holder *holder) addTicket(added *rewindwire.Ticket) {
	holder.tickets = slices.DeleteFunc(holder.tickets[max(len(holder.tickets)+1-maxTicketCount, 0):], func(other *ticket) bool { return holder.now >= other.expiry })
	holder.tickets = append(holder.tickets, &ticket{Ticket: *added, expiry: holder.now.Add(rewindwire.LeaseDuration)})
	holder.config.Host.ExpectConsumer(&added.Consumer, holder.links.findLink(added.Consumer.Peer, false) == nil)
}

// findTicket returns the newest valid ticket of consumer that matches, or nil.
func (holder *holder) findTicket(consumer wire.PeerID, isMatch func(held *ticket) bool) *ticket {
	for _, held := range slices.Backward(holder.tickets) {
		if held.Consumer.Peer == consumer && holder.now < held.expiry && isMatch(held) {
			return held
		}
	}
	return nil
}

func (holder *holder) findPieceTicket(link *Link, fetch *rewindwire.Fetch) *ticket {
	return holder.findTicket(link.peer, func(held *ticket) bool { return held.PieceID == fetch.PieceID && held.Version == fetch.Version })
}

func (holder *holder) acceptLink(key [32]byte) *Link {
	held := holder.findTicket(wire.GetPeerID(key), func(held *ticket) bool { return held.Consumer.Key == key })
	if held == nil {
		return nil
	}
	return &Link{peer: held.Consumer.Peer, isLocal: held.Consumer.IsLocal}
}

func (holder *holder) handleFetch(link *Link, fetch rewindwire.Fetch) {
	link.uploads = slices.DeleteFunc(link.uploads, func(other rewindlink.Upload) bool { return other.TransferID == fetch.TransferID })
	switch held := holder.findPieceTicket(link, &fetch); {
	case fetch.Rate == 0:
	case held == nil || len(link.uploads) == rewindlink.MaxUploadCount:
		peerlink.Send(holder.config.Sender, &link.link, fetch.GetEnd(rewindwire.Unknown))
	default:
		bodies := holder.cache.findBodies(rewindwire.PieceID{Slot: held.Slot - held.Origin, Part: held.Part}, held.Runs)
		link.uploads, holder.nextTime = append(link.uploads, rewindlink.NewUpload(holder.now, fetch, bodies)), holder.now
	}
}

func (holder *holder) getNextDeadline() clock.Instant {
	if holder.nextTime == 0 {
		return clock.Never
	}
	return holder.nextTime
}

// sendChunks uses the uplink while no live media needs it.
func (holder *holder) sendChunks() {
	if holder.now < holder.getNextDeadline() {
		return
	}
	host, sender, links := holder.config.Host, holder.config.Sender, holder.links.list
	holder.nextTime = 0
	for offset := range links {
		// The first turn rotates among the links.
		link := links[(offset+int(holder.now/clock.Instant(rewindlink.SendInterval)))%len(links)]
		channel, _ := link.link.Session.(*datachannel.Link)
		link.uploads = slices.DeleteFunc(link.uploads, func(upload rewindlink.Upload) bool { return holder.findPieceTicket(link, &upload.Fetch) == nil })
		for index := 0; index < len(link.uploads); index++ {
			isDone := link.uploads[index].SendChunks(holder.now, sender, &link.link, func(byteCount int) bool {
				host.ChargeUplink(link.isLocal)
				isAdmitted := host.HasIdleUplink(link.isLocal) && (channel == nil || !channel.HasVideoBacklog(maxBacklogBytes))
				if isAdmitted {
					holder.counters.UploadedBytes += int64(byteCount)
				}
				return isAdmitted
			})
			sender.Flush()
			if host.ChargeUplink(link.isLocal); isDone {
				link.uploads, index = slices.Delete(link.uploads, index, index+1), index-1
			}
		}
		if len(link.uploads) > 0 {
			holder.nextTime = holder.now.Add(rewindlink.SendInterval)
		}
	}
}
