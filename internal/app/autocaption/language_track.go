package autocaption

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/native"
)

const (
	// translationInterval is the mean time between a language's translations of growing utterances, however many people talk at
	// once. Seven languages then leave the spoken one half of the rate of package livetext.
	translationInterval = time.Second
	// maxBacklogAge is how long an utterance is kept. It exceeds MaxLagLimit and board.SourceTimeout, after which a standby is active.
	maxBacklogAge = 30 * time.Second
	// maxLineAge keeps a line's start within board.MaxCaptionOffset.
	maxLineAge = board.MaxCaptionOffset - 5*time.Second
)

// utteranceEntry is an utterance in one language.
type utteranceEntry struct {
	// latest needs the track's mutex.
	latest utterance
	// converted is the revision that lines show. The remaining fields belong to the track's goroutine.
	converted      utterance
	conversionTime time.Time
	lines          []line
	hasSavedLine   bool
}

// languageTrack posts the utterances in one language. A slow translator or server only makes it skip revisions.
type languageTrack struct {
	captioner *Captioner
	language  string
	// translator is nil for the spoken language.
	translator Translator
	wakeup     chan struct{}

	mutex   sync.Mutex
	state   board.LanguageState
	entries []*utteranceEntry
}

func newLanguageTrack(captioner *Captioner, language string, translator Translator) *languageTrack {
	return &languageTrack{captioner: captioner, language: language, translator: translator, wakeup: make(chan struct{}, 1)}
}

func (track *languageTrack) setUtterance(revised utterance) {
	track.mutex.Lock()
	defer track.mutex.Unlock()
	if index := slices.IndexFunc(track.entries, func(entry *utteranceEntry) bool { return entry.latest.id == revised.id }); index >= 0 {
		track.entries[index].latest = revised
	} else {
		track.entries = append(track.entries, &utteranceEntry{latest: revised})
	}
	select {
	case track.wakeup <- struct{}{}:
	default:
	}
}

func (track *languageTrack) setState(state board.LanguageState) {
	track.mutex.Lock()
	defer track.mutex.Unlock()
	if state != track.state {
		track.captioner.config.Logger.Info("caption state changed", "language", track.language, "state", state)
	}
	track.state = state
}

// listEntries discards the expired entries, and returns the others, the oldest first.
func (track *languageTrack) listEntries() (entries []*utteranceEntry, isActive bool) {
	track.mutex.Lock()
	defer track.mutex.Unlock()
	now := native.ReadClock()
	track.entries = slices.DeleteFunc(track.entries, func(entry *utteranceEntry) bool {
		return now.Sub(entry.latest.endTime) > maxBacklogAge
	})
	return slices.Clone(track.entries), track.state == board.Active
}

func (track *languageTrack) run(ctx context.Context) {
	ticker := time.NewTicker(retryDelay)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-track.wakeup:
		case <-ticker.C:
		}
		entries, isActive := track.listEntries()
		for _, entry := range entries {
			// An utterance that attendees have begun to read is completed, unless the servers supersede it.
			isDue := isActive || entry.hasSavedLine
			// A standby wraps the spoken language as it grows, so that its lines have the times of the active source's.
			if isDue || track.translator == nil {
				track.convertUtterance(ctx, entry)
			}
			if isDue && !track.postLines(ctx, entry) {
				timeutil.SleepUnlessDone(ctx, retryDelay)
				break
			}
		}
	}
}

// convertUtterance revises the lines of entry if its text has changed, and a translation is due.
func (track *languageTrack) convertUtterance(ctx context.Context, entry *utteranceEntry) {
	track.mutex.Lock()
	latest, interval := entry.latest, time.Duration(0)
	for _, other := range track.entries {
		if !latest.isFinal && (other == entry || !other.latest.isFinal && latest.endTime.Sub(other.latest.endTime) < translationInterval) {
			interval += translationInterval
		}
	}
	track.mutex.Unlock()
	if latest.text == entry.converted.text {
		return
	}
	text := latest.text
	if track.translator != nil && text != "" {
		if time.Since(entry.conversionTime) < interval { // After a failure, conversionTime is in the future.
			return
		}
		entry.conversionTime = time.Now()
		var err error
		if text, err = track.translateText(ctx, text); err != nil {
			if entry.conversionTime = time.Now().Add(restartDelay); ctx.Err() == nil {
				track.captioner.problems.addProblem("translator "+track.language, fmt.Sprintf("The translator for %s failed: %v.", track.language, err))
			}
			return
		}
	}
	entry.converted, entry.lines = latest, reviseLines(entry.lines, latest, text)
}

// translateText can return no text, as for an auxiliary verb that the target language does not have.
func (track *languageTrack) translateText(ctx context.Context, text string) (string, error) {
	config := &track.captioner.config
	ctx, cancel := context.WithTimeoutCause(ctx, config.MaxLag, fmt.Errorf("no result within %v", config.MaxLag))
	defer cancel()
	return track.translator(ctx, text, config.Language, track.language)
}

// postLines sends the changed lines of entry, and returns false if one needs another attempt.
func (track *languageTrack) postLines(ctx context.Context, entry *utteranceEntry) bool {
	captioner := track.captioner
	for index := range entry.lines {
		current, endTime := &entry.lines[index], entry.converted.endTime
		age := native.ReadClock().Sub(current.startTime)
		if current.isSettled || age > maxLineAge {
			continue
		}
		if index+1 < len(entry.lines) && entry.lines[index+1].text != "" {
			endTime = entry.lines[index+1].startTime
		}
		if current.revision == 0 || current.sentText != current.text {
			current.revision, current.sentText = current.revision+1, current.text
		}
		err := captioner.client.postJSON(ctx, "captions", eventtext.CaptionRequest{
			Language: track.language, Text: current.text, ID: fmt.Sprintf("%s-%d-%d", captioner.sourceID, entry.converted.id, index), Revision: current.revision,
			AgeMs: int32(max(age.Milliseconds(), 1)), LastWordMs: uint32(max(endTime.Sub(current.startTime).Milliseconds(), 1)),
			AudioMs: uint32(max(entry.converted.endTime.Sub(current.startTime).Milliseconds(), 1)),
			Source:  captioner.sourceID, SpeakerID: entry.converted.stream.Speaker, SpeakerEpoch: entry.converted.stream.Epoch,
		}, &eventtext.Receipt{})
		if err != nil {
			captioner.config.Logger.Debug("caption was not saved", "language", track.language, "error", err)
		}
		if isTransient(err) {
			return false
		}
		// A conflict is a mute, the meeting's end or another caption of the same speech.
		if problem, isProblem := errors.AsType[*httpapi.Problem](err); isProblem && problem.Status != http.StatusConflict {
			captioner.problems.addProblem("caption "+track.language, fmt.Sprintf("The servers refuse the captions in %s: %v.", track.language, err))
		}
		current.isSettled, entry.hasSavedLine = true, entry.hasSavedLine || err == nil
	}
	return true
}
