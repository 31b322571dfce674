// Package playout is the one place that orders, plays and skips live media.
//
// It walks each stream of a store with a cursor that only advances. Audio is released at a fixed delay
// after capture, and skipped once it is too late. Video is released at the same delay; a late frame is
// still handed over for a while, because later frames depend on it, and after that the stream is
// skipped up to a key frame.
//
// The owner calls SetClock before the first Advance and after each clock sample, and calls Advance at
// GetNextAudioTime, about every 20 ms otherwise, and when an overdue chunk arrives.
package playout

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
)

const (
	// OnTimeLimit is the age up to which a frame counts as on time. The promise is 540 ms; the rest
	// covers errors of the clock offsets.
	OnTimeLimit = 530 * time.Millisecond
	// VideoLimit is the age after which an incomplete video frame is skipped.
	VideoLimit = 800 * time.Millisecond
	// maxAudioLateness bounds how far behind the even schedule an audio chunk is still played.
	maxAudioLateness = 30 * time.Millisecond
	// minAudioWindow is the least time between an audio chunk's release and its skip. It absorbs timer lag.
	minAudioWindow = 12 * time.Millisecond
	// videoLead releases video with the nearest audio chunk instead of on a timer of its own.
	videoLead = 10 * time.Millisecond
	// maxSwitchAge is the age up to which a key frame waits for the last frames of the stream that it replaces.
	// The next call of Advance still plays it on time.
	maxSwitchAge = OnTimeLimit - 22*time.Millisecond
	// maxSleep bounds how long a cursor trusts a release time, which a clock sample can change.
	maxSleep = 100 * time.Millisecond
)

// BufferingPlayer is a player that renders audio by its capture time, and so can take it before it is due.
type BufferingPlayer interface {
	media.Player
	// GetAudioLead returns how much earlier the player gets an audio chunk whose predecessor it has. That is the
	// longest stall of the caller of Advance that costs no audio. Each Advance reads it.
	GetAudioLead() time.Duration
	// TakeLoss reports whether the reception must omit the audio chunk or picture of kind that was just handed over. The
	// player learns of a loss only later, so each true result may stand for an earlier frame that it did not render.
	TakeLoss(kind media.Kind) bool
}

// Counts holds totals since the last call of TakeCounts. Due chunks are the announced ones, played or skipped.
type Counts struct {
	// DeliveredBytes is the payload played on time, with only one picture of the active speaker.
	DeliveredBytes                  int
	VideoDueCount, VideoOnTimeCount int
	// MainDueCount and MainOnTimeCount are the part of the video counts that is main video.
	MainDueCount, MainOnTimeCount int
	// VideoLateCount and MainLateCount are the due chunks that were played, but not on time.
	VideoLateCount, MainLateCount int
}

func (counts *Counts) addVideo(kind media.Kind, dueCount, onTimeCount int) {
	counts.VideoDueCount, counts.VideoOnTimeCount = counts.VideoDueCount+dueCount, counts.VideoOnTimeCount+onTimeCount
	if kind == media.MainVideo {
		counts.MainDueCount, counts.MainOnTimeCount = counts.MainDueCount+dueCount, counts.MainOnTimeCount+onTimeCount
	}
}

// cursor is the position in one kind of one speaker's media.
type cursor struct {
	epoch media.Epoch
	// wakeTime is the local time before which the video frame at next is known not to be due.
	wakeTime clock.Instant
	// next is the first counter that is neither played nor skipped.
	next uint32
	// playedEnd is the counter after the last played frame. The chunks from it to next await their Skip.
	playedEnd uint32
	// stalledCount is the StalledCount of that Skip.
	stalledCount uint32
	hasPlayed    bool
	isStarted    bool
	isDecodable  bool
}

// Playout releases a store's media to a player.
type Playout struct {
	// ReadClock, if not nil, is read just before each audio chunk is handed over, so that a thread that
	// was preempted after now was read skips the chunk instead of playing it late. It is read after
	// each video frame, so that a late one earns the server no budget.
	ReadClock func() clock.Instant
	// MinAudioCutoff, if not 0, is the age up to which audio is played whatever the errorBound of SetClock.
	MinAudioCutoff time.Duration

	store  *store.Store
	player media.Player
	// bufferingPlayer is player if that implements the interface, or nil.
	bufferingPlayer BufferingPlayer

	region                  clock.Region
	targetDelay             time.Duration
	audioDelay, audioCutoff time.Duration
	audioLead               time.Duration
	nextAudioTime           clock.Instant
	// lateCaptureTime is the local capture time of the newest audio chunk that arrived after audioCutoff.
	lateCaptureTime clock.Instant

	// cursorKeys[index] identifies the speaker and kind of cursors[index].
	cursorKeys []uint16
	cursors    []cursor
	channels   channelSelector
	language   media.Language
	counts     Counts
	reception  receptionLog
	frame      media.PlayedFrame
	// isFrameDiscarded is true if the player called DiscardFrame for frame.
	isFrameDiscarded bool
}

