package cell

import (
	"math/bits"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/tracker"
)

const (
	// A member is asked for its holdings only as a candidate for somebody's piece. maxPollsPerQuery, and pollInterval with pollBurst for
	// the whole cell, bound those polls.
	maxPollsPerQuery        = 4
	pollInterval, pollBurst = 10 * time.Millisecond, 50
	// A consumer counts against a holder's upload until bookingDuration after its last ticket. maxBookingCount bounds a holder's links.
	bookingDuration, maxBookingCount = 3 * time.Second, 4
	// A site's line carries one transfer at the full rate, and another for every membersPerTransfer. More of them share that rate.
	membersPerTransfer, maxRateShift = 16, 3
	// pollTimeout is how long a consumer may wait for the answer to a poll.
	pollTimeout = 300 * time.Millisecond
	// failureMemory is how long a holder is not named again to a consumer that it has failed.
	failureMemory, maxFailureCount = 20 * time.Second, 8
)

// peerExpiry relates a holder to the consumer with id until expiry.
type peerExpiry struct {
	id     wire.PeerID
	expiry clock.Instant
}

// renewPeer returns list without what has expired, and with id last.
func renewPeer(list []peerExpiry, now clock.Instant, id wire.PeerID, duration time.Duration) []peerExpiry {
	return append(slices.DeleteFunc(list, func(other peerExpiry) bool { return other.id == id || now >= other.expiry }), peerExpiry{id, now.Add(duration)})
}

// holderState is what the cell knows of one member's cache.
type holderState struct {
	holdings     rewindwire.Holdings
	nextPollTime clock.Instant
	// answerDeadline is 0 once the last poll is answered.
	answerDeadline     clock.Instant
	bookings, failures []peerExpiry
}

// countOtherConsumers returns maxBookingCount if the holder has failed consumer.
func (holder *holderState) countOtherConsumers(now clock.Instant, consumer wire.PeerID) (count int) {
	if slices.ContainsFunc(holder.failures, func(other peerExpiry) bool { return other.id == consumer && now < other.expiry }) {
		return maxBookingCount
	}
	for _, booking := range holder.bookings {
		if booking.id != consumer && now < booking.expiry {
			count++
		}
	}
	return count
}

// holderDirectory finds a member that has a piece, and the upload to send it.
type holderDirectory struct {
	*cellState
	pollLimiter ratelimit.Limiter
}

// introduceHolder completes answer, and sends the holder that it names the ticket for attendee.
func (directory *holderDirectory) introduceHolder(attendee *client, answer *rewindwire.Answer, origin rewindwire.Slot, failedID wire.PeerID) {
	consumer := attendee.member
	if failed := directory.tracker.FindMember(failedID); failed != nil {
		state := &failed.Owner.(*client).getRewindState().holder
		state.failures = renewPeer(state.failures[max(len(state.failures)+1-maxFailureCount, 0):], directory.now, consumer.GetID(), failureMemory)
	}
	member, isSearching := directory.selectHolder(attendee, rewindwire.PieceID{Slot: answer.Slot - origin, Part: answer.Part})
	if answer.IsSearching = member == nil && isSearching; member != nil {
		holder := member.Owner.(*client)
		holder.rewind.holder.bookings = renewPeer(holder.rewind.holder.bookings, directory.now, consumer.GetID(), bookingDuration)
		if answer.Part == rewindwire.MainPart || attendee.rewind.lastHolder == wire.NoSupplier {
			attendee.rewind.lastHolder = member.GetID()
		}
		peerlink.Send(directory.sender, &holder.link, rewindwire.Ticket{
			PieceID: answer.PieceID, Version: answer.GetVersion(), Runs: answer.Runs, Origin: origin, Consumer: consumer.DescribeForRewind(wire.ServeAction, member),
		})
		answer.Holder = member.DescribeForRewind(wire.PullAction, consumer)
	}
	if answer.Part == rewindwire.MainPart {
		answer.RateShift = directory.shareSiteLine(attendee, answer.Holder.IsLocal)
	}
}

// shareSiteLine returns rewindwire.Answer.RateShift. The members of a site start at the same time, before any of them could see a queue.
func (directory *holderDirectory) shareSiteLine(attendee *client, hasLocalHolder bool) uint8 {
	if attendee.rewind.outsideExpiry = 0; !hasLocalHolder {
		attendee.rewind.outsideExpiry = directory.now.Add(rewindwire.SlotDuration)
	}
	members, otherCount := attendee.member.ListSiteMembers(), 0
	for _, member := range members {
		if other := member.Owner.(*client); other != attendee && other.rewind != nil && directory.now < other.rewind.outsideExpiry {
			otherCount++
		}
	}
	return uint8(min(bits.Len(uint(otherCount/(1+len(members)/membersPerTransfer))), maxRateShift))
}

// selectHolder prefers the attendee's site, and then its last holder, whose link is open. id has a slot of the region clock.
func (directory *holderDirectory) selectHolder(attendee *client, id rewindwire.PieceID) (_ *tracker.Member, isSearching bool) {
	consumer, pollCount := attendee.member, 0
	currentSlot := rewindwire.GetSlot(time.Duration(directory.region.ToRegionTime(directory.now)))
	requiredRate := 2 * directory.config.Settings.Speaker.Bitrate / 8
	examineMember := func(member *tracker.Member) (canSupply, isLocal bool) {
		rate, isLocal := member.GetRewindRate(directory.now, consumer)
		if rate < requiredRate {
			return false, isLocal
		}
		holder := member.Owner.(*client)
		state := &holder.getRewindState().holder
		if directory.now >= state.nextPollTime && pollCount < maxPollsPerQuery && directory.budget.CanSpend(directory.now, egress.LeafPriority, rewindAnswerBytes) &&
			directory.pollLimiter.ConsumeTokens(directory.now, pollInterval, pollBurst*pollInterval) {
			pollCount, state.nextPollTime, state.answerDeadline = pollCount+1, directory.now.Add(rewindwire.PollInterval), directory.now.Add(pollTimeout)
			peerlink.Send(directory.sender, &holder.link, rewindwire.Poll{})
		}
		isSearching = isSearching || directory.now < state.answerDeadline
		otherCount := state.countOtherConsumers(directory.now, consumer.GetID())
		isLive := id.Part != rewindwire.MainPart || member.GetLevel() == stripe.FullLevel
		hasPiece := directory.now < state.nextPollTime && state.holdings.HasPiece(id, currentSlot, isLive)
		return hasPiece && otherCount < maxBookingCount && rate >= (otherCount+1)*requiredRate, isLocal
	}
	var remote *tracker.Member
	if last := directory.tracker.FindMember(attendee.rewind.lastHolder); last != nil {
		if canSupply, isLocal := examineMember(last); canSupply && (isLocal || !consumer.HasSiteNeighbor()) {
			return last, isSearching
		} else if canSupply {
			remote = last
		}
	}
	for member := range directory.tracker.IterateHolderCandidates(consumer) {
		canSupply, isLocal := examineMember(member)
		if canSupply && (isLocal || remote == nil) {
			return member, isSearching
		}
		if !isLocal && remote != nil {
			break
		}
	}
	return remote, isSearching
}
