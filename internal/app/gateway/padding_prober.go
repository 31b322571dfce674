package gateway

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpoutput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/pathrate"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

const (
	// RTP has at most 255 bytes of padding, so paddingGroupLength packets make pathrate.PaddingPacketBytes. The last is numbered.
	paddingGroupLength = 4
	paddingBytes       = 210
	// maxFeedbackDelay covers a round trip, and libwebrtc's longest interval of transport-wide feedback.
	maxFeedbackDelay = 400 * time.Millisecond
	// A viewer that has reported no padding in maxUnreportedCount tests gets no more.
	maxUnreportedCount = 20
)

// paddingRequest asks the goroutine that sends video for groupCount groups of padding.
type paddingRequest struct {
	trainID    uint8
	groupCount int
}

// sendPadding is called between frames. Padding that a blocked connection has no room for counts as lost.
func (track *outputTrack) sendPadding(request paddingRequest, writer *rtpoutput.VideoWriter) {
	if track.path.isBlocked() {
		return
	}
	for index := range request.groupCount * paddingGroupLength {
		packet := writer.BuildPadding(paddingBytes)
		if packet == nil {
			return
		}
		// A retransmission only has to close the gap in the sequence.
		short := packet.Clone()
		short.Header.PaddingSize = 1
		track.mutex.Lock()
		track.history[packet.SequenceNumber%historyLength] = sentPacket{Packet: short}
		track.repairBytes = min(track.repairBytes+packetOverheadBytes, maxRepairBytes)
		track.mutex.Unlock()
		if index%paddingGroupLength == paddingGroupLength-1 {
			track.path.probe.numberPadding(track.path.readClock(), &packet.Header, track.transportSequenceID, request.trainID)
		}
		_ = track.local.WriteRTP(packet) // A failed connection closes the session.
	}
}

// paddingProber raises the level of a limited viewer when padding at a higher level's rate has passed, and prevents trials
// of that level while it does not. A viewer that reports no arrivals is left to those trials.
type paddingProber struct {
	subscription Subscription
	detector     *congestionDetector
	limiter      *levelLimiter
	requests     chan<- paddingRequest
	readClock    func() clock.Instant

	isRunning atomic.Bool
	// capacity and testCount belong to runTests.
	capacity, testCount int

	mutex sync.Mutex
	ramp  pathrate.Ramp
	queue pathrate.Queue
	// baseTransit is the least transit time since the start of runTests.
	baseTransit time.Duration
	hasArrival  bool
}

// addArrival takes the feedback on one packet. arrivalTime is on the viewer's clock.
func (prober *paddingProber) addArrival(packet probePacket, arrivalTime time.Duration) {
	prober.mutex.Lock()
	defer prober.mutex.Unlock()
	transit := arrivalTime - time.Duration(packet.sendTime)
	prober.baseTransit = min(prober.baseTransit, transit)
	if delay := transit - prober.baseTransit; packet.isPadding {
		prober.hasArrival = true
		prober.queue.AddPacket(clock.Instant(arrivalTime), delay, pathrate.PaddingPacketBytes, 0)
		prober.ramp.AddArrival(packet.trainID, delay, delay)
	}
}

// handleTick starts the tests of a limited viewer, unless they are running.
func (prober *paddingProber) handleTick() {
	if prober.limiter.getLevel() < stripe.FullLevel && !prober.isRunning.Swap(true) {
		go prober.runTests()
	}
}

// runTests tests the full level, and then the next one if the padding has arrived fast enough for it.
func (prober *paddingProber) runTests() {
	defer prober.isRunning.Store(false)
	prober.mutex.Lock()
	prober.baseTransit = math.MaxInt64
	prober.mutex.Unlock()
	time.Sleep(pathrate.RampInterval)
	level := prober.limiter.getLevel()
	if level == stripe.FullLevel || prober.testLevel(level, stripe.FullLevel) {
		return
	}
	if next := getNextLevel(level); next < stripe.FullLevel && prober.capacity >= pathrate.AddHeadroom(prober.subscription.GetLevelRate(next)) {
		time.Sleep(pathrate.RampInterval / 4)
		prober.testLevel(level, next)
	}
}

func (prober *paddingProber) testLevel(current, level stripe.Level) (isRaised bool) {
	mediaRate, targetRate := prober.subscription.GetLevelRate(current), pathrate.AddHeadroom(prober.subscription.GetLevelRate(level))
	prober.mutex.Lock()
	if prober.testCount++; !prober.hasArrival && prober.testCount > maxUnreportedCount || targetRate <= mediaRate {
		prober.mutex.Unlock()
		return false
	}
	prober.ramp.Start(prober.readClock(), pathrate.RampConfig{
		TargetRate: targetRate, MediaRate: mediaRate, Capacity: min(max(prober.capacity, mediaRate), targetRate/2), RoundTrip: maxFeedbackDelay,
		LossPercent: prober.limiter.getBaseLossPercent(level),
	})
	prober.mutex.Unlock()
	switch prober.runRamp(mediaRate) {
	case pathrate.NoVerdict, pathrate.Refused:
	case pathrate.Fits:
		prober.limiter.acceptLevel(level)
		prober.detector.ignoreLossReports()
		if level == stripe.FullLevel {
			prober.detector.endCongestion()
		}
		return true
	case pathrate.TooNarrow:
		prober.detector.delayTrial()
		if next := getNextLevel(current); level == next || prober.capacity > 0 && prober.capacity < prober.subscription.GetLevelRate(next) {
			prober.limiter.delayTrial()
		}
	}
	return false
}

func (prober *paddingProber) runRamp(mediaRate int) pathrate.Verdict {
	for ; ; time.Sleep(pathrate.SendInterval) {
		prober.mutex.Lock()
		verdict := prober.ramp.TakeVerdict(prober.readClock())
		trainID, packetCount := prober.ramp.TakeDuePackets(prober.readClock())
		if spareRate := prober.queue.TakeRate(); spareRate > 0 {
			prober.capacity = max(spareRate, mediaRate)
		}
		if verdict != pathrate.NoVerdict && !prober.hasArrival {
			verdict = pathrate.Refused
		}
		prober.mutex.Unlock()
		switch {
		case verdict != pathrate.NoVerdict:
			return verdict
		case packetCount == 0:
		case prober.subscription.SpendBudget(media.MainChannel, paddingGroupLength*packetCount, paddingGroupLength*packetCount*(paddingBytes+packetOverheadBytes)):
			select { // The payment covers a retransmission of each packet.
			case prober.requests <- paddingRequest{trainID, packetCount}:
			default:
			}
		default:
			prober.mutex.Lock()
			prober.ramp.AddRefusal(trainID, packetCount)
			prober.mutex.Unlock()
		}
	}
}
