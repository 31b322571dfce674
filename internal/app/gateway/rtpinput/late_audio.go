package rtpinput

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// Late audio of a real-time publisher is either a backlog, which keeps its capture times, or follows a pause in
// which the media clock stood still. Only the next arrivals tell which, so it is held until then.
const (
	// Arrivals are steady if they have followed their timestamps within steadyTolerance for steadyDuration.
	steadyDuration  = 180 * time.Millisecond
	steadyTolerance = 35 * time.Millisecond
	// Unsteady arrivals are no backlog if they have paused stepPauseCount times without catching up.
	stepPauseCount = 4
	// maxHoldDuration bounds how long late audio is kept from the recording.
	maxHoldDuration = time.Second
)

// maxPacketizationDelay is the packet duration of browsers. A muxer, such as ffmpeg's, sends a longer packet together with
// the picture of its first sample.
const maxPacketizationDelay = 20 * time.Millisecond

// arrivalMonitor compares the pace of a track's arrivals with that of its timestamps.
type arrivalMonitor struct {
	// drift is the sum of the arrival pauses since steadySince.
	drift       time.Duration
	steadySince clock.Instant
	// lateSince is the arrival of the first of consecutive late packets, or 0. pauseCount counts from then on.
	lateSince  clock.Instant
	pauseCount int
}

// addArrival notes a packet that arrived pause later than the previous one implied.
func (monitor *arrivalMonitor) addArrival(arrivalTime clock.Instant, pause, lateness time.Duration) {
	monitor.drift += pause
	if monitor.drift > steadyTolerance {
		monitor.pauseCount++
	}
	if monitor.steadySince == 0 || monitor.drift.Abs() > steadyTolerance {
		monitor.drift, monitor.steadySince = 0, arrivalTime
	}
	if lateness < stepThreshold {
		monitor.lateSince = 0
	} else if monitor.lateSince == 0 {
		monitor.lateSince, monitor.pauseCount = arrivalTime, 0
	}
}

func (monitor *arrivalMonitor) isSteady(arrivalTime clock.Instant) bool {
	return arrivalTime.Sub(monitor.steadySince) >= steadyDuration
}

// hasClockStopped reports whether the late packets have proved to be no backlog.
func (monitor *arrivalMonitor) hasClockStopped(arrivalTime clock.Instant) bool {
	return monitor.isSteady(arrivalTime) || (monitor.pauseCount >= stepPauseCount && arrivalTime.Sub(monitor.lateSince) >= stepTimeout)
}

// audioPacket is a frame that has no capture time yet.
type audioPacket struct {
	frame       media.Frame
	timestamp   uint32
	duration    time.Duration
	arrivalTime clock.Instant
	socketDelay time.Duration
	followsLoss bool
	dating      *Dating
}

func (packet audioPacket) getArrival() frameArrival {
	return frameArrival{packet.timestamp, packet.getLatestCaptureTime(), packet.socketDelay, packet.followsLoss}
}

func (packet audioPacket) getLatestCaptureTime() clock.Instant {
	if packet.dating != nil {
		return packet.dating.getLatestCaptureTime()
	}
	return packet.getFirstSampleArrival()
}

// getFirstSampleArrival uses that the first sample precedes the packet by the packet's duration, up to maxPacketizationDelay.
func (packet audioPacket) getFirstSampleArrival() clock.Instant {
	return packet.arrivalTime.Add(-min(packet.duration, maxPacketizationDelay))
}

// getArrivalPause returns by how much the time since the previous packet exceeds their distance in media time.
func (track *audioTrack) getArrivalPause(packet *audioPacket) time.Duration {
	elapsedTicks := int64(int32(packet.timestamp - track.previous.timestamp))
	if track.previous.arrivalTime == 0 || elapsedTicks < 0 {
		return 0
	}
	return packet.getFirstSampleArrival().Sub(track.previous.getFirstSampleArrival()) - track.clock.convertTicks(elapsedTicks)
}

// hasProcessStalled reports whether a stall of this process has ended within window before now.
func (receiver *Receiver) hasProcessStalled(now clock.Instant, window time.Duration) bool {
	return now.Sub(receiver.lastTimeoutTime) >= minBurstDuration || now.Sub(receiver.processResumeTime) < window
}

// getProcessStall returns the duration of a stall of this process that has just ended within the session, or 0.
func (receiver *Receiver) getProcessStall(now clock.Instant) time.Duration {
	if lastCallTime := max(receiver.lastTimeoutTime, receiver.sessionStartTime); lastCallTime != 0 && now.Sub(lastCallTime) >= minBurstDuration {
		return now.Sub(lastCallTime)
	}
	if now.Sub(receiver.processResumeTime) < minBurstDuration {
		return receiver.processStallDuration
	}
	return 0
}

func (track *audioTrack) getLateness(packet *audioPacket) time.Duration {
	return track.clock.getLateness(packet.timestamp, packet.getLatestCaptureTime())
}

