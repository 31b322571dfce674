package rtpinput

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// maxLeadStep bounds what one frame adds to a clock's lead, since more is a jump of the timestamps.
	maxLeadStep = time.Second
	// firstBurstDuration is the time in which the media that ffmpeg sends at once at its start has arrived.
	firstBurstDuration = 500 * time.Millisecond
	// A first burst of video without audio starts at a lead of minBurstLead. It ends when its lead has not grown by as
	// much for backlogTimeout, and is held for at most maxFirstBurstHold.
	minBurstLead, maxFirstBurstHold = 10 * time.Millisecond, 2 * time.Second
	// minFileLead is the least lead that is kept as a delay if it cannot be backdated. ffmpeg starts a file 0.5 s ahead.
	minFileLead = 400 * time.Millisecond
	// minVideoOffset exceeds that lead, so that a partly read burst of video is not taken for a track that starts later.
	minVideoOffset = 600 * time.Millisecond
	// catchUpDivisor has video without audio play at 1.5 times its speed until the live delay of its first burst is gone.
	catchUpDivisor = 2
)

var errAheadOfClock = fmt.Errorf("the encoder is more than %v ahead of the clock: send the media in real time (ffmpeg: -re before each -i)", maxDelay)

// applyVideoLead covers the cases in which the pacer's delay, which follows the audio, does not show how far layer is ahead.
func (receiver *Receiver) applyVideoLead(now clock.Instant, layer *videoLayer, frame *media.Frame) error {
	if receiver.audio == nil && layer.clock.lead > maxDelay {
		receiver.pacer.refusePublisher(now)
		return errAheadOfClock
	}
	receiver.updateTrackSkew()
	isFirstBurst := len(receiver.layers) == 1 && (now.Sub(receiver.firstPacketTime) < firstBurstDuration || receiver.pacer.firstBurst.isHeld())
	if receiver.audio == nil && layer == receiver.layers[0] {
		receiver.pacer.applyFileLead(now, frame.CaptureTime, layer.clock.lead)
	} else if burst := &receiver.pacer.firstBurst; burst.isHeld() && layer.clock.lead >= burst.lead+minBurstLead {
		burst.lead = layer.clock.lead
		burst.extendHold(now)
	} else if isFirstBurst && burst.startTime == 0 && (receiver.pacer.delay > maxSlewDelay || receiver.pacer.awaitsReports()) {
		*burst = firstBurst{startTime: now, lead: layer.clock.lead, firstCaptureTime: frame.CaptureTime, hasAudio: true}
		burst.previousEnd = max(receiver.pacer.lastTimes[media.MainVideo], receiver.pacer.lastTimes[media.ThumbnailVideo], receiver.pacer.startTime)
		burst.extendHold(now)
	}
	// The tracks of the first burst are read in any order.
	isFileStart := receiver.pacer.isFile && now.Sub(receiver.firstPacketTime) < maxFirstBurstHold // A stall can prolong its burst.
	if skew := receiver.pacer.skew; (isFirstBurst || isFileStart) && skew.isKnown && !receiver.pacer.firstBurst.isHeld() {
		frame.CaptureTime = frame.CaptureTime.Add(-skew.duration - receiver.getLaterAudioGap(layer))
		// No hold may start after this frame: it would date the next ones from the start of the audio.
		receiver.pacer.firstBurst.startTime = cmp.Or(receiver.pacer.firstBurst.startTime, now)
	} else if isFirstBurst {
		frame.CaptureTime = frame.CaptureTime.Add(max(layer.clock.lead-receiver.pacer.firstBurst.shift, 0) - receiver.pacer.delay)
	} else {
		frame.CaptureTime = frame.CaptureTime.Add(receiver.getAudioAlignment(layer))
	}
	return nil
}

// trackSkew is by how much the video's capture clock is later than the audio's, according to the sender reports. In a first
// burst, it is how much less of the video has been read.
type trackSkew struct {
	duration time.Duration
	isKnown  bool
}

// awaitsReports reports whether the publisher is a file whose tracks are not aligned yet.
func (pacer *pacer) awaitsReports() bool { return pacer.isFile && !pacer.skew.isKnown }

// updateTrackSkew must follow each change of a capture clock. It ignores a live source without a lead, whose arrival times align its
// tracks, and reports that are further apart than a first burst lasts.
func (receiver *Receiver) updateTrackSkew() {
	if receiver.audio == nil || len(receiver.layers) != 1 {
		receiver.pacer.skew = trackSkew{}
		return
	}
	audio, video := &receiver.audio.clock, &receiver.layers[0].clock
	audioOffset, hasAudioOffset := audio.getSenderOffset()
	videoOffset, hasVideoOffset := video.getSenderOffset()
	skew, canLead := videoOffset-audioOffset, receiver.pacer.isFile || max(audio.lead, video.lead) > maxSlewDelay
	receiver.pacer.skew = trackSkew{skew, hasAudioOffset && hasVideoOffset && canLead && skew.Abs() < maxFirstBurstHold}
}

