package board

import (
	"errors"
	"testing"
	"time"
)

func TestDelayedCopyOfARetriedCaptionChangesNothing(t *testing.T) {
	state := newFixture(t)
	delayed := state.forkFixture()
	for side, postTime := range map[*fixture]int64{state: 1000, delayed: 14_000} {
		side.postCaption(Caption{ID: "1", Revision: 1, Text: "first", PostTime: postTime, DurationMs: 2000})
		side.postCaption(Caption{ID: "2", Revision: 1, Text: "removed", PostTime: postTime})
		side.postCaption(Caption{ID: "3", Revision: 1, Text: "muted", Speaker: "ann", PostTime: postTime})
	}
	state.postCaption(Caption{ID: "2", PostTime: 2000})
	state.postCaption(Caption{ID: "4", Revision: 1, Text: "wrong", PostTime: 5000, DurationMs: 2000})
	state.postCaption(Caption{ID: "4", Revision: 1, Text: "second", PostTime: 5000, DurationMs: 2000})
	checkUnion(t, "[1000-3000 first; 5000-7001 second;]", func(union *Board) any {
		union.JudgeCaptions(func(subject string, start, _ time.Time) bool { return subject == "ann" && start.UnixMilli() < 2000 })
		return describeCues(union)
	}, state, delayed)
}

func TestRetryOfAStoredVoteIsConfirmedAfterTheClosingAndChangesNoTotal(t *testing.T) {
	state := newFixture(t)
	vote := Vote{Target: state.openPoll(), Subject: "eve", Choice: 1, Revision: 1, Client: "laptop"}
	state.addRecord(state.PrepareVote(vote, 1000))
	state.addRecord(state.PrepareVote(Vote{Target: vote.Target, Subject: "eve", Choice: 0, Revision: 5, Client: "phone"}, 2000))
	state.addRecord(state.PreparePollState(vote.Target, Closed))
	expected := state.getTally(vote.Target)
	state.addRecord(state.PrepareVote(vote, 3000))
	if actual := state.getTally(vote.Target); actual.counts != expected.counts || actual.digest != expected.digest {
		t.Errorf("after the retry the counts are %v and the digest is %x, expected %v and %x", actual.counts, actual.digest, expected.counts, expected.digest)
	}
	for _, other := range []Vote{
		{Target: vote.Target, Subject: "eve", Choice: 0, Revision: 1, Client: "laptop"},
		{Target: vote.Target, Subject: "eve", Choice: 1, Revision: 6, Client: "laptop"},
		{Target: vote.Target, Subject: "eve", Choice: 1, Revision: 1, Client: "tablet"},
		{Target: vote.Target, Subject: "bob", Choice: 1, Revision: 1, Client: "laptop"},
	} {
		if _, err := state.PrepareVote(other, 4000); !errors.Is(err, ErrConflict) {
			t.Errorf("%+v got %v after the closing, expected ErrConflict", other, err)
		}
	}
}

func TestDelayedCopyOfARetriedVoteDoesNotOverrideAnotherDevice(t *testing.T) {
	state := newFixture(t)
	vote := Vote{Target: state.openPoll(), Subject: "eve", Choice: 0, Revision: 1, Client: "laptop"}
	delayed := state.forkFixture()
	state.addRecord(state.PrepareVote(vote, 1000))
	state.addRecord(state.PrepareVote(Vote{Target: vote.Target, Subject: "eve", Choice: 1, Revision: 1, Client: "phone"}, 2000))
	delayed.addRecord(delayed.PrepareVote(vote, 5000))
	checkUnion(t, "[0 1]", getPollCounts, state, delayed)
	vote.Choice = 1
	if _, err := state.PrepareVote(vote, 6000); !errors.Is(err, StaleVoteError{Revision: 1}) {
		t.Errorf("another choice under the same revision got %v, expected a StaleVoteError", err)
	}
}
