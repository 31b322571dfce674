package ingest

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/server/backbone"
)

const (
	// cutOffDelay is how long a server must be cut off, after the links' own timeouts, before it gives up its attendees.
	// It covers a speaker's failover to the last surviving server, and the first heartbeats after a pause.
	cutOffDelay = 250 * time.Millisecond
	// survivorDelay is how long an isolated server must remain a speaker's forwarder to conclude that the others are down.
	// A speaker who reaches them leaves much sooner.
	survivorDelay = time.Second
	// standbyHold outlasts a congestion. If the last sibling has failed, it covers the time until other regions send their media here.
	standbyHold = time.Second
	// After suspicionDelay without any message from a server, this one is Isolated before its links time out, so that its
	// attendees can move within the playout delay. That ends after suspicionDuration, when the links have the verdict.
	suspicionDelay, suspicionDuration = 130 * time.Millisecond, 1500 * time.Millisecond
	// A silence of suspicionDelay is forgotten within about half a minute.
	usualSilenceDecayDivisor = 500
)

// Availability tells whether attendees should use a server.
type Availability uint8

const (
	// Unavailable is a server that is starting, or that has lost the media or the commands that others have.
	Unavailable Availability = iota
	// Isolated is a server that reaches no other, and misses no speaker that it knows of. It cannot tell whether it is the
	// last survivor or cut off. It stays ready, and an attendee who reaches an Available server should move there.
	Isolated
	// Available is a server that receives the media and the commands of at least its own region.
	Available
	// Standby replaces Unavailable in Config.PublishAvailability for a congested server that had all commands when it became Unavailable.
	Standby
)

// availabilityState is the verdict of the last tick, and the evidence that spans ticks.
type availabilityState struct {
	value Availability
	// published is the last argument of Config.PublishAvailability.
	published  Availability
	standbyEnd clock.Instant
	// reason is the cause while a server that has started is Unavailable.
	reason string
	// connectedTime is the last time at which the server was neither isolated nor bypassed.
	connectedTime clock.Instant
	// expectsMedia is true if speakers were present when the isolation began, or have connected since.
	expectsMedia bool
	// silence and siblingSilence are the times since a message from any server and from a sibling. They add up ticks, so a
	// pause of this server does not count.
	silence, siblingSilence time.Duration
	// usualSilence is the decaying peak of the silences that a message has ended. Lossy links lengthen it, and with it suspicionDelay.
	usualSilence time.Duration
}

func (state *availabilityState) noteMessage(peer *backbone.Peer) {
	state.silence, state.usualSilence = 0, max(state.usualSilence, min(state.silence, suspicionDelay))
	if peer.IsSibling {
		state.siblingSilence = 0
	}
}

// updateAvailability decides whether this server still has what its attendees need.
func (machine *Machine) updateAvailability(now clock.Instant) {
	state, peers := &machine.availability, machine.links.GetPeers()
	// A region of one server that reaches no other region is a whole partitioned region, and goes on.
	isIsolated := len(machine.links.GetSiblings()) > 0 && !slices.ContainsFunc(peers, func(peer *backbone.Peer) bool { return peer.IsReachable(now) })
	state.silence, state.siblingSilence = state.silence+backbone.TickInterval, state.siblingSilence+backbone.TickInterval
	state.usualSilence -= backbone.TickInterval / usualSilenceDecayDivisor
	isSuspected := len(machine.links.GetSiblings()) > 0 && state.silence > max(suspicionDelay, 2*state.usualSilence) && state.siblingSilence < suspicionDuration &&
		now.Sub(machine.links.GetPromptTime()) < suspicionDuration // Full queues drop runs of packets, so silence behind them is no sign.
	isBypassed, isForwarding := machine.links.IsBypassed(now), machine.isForwarding(now)
	switch {
	case !isIsolated && !isBypassed:
		state.connectedTime, state.expectsMedia = now, machine.hasPresentSpeaker(now)
	case isForwarding && now.Sub(state.connectedTime) >= survivorDelay:
		state.expectsMedia = false
	case machine.hasSpeakerOfOtherForwarder(now):
		state.expectsMedia = true
	}
	isSynchronized := func(peer *backbone.Peer) bool { return machine.replica.IsSynchronized(now, peer.ID) }
	value, reason := Available, ""
	switch isLasting := now.Sub(state.connectedTime) >= cutOffDelay; {
	case !machine.isReady():
		value = Unavailable
	case machine.links.IsCongested():
		value, reason = Unavailable, "congested: this server's link delays the packets from all other servers or loses those to its siblings, or its process stalls more often than theirs"
	case isLasting && isBypassed:
		value, reason = Unavailable, "cut off: other regions send their media to servers of this region that this one does not reach"
	case isLasting && isIsolated && state.expectsMedia && !isForwarding && machine.snapshot.Phase != control.Ended:
		value, reason = Unavailable, "cut off: no other server is reachable, and no speaker's media arrives"
	case isLasting && isIsolated:
		value = Isolated
	case state.reason != "" && !slices.ContainsFunc(peers, isSynchronized):
		value, reason = Unavailable, "reconnected: waiting for the commands that were given meanwhile"
	case isSuspected:
		value = Isolated
	}
	if reason != "" && state.reason == "" {
		machine.env.Logger.Warn("server is not ready", "reason", reason)
	} else if reason == "" && state.reason != "" {
		machine.env.Logger.Info("server is ready again")
	}
	published := value
	if machine.isReady() && machine.links.HasCongestionHold(now) && (state.published != Unavailable || slices.ContainsFunc(peers, isSynchronized)) {
		state.standbyEnd = now.Add(standbyHold)
	}
	if value == Unavailable && now < state.standbyEnd {
		published = Standby
	}
	hasChanged := published != state.published
	state.value, state.published, state.reason = value, published, reason
	if hasChanged && machine.config.PublishAvailability != nil {
		machine.config.PublishAvailability(published)
	}
}

