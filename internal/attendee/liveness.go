package attendee

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// growingStatusInterval is the least time between the answers that a cell with wire.Status.IsGrowing is asked for.
const growingStatusInterval = 2500 * time.Millisecond

// getPrimarySignTime returns until when the primary's manifests show that it has run. An attendee that waits for admission has
// no evidence against it.
func (attendee *Attendee) getPrimarySignTime() clock.Instant {
	if attendee.isWaitingForAdmission() {
		return attendee.now
	}
	return attendee.connection.primary.signTime
}

// canSkipStatus reports whether the primary's manifests stand in for its answers, which the allowance makes rare. They do not once
// another server has replaced it as their signer.
func (attendee *Attendee) canSkipStatus() bool {
	connection := &attendee.connection
	primary, interval := connection.primary, connection.allowance.getStatusInterval()
	if interval == reportInterval || attendee.state != Joined || !primary.isEstablished() || connection.suspectSince != 0 {
		return false
	}
	signAge := attendee.now.Sub(attendee.getPrimarySignTime())
	return signAge < min(attendee.mesh.GetManifestAge()+flowSilence, contactTimeout) && primary.closeTime <= primary.supplier.Link.LastReceive
}

// isPingOptional returns wire.Ping.IsOptional for the primary. An attendee that the primary has sent anything else needs its hints.
func (attendee *Attendee) isPingOptional() bool {
	connection := &attendee.connection
	primary, interval := connection.primary, connection.allowance.getStatusInterval()
	statusAge := attendee.now.Sub(primary.lastStatus)
	if primary.isGrowing && attendee.state == Joined && connection.suspectSince == 0 && statusAge < growingStatusInterval {
		return true
	}
	isPassive := primary.supplier.Link.LastReceive <= primary.lastStatus || connection.allowance.isScarce() && (primary.isGrowing || !attendee.mesh.IsSeed())
	return attendee.canSkipStatus() && isPassive && statusAge < interval && connection.sampleCount >= initialSampleCount
}

// canSampleReports reports whether the primary's current manifests are steady, and it has sent nothing since its last Status.
func (attendee *Attendee) canSampleReports() bool {
	connection := &attendee.connection
	primary := connection.primary
	return connection.allowance.isSteady && attendee.canSkipStatus() && attendee.mesh.GetManifestAge() < failoverDelay && !attendee.isWaitingForAdmission() &&
		!primary.isGrowing && primary.supplier.Link.LastReceive <= primary.lastStatus && connection.sampleCount >= initialSampleCount
}

// supervisePrimaryEvidence leaves a stop of the source to the seeds, and asks the primary as soon as its manifests end.
func (attendee *Attendee) supervisePrimaryEvidence() {
	connection := &attendee.connection
	primary := connection.primary
	if primary.lastRequiredPing > primary.supplier.Link.LastReceive || connection.allowance.getStatusInterval() == reportInterval || attendee.state != Joined {
		return
	}
	switch canSkip := attendee.canSkipStatus(); {
	case canSkip && attendee.mesh.IsSourceStopped():
		primary.supplier.ForgetRequests()
	case !canSkip && attendee.now.Sub(primary.supplier.Link.LastReceive) > reportInterval+answerSlack && !attendee.isPingOptional():
		attendee.sendPing(primary)
	}
}
