package board

import "slices"

// questionRow is a question and the rest of its QuestionStatus, so that a pass over all questions reads no map.
type questionRow struct {
	record *questionRecord
	// status is immutable. It is nil for a question without a decision or a vote.
	status *QuestionStatus
}

// updateQuestionRow follows each change of the result of FindQuestion. id can be unknown, or that of a poll.
func (board *Board) updateQuestionRow(id ID) {
	record := board.questions[id]
	if record == nil {
		return
	}
	row := questionRow{record: record}
	if board.decisions[id] != nil || board.speakerDecisions[id] != nil || board.tallies[id] != nil {
		status, _ := board.FindQuestion(id) // No pass reads that of an erased question.
		row.status = &status
	}
	board.questionRows[record.rowIndex] = row
}

func (row questionRow) getStatus() QuestionStatus {
	if row.status != nil {
		return *row.status
	}
	return QuestionStatus{Question: row.record.Question, State: Pending}
}

// CountQuestionChanges rises whenever a question is added, or its text, author or state changes.
func (board *Board) CountQuestionChanges() int { return board.questionChangeCount }

// QuestionSnapshot is an immutable copy of a board's questions. A pass over it needs no lock, and so delays no caption.
type QuestionSnapshot struct{ rows []questionRow }

// CopyQuestions copies 16 bytes for each question.
func (board *Board) CopyQuestions() QuestionSnapshot {
	return QuestionSnapshot{rows: slices.Clone(board.questionRows)}
}

// ListQuestions returns the questions for which isSelected is true, the oldest first. It omits erased ones.
func (snapshot QuestionSnapshot) ListQuestions(isSelected func(question QuestionStatus) bool) (questions []QuestionStatus) {
	for _, row := range snapshot.rows {
		if question := row.getStatus(); row.record.Text != "" && isSelected(question) {
			questions = append(questions, question)
		}
	}
	slices.SortFunc(questions, compareQuestionTimes)
	return questions
}
