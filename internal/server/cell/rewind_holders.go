package cell

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/tracker"
)

const (
	// A member is asked for its holdings only as a candidate for somebody's piece, and at most once in holdingsInterval.
	holdingsInterval = 10 * time.Second
	// maxPollsPerQuery, and pollInterval with pollBurst for the whole cell, bound those polls.
	maxPollsPerQuery        = 4
	pollInterval, pollBurst = 10 * time.Millisecond, 50
	// A consumer counts against a holder's upload until bookingDuration after its last ticket. maxBookingCount bounds a holder's links.
	bookingDuration, maxBookingCount = 3 * time.Second, 4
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
	holdings           rewindwire.Holdings
	nextPollTime       clock.Instant
	bookings, failures []peerExpiry
}

// hasPiece takes slots of the region clock.
func (holder *holderState) hasPiece(part rewindwire.Part, slot, currentSlot rewindwire.Slot) bool {
	isRecent := currentSlot-slot < rewindwire.Slot(holder.holdings.RecentCount)
	return isRecent && slices.ContainsFunc(holder.holdings.Live, func(run rewindwire.HeldRun) bool { return run.Part == part && slot >= run.FirstSlot }) ||
		slices.ContainsFunc(holder.holdings.Runs, func(run rewindwire.HeldRun) bool {
			return run.Part == part && slot >= run.FirstSlot && slot < run.FirstSlot+rewindwire.Slot(run.Count)
		})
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

// introduceHolder sends a holder the ticket for attendee, and returns the directive that names it. That is zero without one.
func (directory *holderDirectory) introduceHolder(attendee *client, descriptor *rewindwire.Descriptor, origin rewindwire.Slot, failedID wire.PeerID) wire.Directive {
	consumer := attendee.member
	if failed := directory.tracker.FindMember(failedID); failed != nil {
		state := &failed.Owner.(*client).getRewindState().holder
		state.failures = renewPeer(state.failures[max(len(state.failures)+1-maxFailureCount, 0):], directory.now, consumer.GetID(), failureMemory)
	}
	member := directory.selectHolder(attendee, descriptor.Part, descriptor.Slot-origin)
	if member == nil {
		return wire.Directive{}
	}
	holder := member.Owner.(*client)
	holder.rewind.holder.bookings = renewPeer(holder.rewind.holder.bookings, directory.now, consumer.GetID(), bookingDuration)
	if descriptor.Part == rewindwire.MainPart || attendee.rewind.lastHolder == wire.NoSupplier {
		attendee.rewind.lastHolder = member.GetID()
	}
	peerlink.Send(directory.sender, &holder.link, rewindwire.Ticket{
		PieceID: descriptor.PieceID, Version: descriptor.GetVersion(), Runs: descriptor.Runs, Origin: origin, Consumer: consumer.DescribeForRewind(wire.ServeAction, member),
	})
	return member.DescribeForRewind(wire.PullAction, consumer)
}

// selectHolder prefers the attendee's site, and then its last holder, whose link is open. slot is of the region clock.
func (directory *holderDirectory) selectHolder(attendee *client, part rewindwire.Part, slot rewindwire.Slot) *tracker.Member {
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
			pollCount, state.nextPollTime = pollCount+1, directory.now.Add(holdingsInterval)
			peerlink.Send(directory.sender, &holder.link, rewindwire.Poll{})
		}
		otherCount := state.countOtherConsumers(directory.now, consumer.GetID())
		return otherCount < maxBookingCount && rate >= (otherCount+1)*requiredRate && state.hasPiece(part, slot, currentSlot), isLocal
	}
	var remote *tracker.Member
	if last := directory.tracker.FindMember(attendee.rewind.lastHolder); last != nil {
		if canSupply, isLocal := examineMember(last); canSupply && (isLocal || !consumer.HasSiteNeighbor()) {
			return last
		} else if canSupply {
			remote = last
		}
	}
	for member := range directory.tracker.IterateHolderCandidates(consumer) {
		canSupply, isLocal := examineMember(member)
		if canSupply && (isLocal || remote == nil) {
			return member
		}
		if !isLocal && remote != nil {
			break
		}
	}
	return remote
}
