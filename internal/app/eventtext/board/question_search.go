package board

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// QuestionOrder is the order of a search's result.
type QuestionOrder string

// The orders. Of questions with equal votes, the older is first.
const (
	OldestFirst    QuestionOrder = "oldest"
	NewestFirst    QuestionOrder = "newest"
	MostVotesFirst QuestionOrder = "votes"
)

// maxSearchWordCount bounds the work for each question.
const maxSearchWordCount = 20

// QuestionSearch selects one page of questions.
type QuestionSearch struct {
	// State is empty for all states.
	State QuestionState
	// Each word of Query must be a substring of the text or of the name, whatever their letter case and accents.
	Query string
	// Order is OldestFirst if it is empty.
	Order QuestionOrder
	// Cursor is empty, or the QuestionPage.NextCursor of a search with the same Order.
	Cursor   string
	MaxCount int
}

// QuestionPage is the result of a QuestionSearch.
type QuestionPage struct {
	// QuestionCounts counts all questions by state, whether or not they match.
	QuestionCounts map[QuestionState]int `json:"question_counts"`
	Questions      []QuestionStatus      `json:"questions"`
	// MatchCount is the number of matches on all pages, of which Offset precede Questions.
	MatchCount int `json:"match_count"`
	Offset     int `json:"offset"`
	// NextCursor is empty on the last page. It is valid on every server.
	NextCursor string `json:"next_cursor,omitempty"`
}

// foldText removes letter case and the block Combining Diacritical Marks. Other marks, such as the vowels of Indic scripts, stay.
func foldText(text string) string {
	return norm.NFC.String(strings.Map(func(character rune) rune {
		if character >= 0x300 && character <= 0x36f {
			return -1
		}
		return character
	}, norm.NFD.String(cases.Fold().String(text))))
}

// sortKey is a position in a QuestionOrder. Unlike an offset, it skips no question when an earlier one stops matching.
type sortKey struct {
	rank, time int64
	id         ID
	// index is that in a QuestionSnapshot. It is no part of the order or of a cursor.
	index int
}

const cursorFormat = "%d.%d.%s"

func parseCursor(cursor string) (key sortKey, err error) {
	var id string
	if _, err := fmt.Sscanf(cursor, cursorFormat, &key.rank, &key.time, &id); err != nil || key.id.UnmarshalText([]byte(id)) != nil {
		return sortKey{}, fmt.Errorf("cursor is %.80q, expected the next_cursor of a previous response", cursor)
	}
	return key, nil
}

func compareSortKeys(left, right sortKey) int {
	if order := cmp.Or(cmp.Compare(left.rank, right.rank), cmp.Compare(left.time, right.time)); order != 0 {
		return order
	}
	return slices.Compare(left.id[:], right.id[:])
}

func (snapshot QuestionSnapshot) getSortKey(index int, order QuestionOrder) sortKey {
	record, status := snapshot.rows[index].record, snapshot.rows[index].status
	key := sortKey{time: record.Time, id: record.ID, index: index}
	if order == NewestFirst {
		key.rank = -record.Time
	} else if order == MostVotesFirst && status != nil {
		key.rank = -int64(status.VoteCount)
	}
	return key
}

func (search *QuestionSearch) validate(words []string) error {
	states, orders := []QuestionState{Pending, Published, Answered, Dismissed}, []QuestionOrder{OldestFirst, NewestFirst, MostVotesFirst}
	switch {
	case search.State != "" && !slices.Contains(states, search.State):
		return fmt.Errorf("state is %.40q, expected one of %q", search.State, states)
	case search.Order != "" && !slices.Contains(orders, search.Order):
		return fmt.Errorf("sort is %.40q, expected one of %q", search.Order, orders)
	case len(words) > maxSearchWordCount:
		return fmt.Errorf("the search has %d words, expected at most %d", len(words), maxSearchWordCount)
	}
	return nil
}

// SearchQuestions takes one pass over the questions, and memory for two pages. It reads neither a subject nor a voter.
func (snapshot QuestionSnapshot) SearchQuestions(search QuestionSearch) (page QuestionPage, err error) {
	words := strings.Fields(foldText(search.Query))
	var cursor sortKey
	if err = search.validate(words); err == nil && search.Cursor != "" {
		cursor, err = parseCursor(search.Cursor)
	}
	if err != nil {
		return QuestionPage{}, err
	}
	page = QuestionPage{QuestionCounts: map[QuestionState]int{}, Questions: []QuestionStatus{}}
	var keys []sortKey
	// Once isFull is true, keys[:search.MaxCount] is sorted, and no key after its last element is on the page.
	isFull := false
	keepFirstKeys := func() {
		slices.SortFunc(keys, compareSortKeys)
		keys, isFull = keys[:min(len(keys), search.MaxCount)], len(keys) >= search.MaxCount
	}
	// The questions arrive nearly in the order of their times, so in this direction few keys replace one on the page.
	rows, pendingCount := slices.All(snapshot.rows), 0
	if search.Order == NewestFirst {
		rows = slices.Backward(snapshot.rows)
	}
	for index, row := range rows {
		record := row.record
		if record.Text == "" {
			continue
		}
		state := Pending
		if row.status != nil {
			state = row.status.State
			page.QuestionCounts[state]++
		} else {
			pendingCount++ // Nearly all questions come here, which saves their access to the map.
		}
		if search.State != "" && state != search.State || slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(record.searchText, word) }) {
			continue
		}
		page.MatchCount++
		if key := snapshot.getSortKey(index, search.Order); search.Cursor != "" && compareSortKeys(key, cursor) <= 0 {
			page.Offset++
		} else if !isFull || compareSortKeys(key, keys[search.MaxCount-1]) < 0 {
			if keys = append(keys, key); len(keys) == 2*search.MaxCount {
				keepFirstKeys()
			}
		}
	}
	if keepFirstKeys(); pendingCount > 0 {
		page.QuestionCounts[Pending] += pendingCount
	}
	for _, key := range keys {
		page.Questions = append(page.Questions, snapshot.rows[key.index].getStatus())
	}
	if page.Offset+len(keys) < page.MatchCount {
		last := keys[len(keys)-1]
		page.NextCursor = fmt.Sprintf(cursorFormat, last.rank, last.time, last.id)
	}
	return page, nil
}
