package webrtcmodel

import (
	"bytes"
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/datachannel"
)

// The congestion control is that of RFC 9260, section 7.2, with Chromium's constants.
const (
	mtuBytes                    = 1191
	initialWindow, minThreshold = 10 * mtuBytes, 4 * mtuBytes
	chunkHeaderBytes            = 16
	acknowledgmentDelay         = 200 * time.Millisecond
	retransmissionTimeout       = 400 * time.Millisecond
	acknowledgmentBytes         = 78
	// Below immediateWindow, a chunk asks for an acknowledgment without delay (RFC 7053).
	immediateWindow = 10 * mtuBytes
	// Below fragmentationWindow, a message is split to fill the window.
	fragmentationWindow = 6 * mtuBytes
	// A chunk leaves the window with the first acknowledgment that misses it, and counts as lost with lossMissCount of them.
	lossMissCount = 3
	// Each timeout in a row doubles the next, up to maxRetransmissionTimeout.
	maxRetransmissionTimeout = 3 * time.Second
	maxForwardInterval       = 200 * time.Millisecond
	// One message, acknowledgment or timeout releases at most four packets, into which small messages are bundled.
	maxBurstBytes = 4 * mtuBytes
	// bufferedAmount falls only when the queue is empty, or when over bufferedAmountStep have left it.
	bufferedAmountStep = 100 << 10
)

type queuedMessage struct {
	time clock.Instant
	data []byte
}

type sentChunk struct {
	tsn                  uint32
	byteCount, missCount int
	sendTime             clock.Instant
}

type sctpState struct {
	queue    []queuedMessage
	inFlight []sentChunk
	// All amounts are in bytes.
	inFlightBytes, window, threshold, partialAcknowledged int
	// uncountedBytes have left the queue, and are still part of bufferedAmount.
	uncountedBytes int
	// timeoutCount is the number of retransmission timeouts since the last acknowledgment.
	timeoutCount int
	// abandonedTSN is the last one that a timeout has given up.
	abandonedTSN    uint32
	nextForwardTime clock.Instant
	// roundTrip is the last sample.
	roundTrip time.Duration
	// fragmentedBytes of the oldest queued message have been sent.
	fragmentedBytes int
	// lastTSN is the last one sent. A loss up to recoveryTSN belongs to the last reduction of the window.
	lastTSN, recoveryTSN uint32

	// highestTSN and receivedMask are the fields of the next acknowledgment.
	highestTSN, receivedMask uint32
}

func newSCTPState() sctpState {
	return sctpState{window: initialWindow, threshold: math.MaxInt, roundTrip: maxForwardInterval, receivedMask: math.MaxUint32}
}

func (own *association) enqueueMessage(message []byte) {
	state := &own.sctp
	hasQueue := len(state.queue) > 0
	if hasQueue || !own.transmitMessage(message) {
		state.queue = append(state.queue, queuedMessage{time: own.stack.now, data: bytes.Clone(message)})
	}
	if hasQueue {
		own.drainQueue()
	}
	own.sendForward()
}

// transmitMessage sends as much of the oldest message as the window allows, and reports whether that completes it. The last
// packet carries the whole message. A long one has the headers of two packets.
func (own *association) transmitMessage(message []byte) (isComplete bool) {
	state := &own.sctp
	byteCount, freeBytes := len(message)-state.fragmentedBytes, state.window-state.inFlightBytes-chunkHeaderBytes
	switch {
	case byteCount <= freeBytes || state.inFlightBytes == 0:
		state.fragmentedBytes = 0
		own.transmitChunk(message, byteCount)
		return true
	case freeBytes > 0 && state.window < fragmentationWindow:
		state.fragmentedBytes += freeBytes
		own.transmitChunk(nil, freeBytes)
	}
	return false
}

func (own *association) transmitChunk(message []byte, byteCount int) {
	state, wireBytes := &own.sctp, byteCount+datachannel.WireOverheadBytes
	if byteCount > datachannel.MaxUnfragmentedBytes {
		wireBytes += datachannel.WireOverheadBytes
	}
	if len(state.inFlight) == 0 {
		own.restartRetransmissionTimer()
	}
	state.lastTSN++
	state.inFlight = append(state.inFlight, sentChunk{tsn: state.lastTSN, byteCount: byteCount + chunkHeaderBytes, sendTime: own.stack.now})
	state.inFlightBytes += byteCount + chunkHeaderBytes
	sent := packet{kind: dataKind, value: state.lastTSN, message: message}
	if state.window < immediateWindow {
		sent.extra = 1
	}
	own.sendPacket(sent, wireBytes)
}

