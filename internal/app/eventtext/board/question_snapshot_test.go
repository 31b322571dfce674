package board

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSnapshotEqualsTheBoardAndIgnoresLaterRecords(t *testing.T) {
	const questionCount = 50
	state, selectAll := newBoardWithQuestions(t, questionCount), func(QuestionStatus) bool { return true }
	pending := state.CopyQuestions().ListQuestions(func(question QuestionStatus) bool { return question.State == Pending })
	sending, err := state.PrepareSending(pending[0].ID, true, nil, 5)
	testutil.CheckNoError(t, err)
	state.ApplyRecord(sending)
	snapshot := state.CopyQuestions()
	before := snapshot.ListQuestions(selectAll)
	for _, actual := range before {
		if expected, _ := state.FindQuestion(actual.ID); actual != expected {
			t.Errorf("the snapshot has %+v, expected %+v", actual, expected)
		}
	}
	dismissal, err := state.PrepareDecision(pending[0].ID, Dismissed, nil, 6)
	testutil.CheckNoError(t, err)
	state.ApplyRecord(dismissal)
	state.ApplyRecord(encodeRecord(questionKind, questionRecord{Question: Question{ID: pending[1].ID}}))
	if after := snapshot.ListQuestions(selectAll); len(after) != questionCount || !slices.Equal(after, before) {
		t.Errorf("after a dismissal and an erasure the snapshot has %+v, expected the %d questions %+v", after, questionCount, before)
	}
	if count := len(state.CopyQuestions().ListQuestions(selectAll)); count != questionCount-1 {
		t.Errorf("a new snapshot has %d questions, expected %d without the erased one", count, questionCount-1)
	}
}
