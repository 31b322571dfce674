package board

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// MaxQuestionCharacterCount bounds Question.Text.
	MaxQuestionCharacterCount = 300
	// MaxQuestionCount bounds a meeting's questions.
	MaxQuestionCount = 100_000
	// MaxPublishedCount bounds the questions that attendees see at one time, and so a late joiner's wait for them.
	MaxPublishedCount = 20
)

// QuestionState is a producer's latest decision. Attendees see only Published questions.
type QuestionState string

// The states of a question.
const (
	Pending   QuestionState = "pending"
	Published QuestionState = "published"
	Answered  QuestionState = "answered"
	Dismissed QuestionState = "dismissed"
)

// Question is what an attendee has asked.
type Question struct {
	ID ID `json:"id"`
	// Text is empty after its author's erasure.
	Text string `json:"text"`
	// Subject and Name are empty for an anonymous question.
	Subject string `json:"subject,omitempty"`
	Name    string `json:"name,omitempty"`
	Time    int64  `json:"time"`
}

type questionRecord struct {
	Question
	VoteKey []byte `json:"vote_key,omitempty"`
}

// QuestionStatus is a question and what has happened to it.
type QuestionStatus struct {
	Question
	State     QuestionState `json:"state"`
	VoteCount int           `json:"vote_count"`
	// Revision counts the decisions.
	Revision int `json:"revision"`
}

type decisionRecord struct {
	ID       ID            `json:"id"`
	State    QuestionState `json:"state"`
	Revision int           `json:"revision"`
}

type settingsRecord struct {
	AcceptsQuestions bool  `json:"accepts_questions"`
	Time             int64 `json:"time"`
}

func (board *Board) applyQuestion(added *questionRecord) {
	if old := board.questions[added.ID]; old == nil || added.Text == "" || old.Text != "" && added.Time < old.Time {
		board.questions[added.ID] = added
	}
}

// applyDecision resolves a tie by the alphabetical order of the states, in which Published loses.
func (board *Board) applyDecision(added *decisionRecord) {
	if old := board.decisions[added.ID]; old == nil || cmp.Or(cmp.Compare(added.Revision, old.Revision), cmp.Compare(old.State, added.State)) > 0 {
		board.decisions[added.ID] = added
	}
}

func (board *Board) applySettings(added *settingsRecord) {
	if added.Time > board.settings.Time || added.Time == board.settings.Time && !added.AcceptsQuestions {
		board.settings = *added
	}
}

func (board *Board) getQuestionState(id ID) QuestionState {
	if decision := board.decisions[id]; decision != nil {
		return decision.State
	}
	return Pending
}

// AcceptsQuestions is false until a producer opens the questions.
func (board *Board) AcceptsQuestions() bool { return board.settings.AcceptsQuestions }

// PrepareSettings returns the record that opens or closes the questions.
func (board *Board) PrepareSettings(acceptsQuestions bool, now int64) []byte {
	return encodeRecord(settingsKind, settingsRecord{AcceptsQuestions: acceptsQuestions, Time: max(now, board.settings.Time+1)})
}

// PrepareQuestion validates and normalizes question, sets its ID and returns its record.
func (board *Board) PrepareQuestion(question *Question, nonce string) (record []byte, err error) {
	if question.Text, err = cleanText("the question", question.Text, 1, MaxQuestionCharacterCount); err != nil {
		return nil, err
	}
	var voteKey []byte
	switch question.ID, voteKey, err = deriveIdentity(nonce, question.Text, question.Subject, question.Name); {
	case err != nil:
		return nil, err
	case board.questions[question.ID] != nil: // A retry is confirmed also after the questions have closed.
	case !board.settings.AcceptsQuestions:
		return nil, fmt.Errorf("%w: the producers are not taking questions", ErrConflict)
	case len(board.questions) >= MaxQuestionCount:
		return nil, fmt.Errorf("%w: the meeting has %d questions, which is the limit", ErrConflict, MaxQuestionCount)
	}
	return encodeRecord(questionKind, questionRecord{*question, voteKey}), nil
}

// PrepareDecision returns the record that gives the question id the state. Unless seenRevision is nil, it refuses to publish
// against a later decision.
func (board *Board) PrepareDecision(id ID, state QuestionState, seenRevision *int) ([]byte, error) {
	if states := []QuestionState{Published, Answered, Dismissed}; !slices.Contains(states, state) {
		return nil, fmt.Errorf("state is %.40q, expected one of %q", state, states)
	}
	question, err := board.FindQuestion(id)
	switch {
	case err != nil:
		return nil, err
	case state != Published:
	case question.State == Published:
		question.Revision-- // A retry must not outrank a concurrent dismissal.
	case seenRevision != nil && *seenRevision < question.Revision:
		return nil, fmt.Errorf("%w: the question was %s in the meantime", ErrConflict, question.State)
	case len(board.listPublishedQuestions()) >= MaxPublishedCount:
		return nil, fmt.Errorf("%w: %d questions are published, which is the limit. Mark one as answered first", ErrConflict, MaxPublishedCount)
	}
	if seenRevision != nil && state != question.State {
		question.Revision = max(question.Revision, *seenRevision) // The producer may have seen a decision that this server lacks.
	}
	return encodeRecord(decisionKind, decisionRecord{ID: id, State: state, Revision: question.Revision + 1}), nil
}

// IsQuestionErased is false for a question whose record has not arrived.
func (board *Board) IsQuestionErased(id ID) bool {
	record := board.questions[id]
	return record != nil && record.Text == ""
}

// FindQuestion returns ErrUnknown also for an erased question.
func (board *Board) FindQuestion(id ID) (QuestionStatus, error) {
	record := board.questions[id]
	if record == nil || record.Text == "" {
		return QuestionStatus{}, ErrUnknown
	}
	status := QuestionStatus{Question: record.Question, State: Pending, VoteCount: board.getTally(id).counts[1]}
	if decision := board.decisions[id]; decision != nil {
		status.State, status.Revision = decision.State, decision.Revision
	}
	return status, nil
}

func compareQuestionTimes(left, right QuestionStatus) int {
	return cmp.Or(cmp.Compare(left.Time, right.Time), slices.Compare(left.ID[:], right.ID[:]))
}

// ListQuestions returns the oldest maxCount questions for which isSelected is true, in order. It calls isSelected once for each question.
func (board *Board) ListQuestions(maxCount int, isSelected func(question QuestionStatus) bool) []QuestionStatus {
	questions := []QuestionStatus{}
	keepOldest := func() {
		slices.SortFunc(questions, compareQuestionTimes)
		questions = questions[:min(len(questions), maxCount)]
	}
	for id := range board.questions {
		if question, err := board.FindQuestion(id); err == nil && isSelected(question) {
			if questions = append(questions, question); len(questions)/2 > maxCount {
				keepOldest()
			}
		}
	}
	keepOldest()
	return questions
}

func (board *Board) listPublishedQuestions() (questions []QuestionStatus) {
	for id, decision := range board.decisions {
		if decision.State != Published {
			continue
		}
		if question, err := board.FindQuestion(id); err == nil {
			questions = append(questions, question)
		}
	}
	slices.SortFunc(questions, compareQuestionTimes)
	return questions
}
