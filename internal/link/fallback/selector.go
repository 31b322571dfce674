// Package fallback decides when a client leaves UDP for the TCP fallback although UDP answers, and when it returns.
//
// Some networks police UDP to a rate that carries handshakes and no audio. The owner calls NoteStarvation while its audio
// does not fit the transport in use. That moves a Selector to TCP. There it tests UDP with a train of padded probes
// above the rate of audio, and returns once a train passes or TCP has proved no better. CheckDatagramSize finds a network
// that carries only small datagrams.
//
// The owner calls Update at least every 25 ms, and passes every probe reply to NoteProbeReply.
package fallback

import (
	"math/rand/v2"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// ProbeBytes is the length of a probe. Servers pay for longer replies last, as they do for tests of the MTU.
const ProbeBytes = 464

const (
	// Starvation is continuous while it is noted every starvationGap. It ends UDP after udpTimeout, and TCP, which
	// has to connect first, after streamTimeout.
	starvationGap = 1200 * time.Millisecond
	udpTimeout    = 1500 * time.Millisecond
	streamTimeout = 3500 * time.Millisecond
	// A transport that has failed is not tried for minHold, and twice as long after each failure within maxHold of the last try.
	minHold, maxHold = 2 * time.Second, 2 * time.Minute
	// streamHoldFactor lengthens the hold of TCP, since a try of it interrupts the media.
	streamHoldFactor = 8
	// The time between trains grows by half up to maxTestInterval.
	maxTestInterval = 10 * time.Second
	// A train has probeCount probes, one in probeInterval: 330 kbit/s for 1.5 s, which outlasts a policer's burst.
	probeCount    = 125
	probeInterval = 12 * time.Millisecond
	// A train fails once over maxLostCount probes have had no reply for replyTimeout.
	maxLostCount = 15
	replyTimeout = 300 * time.Millisecond
)

// Selector holds the verdict on UDP. The zero value selects UDP.
type Selector struct {
	isStream bool
	// isUDPSilent is true if the owner has chosen TCP because UDP did not answer.
	isUDPSilent                     bool
	starvationStart, lastStarvation clock.Instant
	// changeTime is the last change of isStream. The other transport is not tried before holdEnd.
	changeTime, holdEnd   clock.Instant
	udpHold, streamHold   time.Duration
	testInterval          time.Duration
	sentCount, replyCount int
	size                  sizeCheck
}

// IsStream reports whether the owner is on TCP.
func (selector *Selector) IsStream() bool { return selector.isStream }

// ExcludesUDP reports whether the owner must use TCP even if UDP answers.
func (selector *Selector) ExcludesUDP() bool { return selector.isStream && !selector.isUDPSilent }

// NoteStarvation records that audio does not fit the transport in use.
func (selector *Selector) NoteStarvation(now clock.Instant) {
	if selector.lastStarvation == 0 || now.Sub(selector.lastStarvation) > starvationGap {
		selector.starvationStart = now
	}
	selector.lastStarvation = now
}

// NoteSilentUDP records that the owner is on TCP because UDP did not answer, so that UDP is tested from now on.
func (selector *Selector) NoteSilentUDP(now clock.Instant) {
	if !selector.isStream {
		selector.selectStream(now)
		selector.isUDPSilent = true
	}
}

// NoteProbeReply counts the reply to a probe.
func (selector *Selector) NoteProbeReply() {
	selector.replyCount = min(selector.replyCount+1, selector.sentCount)
	selector.size.replyCount++
}

// Update calls sendProbe for each probe of ProbeBytes that is due. It reports whether the owner has to connect again.
func (selector *Selector) Update(now clock.Instant, random *rand.Rand, sendProbe func()) (hasChanged bool) {
	starvation := selector.lastStarvation.Sub(selector.starvationStart)
	if now.Sub(selector.lastStarvation) > starvationGap {
		starvation = 0
	}
	switch {
	case !selector.isStream && (starvation >= udpTimeout || selector.size.failedRoundCount >= minFailedRoundCount) && now >= selector.holdEnd:
		selector.selectStream(now)
	case selector.ExcludesUDP() && starvation >= streamTimeout:
		selector.streamHold = min(max(2*selector.streamHold, streamHoldFactor*minHold), maxHold)
		selector.changeTransport(now, false, selector.streamHold)
	case selector.isStream && selector.runTest(now, random, sendProbe):
		selector.streamHold = 0
		selector.changeTransport(now, false, 0)
	default:
		return false
	}
	return true
}

func (selector *Selector) selectStream(now clock.Instant) {
	if selector.changeTime == 0 || now.Sub(selector.changeTime) > maxHold {
		selector.udpHold = 0
	}
	selector.udpHold = min(max(2*selector.udpHold, minHold), maxHold)
	selector.changeTransport(now, true, selector.udpHold)
}

func (selector *Selector) changeTransport(now clock.Instant, isStream bool, hold time.Duration) {
	*selector = Selector{
		isStream: isStream, changeTime: now, holdEnd: now.Add(hold), udpHold: selector.udpHold, streamHold: selector.streamHold,
		testInterval: minHold,
	}
}

// runTest continues the train that starts at holdEnd, and reports whether it has passed.
func (selector *Selector) runTest(now clock.Instant, random *rand.Rand, sendProbe func()) (hasPassed bool) {
	elapsed := now.Sub(selector.holdEnd)
	if elapsed < 0 {
		return false
	}
	dueCount := min(int((elapsed-replyTimeout)/probeInterval), probeCount)
	if dueCount-selector.replyCount > maxLostCount {
		// Jitter separates the trains of one network's clients, for which a server has a common limit.
		interval := selector.testInterval - time.Duration(random.Int64N(int64(selector.testInterval/2)))
		selector.holdEnd, selector.sentCount, selector.replyCount = now.Add(interval), 0, 0
		selector.testInterval = min(selector.testInterval*3/2, maxTestInterval)
		return false
	}
	for selector.sentCount < min(int(elapsed/probeInterval)+1, probeCount) {
		selector.sentCount++
		sendProbe()
	}
	return dueCount == probeCount
}
