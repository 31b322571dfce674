package history_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The near server is retired and runs on. The far one starts with its ID, and gets a copy of its notes.
func TestCommandIsDatedWhileARetiredServerRunsBesideItsSuccessor(t *testing.T) {
	const startTime, commandTime = time.Minute, 5 * time.Minute
	for seed := range uint64(10) {
		meeting := newMeeting(seed)
		var collector history.Collector
		var durable ranges.Set
		addNote := func(note media.Chunk) {
			durable.AddCounter(note.Stream, note.Counter)
			testutil.CheckNoError(t, collector.AddNote(note))
		}
		for _, note := range meeting.getNotes() {
			addNote(note)
		}
		successor, now := history.NewRecorder(0, 2), meeting.far.readClock(commandTime)
		successor.SetServer(meeting.far.readClock(startTime), deployment.ServerID{}, 2)
		entry := control.Entry{Action: control.Action{Kind: control.EndMeeting}, ID: 1, Stamp: control.IssueStamp{Incarnation: 2, Time: now}}
		successor.NoteLogEntry(now, entry.Stamp)
		successor.FlushNotes(now, time.Unix(0, 0), durable, addNote)

		applied := collector.NewRule(history.ControlLog{Entries: []control.Entry{entry}, StartsLive: true}).ApplyToSource(testSource)
		actual := []history.Verdict{meeting.judgeFrame(applied, commandTime-time.Second), meeting.judgeFrame(applied, commandTime+time.Second)}
		if expected := []history.Verdict{history.OnAir, history.OffAir}; !slices.Equal(actual, expected) {
			t.Errorf("seed %d: the verdicts 1 s before and after the end are %v, expected %v", seed, actual, expected)
		}
	}
}