func (machine *Machine) isForwarding(now clock.Instant) bool {
	return slices.ContainsFunc(machine.connections, func(speaker *connection) bool {
		return !speaker.isMonitor() && speaker.ping.IsForwarder && now.Sub(speaker.pingTime) < forwarderTimeout
	})
}

// notePromptAudio rules out a congested downlink if every speaker of the deployment reaches this server directly and promptly.
func (machine *Machine) notePromptAudio(now clock.Instant, speaker *connection) {
	speaker.promptAudioTime = now
	isLate := func(other *connection) bool {
		isPublishing := other.ping.Kinds != 0 && other.ping.Kinds != speakerwire.NoSource
		return isPublishing && now.Sub(other.promptAudioTime) >= forwarderTimeout
	}
	if len(machine.config.Deployment.Regions) == 1 && !slices.ContainsFunc(machine.connections, isLate) {
		machine.links.NotePromptMedia()
	}
}

// hasSpeakerOfOtherForwarder reports whether a speaker's pings prove that another server is running.
func (machine *Machine) hasSpeakerOfOtherForwarder(now clock.Instant) bool {
	return slices.ContainsFunc(machine.connections, func(speaker *connection) bool {
		return speaker.ping.Epoch != 0 && !speaker.ping.IsForwarder && now.Sub(speaker.pingTime) < forwarderTimeout
	})
}

func (machine *Machine) hasPresentSpeaker(now clock.Instant) bool {
	return slices.ContainsFunc(machine.speakers, func(speaker control.SpeakerState) bool {
		source := machine.relay.GetSource(speaker.ID)
		return source != nil && machine.isRunning(now, source)
	})
}

// getUnreadyReason returns why the server should get no new participants, or "".
func (machine *Machine) getUnreadyReason() string {
	health := machine.replica.GetHealth()
	switch {
	case machine.isReady():
		return machine.availability.reason
	case health.IsCaughtUp:
		return "starting: waiting for the region clock"
	}
	reason := "starting: the control log has not caught up"
	if health.IsDamaged {
		reason = "starting: the control log is damaged, and needs intact copies from other servers"
	}
	var names []string
	for _, id := range health.AwaitedServers {
		names = append(names, machine.config.Deployment.GetServer(id).Name)
	}
	if len(names) > 0 {
		reason += fmt.Sprintf("; waiting for %s", strings.Join(names, ", "))
	}
	return reason
}

// reportSlowStart warns the operator about a server that still has not caught up, once in each startWarningInterval.
func (machine *Machine) reportSlowStart(now clock.Instant) {
	if !machine.isReady() && now >= machine.nextStartWarningTime {
		machine.nextStartWarningTime = now.Add(startWarningInterval)
		logger := machine.env.Logger.With("reason", machine.getUnreadyReason())
		if machine.replica.IsCaughtUp() {
			logger.Warn("server admits nobody")
		} else {
			logger.Warn("server admits nobody; start the other servers, or use --force-start if they are lost")
		}
	}
}
