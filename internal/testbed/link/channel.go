package link

import (
	"math/rand/v2"
	"time"
)

// outcome is what happens to a packet at one stage.
type outcome uint8

const (
	passed outcome = iota
	lost
	overflowed
	unreachable
)

// channel is one direction of a link: a drop-tail queue, a transmitter, loss and jitter.
type channel struct {
	nanosecondsPerByte float64
	queue, jitter      time.Duration
	// busyUntil is when the transmitter finishes the packets that are in the queue.
	busyUntil                time.Duration
	lastOffer, lastDeparture time.Duration
	// lossChance is the probability of losing a packet, indexed by wasLost: a two-state Markov chain.
	lossChance [2]float32
	// interference is nil without stalls and cross traffic.
	interference *interference
	wasLost      uint8
}

// interference holds the stalls and the cross traffic of a channel.
type interference struct {
	// stalls is equal in both directions of a link, so that they stall together. It is nil without stalls.
	stalls *stallSchedule
	// heldUntil is busyUntil including stalls. A stall holds packets and does not fill the queue.
	heldUntil time.Duration

	crossInterval, nextCrossArrival time.Duration
}

func getNanosecondsPerByte(rate Rate) float64 {
	if rate <= 0 {
		return 0
	}
	return 8 * float64(time.Second) / float64(rate)
}

func (channel *channel) setRate(rate Rate, queue time.Duration) {
	channel.nanosecondsPerByte, channel.queue = getNanosecondsPerByte(rate), queue
}

// changeRate sets the rate and transmits the bytes that are already in the queue at the new one.
func (channel *channel) changeRate(now time.Duration, rate Rate, queue time.Duration) {
	if previous := channel.nanosecondsPerByte; previous > 0 && channel.busyUntil > now {
		backlog := time.Duration(float64(channel.busyUntil-now) / previous * getNanosecondsPerByte(rate))
		channel.busyUntil = now + min(backlog, queue)
	}
	channel.setRate(rate, queue)
}

// setLoss selects transition probabilities that give the share loss in runs of mean length burst.
func (channel *channel) setLoss(loss, burst float64) {
	if loss <= 0 || loss >= 1 {
		channel.lossChance = [2]float32{float32(loss), float32(loss)}
		return
	}
	// A share above one half is impossible with short runs, so the share takes precedence.
	burst = max(burst, 1, loss/(1-loss))
	channel.lossChance = [2]float32{float32(loss / (burst * (1 - loss))), float32(1 - 1/burst)}
}

func (channel *channel) setInterference(now time.Duration, stall Stall, crossTraffic Rate, seed uint64) {
	stalls := newStallSchedule(now, stall, seed)
	if stalls == nil && crossTraffic <= 0 {
		channel.interference = nil
		return
	}
	state := &interference{stalls: stalls, nextCrossArrival: now}
	if crossTraffic > 0 {
		state.crossInterval = max(1, time.Duration(DefaultMTU*getNanosecondsPerByte(crossTraffic)))
	}
	channel.interference = state
}

// transmit offers a packet to the channel. A packet that a late driver offers out of order counts as offered with its
// predecessor, since the lateness is no queue.
func (channel *channel) transmit(now time.Duration, wireBytes int, random *rand.Rand) (departure, queueDelay time.Duration, result outcome) {
	channel.lastOffer = max(now, channel.lastOffer)
	return channel.enqueuePacket(channel.lastOffer, wireBytes, random)
}

// enqueuePacket is transmit without the correction of now. The backbone uses it, since its offers are out of order without a late driver too.
func (channel *channel) enqueuePacket(now time.Duration, wireBytes int, random *rand.Rand) (departure, queueDelay time.Duration, result outcome) {
	if channel.interference != nil {
		channel.admitCrossTraffic(now)
	}
	queueDelay = max(channel.busyUntil-now, 0)
	if queueDelay > channel.queue {
		return now + queueDelay, queueDelay, overflowed
	}
	serialization := time.Duration(float64(wireBytes) * channel.nanosecondsPerByte)
	departure = now + queueDelay + serialization
	channel.busyUntil = departure
	if channel.interference != nil && channel.interference.stalls != nil {
		departure = channel.interference.applyStalls(departure, serialization)
	}
	if chance := channel.lossChance[channel.wasLost&1]; chance > 0 && random.Float32() < chance {
		channel.wasLost = 1
		return departure, queueDelay, lost
	}
	channel.wasLost = 0
	if channel.jitter > 0 {
		departure += time.Duration(random.ExpFloat64() * float64(channel.jitter))
	}
	channel.lastDeparture = max(channel.lastDeparture, departure)
	return channel.lastDeparture, queueDelay, passed
}

// admitCrossTraffic passes the other program's packets up to now through the queue.
func (channel *channel) admitCrossTraffic(now time.Duration) {
	state := channel.interference
	if state.crossInterval == 0 {
		return
	}
	serialization := time.Duration(DefaultMTU * channel.nanosecondsPerByte)
	for ; state.nextCrossArrival <= now; state.nextCrossArrival += state.crossInterval {
		if channel.busyUntil-state.nextCrossArrival <= channel.queue {
			channel.busyUntil = max(channel.busyUntil, state.nextCrossArrival) + serialization
		}
	}
}

// applyStalls returns the departure time of a packet that would leave at departure without stalls.
func (state *interference) applyStalls(departure, serialization time.Duration) time.Duration {
	departure = max(departure, state.heldUntil+serialization)
	for ; departure >= state.stalls.next.Start; state.stalls.drawNextStall() {
		departure = max(departure, state.stalls.next.End)
	}
	state.heldUntil = departure
	return departure
}
