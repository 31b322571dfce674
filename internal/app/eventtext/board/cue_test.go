package board

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
)

func (state *fixture) postCaption(caption Caption) {
	state.t.Helper()
	caption.Language = "en"
	state.addRecord(state.PrepareCaption(&caption))
}

func describeCues(state *Board) any {
	captions, cues := state.ListCaptions("en"), []string{}
	for index, endTime := range ListEndTimes(captions) {
		cues = append(cues, fmt.Sprintf("%d-%d %s;", captions[index].StartTime, endTime, captions[index].Text))
	}
	return cues
}

func TestRemovalOfACaptionWinsWithoutARevisionAndBeforeItsPost(t *testing.T) {
	state := newFixture(t)
	other := state.forkFixture()
	state.postCaption(Caption{ID: "1", Revision: 5, Text: "secret", PostTime: 1000})
	other.postCaption(Caption{ID: "1", PostTime: 2000})
	state.postCaption(Caption{ID: "2", Revision: 2, PostTime: 3000})
	state.postCaption(Caption{ID: "2", Revision: 1, Text: "delayed", PostTime: 4000})
	checkUnion(t, "[]", describeCues, state, other)
}

func TestRemovalOfADisplacedCaptionIsPublishedUntilThatWouldExpire(t *testing.T) {
	state := newFixture(t)
	state.postCaption(Caption{ID: "1", Text: "secret", PostTime: 1000, DurationMs: 20_000})
	key := state.ListCaptionItems(time.UnixMilli(1000), 1)[1].Key
	state.postCaption(Caption{ID: "2", Text: "second", PostTime: 2000})
	state.postCaption(Caption{ID: "3", Text: "third", PostTime: 2100})
	state.postCaption(Caption{ID: "1", PostTime: 2200})
	for _, nowMs := range []int64{2200, 20_999} {
		if items := fmt.Sprint(state.ListCaptionItems(time.UnixMilli(nowMs), 1)); !strings.Contains(items, key+` {"language":"en","text":""`) {
			t.Errorf("at %d ms the items are %s, expected %s without text", nowMs, items, key)
		}
	}
}

func TestWordsOfASpeakerWhoWasOffAirAreWithheldOnceThatIsKnown(t *testing.T) {
	state := newFixture(t)
	state.postCaption(Caption{ID: "1", Text: "on air", Speaker: "ann", PostTime: 1000})
	state.postCaption(Caption{ID: "1", Text: "on air, secret", Speaker: "ann", PostTime: 2100})
	state.JudgeCaptions(func(subject string, _, end time.Time) bool { return subject == "ann" && end.UnixMilli() >= 2000 })
	state.postCaption(Caption{ID: "2", Text: "secret", Speaker: "ann", PostTime: 2200})
	state.postCaption(Caption{ID: "3", Text: "reply", Speaker: "bob", PostTime: 2300})
	actual := fmt.Sprint(describeCues(state.Board), state.ListCaptionItems(time.UnixMilli(2400), 1))
	if strings.Contains(actual, "secret") || strings.Count(actual, "on air") != 2 || strings.Count(actual, "reply") != 2 {
		t.Errorf("the cues and items are %s, expected only the words that were on air in both", actual)
	}
}

func TestWordsAfterTheEndOfTheMeetingAreWithheld(t *testing.T) {
	for _, speaker := range []string{"ann", ""} {
		state := newFixture(t)
		state.postCaption(Caption{ID: "1", Text: "thank you", Speaker: speaker, PostTime: 1000, DurationMs: 3000})
		state.postCaption(Caption{ID: "1", Text: "thank you, secret", Speaker: speaker, PostTime: 2100, DurationMs: 3000})
		log := control.NewLog(control.Entry{ID: 1, Action: control.Action{Kind: control.EndMeeting}, Time: time.UnixMilli(2000)})
		state.JudgeCaptions(log.GetSnapshot("", true, nil).WasRestricted)
		if actual, expected := fmt.Sprint(describeCues(state.Board)), "[1000-4000 thank you;]"; actual != expected {
			t.Errorf("the cues of the speaker %q are %s, expected %s", speaker, actual, expected)
		}
	}
}

func TestCuesCoverTheTimeForWhichAPageShowedThem(t *testing.T) {
	for expected, posts := range map[string][]Caption{
		"[1000-7000 long; 1400-2200 remark;]": {{ID: "1", Text: "long", PostTime: 1000, DurationMs: 6000}, {ID: "2", Text: "remark", PostTime: 1400, DurationMs: 800}},
		"[1000-4000 a; 3000-12000 b; 4000-13000 c;]": {
			{ID: "1", Text: "a", PostTime: 1000, DurationMs: 9000}, {ID: "2", Text: "b", PostTime: 3000, DurationMs: 9000}, {ID: "3", Text: "c", PostTime: 4000, DurationMs: 9000},
		},
		"[1000-7000 one two;]": {{ID: "1", Text: "one", PostTime: 1000, DurationMs: 3000}, {ID: "1", Text: "one two", PostTime: 4000, DurationMs: 3000}},
		"[1000-4000 A film.; 21000-24500 A film. Bo wins.;]": {
			{ID: "1", Text: "A film.", PostTime: 1000, DurationMs: 3000}, {ID: "1", Text: "A film. Bo", PostTime: 21_000, DurationMs: 3000},
			{ID: "1", Text: "A film. Bo wins.", PostTime: 21_500, DurationMs: 3000},
		},
		"[1000-12000 right;]": {{ID: "1", Text: "wrong", PostTime: 1000, DurationMs: 3000}, {ID: "1", Text: "right", PostTime: 9000, DurationMs: 3000}},
	} {
		state := newFixture(t)
		for _, post := range posts {
			state.postCaption(post)
		}
		checkUnion(t, expected, describeCues, state)
	}
}

func TestReplacedCaptionIsAStageOnlyIfItsWordsRemain(t *testing.T) {
	for _, test := range []struct {
		first, second    string
		expectedCueCount int
	}{
		{"rose by 1", "rose by 15", 1}, {"rose by 1", "rose by 1.5", 1}, {"rose by 1.", "rose by 1.5", 1}, {"we can", "we can't", 1}, {"増加は1", "増加は15です", 1},
		{"rose by 1", "rose by 1 point", 2}, {"it rose", "it rose, then fell", 2}, {"売上は", "売上は15です", 2}, {"増加は15", "増加は15です", 2},
	} {
		state := newFixture(t)
		state.postCaption(Caption{ID: "1", Text: test.first, PostTime: 1000, DurationMs: 3000})
		state.postCaption(Caption{ID: "1", Text: test.second, PostTime: 7000, DurationMs: 3000})
		if len(state.ListCaptions("en")) != test.expectedCueCount {
			t.Errorf("the cues of %q and %q are %v, expected %d", test.first, test.second, describeCues(state.Board), test.expectedCueCount)
		}
	}
}
