package layout

import (
	"encoding/binary"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// maxVoiceLevel is the quietest audio level, in -dBov, that counts as voice.
	maxVoiceLevel = 54
	// A level of media.MaxSteadyVoiceLevel or louder earns the turn for contrastHangover after one with contrast.
	// That is too short for a click to claim it.
	contrastHangover = 200 * time.Millisecond
	// displacementMargin is by how many dB a stream must be louder than a forwarded one to replace it.
	displacementMargin = 6
	// maxAudioFrameDuration is the longest Opus frame.
	maxAudioFrameDuration = 120 * time.Millisecond
	// A speaker claims the turn after claimDuration of voice if its holder has been silent for
	// releaseDelay, and otherwise after interruptionDuration. Both exceed a cough.
	claimDuration, interruptionDuration, releaseDelay = 280 * time.Millisecond, 560 * time.Millisecond, 240 * time.Millisecond
	// voiceHangover is how long after its last voice a stream keeps its priority.
	voiceHangover = time.Second
	// A stream with voice is forwarded if fewer than maxVoiceStreamCount others of its priority are, and one without if
	// fewer than maxQuietStreamCount others are. A stream counts for audibleTimeout after each chunk.
	maxVoiceStreamCount, maxQuietStreamCount = 6, 3
	audibleTimeout                           = 2 * maxAudioFrameDuration
)

// IsVoice reports whether an audio chunk with level, in -dBov, is loud enough to count as voice.
func IsVoice(level uint8) bool { return level <= maxVoiceLevel }

// Claim makes Speaker the active speaker. The zero value is no claim.
type Claim struct {
	// Counter is a hybrid logical clock in milliseconds. The claim with the higher one wins.
	Counter uint64
	Speaker media.SpeakerID
}

// AppendClaim appends the encoding of claim.
func AppendClaim(buffer []byte, claim Claim) []byte {
	return binary.BigEndian.AppendUint16(binary.AppendUvarint(buffer, claim.Counter), uint16(claim.Speaker))
}

// ReadClaim reads a field that AppendClaim wrote. The caller checks reader.GetError.
func ReadClaim(reader *binenc.Reader) Claim {
	return Claim{Counter: reader.ReadUvarint(), Speaker: media.SpeakerID(reader.ReadUint16())}
}

// voice follows one speaker's audio levels.
type voice struct {
	// The capture times of the latest chunk and of the latest chunk with voice.
	captureTime, voiceCaptureTime clock.Instant
	// contrastTime is the capture time of the latest chunk whose level had contrast.
	contrastTime clock.Instant
	// voiceArrivalTime is when the latest chunk with voice arrived.
	voiceArrivalTime clock.Instant
	// hangoverEnd is voiceHangover after the arrival of the latest chunk at the level of voice, even if that was noise.
	hangoverEnd clock.Instant
	// duration is the voice in the current talkspurt.
	duration time.Duration
	// hasHeldTurn is true if the speaker held the turn during the current talkspurt.
	hasHeldTurn bool
	// audibleUntil is until when the stream counts as forwarded.
	audibleUntil clock.Instant
	meter        media.LevelMeter
	// level is that of the latest chunk.
	level uint8
}

// isSteady reports whether no level has had contrast for longer than a pause between words.
func (voice *voice) isSteady() bool {
	return voice.captureTime.Sub(voice.contrastTime) > media.TalkspurtGap
}

func (voice *voice) addChunk(now clock.Instant, chunk *livechunk.Chunk, isHolder bool) {
	interval := chunk.CaptureTime.Sub(voice.captureTime)
	voice.captureTime, voice.level = max(voice.captureTime, chunk.CaptureTime), chunk.Header.Level
	hasContrast := voice.meter.AddLevel(chunk.CaptureTime, int(chunk.Header.Level))
	if interval <= 0 || !IsVoice(chunk.Header.Level) {
		return
	}
	voice.hangoverEnd = now.Add(voiceHangover)
	if hasContrast {
		if voice.isSteady() {
			voice.duration = 0
		}
		voice.contrastTime = chunk.CaptureTime
	} else if chunk.Header.Level > media.MaxSteadyVoiceLevel {
		return
	}
	if chunk.CaptureTime.Sub(voice.voiceCaptureTime) > media.TalkspurtGap {
		voice.duration, voice.hasHeldTurn = 0, false
	} else if interval <= maxAudioFrameDuration+media.TimestampUnit && chunk.CaptureTime.Sub(voice.contrastTime) <= contrastHangover {
		voice.duration += interval
	}
	voice.voiceCaptureTime, voice.voiceArrivalTime, voice.hasHeldTurn = chunk.CaptureTime, now, voice.hasHeldTurn || isHolder
}

