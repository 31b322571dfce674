package control

import (
	"strings"
	"testing"
	"time"
)

func TestReplayIsPublishedOnlyByTheResultOfItsCurrentRequest(t *testing.T) {
	digest := strings.Repeat("a", 64)
	request, withdrawal := NewReplayRequest("q1", "lab-1", true), Action{Kind: WithdrawReplay, Meeting: "q1"}
	first := MeetingState{Name: "q1", Replay: ReplayState{RequestID: 1}}
	success, failure := NewReplayResult(RecordReplay, first, digest), NewReplayResult(RecordReplayFailure, first, strings.Repeat("é", 500))
	partial, builderFailure := NewPartialReplayResult(first, strings.Repeat("b", 64)), NewBuilderFailure(first, "lab-1", "no space")
	end := Action{Kind: RecordEnd, Meeting: "q1"}
	for name, test := range map[string]struct {
		actions                []Action
		isRequested, hasReplay bool
	}{
		"request":                    {[]Action{request}, true, false},
		"success":                    {[]Action{request, success}, true, true},
		"failure":                    {[]Action{request, failure}, false, false},
		"failure of a second build":  {[]Action{request, success, failure}, true, true},
		"success of a second build":  {[]Action{request, failure, success}, true, true},
		"failure of one builder":     {[]Action{request, builderFailure}, true, false},
		"partial build":              {[]Action{request, builderFailure, partial}, true, true},
		"withdrawal":                 {[]Action{request, success, withdrawal}, false, false},
		"withdrawal during a build":  {[]Action{request, withdrawal, success}, false, false},
		"new request during a build": {[]Action{request, request, success}, true, false},
		"digest that is a path":      {[]Action{request, NewReplayResult(RecordReplay, first, "../x")}, true, false},
		"deletion":                   {[]Action{request, success, end, {Kind: DeleteMeeting, Meeting: "q1", Text: RecordingDeleted}}, true, false},
		"within the retention":       {[]Action{request, success, end, {Kind: SetRetention, Text: "3"}}, true, true},
		"past the retention":         {[]Action{request, success, end, {Kind: SetRetention, Text: "2"}}, true, false},
	} {
		var entries []*Entry
		endTime := time.Date(2030, time.March, 1, 0, 0, 0, 0, time.UTC)
		for index, action := range test.actions {
			if err := action.Validate(); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			entries = append(entries, &Entry{Action: action.Normalize(), ID: EntryID(index + 1), Time: endTime})
		}
		schedule := newSchedule(entries)
		meeting, _ := schedule.FindMeeting("q1")
		if hasReplay := schedule.HasReplay(endTime.AddDate(0, 0, 2), meeting); hasReplay != test.hasReplay || meeting.Replay.IsRequested() != test.isRequested {
			t.Errorf("%s: HasReplay is %v with %+v, expected %v and IsRequested %v", name, hasReplay, meeting.Replay, test.hasReplay, test.isRequested)
		}
	}
}

func TestBuildThatLackedServersNeverReplacesAWholeOne(t *testing.T) {
	wholeDigest, request := strings.Repeat("a", 64), MeetingState{Name: "q1", Replay: ReplayState{RequestID: 1}}
	whole, partial := NewReplayResult(RecordReplay, request, wholeDigest), NewPartialReplayResult(request, strings.Repeat("b", 64))
	for _, results := range [][]Action{{whole, partial}, {partial, whole}} {
		meeting := request
		for _, result := range results {
			meeting.applyReplayEntry(&Entry{Action: result})
		}
		if meeting.Replay.Digest != wholeDigest || meeting.Replay.LacksSources {
			t.Errorf("after %v the replay is %+v, expected the whole one", results, meeting.Replay)
		}
	}
}
