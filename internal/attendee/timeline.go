package attendee

import (
	"bytes"
	"slices"
	"time"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// A wire.Timeline is not acknowledged. It is repeated after minTimelineInterval, and then after twice as long each time, up to maxTimelineInterval.
const minTimelineInterval, maxTimelineInterval = 100 * time.Millisecond, 2 * time.Second

// timelineRelay holds the step to the current timeline: first the attendee's own measurement for its cell, and then the
// signed one for its consumers.
type timelineRelay struct {
	message wire.Timeline
	// nextSend is 0 after the last repetition.
	nextSend clock.Instant
	interval time.Duration
}

func (attendee *Attendee) addClockSample(status wire.Status) {
	connection := &attendee.connection
	previous, previousID := connection.clock, connection.clockID
	if status.ClockID != connection.clockID {
		connection.clock.Reset()
		attendee.mesh.ForgetRegionTimes()
		connection.clockID, connection.sampleCount = status.ClockID, 0
	}
	connection.clock.AddSample(status.PingTime, status.RegionTime, status.RegionTime, attendee.now)
	offset, isKnown := connection.clock.GetOffset(attendee.now)
	if !isKnown {
		return
	}
	hasLostServers := attendee.outage.isActive() || attendee.now.Sub(connection.lastTimelineContact) > contactTimeout
	if previousOffset, wasKnown := previous.GetOffset(attendee.now); wasKnown && previousID != status.ClockID && hasLostServers {
		attendee.startTimelineRelay(wire.Timeline{
			PreviousClockID: previousID, ClockID: status.ClockID, Step: offset - previousOffset, Layout: status.Layout, Silence: attendee.now.Sub(connection.lastTimelineContact),
			ErrorBound: previous.GetErrorBound(attendee.now) + connection.clock.GetErrorBound(attendee.now) + time.Millisecond,
		})
	}
	connection.sampleCount++
	attendee.applyClock(status.Layout)
	if previousID != status.ClockID && attendee.outage.isActive() {
		attendee.skipEarlierManifests()
	}
	if status.Allowance.GetRate() < wire.ScarceAllowanceRate {
		connection.lastRoundTrip = 0 // The cell may be short of processor time, so the queue may be its own and not the uplink's.
		return
	}
	roundTrip := attendee.now.Sub(status.PingTime)
	attendee.mesh.NoteServerQueue(min(roundTrip, connection.lastRoundTrip) - connection.clock.GetMinRoundTrip())
	connection.lastRoundTrip = roundTrip
}

func (attendee *Attendee) applyClock(layout stripe.Layout) {
	connection := &attendee.connection
	offset, _ := connection.clock.GetOffset(attendee.now)
	region := clock.Region{ID: connection.clockID, Offset: offset}
	attendee.playout.SetClock(region, connection.clock.GetErrorBound(attendee.now))
	attendee.mesh.SetClock(region, layout, attendee.playout.GetDelay())
}

// skipEarlierManifests gives up the backfill that a new timeline starts with. A whole region would request it from the floor.
func (attendee *Attendee) skipEarlierManifests() {
	offset, _ := attendee.connection.clock.GetOffset(attendee.now)
	attendee.store.Coverage.DropBefore(attendee.now.Add(offset))
}

// handleTimeline takes a signed step from a server or a neighbor. A server's Status overrides it, so a neighbor that
// replays an old one can affect only an attendee that no server answers.
func (attendee *Attendee) handleTimeline(from *mesh.Supplier, timeline wire.Timeline) {
	connection, held := &attendee.connection, &attendee.timeline.message
	isNext := timeline.PreviousClockID == connection.clockID && connection.sampleCount > 0 && (!connection.primary.isEstablished() || connection.suspectSince != 0)
	isAwaited := held.ClockID == connection.clockID && timeline.ClockID == held.ClockID && timeline.PreviousClockID == held.PreviousClockID && held.Signature == nil
	if !isNext && !isAwaited || !attendee.verifyTimeline(from, timeline) {
		return
	}
	if isNext {
		attendee.env.Logger.Debug("timeline adopted", "clock_id", timeline.ClockID, "error_bound", timeline.ErrorBound)
		connection.clockID = timeline.ClockID
		connection.clock.ShiftOffset(timeline.Step, timeline.ErrorBound)
		attendee.mesh.ForgetRegionTimes()
		attendee.applyClock(timeline.Layout)
		attendee.skipEarlierManifests()
		attendee.noteServerRestart(timeline.Signer)
	}
	timeline.Signature = bytes.Clone(timeline.Signature)
	attendee.startTimelineRelay(timeline)
}

// verifyTimeline does not report a wrong signature as corruption, since the servers may have restarted with new keys.
func (attendee *Attendee) verifyTimeline(from *mesh.Supplier, timeline wire.Timeline) bool {
	servers, rejected := attendee.getServers(), &attendee.outage.rejectedSuppliers
	if int(timeline.Signer) >= len(servers) || servers[timeline.Signer].IsVacant || slices.Contains(*rejected, from) {
		return false
	}
	isValid := attendee.env.Suite.VerifySignature(servers[timeline.Signer].SigningKey, timeline.GetSignedBytes(), timeline.Signature)
	if !isValid {
		*rejected = append(*rejected, from)
	}
	return isValid
}

func (attendee *Attendee) startTimelineRelay(timeline wire.Timeline) {
	attendee.timeline = timelineRelay{message: timeline, nextSend: attendee.now, interval: minTimelineInterval}
	attendee.relayTimeline()
}

func (attendee *Attendee) relayTimeline() {
	relay := &attendee.timeline
	if relay.nextSend == 0 || attendee.now < relay.nextSend {
		return
	}
	if relay.message.Signature == nil {
		attendee.sendToPrimary(relay.message)
	} else {
		attendee.mesh.SendToConsumers(relay.message)
	}
	if relay.nextSend, relay.interval = attendee.now.Add(relay.interval), 2*relay.interval; relay.interval > 2*maxTimelineInterval {
		relay.nextSend = 0
	}
}
