package board

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"golang.org/x/text/language"

	"example.com/meshrelay/internal/protocol/media"
)

const (
	// MaxCaptionCharacterCount is about four lines of subtitles.
	MaxCaptionCharacterCount = 200
	// MaxLanguageCount languages fit the rate of package livetext.
	MaxLanguageCount = 8
	// MaxCaptionDuration bounds Caption.DurationMs.
	MaxCaptionDuration = 30 * time.Second
	// A caption without a duration is shown for minReadingDuration, plus characterDuration for each character.
	minReadingDuration, characterDuration = 3 * time.Second, 50 * time.Millisecond
	maxCaptionIDCharacterCount            = 64
	// maxLanguageBytes is the length that RFC 5646 requires implementations to support.
	maxLanguageBytes = 35
	// A page shows the last shownCaptionCount captions of its language.
	shownCaptionCount = 2
	// minCueDuration keeps a caption in the export that later ones displaced at once.
	minCueDuration = time.Second
)

// Caption is one cue. Its times are Unix milliseconds.
type Caption struct {
	Language string `json:"language"`
	// ID is unique within Language. An empty Text removes it. See cue for the post of an ID that counts.
	ID       string `json:"id"`
	Revision uint32 `json:"revision,omitempty"`
	// HasRevision tells a Revision of 0 from none.
	HasRevision bool   `json:"has_revision,omitempty"`
	Text        string `json:"text"`
	// StartTime is when the words were spoken.
	StartTime  int64 `json:"start_time"`
	DurationMs int64 `json:"duration_ms"`
	PostTime   int64 `json:"post_time"`
	// LastWordMs is the time from StartTime to the last word of Text, or 0 if only PostTime dates that word.
	LastWordMs int64 `json:"last_word_ms,omitempty"`
	// Speaker is the subject whose words these are, or empty.
	Speaker string `json:"speaker,omitempty"`
	// SpeakerID, unless it is 0, makes pages and the export name the speaker.
	SpeakerID media.SpeakerID `json:"speaker_id,omitempty"`
	// Source is the SourceReport.ID of an automatic caption, and empty for a manual one.
	Source string `json:"source,omitempty"`
	// AudioMs is the time from StartTime to the end of the audio that Text stems from, or 0 if that is unknown. Unlike LastWordMs, it is no estimate.
	AudioMs int64 `json:"audio_ms,omitempty"`

	// wholeCaption is the current post of the ID, if ListCaptions has derived this caption from it.
	wholeCaption *Caption
}

// GetSpeechSpan returns the times between which the words of Text were spoken. A stage has those of its whole caption.
func (caption *Caption) GetSpeechSpan() (start, end time.Time) {
	whole := cmp.Or(caption.wholeCaption, caption)
	return time.UnixMilli(min(caption.StartTime, whole.StartTime)), time.UnixMilli(max(caption.GetSpeechEndTime(), whole.GetSpeechEndTime()))
}

// GetSpeechEndTime returns the latest time at which Text can have been spoken. With AudioMs, a mute while the recognizer
// works does not withhold the words from before.
func (caption *Caption) GetSpeechEndTime() int64 {
	if endTime := caption.StartTime + caption.AudioMs; caption.AudioMs > 0 && endTime < caption.PostTime {
		return endTime
	}
	return max(caption.StartTime, caption.PostTime)
}

func (caption *Caption) isNumbered() bool { return caption.Revision > 0 || caption.HasRevision }

// getExpiryTime returns when attendees stop seeing the caption. One that is posted late keeps its whole duration.
func (caption *Caption) getExpiryTime() int64 {
	return max(caption.StartTime, caption.PostTime) + caption.DurationMs
}

func compareStartTimes(left, right *Caption) int {
	return cmp.Or(cmp.Compare(left.StartTime, right.StartTime), cmp.Compare(left.ID, right.ID), cmp.Compare(left.Language, right.Language))
}

// ParseLanguage returns the canonical form of a BCP 47 tag.
func ParseLanguage(name string) (string, error) {
	tag, err := language.Parse(name)
	if err != nil || tag.IsRoot() || len(name) > maxLanguageBytes {
		return "", fmt.Errorf("language is %.40q, expected a BCP 47 tag such as en or pt-BR", name)
	}
	return tag.String(), nil
}