// firstBurst is the start of video without audio that arrives faster than real time. It is a file's lead or the backlog
// of a live source. Backdating it keeps its duration in both cases, and adds no lasting delay.
type firstBurst struct {
	// startTime is the arrival of the first frame, or 0. growthTime is when the lead last grew by minBurstLead, to lead.
	startTime, growthTime clock.Instant
	lead                  time.Duration
	// firstCaptureTime is that of the first frame, and previousEnd that of the last one of earlier publishers.
	firstCaptureTime, previousEnd clock.Instant
	// holdEnd is when the held frames are released, or 0.
	holdEnd clock.Instant
	// shift is the part of the lead by which the frames were backdated.
	shift time.Duration
	// catchUpEnd is when the live delay reaches 0, or 0.
	catchUpEnd clock.Instant
	// hasAudio is true if audio has begun during the hold.
	hasAudio bool
}

func (burst *firstBurst) isHeld() bool { return burst.holdEnd != 0 }

// cancelHold leaves the delays to the audio.
func (burst *firstBurst) cancelHold() { burst.holdEnd, burst.catchUpEnd = 0, 0 }

func (burst *firstBurst) extendHold(now clock.Instant) {
	burst.holdEnd = min(now.Add(maxBriefHold), burst.startTime.Add(maxFirstBurstHold))
}

// noteAudio shortens the hold to the time in which the audio shows its own lead.
func (burst *firstBurst) noteAudio(now clock.Instant, isFile bool) {
	if !burst.isHeld() || (burst.lead == 0 && !burst.hasAudio && !isFile) {
		burst.cancelHold()
	} else if !burst.hasAudio {
		burst.hasAudio, burst.holdEnd = true, now.Add(maxBriefHold)
	}
}

// applyFileLead takes the lead of the next frame of video without audio. What the first burst adds to it is a delay until it is backdated.
func (pacer *pacer) applyFileLead(now, captureTime clock.Instant, lead time.Duration) {
	burst := &pacer.firstBurst
	if burst.startTime == 0 {
		*burst = firstBurst{startTime: now, growthTime: now, holdEnd: now.Add(maxBacklogGap)}
		burst.firstCaptureTime, burst.previousEnd = captureTime, max(slices.Max(pacer.lastTimes[:]), pacer.startTime)
		if pacer.isFile { // Its burst can start slowly on a busy computer.
			burst.holdEnd = now.Add(backlogTimeout)
		}
		return
	}
	isGrowing := lead >= burst.lead+minBurstLead && now.Sub(burst.growthTime) < firstBurstDuration
	if isGrowing {
		burst.growthTime, burst.lead = now, lead
	}
	remainingLead := max(lead-burst.shift, 0)
	switch {
	case burst.isHeld() && burst.lead == 0 && !pacer.isFile:
		burst.cancelHold()
	case burst.isHeld():
		pacer.delay, burst.holdEnd = lead, min(burst.growthTime.Add(backlogTimeout), burst.startTime.Add(maxFirstBurstHold))
	case isGrowing && remainingLead >= minFileLead:
		pacer.delay = remainingLead
	default:
		pacer.delay = min(pacer.delay, remainingLead)
	}
}

func (pacer *pacer) updateFirstBurst(now clock.Instant) {
	burst := &pacer.firstBurst
	holdEnd := burst.holdEnd
	if burst.hasAudio && pacer.awaitsReports() && max(burst.lead, pacer.delay) > maxSlewDelay {
		holdEnd = holdEnd.Add(backlogTimeout) // On a busy computer, the sender reports can be read after the media that follows them.
	}
	if pacer.isFile && pacer.hasAudio && !burst.hasAudio {
		holdEnd = burst.startTime.Add(maxFirstBurstHold) // The encoder can stall before its first audio.
	}
	if now >= holdEnd {
		pacer.finishFirstBurst(now)
	}
	if burst.catchUpEnd != 0 {
		pacer.liveDelay = max(burst.catchUpEnd.Sub(now), 0) / catchUpDivisor
	}
}

// finishFirstBurst backdates the held frames as far as the previous publisher's allow, and starts their live playout at now.
func (pacer *pacer) finishFirstBurst(now clock.Instant) {
	burst := &pacer.firstBurst
	if !burst.isHeld() {
		return
	}
	lead := pacer.delay
	if burst.hasAudio {
		lead = burst.lead - pacer.delay // It is negative for video that starts after the audio, which is then postponed.
	}
	if burst.holdEnd = 0; burst.hasAudio && pacer.skew.isKnown {
		lead += pacer.skew.duration
	} else if burst.lead == 0 || (burst.hasAudio && lead < minFileLead && -lead < minVideoOffset) {
		return
	}
	burst.shift = min(lead, max(burst.firstCaptureTime.Sub(burst.previousEnd)-media.TimestampUnit, 0))
	for kind, queue := range pacer.queues {
		shift := burst.shift
		if media.Kind(kind) == media.Audio {
			shift -= lead
		}
		for index := range queue {
			if frame := &queue[index]; frame.CaptureTime > burst.previousEnd {
				frame.CaptureTime = max(frame.CaptureTime.Add(-shift), burst.previousEnd.Add(time.Duration(index+1)*media.TimestampUnit))
				pacer.lastTimes[kind] = frame.CaptureTime
			}
		}
	}
	if pacer.delay -= burst.shift; burst.hasAudio {
		pacer.delay += lead
		return
	}
	pacer.liveDelay = burst.shift + now.Sub(burst.startTime)
	burst.catchUpEnd = now.Add(catchUpDivisor * pacer.liveDelay)
}
