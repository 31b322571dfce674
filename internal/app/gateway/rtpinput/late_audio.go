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
func (monitor *arrivalMonitor) addArrival(arrivalTime clock.Instant, pause time.Duration, isLate bool) {
	monitor.drift += pause
	if monitor.drift > steadyTolerance {
		monitor.pauseCount++
	}
	if monitor.steadySince == 0 || monitor.drift.Abs() > steadyTolerance {
		monitor.drift, monitor.steadySince = 0, arrivalTime
	}
	if !isLate {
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
}

// getLatestCaptureTime uses that the first sample precedes the packet by the packet's duration, up to maxPacketizationDelay.
func (packet *audioPacket) getLatestCaptureTime() clock.Instant {
	return packet.arrivalTime.Add(-min(packet.duration, maxPacketizationDelay))
}

// getArrivalPause returns by how much the time since the previous packet exceeds their distance in media time.
func (track *audioTrack) getArrivalPause(packet *audioPacket) time.Duration {
	elapsedTicks := int64(int32(packet.timestamp - track.previous.timestamp))
	if track.previous.arrivalTime == 0 || elapsedTicks < 0 {
		return 0
	}
	return packet.getLatestCaptureTime().Sub(track.previous.getLatestCaptureTime()) - track.clock.convertTicks(elapsedTicks)
}

// hasProcessStalled reports whether a stall of this process has ended within window before now.
func (receiver *Receiver) hasProcessStalled(now clock.Instant, window time.Duration) bool {
	return now.Sub(receiver.lastTimeoutTime) >= minBurstDuration || now.Sub(receiver.processResumeTime) < window
}

// addAudioPacket passes packet to the pacer as soon as its capture time is known.
func (receiver *Receiver) addAudioPacket(now clock.Instant, packet audioPacket) error {
	track := receiver.audio
	pause, lateness := track.getArrivalPause(&packet), track.clock.getLateness(packet.timestamp, packet.getLatestCaptureTime())
	track.previous, track.held = packet, append(track.held, packet)
	if receiver.pacer.isRealTime || !receiver.hasProcessStalled(now, minBurstDuration) { // The backlog of a stall is no burst of the encoder.
		receiver.pacer.noteArrivalPause(packet.arrivalTime, pause)
	}
	track.arrivals.addArrival(packet.arrivalTime, pause, lateness >= stepThreshold)
	if track.arrivals.isSteady(packet.arrivalTime) {
		receiver.pacer.isRealTime, track.clock.hasExplicitSteps = true, true
	}
	if receiver.pacer.isRealTime && lateness >= stepThreshold {
		if !track.arrivals.hasClockStopped(packet.arrivalTime) {
			return nil
		}
		for _, held := range track.held {
			lateness = min(lateness, track.clock.getLateness(held.timestamp, held.getLatestCaptureTime()))
		}
		track.clock.setOffset(track.clock.offset + lateness)
	}
	return receiver.releaseAudio(now, now)
}

// releaseAudio passes the held packets that arrived up to lastArrivalTime to the pacer.
func (receiver *Receiver) releaseAudio(now, lastArrivalTime clock.Instant) (err error) {
	track, count := receiver.audio, 0
	if track == nil {
		return nil
	}
	for ; err == nil && count < len(track.held) && track.held[count].arrivalTime <= lastArrivalTime; count++ {
		packet := &track.held[count]
		packet.frame.CaptureTime = track.clock.getCaptureTime(packet.timestamp, packet.getLatestCaptureTime())
		// SourceTime decides what is on air, so it allows for the whole packet.
		packet.frame.SourceTime = packet.frame.CaptureTime.Add(min(maxPacketizationDelay-packet.duration, 0))
		err = receiver.pacer.addAudio(now, packet.frame, packet.duration)
	}
	track.held = slices.Delete(track.held, 0, count)
	return err
}
