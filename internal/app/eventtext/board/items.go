package board

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/protocol/media"
)

// This file has all that attendees receive. internal/app/web/assets/live_text.js describes the same values.

// CaptionKeyPrefix begins the key of each caption.
const CaptionKeyPrefix = "caption/"

type captionItem struct {
	Language string `json:"language"`
	Text     string `json:"text"`
	// DurationMs counts from the item's time.
	DurationMs int64           `json:"duration_ms"`
	SpeakerID  media.SpeakerID `json:"speaker,omitempty"`
}

func newItem(key string, value any) livetext.Item {
	return livetext.Item{Key: key, Value: string(encodeJSON(value))}
}

// ListCaptionItems returns the languages, those that are automatic now, and the captions that attendees see at wallTime. now is that time on the machines' clock.
func (board *Board) ListCaptionItems(wallTime time.Time, now clock.Instant) (items []livetext.Item) {
	if languages := board.ListLanguages(); len(languages) > 0 {
		items = append(items, newItem("languages", languages))
	}
	if languages := slices.Sorted(maps.Keys(board.captions.automaticLanguages)); len(languages) > 0 {
		isOverridden := func(language string) bool { return board.captions.isOverridden(language, wallTime.UnixMilli()) }
		items = append(items, newItem("automatic_languages", slices.DeleteFunc(languages, isOverridden)))
	}
	for _, caption := range board.captions.listCurrentCaptions(wallTime.UnixMilli()) {
		digest := sha256.Sum256([]byte(caption.Language + " " + caption.ID))
		item := newItem(fmt.Sprintf("%s%x", CaptionKeyPrefix, digest[:5]), captionItem{caption.Language, caption.Text, caption.getExpiryTime() - caption.StartTime, caption.SpeakerID})
		item.Time = now.Add(time.UnixMilli(caption.StartTime).Sub(wallTime))
		item.IsDeferrable = board.isTranslation(caption)
		items = append(items, item)
	}
	return items
}

// indexItem has what changes often. A page shows only the questions and polls that it lists.
type indexItem struct {
	AcceptsQuestions bool `json:"accepts_questions"`
	// QuestionIDs and VoteCounts are parallel.
	QuestionIDs []ID        `json:"question_ids,omitempty"`
	VoteCounts  []int       `json:"vote_counts,omitempty"`
	Polls       []pollEntry `json:"polls,omitempty"`
	// Invitations maps the ID of a question to that of its invitation, which only the author can accept.
	Invitations map[ID]ID `json:"invitations,omitempty"`
}

type pollEntry struct {
	ID     ID        `json:"id"`
	State  PollState `json:"state,omitempty"`
	Counts []int     `json:"counts,omitempty"`
	// IsProvisional is true while Counts can change.
	IsProvisional bool `json:"is_provisional,omitempty"`
}

func newPollEntry(poll PollStatus) pollEntry {
	entry := pollEntry{ID: poll.ID, State: poll.State}
	if poll.State == Shared {
		entry.Counts, entry.IsProvisional = poll.Counts, len(poll.PendingServers) > 0
	}
	return entry
}

// contentItem is the immutable part of a question or poll.
type contentItem struct {
	Text    string   `json:"text"`
	Name    string   `json:"name,omitempty"`
	Options []string `json:"options,omitempty"`
}

// ListAudienceItems returns the questions and polls that attendees see, or nil if the producers have used neither.
func (board *Board) ListAudienceItems() (items []livetext.Item) {
	if board.settings.Time == 0 && len(board.pollStates) == 0 {
		return nil
	}
	index := indexItem{AcceptsQuestions: board.settings.AcceptsQuestions, Invitations: map[ID]ID{}}
	for _, poll := range board.listShownPolls() {
		index.Polls, items = append(index.Polls, newPollEntry(poll)), append(items, newItem(poll.ID.String(), contentItem{Text: poll.Text, Options: poll.Options}))
	}
	for _, question := range board.ListPublishedQuestions() {
		index.QuestionIDs, index.VoteCounts = append(index.QuestionIDs, question.ID), append(index.VoteCounts, question.VoteCount)
		items = append(items, newItem(question.ID.String(), contentItem{Text: question.Text, Name: question.Name}))
	}
	for _, invitation := range board.ListInvitations() {
		if invitation.State == Invited {
			index.Invitations[invitation.QuestionID] = invitation.ID
		}
	}
	return append(items, newItem("index", index))
}
