package gateway

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
)

const (
	// Video leaves in bursts of at most burstBytes, at least burstInterval apart.
	burstBytes    = 12_000
	burstInterval = 4 * time.Millisecond
	// slowPacingDuration is long, because a return to the fastest rate may cost the picture until the next key frame.
	slowPacingDuration = 10 * time.Minute
	// maxPacingDelay is the wait after which a frame gets the next faster rate, so that a high bit rate still fits.
	maxPacingDelay = videoQueueTimeout / 2
	// Video waits while its TCP connection has a full window or more than maxUnsentVideoBytes, which audio would have to follow.
	maxUnsentVideoBytes = 2400
	// The poll interval doubles during a wait. With the longest one alone, maxUnsentVideoBytes would halve the fastest pacing rate.
	minBlockedPollInterval, maxBlockedPollInterval = 500 * time.Microsecond, 2 * time.Millisecond
)

// pacingRates has the bit rate of each pacing level. A faster one delays a key frame less, and needs a longer
// queue before a narrow downlink.
var pacingRates = [...]int{24_000_000, 6_000_000, 3_000_000}

// trafficCounter holds the fields of a media.Traffic.
type trafficCounter struct{ datagramCount, streamPacketCount, packetBytes, payloadBytes atomic.Int64 }

func (traffic *trafficCounter) addPacket(sizeBytes int, isStream bool) {
	if traffic.packetBytes.Add(int64(sizeBytes)); isStream {
		traffic.streamPacketCount.Add(1)
	} else {
		traffic.datagramCount.Add(1)
	}
}

// viewerPath is what the tracks of one viewer know about the way to it.
type viewerPath struct {
	// connection carried the last packet, or is nil if UDP did.
	connection atomic.Pointer[sharedConn]
	congestion congestionDetector
	traffic    *trafficCounter
	probe      downlinkProbe
	readClock  func() clock.Instant

	// pacer and blockedDuration belong to the goroutine that sends video. The latter is its wait for TCP
	// since the queue was last empty.
	pacer           ratelimit.Limiter
	blockedDuration time.Duration

	mutex sync.Mutex
	// pacingLevel applies until pacingEndTime.
	pacingLevel   uint8
	pacingEndTime clock.Instant
}

func (path *viewerPath) getPacingLevel(now clock.Instant) uint8 {
	path.mutex.Lock()
	defer path.mutex.Unlock()
	if now >= path.pacingEndTime {
		path.pacingLevel = 0
	}
	return path.pacingLevel
}

// noteUnrepairedLoss selects a slower rate than that of level, at which more was lost than may be resent.
func (path *viewerPath) noteUnrepairedLoss(now clock.Instant, level uint8) {
	path.mutex.Lock()
	defer path.mutex.Unlock()
	if level >= path.pacingLevel && int(level) < len(pacingRates)-1 {
		path.pacingLevel = level + 1
		path.congestion.ignoreLossReports()
	}
	path.pacingEndTime = now.Add(slowPacingDuration)
}

// waitWhileBlocked returns when isBlocked returns false.
func (path *viewerPath) waitWhileBlocked(isBlocked func() bool) {
	for interval := minBlockedPollInterval; isBlocked(); interval = min(2*interval, maxBlockedPollInterval) {
		startTime := time.Now()
		time.Sleep(interval)
		// A pause of this process says nothing about the connection.
		path.blockedDuration += min(time.Since(startTime), audioQueueTimeout)
		if path.blockedDuration >= videoQueueTimeout {
			path.blockedDuration = 0
			path.congestion.updateState(true)
		}
	}
}

// waitForVideo returns the pacing level when a packet of sizeBytes, from a frame queued at queueTime, may be sent.
func (path *viewerPath) waitForVideo(session *session, queueTime clock.Instant, sizeBytes int) (level uint8) {
	path.waitWhileBlocked(func() bool { return path.isBlocked() && !isChannelClosed(session.closed) })
	now := session.gateway.config.ReadClock()
	if level = path.getPacingLevel(now); level > 0 && now.Sub(queueTime) > maxPacingDelay {
		level--
	}
	byteDuration := 8 * time.Second / time.Duration(pacingRates[level])
	if !path.pacer.HasTokens(now, burstBytes*byteDuration) {
		time.Sleep(burstInterval) // At every rate, this pays for a packet.
	}
	path.pacer.DebitTokens(now, time.Duration(sizeBytes)*byteDuration)
	return level
}

func (path *viewerPath) isBlocked() bool {
	connection := path.connection.Load()
	return connection != nil && (connection.GetUnsentBytes() > maxUnsentVideoBytes || connection.IsWindowFull())
}

// trackRegistry finds the track of an encrypted packet, since pion passes nothing else from a track to a socket.
type trackRegistry struct {
	// tracks maps an SSRC to its *outputTrack.
	tracks sync.Map
}

// notePacket records that packet leaves on connection, which is nil for UDP, and returns the time after which
// it must not be sent. pion calls a socket from the goroutine that writes to the track.
func (registry *trackRegistry) notePacket(packet []byte, connection *sharedConn) (deadline clock.Instant) {
	// RFC 7983, section 7, and RFC 5761, section 4, tell RTP from the other protocols.
	const headerBytes, ssrcOffset = 12, 8
	if len(packet) < headerBytes || packet[0]>>6 != 2 || (packet[1] >= 192 && packet[1] <= 223) {
		return clock.Never
	}
	value, _ := registry.tracks.Load(binary.BigEndian.Uint32(packet[ssrcOffset:]))
	track, isKnown := value.(*outputTrack)
	if !isKnown {
		return clock.Never
	}
	track.path.connection.Store(connection)
	track.path.traffic.addPacket(len(packet), connection != nil)
	if deadline := track.deadline.Load(); deadline != 0 {
		return clock.Instant(deadline)
	}
	return clock.Never
}
