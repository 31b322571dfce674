package speaker

import (
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/fallback"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// Audio starves in a period in which 1/starvedDivisor of its packets were lost or took starvedDelay, if the
	// servers received under starvedRate bytes per second of live media. A path that carries more delivers most of the
	// audio, and a try of TCP on a link that is narrow for both costs more than that.
	starvationPeriod = 400 * time.Millisecond
	starvedDivisor   = 3
	starvedDelay     = time.Second
	starvedRate      = 42_000 / 8
)

// transport selects UDP or TCP for all servers, since what limits UDP is the speaker's own network.
type transport struct {
	selector fallback.Selector
	// The counts cover the time since periodStart.
	periodStart                            clock.Instant
	audioCount, failedCount, receivedBytes int
}

// addOutcome records whether a server that answers has received packet, which has a live chunk.
func (state *transport) addOutcome(now clock.Instant, packet *sentPacket, isReceived bool) {
	if elapsed := now.Sub(state.periodStart); elapsed >= starvationPeriod {
		isSlow := float64(state.receivedBytes) < starvedRate*elapsed.Seconds()
		if isSlow && starvedDivisor*state.failedCount > state.audioCount {
			state.selector.NoteStarvation(now)
		}
		state.periodStart, state.audioCount, state.failedCount, state.receivedBytes = now, 0, 0, 0
	}
	if isReceived {
		state.receivedBytes += len(packet.chunk.Body)
	}
	if packet.chunk.Stream.Kind != media.Audio {
		return
	}
	state.audioCount++
	if !isReceived || now.Sub(packet.sendTime) > starvedDelay {
		state.failedCount++
	}
}

// updateTransport dials every server again after a change of the transport. The sessions stay in use meanwhile.
func (speaker *Speaker) updateTransport(now clock.Instant) {
	selector := &speaker.transport.selector
	switch {
	case speaker.forwarder == nil && selector.IsStream():
		selector.NoteStarvation(now)
	case speaker.forwarder != nil && speaker.isOnlyOnStreams(now):
		selector.NoteSilentUDP(now)
	}
	if !selector.Update(now, speaker.env.Random, speaker.sendTestProbe) {
		return
	}
	speaker.env.Logger.Info("transport changed", "is_stream", selector.IsStream())
	for _, link := range speaker.links {
		if !speaker.shouldDial(now, link) {
			continue
		}
		if link.dialing != nil {
			speaker.table.Close(link.dialing)
		}
		link.triesStream = false
		speaker.dialServer(now, link)
	}
}

// isOnlyOnStreams reports whether a server responds over TCP, and none that responds uses UDP or is being dialed.
// The silence of all servers says nothing about UDP.
func (speaker *Speaker) isOnlyOnStreams(now clock.Instant) bool {
	for _, link := range speaker.links {
		if link.isResponsive(now) && (link.dialing != nil || !link.session.GetEndpoint().IsStream) {
			return false
		}
	}
	return slices.ContainsFunc(speaker.links, func(link *serverLink) bool { return link.isResponsive(now) })
}

func (speaker *Speaker) sendTestProbe() {
	if speaker.forwarder != nil {
		address := speaker.config.Deployment.GetServer(speaker.forwarder.id).IngestAddress
		speaker.table.SendPaddedProbe(node.Endpoint{Address: address}, fallback.ProbeBytes)
	}
}

func (speaker *Speaker) handleProbeReply(clock.Instant, node.Endpoint, netip.AddrPort, session.ProbeHint) {
	speaker.transport.selector.NoteProbeReply()
}