// PrepareCaption validates and normalizes caption, and returns its record. A StartTime of 0 means that of the caption that it
// replaces, or else PostTime. A DurationMs of 0 means the time to read Text.
func (board *Board) PrepareCaption(caption *Caption) (record []byte, err error) {
	if caption.Language, err = ParseLanguage(caption.Language); err != nil {
		return nil, err
	}
	if caption.ID, err = cleanText("id", caption.ID, 1, maxCaptionIDCharacterCount); err != nil {
		return nil, err
	}
	if caption.Source, err = cleanText("source", caption.Source, 0, maxCaptionIDCharacterCount); err != nil {
		return nil, err
	}
	if caption.Source != "" && caption.LastWordMs > MaxCaptionOffset.Milliseconds() {
		return nil, fmt.Errorf("last_word_ms is %d, expected at most %d with a source", caption.LastWordMs, MaxCaptionOffset.Milliseconds())
	}
	captions := board.captions.byLanguage[caption.Language]
	if captions == nil && len(board.captions.byLanguage) >= MaxLanguageCount {
		return nil, fmt.Errorf("language is %q, expected one of %q, since a meeting has at most %d", caption.Language, board.ListLanguages(), MaxLanguageCount)
	}
	if old := cmp.Or(captions[caption.ID], &cue{}).getCurrentPost(); old != nil {
		caption.StartTime, caption.PostTime = cmp.Or(caption.StartTime, old.StartTime), max(caption.PostTime, old.PostTime+1)
	}
	// A removal can overtake its caption, so the ID need not be known.
	if caption.Text, err = cleanText("the caption", caption.Text, 0, MaxCaptionCharacterCount); err != nil {
		return nil, err
	}
	if caption.DurationMs < 0 || caption.DurationMs > MaxCaptionDuration.Milliseconds() {
		return nil, fmt.Errorf("duration_ms is %d, expected 1 to %d", caption.DurationMs, MaxCaptionDuration.Milliseconds())
	}
	readingDuration := minReadingDuration + time.Duration(utf8.RuneCountInString(caption.Text))*characterDuration
	caption.StartTime, caption.DurationMs = cmp.Or(caption.StartTime, caption.PostTime), cmp.Or(caption.DurationMs, readingDuration.Milliseconds())
	if captions[caption.ID] == nil && caption.Text != "" && board.captions.isSuperseded(caption, minExtension.Milliseconds()) {
		return nil, fmt.Errorf("%w: a captioner or another source has captioned this speech in %s", ErrConflict, caption.Language)
	}
	return encodeRecord(captionKind, caption), nil
}

// ListLanguages returns the languages that have had a caption, sorted.
func (board *Board) ListLanguages() []string {
	return slices.Sorted(maps.Keys(board.captions.byLanguage))
}

// ListCaptions returns the captions in languageTag that have text and are not superseded, by StartTime. One that grew slowly under its
// ID is listed in stages.
func (board *Board) ListCaptions(languageTag string) (captions []*Caption) {
	for _, next := range board.captions.byLanguage[languageTag] {
		if current := next.getCurrentPost(); current != nil && !board.captions.isSuperseded(current, 0) {
			captions = append(captions, next.listStages()...)
		}
	}
	slices.SortFunc(captions, compareStartTimes)
	return captions
}

// JudgeCaptions withholds each post, also a later one, whose speaker or meeting was off air at some time from its start to its GetSpeechEndTime.
// wasRestricted is control.Snapshot.WasRestricted.
func (board *Board) JudgeCaptions(wasRestricted func(subject string, start, end time.Time) bool) {
	board.captions.setRestrictions(wasRestricted)
}

// ListEndTimes returns, for the result of ListCaptions, the last time at which a page showed each caption.
func ListEndTimes(captions []*Caption) []int64 {
	endTimes := make([]int64, len(captions))
	for index, caption := range captions {
		endTime := caption.getExpiryTime()
		for next, coveringCount := index+1, 0; next < len(captions) && captions[next].StartTime < endTime; next++ {
			if captions[next].getExpiryTime() < endTime {
				continue
			}
			if coveringCount++; coveringCount == shownCaptionCount {
				endTime, next, coveringCount = captions[next].StartTime, index, 0
			}
		}
		endTimes[index] = min(caption.getExpiryTime(), max(endTime, caption.StartTime+minCueDuration.Milliseconds()))
	}
	return endTimes
}