// New returns a playout at stripe.AudioLevel that releases media delay after capture.
func New(source *store.Store, player media.Player, delay time.Duration) *Playout {
	playout := &Playout{store: source, player: player, targetDelay: delay, nextAudioTime: clock.Never}
	if buffering, isBuffering := player.(BufferingPlayer); isBuffering {
		playout.bufferingPlayer, playout.audioLead = buffering, buffering.GetAudioLead()
	}
	return playout
}

// SetClock sets the translation to region time, which is wrong by at most errorBound. Audio is
// released early enough to be on time even at that error.
func (playout *Playout) SetClock(region clock.Region, errorBound time.Duration) {
	playout.region = region
	playout.reception.setClock(region)
	playout.audioCutoff = min(playout.targetDelay+maxAudioLateness, OnTimeLimit-errorBound)
	playout.audioDelay = min(playout.targetDelay, playout.audioCutoff-minAudioWindow)
	if playout.MinAudioCutoff != 0 { // An errorBound above OnTimeLimit needs a negative cutoff.
		playout.audioCutoff = max(playout.audioCutoff, min(playout.targetDelay+maxAudioLateness, playout.MinAudioCutoff))
	}
}

// GetDelay returns the current time from capture to release.
func (playout *Playout) GetDelay() time.Duration { return playout.audioDelay }

// SetLevel selects the video channels. The active speaker's old picture runs until the new one plays.
func (playout *Playout) SetLevel(now clock.Instant, level stripe.Level) {
	playout.channels.setLevel(now, level, playout.player)
}

// SetLanguage selects the interpreter that is played beside the speakers. The store may still hold the previous one's audio.
func (playout *Playout) SetLanguage(language media.Language) { playout.language = language }

// IsChangingPicture reports whether the picture of the previous level is still being shown.
func (playout *Playout) IsChangingPicture() bool { return playout.channels.isChangingPicture() }

// GetNextAudioTime returns the local time at which the next buffered audio chunk is due.
func (playout *Playout) GetNextAudioTime() clock.Instant { return playout.nextAudioTime }

// NoteAudio schedules an audio chunk that has entered the store.
func (playout *Playout) NoteAudio(now clock.Instant, stream media.StreamID, counter uint32, entry *store.Entry) {
	playout.player.NoteAudioArrival(now, stream, counter)
	if playout.getAge(now, entry) > playout.audioCutoff {
		playout.lateCaptureTime = max(playout.lateCaptureTime, playout.region.ToLocalTime(entry.CaptureTime))
	}
	playout.nextAudioTime = min(playout.nextAudioTime, max(now, playout.region.ToLocalTime(entry.CaptureTime).Add(playout.audioDelay-playout.audioLead)))
}

// TakeCounts returns and resets the totals.
func (playout *Playout) TakeCounts() Counts {
	counts := playout.counts
	playout.counts = Counts{}
	return counts
}

// Advance plays or skips everything that is due.
func (playout *Playout) Advance(now clock.Instant) {
	scheduledTime := min(playout.nextAudioTime, now)
	playout.nextAudioTime = clock.Never
	playout.reception.noteAdvance(now)
	if playout.bufferingPlayer != nil {
		playout.audioLead = playout.bufferingPlayer.GetAudioLead()
	}
	for index := range playout.store.Tracks {
		track := &playout.store.Tracks[index]
		position := playout.getCursor(now, track)
		switch {
		case position == nil:
		case track.Stream.Kind == media.Audio:
			playout.advanceAudio(now, scheduledTime, track, position)
		default:
			playout.advanceVideo(now, track, position)
		}
	}
}

func getCursorKey(stream media.StreamID) uint16 {
	return uint16(stream.Speaker)<<3 | uint16(stream.Kind)
}

// getCursor returns nil for a superseded epoch, and while nothing of the track can be due.
func (playout *Playout) getCursor(now clock.Instant, track *store.Track) *cursor {
	key, index := getCursorKey(track.Stream), 0
	for index < len(playout.cursorKeys) && playout.cursorKeys[index] != key {
		index++
	}
	if index == len(playout.cursorKeys) {
		playout.cursorKeys, playout.cursors = append(playout.cursorKeys, key), append(playout.cursors, cursor{})
	}
	position := &playout.cursors[index]
	if position.isStarted && track.Stream.Epoch == position.epoch {
		if now < position.wakeTime {
			return nil
		}
		return position
	}
	first, entry := track.FindAnnounced(track.First)
	if entry == nil || track.Stream.Epoch < position.epoch || !playout.isDue(now, track, entry) {
		return nil
	}
	*position = cursor{epoch: track.Stream.Epoch, next: first, isStarted: true}
	return position
}

