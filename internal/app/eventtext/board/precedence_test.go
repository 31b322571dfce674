package board

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// newAutomaticCaption returns ann's speech from startTime to endTime, posted 100 ms later.
func newAutomaticCaption(source, text string, startTime, endTime int64) Caption {
	return Caption{
		Language: "en", ID: source + text, Source: source, Speaker: "ann", Text: text,
		StartTime: startTime, LastWordMs: endTime - startTime, AudioMs: endTime - startTime, PostTime: endTime + 100,
	}
}

func listTexts(state *Board) any {
	var texts []string
	for _, caption := range state.ListCaptions("en") {
		texts = append(texts, caption.Text)
	}
	return strings.Join(texts, "|")
}

func TestSourcesOnBothSidesOfAPartitionYieldOneCaptionOfEachLine(t *testing.T) {
	state := newFixture(t)
	other := state.forkFixture()
	// The lines cross a minute, which is the size of a cueBucket.
	state.postCaption(newAutomaticCaption("a", "equal in a", 57_000, 59_000))
	other.postCaption(newAutomaticCaption("b", "equal in b", 57_950, 59_950))
	state.postCaption(newAutomaticCaption("a", "interrupted", 60_000, 61_000))
	other.postCaption(newAutomaticCaption("b", "whole", 60_020, 63_000))
	other.postCaption(newAutomaticCaption("b", "only in b", 63_000, 65_000))
	simultaneous := newAutomaticCaption("a", "another speaker", 63_100, 65_000)
	simultaneous.Speaker = "bob"
	state.postCaption(simultaneous)
	checkUnion(t, "equal in a|whole|only in b|another speaker", listTexts, state, other)
}

func TestServerRefusesASecondSourcesCaptionUnlessItIsLongerAndThenRemovesTheFirst(t *testing.T) {
	state := newFixture(t)
	state.postCaption(newAutomaticCaption("b", "interrupted", 1000, 2000))
	if _, err := state.PrepareCaption(new(newAutomaticCaption("a", "again", 1010, 2900))); !errors.Is(err, ErrConflict) {
		t.Errorf("the error is %v, expected a conflict", err)
	}
	state.postCaption(newAutomaticCaption("a", "whole", 1010, 3100))
	if items := fmt.Sprint(state.ListCaptionItems(time.UnixMilli(3300), 1)); strings.Contains(items, "interrupted") || !strings.Contains(items, `"text":""`) || !strings.Contains(items, "whole") {
		t.Errorf("the items are %s, expected a removal and the whole line", items)
	}
}

func TestManualCaptionOverridesOnlyItsLanguageAndUntilTheOverrideEnds(t *testing.T) {
	state := newFixture(t)
	other := state.forkFixture()
	other.postCaption(Caption{ID: "1", Text: "typed", StartTime: 10_000, PostTime: 12_000})
	other.addRecord(other.PrepareCaption(&Caption{Language: "de", ID: "1", Text: "getippt", PostTime: 5000}))
	for text, startTime := range map[string]int64{"before": 7000, "during": 9500, "in a pause": 26_900, "after": 27_100} {
		state.postCaption(newAutomaticCaption("a", text, startTime, startTime+1000))
	}
	checkUnion(t, "before|typed|after", listTexts, state, other)
	for nowMs, expected := range map[int64]string{20_000: `automatic_languages [] `, 28_000: `automatic_languages ["en"] `} {
		checkUnion(t, "true", func(union *Board) any {
			return strings.Contains(fmt.Sprint(union.ListCaptionItems(time.UnixMilli(nowMs), 1)), expected)
		}, state, other)
	}
}

func TestAutomaticCaptionIsWithheldOnlyIfItsAudioOverlapsAMute(t *testing.T) {
	state := newFixture(t)
	for text, audioMs := range map[string]int64{"before": 999, "across": 1001, "unknown": 0} {
		caption := newAutomaticCaption("a", text, 1000, 1500)
		caption.AudioMs, caption.PostTime = audioMs, 4000
		state.postCaption(caption)
	}
	mute := control.Entry{Action: control.Action{Kind: control.MuteSpeaker, Subject: "ann"}, ID: 1, Time: time.UnixMilli(2000)}
	state.JudgeCaptions(control.NewLog(mute).GetSnapshot("q3", true, nil).WasRestricted)
	if actual := listTexts(state.Board); actual != "before" {
		t.Errorf("the captions are %q, expected only the one whose audio precedes the mute", actual)
	}
}

func TestActiveSourceOfEachLanguageIsTheFirstThatRunsWithTheFewestProblems(t *testing.T) {
	state := newFixture(t)
	for _, step := range []struct {
		report   SourceReport
		now      int64
		expected string
	}{
		{SourceReport{ID: "b", Name: "two", Languages: []string{"EN", "fr"}}, 1000, "b map[en:active fr:active] false;"},
		{SourceReport{ID: "a", Name: "one", Languages: []string{"en"}}, 2000, "a map[en:active] false;b map[en:standby fr:active] false;"},
		{SourceReport{ID: "a", Name: "one", Languages: []string{"en"}, Problems: []string{"crash"}}, 3000, "a map[en:standby] false;b map[en:active fr:active] false;"},
		{SourceReport{ID: "a", Name: "one", Languages: []string{"en"}, Problems: []string{"crash"}}, 5001, "a map[en:active] false;b map[en:standby fr:standby] true;"},
		{SourceReport{ID: "c", Name: "two", Languages: []string{"en"}}, 6000, "a map[en:standby] false;c map[en:active] false;"},
		{SourceReport{ID: "c", Name: "two", Languages: []string{"en"}, HasStopped: true}, 6100, "a map[en:active] false;"},
		{SourceReport{ID: "c", Name: "two", Languages: []string{"en"}}, 6200, "a map[en:active] false;"},
	} {
		state.addRecord(state.PrepareSourceReport(&step.report, step.now))
		checkUnion(t, step.expected, func(union *Board) any {
			var description string
			for _, source := range union.ListSources(step.now) {
				description += fmt.Sprint(source.ID, " ", source.States, " ", source.HasFailed, ";")
			}
			return description
		}, state)
	}
	_, err := state.PrepareSourceReport(&SourceReport{ID: "d", Name: "four"}, 7000)
	testutil.CheckError(t, err, "0 languages")
}

func TestOnlyAnAutomaticTranslationIsDeferrable(t *testing.T) {
	for _, test := range []struct {
		caption    Caption
		isExpected bool
	}{
		{Caption{Language: "en", Source: "a", Text: "spoken"}, false},
		{Caption{Language: "de", Source: "a", Text: "translated"}, true},
		{Caption{Language: "de", Source: "a"}, false},
		{Caption{Language: "de", Text: "typed"}, false},
	} {
		state := New()
		test.caption.ID, test.caption.StartTime, test.caption.DurationMs = "1", 1000, 3000
		state.ApplyRecord(encodeRecord(sourceKind, sourceRecord{SourceReport: SourceReport{ID: "a", Languages: []string{"en", "de"}}}))
		state.ApplyRecord(encodeRecord(captionKind, test.caption))
		items := state.ListCaptionItems(time.UnixMilli(2000), 0)
		if last := items[len(items)-1]; !strings.HasPrefix(last.Key, CaptionKeyPrefix) || last.IsDeferrable != test.isExpected {
			t.Errorf("the last item of %+v is %+v, expected a caption with IsDeferrable=%t", test.caption, last, test.isExpected)
		}
	}
}
