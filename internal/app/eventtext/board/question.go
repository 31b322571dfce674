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

// questionRecord is immutable once the board has it.
type questionRecord struct {
	Question
	voteKey
	// searchText is the foldText of Text and Name.
	searchText string
	// rowIndex is the index in Board.questionRows.
	rowIndex int
}

// QuestionStatus is a question and what has happened to it.
type QuestionStatus struct {
	Question
	State     QuestionState `json:"state"`
	VoteCount int           `json:"vote_count"`
	// Revision rises with each decision.
	Revision int `json:"revision"`
	// IsSent is true while the speakers' list has the question. SpeakerRevision rises with each sending and withdrawal.
	IsSent          bool `json:"is_sent,omitempty"`
	SpeakerRevision int  `json:"speaker_revision"`
}

type settingsRecord struct {
	AcceptsQuestions bool  `json:"accepts_questions"`
	Time             int64 `json:"time"`
}

func (board *Board) applyQuestion(added *questionRecord) {
	board.addVoteKey(added.ID, added.voteKey)
	board.questionChangeCount++
	if old := board.questions[added.ID]; old == nil || added.Text == "" || old.Text != "" && added.Time < old.Time {
		added.searchText = foldText(added.Text + "\n" + added.Name)
		if old == nil {
			added.rowIndex, board.questionRows = len(board.questionRows), append(board.questionRows, questionRow{})
		} else {
			added.rowIndex = old.rowIndex
		}
		board.questions[added.ID] = added
		board.updateQuestionRow(added.ID)
	}
}

func (board *Board) applySettings(added *settingsRecord) {
	if added.Time > board.settings.Time || added.Time == board.settings.Time && !added.AcceptsQuestions {
		board.settings = *added
	}
}

func (board *Board) getQuestionState(id ID) QuestionState {
	if decisions := board.decisions[id]; decisions != nil {
		return decisions.getState()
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
	switch question.ID, err = deriveID(nonce, question.Text, question.Subject, question.Name); {
	case err != nil:
		return nil, err
	case board.questions[question.ID] != nil: // A retry is confirmed also after the questions have closed.
	case !board.settings.AcceptsQuestions:
		return nil, fmt.Errorf("%w: the producers are not taking questions", ErrConflict)
	case len(board.questions) >= MaxQuestionCount:
		return nil, fmt.Errorf("%w: the meeting has %d questions, which is the limit", ErrConflict, MaxQuestionCount)
	}
	return encodeRecord(questionKind, questionRecord{Question: *question, voteKey: board.getOrDrawVoteKey(question.ID)}), nil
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
	if decisions := board.decisions[id]; decisions != nil {
		status.State, status.Revision = decisions.getState(), decisions.revision
	}
	if decisions := board.speakerDecisions[id]; decisions != nil {
		status.IsSent, status.SpeakerRevision = board.isSent(status), decisions.revision
	}
	return status, nil
}

func compareQuestionTimes(left, right QuestionStatus) int {
	return cmp.Or(cmp.Compare(left.Time, right.Time), slices.Compare(left.ID[:], right.ID[:]))
}

// ListPublishedQuestions returns the questions that attendees see, the oldest first.
func (board *Board) ListPublishedQuestions() (questions []QuestionStatus) {
	for id, decisions := range board.decisions {
		if decisions.getState() != Published {
			continue
		}
		if question, err := board.FindQuestion(id); err == nil {
			questions = append(questions, question)
		}
	}
	slices.SortFunc(questions, compareQuestionTimes)
	return questions
}
