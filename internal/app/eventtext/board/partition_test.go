package board

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

// forkFixture returns another server's copy of state.
func (state *fixture) forkFixture() *fixture {
	other := &fixture{Board: New(), t: state.t}
	other.Servers = state.Servers
	other.mergeFixture(state)
	return other
}

func (state *fixture) mergeFixture(other *fixture) {
	for _, record := range other.records {
		state.addRecord(record, nil)
	}
}

// checkUnion compares describe with expected for the records of all sides, in several orders.
func checkUnion(t *testing.T, expected string, describe func(state *Board) any, sides ...*fixture) {
	t.Helper()
	var records [][]byte
	for _, side := range sides {
		records = append(records, side.records...)
	}
	for seed := range uint64(20) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(records), reflect.Swapper(records))
		state := New()
		for _, record := range records {
			state.ApplyRecord(record)
		}
		if actual := fmt.Sprint(describe(state)); actual != expected {
			t.Fatalf("the union is %s with seed %d, expected %s", actual, seed, expected)
		}
	}
}

func getPollCounts(state *Board) any { return state.ListPolls()[0].Counts }

func (state *fixture) openPoll() ID {
	poll := state.addPoll("Lunch?", "a", "b")
	state.addRecord(state.PreparePollState(poll, Open))
	return poll
}

func TestVoteKeyIsNotDerivedFromTheNonceAndARetriedPollCountsEachPersonOnce(t *testing.T) {
	first, second := newFixture(t), newFixture(t)
	poll, digest := first.openPoll(), sha256.Sum256(encodeJSON([]any{testNonce, []string{"Lunch?", "a\nb"}}))
	second.openPoll()
	if key := first.voteKeys[poll][0].Key; bytes.Contains(digest[:], key) || bytes.Equal(key, second.voteKeys[poll][0].Key) {
		t.Fatalf("the key %x depends only on the request, expected a random one", key)
	}
	first.addRecord(first.PrepareVote(Vote{Target: poll, Subject: "eve", Choice: 0, Client: "laptop"}, 1))
	second.addRecord(second.PrepareVote(Vote{Target: poll, Subject: "bob", Choice: 0, Client: "laptop"}, 1))
	second.mergeFixture(first)
	for _, subject := range []string{"eve", "bob"} {
		second.addRecord(second.PrepareVote(Vote{Target: poll, Subject: subject, Choice: 1, Client: "laptop"}, 2))
	}
	checkUnion(t, "[0 2]", getPollCounts, first, second)
}

func TestLastVoteCountsAcrossAPartitionAndADelayedOneOfTheSameClientDoesNot(t *testing.T) {
	for _, test := range []struct{ first, second, expected string }{
		{UnknownClient, UnknownClient, "[0 1]"}, {"laptop", "phone", "[0 1]"}, {"", "phone", "[0 1]"}, {"laptop", "laptop", "[1 0]"},
	} {
		europe := newFixture(t)
		poll := europe.openPoll()
		america := europe.forkFixture()
		europe.addRecord(europe.PrepareVote(Vote{Target: poll, Choice: 0, Revision: 3, Client: test.first}, 1000))
		america.addRecord(america.PrepareVote(Vote{Target: poll, Choice: 1, Revision: 1, Client: test.second}, 4000))
		checkUnion(t, test.expected, getPollCounts, europe, america)
	}
}

func TestDismissalEndsOnlyByAPublicationWhoseProducerHadSeenIt(t *testing.T) {
	for _, test := range []struct {
		name string
		// steps has a side, which is e or a, and the initial of a state.
		steps    string
		expected QuestionState
	}{
		{"later dismissal", "ea ep ad", Dismissed}, {"earlier dismissal", "ad ea ep", Dismissed}, {"dismissal after an undone one", "ed ep ad", Dismissed},
		{"unconfirmed copy of a dismissal", "ad ed ep", Published}, {"two restrictions", "ed ep ed aa", Answered},
	} {
		t.Run(test.name, func(t *testing.T) {
			europe := newFixture(t)
			id := europe.askQuestion(Question{Text: "Why?"})
			europe.addRecord(europe.PrepareDecision(id, Published, nil, 1))
			sides, states := map[byte]*fixture{'e': europe, 'a': europe.forkFixture()}, map[byte]QuestionState{'p': Published, 'a': Answered, 'd': Dismissed}
			for index, step := range strings.Fields(test.steps) {
				side := sides[step[0]]
				side.addRecord(side.PrepareDecision(id, states[step[1]], new(listAllQuestions(side.Board)[0].Revision), int64(1000+index*1000)))
			}
			getState := func(state *Board) any { return listAllQuestions(state)[0].State }
			checkUnion(t, string(test.expected), getState, europe, sides['a'])
			europe.mergeFixture(sides['a'])
			europe.addRecord(europe.PrepareDecision(id, Published, new(listAllQuestions(europe.Board)[0].Revision), 1))
			checkUnion(t, string(Published), getState, europe)
		})
	}
}

