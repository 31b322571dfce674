package board

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/testbed/testutil"
)

const testNonce = "0123456789abcdef"

// fixture is a board that takes questions, and its records.
type fixture struct {
	*Board
	t       *testing.T
	records [][]byte
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	state := &fixture{Board: New(), t: t}
	state.addRecord(state.PrepareSettings(true, 1), nil)
	return state
}

func (state *fixture) addRecord(record []byte, err error) {
	state.t.Helper()
	testutil.CheckNoError(state.t, err)
	state.records = append(state.records, record)
	state.ApplyRecord(record)
}

func (state *fixture) askQuestion(question Question) ID {
	state.addRecord(state.PrepareQuestion(&question, testNonce))
	return question.ID
}

func (state *fixture) addPoll(text string, options ...string) ID {
	poll := Poll{Text: text, Options: options}
	state.addRecord(state.PreparePoll(&poll, testNonce))
	return poll.ID
}

func listAllQuestions(state *Board) []QuestionStatus {
	return state.CopyQuestions().ListQuestions(func(QuestionStatus) bool { return true })
}

func TestAnyOrderAndDuplicatesCountEachPersonOnce(t *testing.T) {
	state, random := newFixture(t), rand.New(rand.NewPCG(3, 4))
	poll, question := state.addPoll("Lunch?", "a", "b", "c"), state.askQuestion(Question{Text: "Why?", Time: 9})
	state.askQuestion(Question{Text: " Why?\n", Time: 5})
	state.addRecord(state.PreparePollState(poll, Open))
	for _, decision := range []QuestionState{Published, Dismissed, Published} {
		state.addRecord(state.PrepareDecision(question, decision, nil, 1))
	}
	choices, expected := map[string]int{}, make([]int, 3)
	for range 500 {
		subject, choice := fmt.Sprint(random.IntN(100)), random.IntN(3)
		choices[subject] = choice
		state.addRecord(state.PrepareVote(Vote{Target: poll, Subject: subject, Choice: choice}, random.Int64N(1000)))
		state.addRecord(state.PrepareVote(Vote{Target: question, Subject: subject, Choice: 1}, 1))
		state.addRecord(state.PrepareCaption(&Caption{Language: "en", ID: subject, Text: fmt.Sprint(choice), PostTime: 1 + random.Int64N(1000)}))
	}
	state.addRecord(state.PreparePollState(poll, Shared))
	for _, choice := range choices {
		expected[choice]++
	}
	for range 20 {
		replica, records := New(), slices.Concat(state.records, state.records)
		random.Shuffle(len(records), reflect.Swapper(records))
		for _, record := range records {
			replica.ApplyRecord(record)
		}
		questions, counts := listAllQuestions(replica), replica.ListPolls()[0].Counts
		if !slices.Equal(counts, expected) || len(questions) != 1 || questions[0].VoteCount != len(choices) {
			t.Fatalf("the counts are %v and the questions %+v, expected %v and one with %d votes", counts, questions, expected, len(choices))
		}
		if !slices.Equal(replica.ListAudienceItems(), state.ListAudienceItems()) || !reflect.DeepEqual(replica.ListCaptions("en"), state.ListCaptions("en")) {
			t.Fatalf("the items %v or the captions differ from those in the original order", replica.ListAudienceItems())
		}
	}
}

func TestRequestsThatWaitedInAPausedServerOverrideNothing(t *testing.T) {
	state, paused := newFixture(t), New()
	poll, question := state.addPoll("Lunch?", "a", "b"), state.askQuestion(Question{Text: "Why?"})
	state.addRecord(state.PreparePollState(poll, Open))
	for _, record := range state.records {
		paused.ApplyRecord(record)
	}
	state.addRecord(state.PrepareVote(Vote{Target: poll, Choice: 0, Revision: 2}, 1))
	state.addRecord(state.PrepareDecision(question, Dismissed, new(0), 1))
	state.addRecord(state.PrepareCaption(&Caption{Language: "en", ID: "1", Revision: 2, Text: "Good morning", PostTime: 1}))
	delayedVote := Vote{Target: poll, Choice: 1, Revision: 1}
	state.addRecord(paused.PrepareVote(delayedVote, 9))
	state.addRecord(paused.PrepareDecision(question, Published, new(0), 9))
	state.addRecord(paused.PrepareCaption(&Caption{Language: "en", ID: "1", Revision: 1, Text: "Good", PostTime: 9}))
	actual := fmt.Sprintln(state.ListPolls()[0].Counts, listAllQuestions(state.Board)[0].State, state.ListCaptions("en")[0].Text)
	if expected := "[1 0] dismissed Good morning\n"; actual != expected {
		t.Errorf("the state is %q, expected %q", actual, expected)
	}
	_, err := state.PrepareVote(delayedVote, 9)
	testutil.CheckError(t, err, "above 2")
	_, err = state.PrepareDecision(question, Published, new(0), 1)
	testutil.CheckError(t, err, "dismissed in the meantime")
}

func TestAttendeesReceiveOnlyWhatProducersHaveReleased(t *testing.T) {
	state := newFixture(t)
	for decision, text := range map[QuestionState]string{Published: "visible", Dismissed: "secret 1", Answered: "secret 2"} {
		state.addRecord(state.PrepareDecision(state.askQuestion(Question{Text: text, Subject: "secret@example.com", Name: "Eve"}), decision, nil, 1))
	}
	state.askQuestion(Question{Text: "secret with the same nonce", Subject: "secret@example.com", Name: "Eve"})
	state.addPoll("secret draft", "a", "b")
	poll := state.addPoll("visible", "a", "b")
	for _, pollState := range []PollState{Open, Closed} {
		state.addRecord(state.PreparePollState(poll, pollState))
		if items := fmt.Sprint(state.ListAudienceItems()); strings.Contains(items, "secret") || strings.Contains(items, `"counts"`) || strings.Count(items, "visible") != 2 {
			t.Errorf("the items are %s, expected one question and one poll without results", items)
		}
	}
}

