package console_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
)

func TestFindDueMeeting(t *testing.T) {
	now := time.Date(2030, 3, 1, 12, 0, 0, 0, time.UTC)
	at := func(minutes time.Duration) time.Time { return now.Add(minutes * time.Minute) }
	type states = []control.MeetingState
	due := control.MeetingState{Name: "next", StartTime: at(30)}
	for _, test := range []struct {
		name, expected string
		phase          control.Phase
		meetings       states
	}{
		{name: "at the opening time", meetings: states{due}, expected: "next"},
		{name: "before it", meetings: states{{Name: "next", StartTime: at(31)}}},
		{name: "without a start", meetings: states{{Name: "next"}}},
		{name: "an hour late", meetings: states{{Name: "next", StartTime: at(-60)}}, expected: "next"},
		{name: "a day late", meetings: states{{Name: "next", StartTime: at(-24 * 60)}}},
		{name: "the earlier of two", meetings: states{due, {Name: "first", StartTime: at(20)}}, expected: "first"},
		{name: "deleted", meetings: states{{Name: "next", StartTime: now, IsDeleted: true}}},
		{name: "ended", meetings: states{{Name: "next", StartTime: now, EndTime: at(-90)}}},
		{name: "after yesterday's sound check", meetings: states{{Name: "next", StartTime: now, SwitchTime: at(-24 * 60)}}, expected: "next"},
		{name: "an operator has switched away", meetings: states{{Name: "next", StartTime: at(-60), SwitchTime: at(-45)}}},
		{name: "rescheduled after that", meetings: states{{Name: "next", StartTime: now, SwitchTime: at(-5), IsRescheduled: true}}, expected: "next"},
		{name: "current is live", phase: control.Live, meetings: states{due}},
		{name: "current is about to start", meetings: states{due, {Name: "current", StartTime: at(5)}}},
		{name: "current was just started", meetings: states{due, {Name: "current", SwitchTime: at(-5)}}},
		{name: "current was just started, and the start has come", meetings: states{{Name: "next", StartTime: now}, {Name: "current", SwitchTime: at(-5)}}, expected: "next"},
		{name: "current has just ended", phase: control.Ended, meetings: states{due, {Name: "current", EndTime: now}}},
		{name: "current has ended", phase: control.Ended, meetings: states{due, {Name: "current", StartTime: at(-9), EndTime: at(-1)}}, expected: "next"},
	} {
		snapshot := &control.Snapshot{Meeting: "current", Phase: test.phase, Schedule: control.Schedule{Meetings: test.meetings}}
		if actual, isFound := console.FindDueMeeting(snapshot, now); actual.Name != test.expected || isFound != (test.expected != "") {
			t.Errorf("%s: the due meeting is %q, expected %q", test.name, actual.Name, test.expected)
		}
	}
}
