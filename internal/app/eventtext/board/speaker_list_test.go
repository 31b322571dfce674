package board

import (
	"fmt"
	"strings"
	"testing"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/testbed/testutil"
)

func joinValues(items []livetext.Item) string {
	var values strings.Builder
	for _, item := range items {
		values.WriteString(item.Value)
	}
	return values.String()
}

func TestSentQuestionLeavesTheSpeakersListInAnyOrderOfRecords(t *testing.T) {
	for name, test := range map[string]struct {
		// editSides has two servers that were partitioned after the sending at the time 10.
		editSides func(near, far *fixture, id ID)
		isListed  bool
	}{
		"publication": {func(near, _ *fixture, id ID) { near.addRecord(near.PrepareDecision(id, Published, nil, 20)) }, true},
		"withdrawal":  {func(near, _ *fixture, id ID) { near.addRecord(near.PrepareSending(id, false, nil, 5)) }, false},
		"answer":      {func(near, _ *fixture, id ID) { near.addRecord(near.PrepareDecision(id, Answered, nil, 5)) }, false},
		"second sending": {func(near, _ *fixture, id ID) {
			near.addRecord(near.PrepareSending(id, false, new(1), 20))
			near.addRecord(near.PrepareSending(id, true, new(2), 5))
		}, true},
		"retry of the sending on a server that lacks the withdrawal": {func(near, far *fixture, id ID) {
			near.addRecord(near.PrepareSending(id, false, new(1), 20))
			far.addRecord(far.PrepareSending(id, true, new(0), 30))
		}, false},
		"publication after a dismissal with a slow clock": {func(near, _ *fixture, id ID) {
			near.addRecord(near.PrepareDecision(id, Dismissed, nil, 5))
			near.addRecord(near.PrepareDecision(id, Published, new(1), 30))
		}, false},
		"sending after a dismissal and a publication": {func(near, _ *fixture, id ID) {
			near.addRecord(near.PrepareDecision(id, Dismissed, nil, 20))
			near.addRecord(near.PrepareDecision(id, Published, new(1), 30))
			near.addRecord(near.PrepareSending(id, true, new(1), 5))
		}, true},
		"erasure": {func(near, _ *fixture, _ ID) {
			near.addRecord(RedactRecord(near.records[1], control.Erasures{control.GetPseudonym("eve@example.com"): true}, false), nil)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			near := newFixture(t)
			id := near.askQuestion(Question{Text: "Why?", Subject: "eve@example.com", Name: "Eve"})
			near.addRecord(near.PrepareSending(id, true, new(0), 10))
			far := near.forkFixture()
			test.editSides(near, far, id)
			expected := strings.Repeat("null", MaxSentCount+MaxShownPollCount)
			if test.isListed {
				expected = strings.Replace(expected, "null", fmt.Sprintf(`{"text":"Why?","name":"Eve","id":%q}`, id), 1)
			}
			checkUnion(t, expected, func(state *Board) any { return joinValues(state.ListSpeakerItems()) }, near, far)
		})
	}
}

func TestSendingIsRefusedAboveTheLimitAndAgainstALaterDecision(t *testing.T) {
	state := newFixture(t)
	var ids []ID
	for index := range MaxSentCount + 1 {
		ids = append(ids, state.askQuestion(Question{Text: fmt.Sprint("Question ", index)}))
	}
	checkRefusal := func(id ID, expected string) {
		t.Helper()
		_, err := state.PrepareSending(id, true, new(0), 20)
		testutil.CheckError(t, err, expected)
	}
	for _, id := range ids[1:] {
		state.addRecord(state.PrepareSending(id, true, new(0), 10))
	}
	if values := joinValues(state.ListAudienceItems()); strings.Contains(values, "Question") {
		t.Errorf("attendees receive %s, expected no unpublished question", values)
	}
	checkRefusal(ids[0], "which is the limit")
	state.addRecord(state.PrepareSending(ids[1], false, nil, 11))
	checkRefusal(ids[1], "withdrawn")
	state.addRecord(state.PrepareDecision(ids[0], Dismissed, nil, 12))
	checkRefusal(ids[0], "is dismissed")
}

func TestSpeakersGetAPollsCountsOnlyWhileAttendeesDo(t *testing.T) {
	state := newFixture(t)
	id := state.addPoll("Lunch?", "Soup", "Salad")
	for _, pollState := range pollStates {
		if pollState != Draft {
			state.addRecord(state.PreparePollState(id, pollState))
		}
		values := joinValues(state.ListSpeakerItems())
		if strings.Contains(values, "Lunch?") != pollState.isShown() || strings.Contains(values, "counts") != (pollState == Shared) {
			t.Errorf("speakers receive %s of a poll that is %s, expected its text while it is shown and its counts while it is shared", values, pollState)
		}
	}
}
