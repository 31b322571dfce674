package control

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
)

func TestRebroadcastFollowsItsSource(t *testing.T) {
	endTime := time.Date(2030, time.March, 1, 0, 0, 0, 0, time.UTC)
	source := MeetingState{Name: "q1", Replay: ReplayState{RequestID: 1}}
	request, withdrawal := NewReplayRequest("q1", "lab-1", false), Action{Kind: WithdrawReplay, Meeting: "q1"}
	schedule, start := NewRebroadcast("again", source, endTime, []string{"asia"}), Action{Kind: StartMeeting, Meeting: "again", Text: "q1"}
	end, deletion := Action{Kind: RecordEnd, Meeting: "again"}, Action{Kind: DeleteMeeting, Meeting: "q1", Text: RecordingDeleted}
	type outcome struct{ isPlayable, isCanceled, hasEnded, isDueForDeletion bool }
	for name, test := range map[string]struct {
		actions  []Action
		expected outcome
	}{
		"planned":                       {[]Action{schedule}, outcome{isPlayable: true}},
		"withdrawn before the start":    {[]Action{schedule, withdrawal}, outcome{isCanceled: true, hasEnded: true}},
		"withdrawn concurrently":        {[]Action{withdrawal, schedule}, outcome{isCanceled: true, hasEnded: true}},
		"withdrawn and published again": {[]Action{schedule, start, withdrawal, request}, outcome{hasEnded: true}},
		"deleted while it runs":         {[]Action{schedule, start, deletion}, outcome{hasEnded: true}},
		"deleted after its end":         {[]Action{schedule, start, end, deletion}, outcome{hasEnded: true, isDueForDeletion: true}},
		"past the retention":            {[]Action{schedule, start, {Kind: SetRetention, Text: "2"}}, outcome{}},
		"name of another meeting":       {[]Action{{Kind: ScheduleMeeting, Meeting: "again", Text: "Another"}, schedule}, outcome{}},
	} {
		var entries []*Entry
		published := []Action{request, NewReplayResult(RecordReplay, source, strings.Repeat("a", 64)), {Kind: RecordEnd, Meeting: "q1"}}
		for index, action := range append(published, test.actions...) {
			if err := action.Validate(); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			entries = append(entries, &Entry{Action: action.Normalize(), ID: EntryID(index + 1), Time: endTime})
		}
		snapshot, now, isDeleted := NewSnapshot("again", true), endTime.AddDate(0, 0, 2), func(string) bool { return false }
		snapshot.Schedule = newSchedule(entries)
		snapshot.applyRebroadcast()
		meeting, _ := snapshot.Schedule.FindMeeting("again")
		view, err := ParseView(snapshot.GetView())
		actual := outcome{isCanceled: meeting.IsDeleted, hasEnded: view.Phase == Ended, isDueForDeletion: snapshot.Schedule.IsDueForDeletion(now, meeting, isDeleted)}
		_, actual.isPlayable = snapshot.Schedule.FindSource(now, meeting, isDeleted)
		if err != nil || actual != test.expected || view.IsRecording != meeting.IsRebroadcast() || snapshot.WasRestricted("", now, now) != actual.hasEnded {
			t.Errorf("%s: the outcome is %+v with the view %+v and the error %v, expected %+v", name, actual, view, err, test.expected)
		}
	}
}

func TestOnlyTheSourcesProducersAndModeratorsKeepTheirRole(t *testing.T) {
	snapshot := &Snapshot{Meeting: "again", Rebroadcast: Rebroadcast{Source: "q1"}}
	for role := auth.Attendee; role <= auth.LastRole; role++ {
		for _, meeting := range []string{"q1", "q0", ""} {
			claims, expected := &auth.Claims{Meeting: meeting, Role: role}, meeting == "q1" && (role == auth.Producer || role == auth.Moderator)
			if snapshot.IsSourceTeam(claims) != expected || (&Snapshot{}).IsSourceTeam(claims) {
				t.Errorf("IsSourceTeam of a %v of %q is wrong, expected %v in the rebroadcast and false otherwise", role, meeting, expected)
			}
		}
	}
}

// A language's file contains the original sound.
func TestRebroadcastsLanguagesAreMutedWithItsOriginal(t *testing.T) {
	const language, interpreter = RebroadcastSubject + "-es", "ines"
	for name, test := range map[string]struct {
		actions []Action
		isMuted bool
	}{
		"on stage":          {nil, false},
		"muted":             {[]Action{{Kind: MuteSpeaker, Subject: RebroadcastSubject}}, true},
		"backstage":         {[]Action{{Kind: MoveBackstage, Subject: RebroadcastSubject}}, true},
		"removed":           {[]Action{{Kind: RevokeSubject, Text: RebroadcastSubject}}, true},
		"unmuted":           {[]Action{{Kind: MuteSpeaker, Subject: RebroadcastSubject}, {Kind: UnmuteSpeaker, Subject: RebroadcastSubject}}, false},
		"the language only": {[]Action{{Kind: MuteSpeaker, Subject: language}, {Kind: UnmuteSpeaker, Subject: RebroadcastSubject}}, true},
	} {
		staging := []Action{{Kind: MoveOnStage, Subject: RebroadcastSubject}, {Kind: MoveOnStage, Subject: language}, {Kind: MoveOnStage, Subject: interpreter}}
		snapshot := NewSnapshot("again", false, append(staging, test.actions...)...)
		if actual, other := snapshot.GetPerson(language), snapshot.GetPerson(interpreter); actual.IsMuted != test.isMuted || !actual.IsOnStage || other.IsMuted {
			t.Errorf("%s: the states are %+v and %+v, expected IsMuted %v and false, on stage", name, actual, other, test.isMuted)
		}
	}
}

func TestLinksRegionDecidesTheAdmissionToARebroadcast(t *testing.T) {
	rebroadcast := Rebroadcast{Source: "q1", regions: "asia"}
	for _, test := range []struct {
		linkRegion, region string
		isAdmitted         bool
	}{{"", "asia", true}, {"", "eu", false}, {"", "", true}, {"eu", "asia", false}, {"eu", "", false}, {"Asia", "eu", true}} {
		if err := rebroadcast.CheckRegion(&auth.Claims{Role: auth.Attendee, Region: test.linkRegion}, test.region); (err == nil) != test.isAdmitted {
			t.Errorf("CheckRegion returned %v for %+v", err, test)
		}
	}
}
