package console_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
)

func TestOrdinaryMeetingOpensBeforeAnEarlierRebroadcast(t *testing.T) {
	now := time.Date(2030, 3, 1, 12, 0, 0, 0, time.UTC)
	again := control.MeetingState{Name: "again", StartTime: now, Rebroadcast: control.Rebroadcast{Source: "q1"}}
	ordinary := control.MeetingState{Name: "q2", StartTime: now.Add(console.OpeningLead)}
	for _, meetings := range [][]control.MeetingState{{again, ordinary}, {ordinary, again}} {
		if due, _ := console.FindDueMeeting(&control.Snapshot{Meeting: "q1", Schedule: control.Schedule{Meetings: meetings}}, now); due.Name != ordinary.Name {
			t.Errorf("the due meeting of %+v is %q, expected %q", meetings, due.Name, ordinary.Name)
		}
	}
}
