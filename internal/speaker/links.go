package speaker

import (
	"errors"
	"strings"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/clocksync"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

const (
	// pingInterval is the time between two pings to each server.
	pingInterval = 30 * time.Millisecond
	// maxLag is how far a server's acknowledgments may be behind another's before it is replaced. The
	// comparison ignores a queue or a stall of the uplink, which delays all alike.
	maxLag = 100 * time.Millisecond
	// responseTimeout is the silence after which a server counts as unreachable, and is dialed again.
	responseTimeout = 600 * time.Millisecond
	// dialTimeout restarts a handshake before its retransmissions become rare.
	dialTimeout = time.Second
	// refusalRetryDelay is the time between two dials of a server that refuses the token.
	refusalRetryDelay = 5 * time.Second
	// epochDelay is how long after the first server's feedback the others may raise the generation.
	epochDelay = 100 * time.Millisecond
)

// serverLink is the connection to one server.
type serverLink struct {
	id deployment.ServerID
	// session stays in use while dialing is under way, since a paused server can resume.
	session, dialing *session.Session
	nextDialTime     clock.Instant
	// refusalReason is the server's last refusal since it accepted a session.
	refusalReason string
	// otherVersion is 0, or the protocol version that the server has stated since it accepted a session.
	otherVersion uint64
	// triesStream is true from a dial's timeout until a session over UDP.
	triesStream bool
	stream      streamState
	clock       clocksync.Estimator
	calendar    calendarOffset
	path        pathDelayEstimator
	pingLoss    pingLoss
	// feedback is the latest of session, which arrived at feedbackTime.
	feedback     speakerwire.Feedback
	feedbackTime clock.Instant
	// nextCounter follows the highest counter of the packets that session has received.
	nextCounter uint32
	// acknowledgedTime is the send time of the latest packet that the server has received.
	acknowledgedTime clock.Instant
	// offlinePingTime is the send time of the first ping with a clock reading of the offline epoch.
	offlinePingTime clock.Instant
	// inFlight is ordered by counter. inFlightBytes counts only its chunks.
	inFlight      []sentPacket
	inFlightBytes int
}

func (link *serverLink) isResponsive(now clock.Instant) bool {
	return link.feedbackTime != 0 && now.Sub(link.feedbackTime) < responseTimeout
}

func (speaker *Speaker) getRoundTrip() time.Duration {
	if speaker.forwarder == nil {
		return 0
	}
	return speaker.forwarder.clock.GetSmoothedRoundTrip()
}

// updateLinks dials, pings and selects servers.
func (speaker *Speaker) updateLinks(now clock.Instant) {
	speaker.updateRegion(now)
	speaker.updateTransport(now)
	for _, link := range speaker.links {
		speaker.expirePackets(now, link)
		speaker.retryUDP(now, link)
		if link.dialing == nil && now >= link.nextDialTime && speaker.shouldDial(now, link) {
			speaker.dialServer(now, link)
		}
	}
	speaker.selectServers(now)
	if speaker.canStartFirstEpoch(now) && !speaker.awaitsKeyFrame(now) {
		speaker.startEpoch(now)
	}
	if now >= speaker.nextPingTime {
		speaker.nextPingTime = now.Add(speaker.getPingInterval())
		for _, link := range speaker.links {
			speaker.sendPing(now, link)
		}
	}
}

// dialServer tries UDP, and also the TCP fallback once UDP has failed. UDP wins if both answer, unless it is too slow for audio.
func (speaker *Speaker) dialServer(now clock.Instant, link *serverLink) {
	server := speaker.config.Deployment.GetServer(link.id)
	endpoints := []node.Endpoint{{Address: server.IngestAddress}}
	if speaker.transport.selector.ExcludesUDP() {
		endpoints = []node.Endpoint{speaker.getStreamEndpoint(link)}
	} else if link.triesStream || speaker.config.LacksUDP {
		endpoints = append(endpoints, speaker.getStreamEndpoint(link))
	}
	if endpoints[len(endpoints)-1].IsStream {
		speaker.closeSilentStream(now, link)
	}
	link.dialing = speaker.table.Dial(now, session.DialRequest{RemoteKey: server.StaticKey, Endpoints: endpoints, Credential: []byte(speaker.config.Token), Timeout: dialTimeout, Owner: link})
}

func (speaker *Speaker) getStreamEndpoint(link *serverLink) node.Endpoint {
	return node.Endpoint{Address: speaker.config.Deployment.GetServer(link.id).IngestAddress, IsStream: true}
}

// selectServers changes the forwarder or the backup only for a server that is better.
func (speaker *Speaker) selectServers(now clock.Instant) {
	var latestTime clock.Instant
	for _, link := range speaker.links {
		latestTime = max(latestTime, link.acknowledgedTime)
	}
	getScore := func(link *serverLink) int {
		switch {
		case link == nil || !link.isResponsive(now):
			return 0
		case latestTime.Sub(link.acknowledgedTime) > speaker.getMaxLag(link):
			return 1
		case link.feedback.IsDraining:
			return 2
		case speaker.isFallback(link):
			return 3 + 2*int(link.feedback.ReachableRegionCount)
		default:
			return 4 + 2*int(link.feedback.ReachableRegionCount)
		}
	}
	isBetter := func(link, other *serverLink) bool {
		score, otherScore := getScore(link), getScore(other)
		return score > otherScore || score == otherScore && score > 1 && link.hasLessLoss(other)
	}
	// Starting at the speaker's ID spreads a region's speakers over its servers.
	selectBest := func(best, excluded *serverLink) *serverLink {
		// A route names the forwarder and the backup by their indices in one region.
		isExcluded := func(link *serverLink) bool {
			return excluded != nil && (link == excluded || link.id.Region != excluded.id.Region)
		}
		if getScore(best) == 0 || isExcluded(best) {
			best = nil
		}
		for offset := range speaker.links {
			if link := speaker.links[(int(speaker.id)+offset)%len(speaker.links)]; !isExcluded(link) && isBetter(link, best) {
				best = link
			}
		}
		return best
	}
	previous := speaker.forwarder
	speaker.forwarder = selectBest(previous, nil)
	if speaker.backup = selectBest(speaker.backup, speaker.forwarder); getScore(speaker.backup) <= 1 {
		speaker.backup = speaker.forwarder
	}
	if previous == nil || previous == speaker.forwarder {
		return
	}
	speaker.nextPingTime = now
	if getScore(previous) <= 1 && speaker.epoch != 0 {
		speaker.env.Logger.Warn("forwarding server stopped responding", "server", speaker.config.Deployment.GetServer(previous.id).Name)
		speaker.abandonChunks(previous)
		// The other regions must request what the failed server did not forward, which can take too long.
		for _, kind := range videoKinds {
			speaker.streams[kind].needsKeyFrame = true
		}
	}
}

// sessionHandler is the speaker as a session.Handler.
type sessionHandler Speaker

func (*sessionHandler) AcceptSession(clock.Instant, node.Endpoint, [32]byte, []byte) (any, error) {
	return nil, session.ErrIgnore
}

func getLink(established *session.Session) *serverLink {
	link, _ := established.Owner.(*serverLink) // A speaker accepts no session, and dials with this Owner.
	return link
}

func (handler *sessionHandler) HandleEstablished(now clock.Instant, established *session.Session) {
	speaker, link := (*Speaker)(handler), getLink(established)
	hasStream := link.triesStream || link.session != nil && link.session.GetEndpoint().IsStream
	if link.session != nil {
		speaker.table.Close(link.session)
	}
	speaker.abandonChunks(link)
	isStream := established.GetEndpoint().IsStream
	if hasStream && !isStream {
		speaker.env.Network.CloseStream(speaker.getStreamEndpoint(link))
	}
	// A handshake that spans a pause of this program measures the pause, and the server has dropped its session.
	roundTrip := min(established.GetHandshakeRoundTrip(), dialTimeout)
	// The server may have restarted with another clock.
	*link = serverLink{id: link.id, session: established, triesStream: isStream, nextDialTime: now.Add(responseTimeout + 2*roundTrip)}
	if isStream {
		link.stream = streamState{deadline: now.Add(minConnectTimeout + 2*roundTrip), nextUDPDialTime: now.Add(udpDialInterval)}
	}
	speaker.selectServers(now)
	speaker.sendPing(now, link)
}

func (handler *sessionHandler) HandleMessage(now clock.Instant, source *session.Session, counter uint32, message []byte) {
	speaker, link := (*Speaker)(handler), getLink(source)
	if source.GetEndpoint().IsStream {
		link.stream.noteMessage(now)
	}
	if link == speaker.forwarder {
		speaker.downlink.addPacket(now, int(counter)-int(link.nextCounter))
	}
	link.nextCounter = max(link.nextCounter, counter+1)
	if len(message) == 0 || speaker.handleMessage(now, link, message[0], message[1:]) != nil {
		speaker.status.MalformedMessageCount++
	}
}

func (handler *sessionHandler) HandleClosed(now clock.Instant, closed *session.Session, err error) {
	link := getLink(closed)
	if link.dialing == closed {
		link.dialing, link.triesStream = nil, link.triesStream || errors.Is(err, session.ErrDialTimeout)
	}
	if mismatch, isMismatch := errors.AsType[*session.VersionError](err); isMismatch && mismatch.RemoteVersion != link.otherVersion {
		link.otherVersion = mismatch.RemoteVersion
		handler.env.Logger.Error("server runs another release; install the same one here", "server", handler.config.Deployment.GetServer(link.id).Name, "error", mismatch)
	}
	if refusal, isRefused := errors.AsType[*session.RefusedError](err); isRefused {
		link.nextDialTime = now.Add(refusalRetryDelay)
		// The fallback region can run another meeting or have other keys. It finds a removal only in the speaker's own meeting.
		if link.feedback.IsRemoved = strings.HasPrefix(refusal.Reason, speakerwire.RemovalRefusalPrefix); (*Speaker)(handler).isFallback(link) && !link.feedback.IsRemoved {
			return
		}
		if refusal.Reason != link.refusalReason {
			handler.env.Logger.Error("server refused the speaker", "server", handler.config.Deployment.GetServer(link.id).Name, "reason", refusal.Reason)
		}
		if link.refusalReason = refusal.Reason; link.feedback.IsRemoved || (*Speaker)(handler).isRefusalConfirmed() {
			handler.refusalReason = refusal.Reason
		}
	}
}

// isRefusalConfirmed reports whether two servers of the region refuse the token, or its only one. One can have a wrong clock or lack a new key.
func (speaker *Speaker) isRefusalConfirmed() bool {
	refusalCount := 0
	for _, link := range speaker.links {
		if link.refusalReason != "" && !speaker.isFallback(link) {
			refusalCount++
		}
	}
	return refusalCount >= min(2, speaker.config.Deployment.Regions[speaker.config.Region].CountServers())
}