func (voice *voice) hasVoiceWithin(now clock.Instant, duration time.Duration) bool {
	return voice.voiceArrivalTime != 0 && now.Sub(voice.voiceArrivalTime) < duration
}

// getAudioPriority returns the recent peak level of speaker in dBov, or more than any level for the active speaker.
func (layout *Layout) getAudioPriority(speaker *speakerState) int {
	if speaker.ID == layout.GetActiveSpeaker() {
		return displacementMargin + 1
	}
	return -speaker.voice.meter.GetPeakLevel()
}

// admitAudio bounds the number of forwarded audio streams. It drops digital silence, then streams without
// voice, then those of the lowest priority.
func (layout *Layout) admitAudio(now clock.Instant, speaker *speakerState, chunk *livechunk.Chunk) bool {
	hasVoice := now < speaker.voice.hangoverEnd
	otherCount, otherVoiceCount, priority := 0, 0, layout.getAudioPriority(speaker)
	if now >= speaker.voice.audibleUntil {
		priority -= displacementMargin
	}
	for _, other := range layout.speakers {
		if other != speaker && now < other.voice.audibleUntil {
			otherCount++
			if now < other.voice.hangoverEnd && layout.getAudioPriority(other) >= priority {
				otherVoiceCount++
			}
		}
	}
	isAdmitted := otherVoiceCount < maxVoiceStreamCount
	if !hasVoice {
		isAdmitted = otherCount < maxQuietStreamCount && chunk.Header.Level < media.SilentLevel
	}
	if speaker.voice.audibleUntil = 0; isAdmitted {
		speaker.voice.audibleUntil = now.Add(audibleTimeout)
	}
	return isAdmitted
}

// GetLevel returns the current audio level of id in -dBov, whether or not anybody hears it.
func (layout *Layout) GetLevel(now clock.Instant, id media.SpeakerID) uint8 {
	if speaker := layout.findSpeaker(id); speaker != nil && speaker.hasStream(now, media.Audio) && speaker.voice.captureTime != 0 {
		return speaker.voice.level
	}
	return media.SilentLevel
}

// GetClaim returns the latest claim.
func (layout *Layout) GetClaim() Claim { return layout.claim }

// ClaimTurn issues a claim for id if its audio has earned the turn, and reports whether it did.
func (layout *Layout) ClaimTurn(now clock.Instant, id media.SpeakerID, wallTime time.Time) bool {
	speaker := layout.getSpeaker(id)
	if id == layout.claim.Speaker || speaker.IsMuted || speaker.voice.voiceArrivalTime != now || speaker.voice.isSteady() || !speaker.canShow(now, media.MainVideo) {
		return false
	}
	holder := layout.findSpeaker(layout.claim.Speaker)
	isReleased := holder == nil || holder.IsMuted || !holder.canShow(now, media.MainVideo) || !holder.voice.hasVoiceWithin(now, releaseDelay)
	isInterruption := speaker.voice.duration >= interruptionDuration && (!speaker.voice.hasHeldTurn || (holder != nil && holder.voice.isSteady()))
	if !isInterruption && (!isReleased || speaker.voice.duration < claimDuration) {
		return false
	}
	return layout.MergeClaim(now, Claim{Counter: max(layout.claim.Counter+1, uint64(max(wallTime.UnixMilli(), 0))), Speaker: id})
}

// MergeClaim adopts claim and returns true if it is later than the current one.
func (layout *Layout) MergeClaim(now clock.Instant, claim Claim) bool {
	if claim.Counter < layout.claim.Counter || (claim.Counter == layout.claim.Counter && claim.Speaker <= layout.claim.Speaker) {
		return false
	}
	layout.claim = claim
	if speaker := layout.findSpeaker(claim.Speaker); speaker != nil {
		// The next claim can arrive before the speaker's next audio chunk.
		speaker.claimCounter, speaker.voice.hasHeldTurn = claim.Counter, true
	}
	layout.HandleTick(now)
	return true
}