// addAudioPacket passes packet to the pacer as soon as its capture time is known.
func (receiver *Receiver) addAudioPacket(now clock.Instant, packet audioPacket) error {
	track := receiver.audio
	pause, lateness := track.getArrivalPause(&packet), track.getLateness(&packet)
	track.previous, track.held = packet, append(track.held, packet)
	receiver.noteArrivalPause(now, packet.arrivalTime, pause)
	track.arrivals.addArrival(packet.arrivalTime, pause, lateness)
	if track.arrivals.isSteady(packet.arrivalTime) {
		receiver.pacer.noteSteadyAudio()
		track.clock.hasExplicitSteps = true
	}
	if receiver.pacer.isRealTime && lateness >= stepThreshold && track.arrivals.hasClockStopped(packet.arrivalTime) {
		return receiver.releaseAudio(now, nil, true)
	}
	return receiver.releaseDecidedAudio(now)
}

// releaseDecidedAudio releases the held packets that have proved to be a backlog, or whose hold has expired.
func (receiver *Receiver) releaseDecidedAudio(now clock.Instant) error {
	track := receiver.audio
	if track == nil || len(track.held) == 0 {
		return nil
	}
	holdDuration, idleDuration := now.Sub(track.held[0].arrivalTime), now.Sub(track.previous.arrivalTime)
	switch {
	case track.getLateness(&track.held[0]) < stepThreshold:
		return receiver.releaseAudio(now, nil, false)
	case hasCaughtUp(track.getLateness(&track.previous), idleDuration):
		track.catchUpTime = now
		return receiver.releaseAudio(now, nil, false)
	case receiver.pacer.awaitsNextBurst(track.getLateness(&track.held[0]), holdDuration):
	case !receiver.pacer.isRealTime && (idleDuration >= maxBacklogGap || holdDuration >= maxBriefHold):
		return receiver.releaseAudio(now, receiver.awaitsRestOfBurst, false)
	case holdDuration >= maxHoldDuration && !track.isShortRunHeld(now):
		track.stepAfterShortResumption()
		return receiver.releaseAudio(now, isWithinHoldDuration, false)
	}
	return nil
}

// awaitsRestOfBurst reports whether packet stays held. A busy encoder sends a burst in parts, and only the last proves the
// capture times of the others. So each packet waits for that until its live time.
func (receiver *Receiver) awaitsRestOfBurst(now clock.Instant, packet *audioPacket) bool {
	age := now.Sub(packet.getLatestCaptureTime()) + receiver.audio.getLateness(packet)
	if age < receiver.pacer.delay && now.Sub(packet.arrivalTime) < receiver.pacer.getBurstDuration(now) {
		return true // The pacer would hold it too, and the next burst can complete a late one.
	}
	return age < receiver.pacer.getTotalDelay() && isWithinHoldDuration(now, packet) && now.Sub(receiver.audio.previous.arrivalTime) < minBurstDuration
}

func isWithinHoldDuration(now clock.Instant, packet *audioPacket) bool {
	return now.Sub(packet.arrivalTime) < maxHoldDuration
}

// releaseAudio passes the held packets to the pacer, up to the first for which staysHeld is true. staysHeld can be nil.
func (receiver *Receiver) releaseAudio(now clock.Instant, staysHeld func(now clock.Instant, packet *audioPacket) bool, hasClockStopped bool) (err error) {
	track, count := receiver.audio, 0
	if track == nil {
		return nil
	}
	var totalStep time.Duration
	latestTimes := getLatestTimes(&track.clock, track.held)
	for ; err == nil && count < len(track.held) && (staysHeld == nil || !staysHeld(now, &track.held[count])); count++ {
		packet, frame, previousOffset := &track.held[count], track.held[count].frame, track.clock.offset
		if step := track.clock.getLateness(packet.timestamp, latestTimes[count]); hasClockStopped && step >= stepThreshold {
			track.clock.setOffset(track.clock.offset + step)
			totalStep += step
		}
		frame.CaptureTime = track.clock.getCaptureTime(packet.timestamp, packet.getLatestCaptureTime())
		if step := track.clock.offset - previousOffset; step >= stepThreshold {
			track.stepGap = max(step-receiver.pacer.delay, 0)
			receiver.pacer.delay = max(receiver.pacer.delay-step, 0) // The step has used up that much of a lead.
		}
		// The source times decide what is on air, so they allow for the whole packet.
		margin := max(packet.duration-maxPacketizationDelay, 0)
		var uncertainStep time.Duration
		if track.getLateness(&track.previous) >= stepThreshold {
			uncertainStep = totalStep // A packet between two pauses can also precede the first.
		}
		frame.SourceTime, frame.LatestSourceTime = frame.CaptureTime.Add(-margin), latestTimes[count].Add(-margin)
		receiver.applyEarliestTime(now, &frame, &track.clock, packet.dating, uncertainStep)
		if track.lateSourceTime = 0; now.Sub(frame.SourceTime) >= maxLiveLateness {
			track.lateSourceTime = frame.SourceTime
		}
		receiver.updateTrackSkew()
		err = receiver.pacer.addAudio(now, frame, packet.duration, max(packet.socketDelay, receiver.getProcessStall(now)))
	}
	track.held = slices.Delete(track.held, 0, count)
	return err
}