func TestHugeRevisionBlocksNoLaterDecision(t *testing.T) {
	state := newFixture(t)
	id := state.askQuestion(Question{Text: "Why?"})
	for _, expected := range []QuestionState{Published, Dismissed, Published, Answered, Dismissed} {
		state.addRecord(state.PrepareDecision(id, expected, new(math.MaxInt), 1))
		checkUnion(t, string(expected), func(state *Board) any { return listAllQuestions(state)[0].State }, state)
	}
}

func TestResultIsProvisionalUntilEveryServerHasConfirmedTheSameTotals(t *testing.T) {
	europe := newFixture(t)
	europe.Servers = []string{"eu-1", "us-1"}
	poll := europe.openPoll()
	america := europe.forkFixture()
	confirmTotals := func(side *fixture, server string) {
		for _, record := range side.PrepareTotals(server) {
			side.addRecord(record, nil)
		}
	}
	checkPending := func(expected ...string) {
		t.Helper()
		actual, items := europe.ListPolls()[0].PendingServers, fmt.Sprint(europe.ListAudienceItems())
		if !slices.Equal(actual, expected) || strings.Contains(items, "is_provisional") != (len(expected) > 0) {
			t.Fatalf("the pending servers are %q and the items %s, expected %q", actual, items, expected)
		}
	}
	europe.addRecord(europe.PreparePollState(poll, Shared))
	confirmTotals(europe, "eu-1")
	confirmTotals(america, "us-1")
	europe.mergeFixture(america)
	checkPending("us-1")
	america.addRecord(america.PrepareVote(Vote{Target: poll, Choice: 1}, 1))
	america.mergeFixture(europe)
	confirmTotals(america, "us-1")
	europe.addRecord(america.records[len(america.records)-1], nil) // It overtakes the vote.
	checkPending("us-1")
	europe.mergeFixture(america)
	checkPending("eu-1")
	confirmTotals(europe, "eu-1")
	checkPending()
}

func TestInvitationThatIsRetriedOnAnotherServerExistsOnce(t *testing.T) {
	first := newFixture(t)
	question := first.askQuestion(Question{Text: "Why?", Name: "Eve", Subject: "eve"})
	second := first.forkFixture()
	for index, side := range []*fixture{first, second} {
		invitation := side.NewInvitation(question)
		invitation.Speaker = auth.FirstGuestSpeakerID + media.SpeakerID(index)
		side.addRecord(side.PrepareInvitation(invitation))
	}
	expected := first.ListInvitations()
	checkUnion(t, fmt.Sprint(expected), func(state *Board) any { return state.ListInvitations() }, first, second)

	expected[0].State = Ended
	first.addRecord(first.PrepareInvitation(expected[0]))
	first.addRecord(first.PrepareInvitation(first.NewInvitation(question)))
	if next := first.ListInvitations(); len(next) != 1 || next[0].GetGuestSubject() == expected[0].GetGuestSubject() {
		t.Errorf("the invitations after the end of %v are %v, expected one with another subject", expected[0], next)
	}
}

func TestPersonWhoVotesOnBothCopiesOfARetriedPollCountsOnce(t *testing.T) {
	first, second := newFixture(t), newFixture(t)
	for index, side := range []*fixture{first, second} {
		side.addRecord(side.PrepareVote(Vote{Target: side.openPoll(), Subject: "eve", Choice: index, Client: "laptop"}, int64(1+index)))
	}
	first.mergeFixture(second)
	if counts := first.ListPolls()[0].Counts; !slices.Equal(counts, []int{0, 1}) {
		t.Errorf("the counts are %v, expected [0 1]", counts)
	}
}