func TestRedactionRemovesErasedPeopleAndTheKeysAndKeepsTheCounts(t *testing.T) {
	state, redacted := newFixture(t), New()
	state.askQuestion(Question{Text: "from eve", Subject: "eve", Name: "eve"})
	question, poll := state.askQuestion(Question{Text: "anonymous"}), state.addPoll("Lunch?", "a", "b")
	state.addRecord(state.PreparePollState(poll, Open))
	state.addRecord(state.PrepareVote(Vote{Target: poll, Subject: "eve", Choice: 1}, 1))
	erasures := control.Erasures{control.GetPseudonym("eve"): true}
	for _, record := range state.records {
		record = RedactRecord(record, erasures, true)
		if bytes.Contains(record, []byte("eve")) || bytes.Contains(record, []byte("vote_key")) || !bytes.Equal(record, RedactRecord(record, erasures, true)) {
			t.Errorf("the redacted record %q names eve, has a key or changes again", record)
		}
		redacted.ApplyRecord(record)
		state.ApplyRecord(record)
	}
	for _, replica := range []*Board{redacted, state.Board} {
		if questions := listAllQuestions(replica); len(questions) != 1 || questions[0].ID != question || replica.ListPolls()[0].Counts[1] != 1 {
			t.Errorf("the questions are %+v and the polls %+v, expected the anonymous question and one vote", questions, replica.ListPolls())
		}
	}
}

func TestLongestTextsFitAnItemAndLongerOnesAreRefused(t *testing.T) {
	state, repeatText := newFixture(t), func(count int) string { return strings.Repeat("😀", count) }
	question := state.askQuestion(Question{Text: repeatText(MaxQuestionCharacterCount), Subject: strings.Repeat(`"`, 255), Name: strings.Repeat(`"`, 255)})
	poll := state.addPoll(repeatText(MaxPollCharacterCount), slices.Repeat([]string{repeatText(MaxOptionCharacterCount)}, MaxOptionCount)...)
	state.addRecord(state.PrepareCaption(&Caption{Language: "en", ID: "1", Text: repeatText(MaxCaptionCharacterCount), PostTime: 1}))
	for _, record := range state.records {
		if len(record) > min(livetext.MaxValueBytes, 4000) {
			t.Errorf("a record of kind %c has %d bytes, which fit no item or log", record[0], len(record))
		}
	}
	getError := func(_ []byte, err error) error { return err }
	if err := getError(state.PrepareVote(Vote{Target: question, Subject: "eve", Choice: 1}, 1)); !errors.Is(err, ErrUnknown) {
		t.Errorf("a vote on a pending question returned %v, expected %v", err, ErrUnknown)
	}
	state.addRecord(state.PreparePollState(poll, Closed))
	state.addRecord(state.PrepareDecision(question, Published, nil, 1))
	state.addRecord(state.PrepareSettings(false, 1), nil)
	for expected, err := range map[string]error{
		"301 characters": getError(state.PrepareQuestion(&Question{Text: repeatText(301)}, testNonce)),
		"0 characters":   getError(state.PrepareQuestion(&Question{Text: " \n\x00"}, testNonce)),
		"not taking":     getError(state.PrepareQuestion(&Question{Text: "late"}, testNonce)),
		"1 answers":      getError(state.PreparePoll(&Poll{Text: "?", Options: []string{"a", " "}}, testNonce)),
		"already closed": getError(state.PreparePollState(poll, Open)),
		"has closed":     getError(state.PrepareVote(Vote{Target: poll, Subject: "eve", Choice: 0}, 1)),
		"choice is 2":    getError(state.PrepareVote(Vote{Target: question, Subject: "eve", Choice: 2}, 1)),
		"201 characters": getError(state.PrepareCaption(&Caption{Language: "en", ID: "2", Text: repeatText(201)})),
		"BCP 47":         getError(state.PrepareCaption(&Caption{Language: "../en", ID: "2", Text: "a"})),
	} {
		testutil.CheckError(t, err, expected)
	}
}

func TestCaptionIsPublishedFromItsStartUntilItExpires(t *testing.T) {
	state := newFixture(t)
	state.addRecord(state.PrepareCaption(&Caption{Language: "en", ID: "1", Text: "hello", PostTime: 1000, StartTime: 2000, DurationMs: 1000}))
	for index, isExpected := range []bool{false, true, false} {
		now := time.UnixMilli(int64(1500 + 1000*index))
		if items := fmt.Sprint(state.ListCaptionItems(now, 1)); strings.Contains(items, "hello") != isExpected {
			t.Errorf("at %d ms the items are %s, expected the caption: %t", now.UnixMilli(), items, isExpected)
		}
	}
}

func FuzzApplyRecord(f *testing.F) {
	f.Add([]byte(`p{"options":["","","","","","","","",""]}`))
	f.Add(append([]byte{voteKind}, bytes.Repeat([]byte{8}, 26)...))
	f.Fuzz(func(t *testing.T, record []byte) {
		state := New()
		state.ApplyRecord(record)
		items, polls := state.ListAudienceItems(), state.ListPolls()
		if state.ApplyRecord(record); !slices.Equal(items, state.ListAudienceItems()) || !reflect.DeepEqual(polls, state.ListPolls()) {
			t.Errorf("a duplicate of %q changed the state", record)
		}
	})
}
