package export

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestWebVTTKeepsTextAsTextAndEndsACueWhenPagesDo(t *testing.T) {
	captions := []*board.Caption{
		{StartTime: 0, DurationMs: 900, Text: "before the programme"},
		{StartTime: 1500, DurationMs: 9000, Text: "<b>R&D</b> --> 残り"},
		{StartTime: 4000, DurationMs: 2000, Text: "second"},
		{StartTime: 5000, DurationMs: 6000, Text: "third"},
		{StartTime: 5500, DurationMs: 6000, Text: "fourth"},
		{StartTime: 3_662_001, DurationMs: 10, Text: "last"},
	}
	actual := formatWebVTT(captions, &control.Snapshot{}, func(start, end time.Time) (time.Duration, time.Duration) {
		return max(start.Sub(time.Unix(1, 0)), 0), max(end.Sub(time.Unix(1, 0)), 0)
	})
	const expected = "WEBVTT\n\n00:00:00.500 --> 00:00:04.000\n&lt;b&gt;R&amp;D&lt;/b&gt; --&gt; 残り\n\n" +
		"00:00:03.000 --> 00:00:04.500\nsecond\n\n00:00:04.000 --> 00:00:10.000\nthird\n\n00:00:04.500 --> 00:00:10.500\nfourth\n\n01:01:01.001 --> 01:01:01.011\nlast\n"
	if string(actual) != expected {
		t.Errorf("the file is %q, expected %q", actual, expected)
	}
}

func TestPollRowsOmitDraftsAlsoAfterTheyWereDiscarded(t *testing.T) {
	state := board.New()
	addRecord := func(record []byte, err error) {
		testutil.CheckNoError(t, err)
		state.ApplyRecord(record)
	}
	for text, pollStates := range map[string][]board.PollState{"draft": nil, "discarded": {board.Hidden}, "held": {board.Open, board.Hidden}} {
		poll := board.Poll{Text: text, Options: []string{"a", "b"}}
		addRecord(state.PreparePoll(&poll, "0123456789abcdef"))
		for _, pollState := range pollStates {
			addRecord(state.PreparePollState(poll.ID, pollState))
		}
	}
	if actual, expected := fmt.Sprint(listPollRows(state)[1:]), "[[1 held a 0] [1 held b 0]]"; actual != expected {
		t.Errorf("the rows are %s, expected %s", actual, expected)
	}
}
