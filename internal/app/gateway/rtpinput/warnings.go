package rtpinput

import (
	"fmt"
	"strings"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// An encoder may reach overshootPercent of the rate that it is asked for. Above that, main video gets a warning and the thumbnail is limited.
	overshootPercent          = 150
	maxThumbnailBitsPerSecond = ThumbnailBitsPerSecond * overshootPercent / 100
	// rateWindow averages two key frames with their delta frames.
	rateWindow = 4 * time.Second
	// pictureTimeout is how long a key frame request may stay unanswered, or video undecodable, without a warning.
	pictureTimeout = 3 * time.Second
	// warningDuration keeps a warning steady between the occurrences of its cause, such as rare key frames.
	warningDuration = 10 * time.Second
)

// Warning is a publisher's setting that degrades its media.
type Warning struct {
	// Kind is 0 for a warning that producers do not get.
	Kind media.Warnings
	// Text tells the speaker the cause and the effect, and after a colon the setting to change.
	Text string
}

// GetText returns Text, or with isPage a variant for the speaker page, whose user cannot change the encoder's settings.
func (warning Warning) GetText(isPage bool) string {
	if !isPage {
		return warning.Text
	}
	problem, _, _ := strings.Cut(warning.Text, ": ")
	return problem + ": if this lasts, close other programs, then leave and join again"
}

// warningState has the last time of each cause, or 0.
type warningState struct {
	mainRate, thumbnailRate                  rateMonitor
	keyFrameTime, undecodableTime, burstTime clock.Instant
	// lateness is by how much a track was last behind the clock, at lateTime.
	lateness time.Duration
	lateTime clock.Instant
	// undecodableSince is the first of the unusable pictures since the last decodable one, or 0.
	undecodableSince clock.Instant
}

// rateMonitor notes when a layer's rate was last too high.
type rateMonitor struct {
	excessTime          clock.Instant
	excessBitsPerSecond float64
	// windowBytes have arrived since windowStart.
	windowStart clock.Instant
	windowBytes int
}

func (monitor *rateMonitor) addFrame(now clock.Instant, frame *media.Frame, maxBitsPerSecond float64) {
	// Capture times show the encoder's rate also when it sends in bursts.
	if elapsed := frame.CaptureTime.Sub(monitor.windowStart); elapsed >= rateWindow {
		if bitsPerSecond := float64(8*monitor.windowBytes) / elapsed.Seconds(); bitsPerSecond > maxBitsPerSecond {
			monitor.excessTime, monitor.excessBitsPerSecond = now, bitsPerSecond
		}
		monitor.windowStart, monitor.windowBytes = frame.CaptureTime, 0
	}
	// One slide of any size is no fault of the encoder's settings.
	monitor.windowBytes += min(len(frame.Payload), int(maxBitsPerSecond/8))
}

func (state *warningState) notePicture(now clock.Instant, isDecodable bool) {
	switch {
	case isDecodable:
		state.undecodableSince = 0
	case state.undecodableSince == 0:
		state.undecodableSince = now
	case now.Sub(state.undecodableSince) > pictureTimeout:
		state.undecodableTime = now
	}
}

// noteKeyFrameWait counts the wait up to lastPacketTime, since no setting helps a publisher that has stopped.
func (state *warningState) noteKeyFrameWait(lastPacketTime, requestTime, nextKeyFrameTime clock.Instant) {
	if requestTime != 0 && lastPacketTime.Sub(max(requestTime, nextKeyFrameTime)) > pictureTimeout {
		state.keyFrameTime = lastPacketTime
	}
}

func (state *warningState) notePacing(now clock.Instant, pacer *pacer) {
	if (pacer.delay > warningDelay && !pacer.firstBurst.isHeld()) || pacer.getBurstDuration(now) > 0 {
		state.burstTime = now
	}
}

func (state *warningState) noteLateness(now clock.Instant, lateness time.Duration) {
	if lateness >= warningDelay {
		state.lateness, state.lateTime = lateness, now
	}
}

// ListWarnings describes the publisher's settings that have recently degraded its media.
func (receiver *Receiver) ListWarnings(now clock.Instant) (warnings []Warning) {
	state := &receiver.warnings
	isRecent := func(causeTime clock.Instant) bool { return causeTime != 0 && now.Sub(causeTime) < warningDuration }
	if isRecent(state.mainRate.excessTime) {
		warnings = append(warnings, Warning{media.HighBitrateWarning, fmt.Sprintf(
			"the video has %.0f kbit/s, so attendees on slow connections get reduced quality: set its bit rate to %d kbit/s",
			state.mainRate.excessBitsPerSecond/1000, receiver.config.MainBitsPerSecond/1000)})
	} else if isRecent(state.thumbnailRate.excessTime) {
		warnings = append(warnings, Warning{media.HighBitrateWarning, fmt.Sprintf(
			"the thumbnail layer exceeds %d kbit/s, so its frames are dropped: set its bit rate to %d kbit/s",
			maxThumbnailBitsPerSecond/1000, ThumbnailBitsPerSecond/1000)})
	}
	if isRecent(state.keyFrameTime) {
		warnings = append(warnings, Warning{media.KeyFrameWarning, "key frames are too rare, so attendees wait for your picture: " +
			"set the key frame interval to 2 s and turn intra refresh off (ffmpeg at 30 fps: -g 60)"})
	}
	if isRecent(state.undecodableTime) && state.undecodableSince != 0 {
		warnings = append(warnings, Warning{media.UndecodableWarning, "the video has no complete key frame, so attendees see no picture: " +
			"set the key frame interval to 2 s, repeat the headers (SPS and PPS) and check the network to the encoder"})
	}
	if isRecent(state.burstTime) && receiver.audio == nil {
		warnings = append(warnings, Warning{media.BurstWarning, fmt.Sprintf(
			"the video is ahead of the clock, so attendees see it %.1f s late: send it in real time (ffmpeg: only -re before each -i)",
			receiver.pacer.getTotalDelay().Seconds())})
	} else if isRecent(state.burstTime) {
		effect := fmt.Sprintf("hear you %.1f s late", receiver.pacer.getTotalDelay().Seconds())
		if receiver.pacer.getTotalDelay() < max(receiver.pacer.getBurstDuration(now), minBurstDuration) {
			effect = "may miss parts that the recording has"
		}
		remedy := "use a source of at least 10 video frames a second, on a computer that is not overloaded (ffmpeg: convert a file with -vf fps=30 before you send it)"
		if receiver.pacer.isTranscoded {
			remedy = "send each audio frame at once, over a steady network and on a computer that is not overloaded (ffmpeg with SRT: -muxdelay 0)"
		}
		warnings = append(warnings, Warning{media.BurstWarning, fmt.Sprintf("the encoder sends its audio in bursts, so attendees %s: %s", effect, remedy)})
	}
	if isRecent(state.lateTime) {
		warnings = append(warnings, Warning{Text: fmt.Sprintf(
			"the encoder's timestamps are %.0f s behind the clock, so that much of its media is withheld each time you go on air: reconnect the encoder", state.lateness.Seconds())})
	}
	return warnings
}
