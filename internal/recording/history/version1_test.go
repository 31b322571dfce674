package history_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/testbed/testutil"
)

const timestampsPerSecond = uint32(time.Second / media.TimestampUnit)

// addVersion1Notes adds what one server saw of firstStream: one character per second, with '.' for nothing, 'b' for backstage
// and 'o' for on air.
func addVersion1Notes(t *testing.T, collector *history.Collector, server media.Epoch, states string) {
	t.Helper()
	const noteVersion = 1
	for noteType, state := range []byte{'b', 'o'} {
		var seen ranges.Set
		for second := range uint32(len(states)) {
			if states[second] == state {
				seen.AddRange(ranges.Range{Stream: firstStream, First: second * timestampsPerSecond, End: (second + 1) * timestampsPerSecond})
			}
		}
		body, _ := ranges.AppendSet([]byte{noteVersion, byte(noteType)}, seen, media.MaxBodyBytes)
		testutil.CheckNoError(t, collector.AddNote(media.Chunk{Stream: media.StreamID{Epoch: server}, Body: body}))
	}
}

func TestVersion1FramesFollowWhatTheServersSaw(t *testing.T) {
	testCases := []struct {
		name    string
		servers []string
		// expected has '?' for an uncertain verdict.
		expected string
	}{
		{"backstage is left out", []string{"bboobboo"}, "bboobboo"},
		{"resent frames between frames on air are on air", []string{"oo....oo"}, "oooooooo"},
		{"resent frames before backstage are uncertain", []string{"oo....bb"}, "oo????bb"},
		{"a mute that only another server saw is left out", []string{"oo....oo", "ooobbooo"}, "ooobbooo"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var collector history.Collector
			for index, states := range testCase.servers {
				addVersion1Notes(t, &collector, media.Epoch(index+1), states)
			}
			rule := collector.NewRule(history.ControlLog{IsRead: [][]bool{{true}}}).ApplyToSource(history.GetSource(firstStream))
			var actual []byte
			for second := range uint32(len(testCase.expected)) {
				verdict := rule.JudgeFrame(firstStream.Kind, second*timestampsPerSecond+timestampsPerSecond/2, 0)
				actual = append(actual, map[history.Verdict]byte{history.OnAir: 'o', history.Uncertain: '?', history.OffAir: 'b'}[verdict])
			}
			if string(actual) != testCase.expected {
				t.Errorf("verdicts are %q, expected %q", actual, testCase.expected)
			}
		})
	}
}

func TestVersion1FramesThatALateServerAiredBackstageAreLeftOut(t *testing.T) {
	var collector history.Collector
	// The server's clock and calendar show one hour at the timestamp 0.
	for _, note := range observeFrames(0, 1, "oooooooooooooooo", "................") {
		testutil.CheckNoError(t, collector.AddNote(note))
	}
	const expected = "oooobbbbbbbboooo"
	addVersion1Notes(t, &collector, 1, expected)
	addVersion1Notes(t, &collector, 2, "ooooobbbbbbbbooo")
	log := history.ControlLog{IsRead: [][]bool{{true}}}
	for index, kind := range []control.ActionKind{control.MoveBackstage, control.MoveOnStage} {
		log.Entries = append(log.Entries, control.Entry{
			Action: control.Action{Kind: kind, Speaker: 1}, ID: control.EntryID(index + 1), IsVersion1: true, Time: time.Unix(int64(3604+8*index), 0),
		})
	}
	rule := collector.NewRule(log).ApplyToSource(history.GetSource(firstStream))
	for second := range uint32(len(expected)) {
		verdict := rule.JudgeFrame(firstStream.Kind, second*timestampsPerSecond+timestampsPerSecond/2, 0)
		if (verdict == history.OnAir) != (expected[second] == 'o') {
			t.Errorf("the verdict in second %d is %d, expected the states %q", second, verdict, expected)
		}
	}
}

func TestGoLiveAfterAnUpgradeKeepsTheProgrammeThatStartedLive(t *testing.T) {
	var collector history.Collector
	const states = "oooooooo"
	for _, note := range observeFrames(0, 1, states, "........") {
		testutil.CheckNoError(t, collector.AddNote(note))
	}
	addVersion1Notes(t, &collector, 1, states)
	goLive := control.Entry{Action: control.Action{Kind: control.GoLive}, ID: 1, Time: time.Unix(7200, 0)}
	rule := collector.NewRule(history.ControlLog{IsRead: [][]bool{{true}}, Entries: []control.Entry{goLive}}).ApplyToSource(history.GetSource(firstStream))
	for second := range uint32(len(states)) {
		if verdict := rule.JudgeFrame(firstStream.Kind, second*timestampsPerSecond+timestampsPerSecond/2, 0); verdict != history.OnAir {
			t.Errorf("the verdict in second %d is %d, expected %d", second, verdict, history.OnAir)
		}
	}
}

func TestVersion1StillPictureKeepsItsTurnAndEndsNoOther(t *testing.T) {
	var collector history.Collector
	// The first stream has one frame a second, the last of them just after the second stream's key frame.
	stillThenMoving := ranges.Set{{Stream: secondStream, First: 39_000, End: 80_000}}
	for second := range uint32(5) {
		stillThenMoving.AddCounter(firstStream, second*timestampsPerSecond)
	}
	for region, shown := range []ranges.Set{stillThenMoving, {{Stream: secondStream, End: 30_000}}} {
		const noteVersion, mainPictureNote = 1, 2
		notes := observeFrames(uint8(region), media.Epoch(region+1), "oooooooo", "oooooooo")
		body, _ := ranges.AppendSet([]byte{noteVersion, mainPictureNote}, shown, media.MaxBodyBytes)
		for _, note := range append(notes, media.Chunk{Stream: notes[0].Stream, Body: body}) {
			testutil.CheckNoError(t, collector.AddNote(note))
		}
	}
	timeline := collector.BuildTimeline(0, onAir)
	actual := [2]string{describeTimeline(timeline, firstStream, 7), describeTimeline(timeline, secondStream, 7)}
	if expected := [2]string{"MMMMooo", "ooooMMM"}; actual != expected {
		t.Errorf("the timeline is %q, expected %q", actual, expected)
	}
}