func (own *association) drainQueue() {
	state := &own.sctp
	for burstBytes := 0; len(state.queue) > 0; state.queue = state.queue[1:] {
		message := state.queue[0].data
		if burstBytes += len(message) + chunkHeaderBytes; burstBytes > maxBurstBytes || !own.transmitMessage(message) {
			break
		}
		state.uncountedBytes += len(message)
	}
	if len(state.queue) == 0 || state.uncountedBytes > bufferedAmountStep {
		state.uncountedBytes = 0
	}
}

func (own *association) handleData(received *packet) {
	state := &own.sctp
	if received.value > state.highestTSN {
		state.highestTSN, state.receivedMask = received.value, state.receivedMask<<(received.value-state.highestTSN)
	}
	bit := uint32(1) << (state.highestTSN - received.value)
	if state.receivedMask&bit != 0 {
		return
	}
	state.receivedMask |= bit
	const recentMask = 1<<(lossMissCount+2) - 1
	if received.extra != 0 || own.timers[acknowledgmentTimer] != clock.Never || state.receivedMask&recentMask != recentMask {
		own.sendAcknowledgment()
	} else {
		own.setTimer(acknowledgmentTimer, acknowledgmentDelay)
	}
	if len(received.message) > 0 {
		own.stack.Machine.HandleAssociationMessage(own.stack.now, own.id, received.message)
	}
}

func (own *association) sendAcknowledgment() {
	own.timers[acknowledgmentTimer] = clock.Never
	own.sendPacket(packet{kind: acknowledgmentKind, value: own.sctp.highestTSN, extra: own.sctp.receivedMask}, acknowledgmentBytes)
}

func (own *association) handleAcknowledgment(received *packet) {
	state, acknowledgedBytes, hasNewLoss := &own.sctp, 0, false
	wasWindowUsed := state.inFlightBytes+mtuBytes >= state.window
	remaining := state.inFlight[:0]
	for _, chunk := range state.inFlight {
		if chunk.tsn > received.value {
			remaining = append(remaining, chunk)
			continue
		}
		state.inFlightBytes -= chunk.byteCount
		switch distance := received.value - chunk.tsn; {
		case distance >= 32 || received.extra>>distance&1 != 0:
			if acknowledgedBytes += chunk.byteCount; chunk.missCount == 0 {
				state.roundTrip = own.stack.now.Sub(chunk.sendTime)
			}
		case chunk.missCount+1 >= lossMissCount:
			hasNewLoss = hasNewLoss || chunk.tsn > state.recoveryTSN
		default:
			remaining = append(remaining, sentChunk{tsn: chunk.tsn, missCount: chunk.missCount + 1})
		}
	}
	endsBackoff := state.timeoutCount > 0
	state.inFlight, state.timeoutCount = remaining, 0
	switch {
	case hasNewLoss:
		state.threshold = max(state.window/2, minThreshold)
		state.window, state.partialAcknowledged, state.recoveryTSN = state.threshold, 0, state.lastTSN
	case received.value <= state.recoveryTSN:
	case state.window <= state.threshold:
		if wasWindowUsed {
			state.window += min(acknowledgedBytes, mtuBytes)
		}
	case wasWindowUsed && state.partialAcknowledged+acknowledgedBytes >= state.window:
		state.window, state.partialAcknowledged = state.window+mtuBytes, state.partialAcknowledged+acknowledgedBytes-state.window
	default:
		state.partialAcknowledged += acknowledgedBytes
	}
	if len(state.inFlight) == 0 {
		own.timers[retransmissionTimer] = clock.Never
	} else if acknowledgedBytes > 0 || endsBackoff {
		own.restartRetransmissionTimer()
	}
	own.drainQueue()
}

func (own *association) handleRetransmissionTimeout() {
	state := &own.sctp
	state.threshold, state.window, state.partialAcknowledged = max(state.window/2, minThreshold), mtuBytes, 0
	state.inFlight, state.inFlightBytes = state.inFlight[:0], 0
	state.timeoutCount, state.abandonedTSN = state.timeoutCount+1, state.lastTSN
	own.restartRetransmissionTimer()
	own.drainQueue()
	own.sendForward()
}

func (own *association) restartRetransmissionTimer() {
	own.setTimer(retransmissionTimer, min(retransmissionTimeout<<min(own.sctp.timeoutCount, 3), maxRetransmissionTimeout))
}

// sendForward abandons the chunks of the last timeout, at most once per round trip. Its answer ends the backoff, so that grows only
// while the path is down.
func (own *association) sendForward() {
	if state := &own.sctp; state.timeoutCount > 0 && own.stack.now >= state.nextForwardTime {
		state.nextForwardTime = own.stack.now.Add(min(state.roundTrip, maxForwardInterval))
		own.sendPacket(packet{kind: forwardKind, value: state.abandonedTSN}, acknowledgmentBytes)
	}
}

func (own *association) handleForward(received *packet) {
	if state := &own.sctp; received.value > state.highestTSN {
		state.highestTSN, state.receivedMask = received.value, math.MaxUint32
	}
	own.sendAcknowledgment()
}
