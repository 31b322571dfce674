package board

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// newBoardWithQuestions returns questions of about 100 characters, with equal times and vote counts among them. Every third is anonymous,
// and every tenth is answered.
func newBoardWithQuestions(tb testing.TB, count int) *Board {
	tb.Helper()
	state, random := New(), rand.New(rand.NewPCG(1, 2))
	applyRecord := func(record []byte, err error) {
		testutil.CheckNoError(tb, err)
		state.ApplyRecord(record)
	}
	applyRecord(state.PrepareSettings(true, 1), nil)
	for index := range count {
		topic := []string{"Budget", "Büro", "roadmap"}[random.IntN(3)]
		question := Question{Text: fmt.Sprintf("What happens to the %s of our team in the next quarter, and who has made that decision? Number %d", topic, index), Time: random.Int64N(int64(count))}
		if index%3 > 0 {
			question.Subject, question.Name = fmt.Sprintf("person%d@example.com", index), fmt.Sprint("Ann ", index)
		}
		applyRecord(state.PrepareQuestion(&question, testNonce))
		if index%10 == 0 {
			applyRecord(state.PrepareDecision(question.ID, Published, nil, 1))
			for voter := range random.IntN(5) {
				applyRecord(state.PrepareVote(Vote{Target: question.ID, Subject: fmt.Sprint("voter", voter), Choice: 1}, 2))
			}
			applyRecord(state.PrepareDecision(question.ID, Answered, nil, 3))
		}
	}
	return state
}

// readAllPages calls handlePage, unless it is nil, before it requests the next page.
func readAllPages(t *testing.T, state *Board, search QuestionSearch, handlePage func(page QuestionPage)) (questions []QuestionStatus) {
	t.Helper()
	for {
		page, err := state.CopyQuestions().SearchQuestions(search)
		testutil.CheckNoError(t, err)
		if handlePage != nil {
			handlePage(page)
		}
		if questions, search.Cursor = append(questions, page.Questions...), page.NextCursor; search.Cursor == "" {
			return questions
		}
	}
}

func TestPagesOfASearchEqualTheSortedMatches(t *testing.T) {
	state := newBoardWithQuestions(t, 700)
	for order, compare := range map[QuestionOrder]func(left, right QuestionStatus) int{
		OldestFirst:    func(_, _ QuestionStatus) int { return 0 },
		NewestFirst:    func(left, right QuestionStatus) int { return cmp.Compare(right.Time, left.Time) },
		MostVotesFirst: func(left, right QuestionStatus) int { return cmp.Compare(right.VoteCount, left.VoteCount) },
	} {
		for search, isMatch := range map[QuestionSearch]func(question QuestionStatus) bool{
			{}:                func(QuestionStatus) bool { return true },
			{State: Answered}: func(question QuestionStatus) bool { return question.State == Answered },
			{Query: " ann  BÜRO"}: func(question QuestionStatus) bool {
				return question.Name != "" && strings.Contains(question.Text, "Büro")
			},
			{Query: "@example"}: func(QuestionStatus) bool { return false },
		} {
			search.Order, search.MaxCount = order, 35
			expected, offset := state.CopyQuestions().ListQuestions(isMatch), 0
			slices.SortStableFunc(expected, compare)
			actual := readAllPages(t, state, search, func(page QuestionPage) {
				if page.MatchCount != len(expected) || page.Offset != offset || len(page.Questions) == 0 && offset > 0 || page.QuestionCounts[Pending] != 630 {
					t.Errorf("%+v: the page has the offset %d of %d matches and the counts %v, expected %d of %d and 630 pending", search, page.Offset, page.MatchCount, page.QuestionCounts, offset, len(expected))
				}
				offset += len(page.Questions)
			})
			if !slices.Equal(actual, expected) {
				t.Errorf("%+v: the pages have %d questions, expected the %d matches in order", search, len(actual), len(expected))
			}
		}
	}
}

func TestDismissalsOnAnEarlierPageSkipNoQuestion(t *testing.T) {
	state := newBoardWithQuestions(t, 100)
	actual := readAllPages(t, state, QuestionSearch{State: Pending, MaxCount: 7}, func(page QuestionPage) {
		for _, question := range page.Questions[1:] {
			record, err := state.PrepareDecision(question.ID, Dismissed, nil, 5)
			testutil.CheckNoError(t, err)
			state.ApplyRecord(record)
		}
	})
	if len(actual) != 90 {
		t.Errorf("the pages have %d questions, expected all 90 pending ones", len(actual))
	}
}

func TestSearchFindsNoErasedQuestion(t *testing.T) {
	state := newFixture(t)
	state.askQuestion(Question{Text: "Secret?", Subject: "eve", Name: "Eve"})
	state.ApplyRecord(RedactRecord(state.records[1], control.Erasures{control.GetPseudonym("eve"): true}, false))
	for _, query := range []string{"", "secret", "eve"} {
		if page, err := state.CopyQuestions().SearchQuestions(QuestionSearch{Query: query, MaxCount: 1}); err != nil || page.MatchCount > 0 || len(page.QuestionCounts) > 0 {
			t.Errorf("the result for %q is %+v with the error %v, expected no question", query, page, err)
		}
	}
}

func TestSearchIgnoresLetterCaseAndAccents(t *testing.T) {
	state := newFixture(t)
	state.askQuestion(Question{Text: "Zürich, Hauptstraße, Malaga, ガス?", Subject: "zoe", Name: "Zoe\u0308"})
	for query, expected := range map[string]int{"zurich": 1, "ZÜRICH": 1, "zu\u0308rich": 1, "málaga": 1, "STRASSE": 1, "zoë": 1, "ガス": 1, "カス": 0, "zarich": 0} {
		if page, err := state.CopyQuestions().SearchQuestions(QuestionSearch{Query: query, MaxCount: 1}); err != nil || page.MatchCount != expected {
			t.Errorf("%q has %d matches with the error %v, expected %d", query, page.MatchCount, err, expected)
		}
	}
}

func TestInvalidSearchNamesItsParameter(t *testing.T) {
	for expected, search := range map[string]QuestionSearch{
		"state is": {State: "new"}, "sort is": {Order: "name"}, "cursor is": {Cursor: "1.2.x"}, "21 words": {Query: strings.Repeat("a ", 21)},
	} {
		_, err := New().CopyQuestions().SearchQuestions(search)
		testutil.CheckError(t, err, expected)
	}
}

func BenchmarkSearchQuestions(b *testing.B) {
	for _, count := range []int{10, 20_000, MaxQuestionCount} {
		state := newBoardWithQuestions(b, count)
		b.Run(fmt.Sprint(count, "/copy"), func(b *testing.B) {
			for b.Loop() {
				state.CopyQuestions()
			}
		})
		for name, search := range map[string]QuestionSearch{"oldest": {}, "votes": {Order: MostVotesFirst}, "words": {Query: "budget ann"}} {
			search.MaxCount = 100
			b.Run(fmt.Sprint(count, "/", name), func(b *testing.B) {
				for b.Loop() {
					_, _ = state.CopyQuestions().SearchQuestions(search) // The tests check the result.
				}
			})
		}
	}
}
