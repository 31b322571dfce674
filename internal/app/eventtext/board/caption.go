package board

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"golang.org/x/text/language"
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
)

// Caption is one cue. Its times are Unix milliseconds.
type Caption struct {
	Language string `json:"language"`
	// ID is unique within Language. The highest Revision of an ID counts, and then the latest PostTime. An empty Text removes it.
	ID       string `json:"id"`
	Revision uint32 `json:"revision,omitempty"`
	Text     string `json:"text"`
	// StartTime is when the words were spoken.
	StartTime  int64 `json:"start_time"`
	DurationMs int64 `json:"duration_ms"`
	PostTime   int64 `json:"post_time"`
}

// getExpiryTime returns when attendees stop seeing the caption. One that is posted late keeps its whole duration.
func (caption *Caption) getExpiryTime() int64 {
	return max(caption.StartTime, caption.PostTime) + caption.DurationMs
}

func compareStartTimes(left, right *Caption) int {
	return cmp.Or(cmp.Compare(left.StartTime, right.StartTime), cmp.Compare(left.ID, right.ID))
}

type captionSet struct {
	byLanguage map[string]map[string]*Caption
	// recent has the captions that were added since the last listCurrentCaptions, or had not expired then.
	recent []*Caption
}

func (set *captionSet) addCaption(added *Caption) {
	if _, err := parseLanguage(added.Language); err != nil {
		return // The language becomes a file name.
	}
	if set.byLanguage[added.Language] == nil {
		set.byLanguage[added.Language] = map[string]*Caption{}
	}
	old := set.byLanguage[added.Language][added.ID]
	if old == nil || cmp.Or(cmp.Compare(added.Revision, old.Revision), cmp.Compare(added.PostTime, old.PostTime), slices.Compare(encodeJSON(added), encodeJSON(old))) > 0 {
		set.byLanguage[added.Language][added.ID], set.recent = added, append(set.recent, added)
	}
}

// listCurrentCaptions returns each language's latest captions that have started at now and have not expired, in order.
func (set *captionSet) listCurrentCaptions(now int64) (current []*Caption) {
	set.recent = slices.DeleteFunc(set.recent, func(caption *Caption) bool {
		return caption.getExpiryTime() <= now || set.byLanguage[caption.Language][caption.ID] != caption
	})
	slices.SortFunc(set.recent, compareStartTimes)
	counts := map[string]int{}
	for _, caption := range slices.Backward(set.recent) {
		if caption.StartTime <= now && counts[caption.Language] < shownCaptionCount {
			counts[caption.Language]++
			current = append(current, caption)
		}
	}
	slices.Reverse(current)
	return current
}

// parseLanguage returns the canonical form of a BCP 47 tag.
func parseLanguage(name string) (string, error) {
	tag, err := language.Parse(name)
	if err != nil || tag.IsRoot() || len(name) > maxLanguageBytes {
		return "", fmt.Errorf("language is %.40q, expected a BCP 47 tag such as en or pt-BR", name)
	}
	return tag.String(), nil
}

// PrepareCaption validates and normalizes caption, and returns its record. A StartTime of 0 means that of the caption that it
// replaces, or else PostTime. A DurationMs of 0 means the time to read Text.
func (board *Board) PrepareCaption(caption *Caption) (record []byte, err error) {
	if caption.Language, err = parseLanguage(caption.Language); err != nil {
		return nil, err
	}
	if caption.ID, err = cleanText("id", caption.ID, 1, maxCaptionIDCharacterCount); err != nil {
		return nil, err
	}
	captions, minCount := board.captions.byLanguage[caption.Language], 1
	if captions == nil && len(board.captions.byLanguage) >= MaxLanguageCount {
		return nil, fmt.Errorf("language is %q, expected one of %q, since a meeting has at most %d", caption.Language, board.ListLanguages(), MaxLanguageCount)
	}
	if old := captions[caption.ID]; old != nil {
		caption.StartTime, caption.PostTime, minCount = cmp.Or(caption.StartTime, old.StartTime), max(caption.PostTime, old.PostTime+1), 0
	}
	if caption.Text, err = cleanText("the caption", caption.Text, minCount, MaxCaptionCharacterCount); err != nil {
		return nil, err
	}
	if caption.DurationMs < 0 || caption.DurationMs > MaxCaptionDuration.Milliseconds() {
		return nil, fmt.Errorf("duration_ms is %d, expected 1 to %d", caption.DurationMs, MaxCaptionDuration.Milliseconds())
	}
	readingDuration := minReadingDuration + time.Duration(utf8.RuneCountInString(caption.Text))*characterDuration
	caption.StartTime, caption.DurationMs = cmp.Or(caption.StartTime, caption.PostTime), cmp.Or(caption.DurationMs, readingDuration.Milliseconds())
	return encodeRecord(captionKind, caption), nil
}

// ListLanguages returns the languages that have had a caption, sorted.
func (board *Board) ListLanguages() []string {
	return slices.Sorted(maps.Keys(board.captions.byLanguage))
}

// ListCaptions returns the captions in languageTag that have text, by StartTime.
func (board *Board) ListCaptions(languageTag string) []*Caption {
	captions := slices.SortedFunc(maps.Values(board.captions.byLanguage[languageTag]), compareStartTimes)
	return slices.DeleteFunc(captions, func(caption *Caption) bool { return caption.Text == "" })
}