func (playout *Playout) getAge(now clock.Instant, entry *store.Entry) time.Duration {
	return playout.region.ToRegionTime(now).Sub(entry.CaptureTime)
}

// isDue also schedules the timer for an audio entry that is not due.
func (playout *Playout) isDue(now clock.Instant, track *store.Track, entry *store.Entry) bool {
	if track.Stream.Kind == media.Audio {
		return playout.isAudioDue(now, entry, 0)
	}
	return playout.audioDelay-playout.getAge(now, entry) <= videoLead
}

// isAudioDue reports whether entry is due within lead, and schedules the timer if it is not.
func (playout *Playout) isAudioDue(now clock.Instant, entry *store.Entry, lead time.Duration) bool {
	wait := playout.audioDelay - lead - playout.getAge(now, entry)
	if wait > 0 {
		playout.nextAudioTime = min(playout.nextAudioTime, now.Add(wait))
	}
	return wait <= 0
}

// advanceAudio plays or skips the due chunks of track. scheduledTime is when Advance should have been called.
func (playout *Playout) advanceAudio(now, scheduledTime clock.Instant, track *store.Track, position *cursor) {
	for {
		counter, entry := track.FindAnnounced(position.next)
		// An early release must not pass over a chunk that may still arrive.
		lead := time.Duration(0)
		if entry != nil && counter == position.next && entry.Body != nil {
			lead = playout.audioLead
		}
		if entry == nil || !playout.isAudioDue(now, entry, lead) {
			return
		}
		position.next = counter + 1
		// A server with an uncertain offset dates a chunk too early, but no chunk was captured before its predecessor.
		if previous := track.GetEntry(counter - 1); previous != nil {
			entry.CaptureTime = max(entry.CaptureTime, previous.CaptureTime)
		}
		isAssembled := playout.assembleFrame(track, counter)
		if language := playout.frame.Header.Language; isAssembled && language != media.OriginalLanguage && language != playout.language {
			continue
		}
		if isAssembled && playout.getAge(playout.refreshTime(now), entry) <= playout.audioCutoff {
			playout.counts.DeliveredBytes += playout.playFrame(now, position, 0)
			playout.countReception(entry)
		} else if playout.getAge(scheduledTime, entry) <= playout.audioCutoff && playout.region.ToLocalTime(entry.CaptureTime) > playout.lateCaptureTime {
			position.stalledCount++
		}
	}
}

func (playout *Playout) refreshTime(now clock.Instant) clock.Instant {
	if playout.ReadClock == nil {
		return now
	}
	return max(now, playout.ReadClock())
}

// assembleFrame fills playout.frame with the frame that starts at first, and reports whether it is complete.
func (playout *Playout) assembleFrame(track *store.Track, first uint32) bool {
	frame := &playout.frame
	frame.Payloads = frame.Payloads[:0]
	for index := uint16(0); index == 0 || index < frame.Header.Count; index++ {
		entry := track.GetEntry(first + uint32(index))
		if entry == nil || entry.Body == nil {
			return false
		}
		header, payload, err := media.ParseBody(entry.Body)
		if err != nil || header.Index != index {
			return false
		}
		if index == 0 {
			frame.Stream, frame.FirstCounter, frame.Header, frame.CaptureTime = track.Stream, first, header, playout.region.ToLocalTime(entry.CaptureTime)
		}
		frame.Payloads = append(frame.Payloads, payload)
	}
	return true
}

// playFrame plays playout.frame with the gap before it, and returns its payload bytes.
func (playout *Playout) playFrame(now clock.Instant, position *cursor, channels media.ChannelSet) (payloadBytes int) {
	frame := &playout.frame
	frame.Skip = media.Skip{}
	if position.hasPlayed && position.playedEnd != frame.FirstCounter {
		frame.Skip = media.Skip{Stream: frame.Stream, FirstCounter: position.playedEnd, EndCounter: frame.FirstCounter, StalledCount: position.stalledCount}
	}
	position.hasPlayed, position.playedEnd = true, frame.FirstCounter+uint32(len(frame.Payloads))
	position.next, position.stalledCount = position.playedEnd, 0
	for _, payload := range frame.Payloads {
		payloadBytes += len(payload)
	}
	frame.Channels, frame.PlayoutDelay, playout.isFrameDiscarded = channels, playout.audioDelay, false
	playout.player.PlayFrame(now, frame)
	return payloadBytes
}
