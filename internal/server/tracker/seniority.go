package tracker

import (
	"maps"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

// seniorityTimeout spans the loss of a connection and several waits in the queue of handshakes.
const seniorityTimeout = time.Minute

// seniority remembers Member.firstAdmission from a removal to the next join, so that a reconnection does not move an
// attendee behind those that arrived after it.
type seniority map[wire.PeerID]formerMember

type formerMember struct{ firstAdmission, expiry clock.Instant }

func (former seniority) saveMember(now clock.Instant, member *Member) {
	if member.firstAdmission != clock.Never {
		former[member.id] = formerMember{firstAdmission: member.firstAdmission, expiry: now.Add(seniorityTimeout)}
	}
}

func (former seniority) restoreMember(member *Member) {
	if saved, isKnown := former[member.id]; isKnown {
		member.firstAdmission = saved.firstAdmission
	}
}

func (former seniority) expireMembers(now clock.Instant) {
	maps.DeleteFunc(former, func(_ wire.PeerID, saved formerMember) bool { return now >= saved.expiry })
}

// isReturning reports whether the member played before its last join, and has not been admitted since that instant.
func (member *Member) isReturning() bool {
	return member.firstAdmission < member.joinTime && member.admissionTime == member.joinTime
}
