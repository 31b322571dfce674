package board

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/meshrelay/internal/protocol/livetext"
)

// This file has all that speakers receive. internal/app/web/assets/speaker_text.js describes the same values.

// MaxSentCount bounds the questions that speakers see at one time.
const MaxSentCount = 5

// speakerItem is a question or a poll.
type speakerItem struct {
	contentItem
	pollEntry
}

// getSendTime returns the time of the latest sending of the question id.
func (board *Board) getSendTime(id ID) (sendTime int64) {
	for _, publication := range board.speakerDecisions.getSet(id).publications {
		sendTime = max(sendTime, publication.Time)
	}
	return sendTime
}

// isSent is false from an answer or a dismissal until the next sending, also if the question is published again.
func (board *Board) isSent(question QuestionStatus) bool {
	return (question.State == Pending || question.State == Published) && board.speakerDecisions.getSet(question.ID).getState() == Published &&
		board.getSendTime(question.ID) > board.decisions.getSet(question.ID).restrictionTime
}

// ListSentQuestions returns the speakers' list in the order of sending. Servers that were partitioned can have sent more than MaxSentCount.
func (board *Board) ListSentQuestions() (questions []QuestionStatus) {
	for id := range board.speakerDecisions {
		if question, err := board.FindQuestion(id); err == nil && question.IsSent {
			questions = append(questions, question)
		}
	}
	slices.SortFunc(questions, func(left, right QuestionStatus) int {
		return cmp.Or(cmp.Compare(board.getSendTime(left.ID), board.getSendTime(right.ID)), compareQuestionTimes(left, right))
	})
	return questions
}

// PrepareSending returns the record that sends the question id to the speakers, or withdraws it. Unless seenRevision is nil, it refuses
// to send against a later withdrawal.
func (board *Board) PrepareSending(id ID, isSent bool, seenRevision *int, now int64) ([]byte, error) {
	question, err := board.FindQuestion(id)
	switch {
	case err != nil:
		return nil, err
	case !isSent || question.IsSent:
	case question.State == Answered || question.State == Dismissed:
		return nil, fmt.Errorf("%w: the question is %s. Publish it first", ErrConflict, question.State)
	case seenRevision != nil && *seenRevision < question.SpeakerRevision:
		return nil, fmt.Errorf("%w: the question was withdrawn from the speakers in the meantime", ErrConflict)
	case len(board.ListSentQuestions()) >= MaxSentCount:
		return nil, fmt.Errorf("%w: the speakers have %d questions, which is the limit. Withdraw one or mark it as answered first", ErrConflict, MaxSentCount)
	}
	states := map[bool]QuestionState{true: Published, false: Dismissed}
	now = max(now, board.decisions.getSet(id).restrictionTime+1)
	return encodeRecord(speakerListKind, board.speakerDecisions.getSet(id).newDecision(id, states[question.IsSent], states[isSent], seenRevision, now)), nil
}

// ListSpeakerItems returns the speakers' list and the polls that attendees see, or nil if the meeting has used neither.
// The keys are fixed, and an unused one has the value null, so that a receiver overwrites each text that has been withdrawn.
func (board *Board) ListSpeakerItems() (items []livetext.Item) {
	if len(board.speakerDecisions) == 0 && len(board.openedPolls) == 0 {
		return nil
	}
	var questions [MaxSentCount]*speakerItem
	for index, question := range board.ListSentQuestions() {
		if index < len(questions) {
			questions[index] = &speakerItem{contentItem{Text: question.Text, Name: question.Name}, pollEntry{ID: question.ID}}
		}
	}
	var polls [MaxShownPollCount]*speakerItem
	for index, poll := range board.listShownPolls() {
		if index < len(polls) {
			polls[index] = &speakerItem{contentItem{Text: poll.Text, Options: poll.Options}, newPollEntry(poll)}
		}
	}
	for index, value := range slices.Concat(questions[:], polls[:]) {
		items = append(items, newItem(fmt.Sprint(index), value))
	}
	return items
}
