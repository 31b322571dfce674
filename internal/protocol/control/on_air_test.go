package control

import (
	"testing"
	"time"
)

func TestRestrictionLastsUntilACommandWhoseIssuerHadSeenIt(t *testing.T) {
	log := NewLog()
	for index, command := range []struct {
		kind    ActionKind
		parents []EntryID
	}{
		{MoveOnStage, nil}, {MuteSpeaker, []EntryID{1}}, {UnmuteSpeaker, []EntryID{1}}, {UnmuteSpeaker, []EntryID{2, 3}},
		{MoveBackstage, []EntryID{4}}, {UnmuteSpeaker, []EntryID{5}}, {MoveOnStage, []EntryID{6}}, {RevokeSubject, []EntryID{7}},
	} {
		action := Action{Kind: command.kind, Subject: "ann"}
		if command.kind == RevokeSubject {
			action = Action{Kind: RevokeSubject, Text: "ann"}
		}
		id := EntryID(index + 1)
		log.addEntry(&Entry{Action: action, ID: id, Time: time.Unix(10*int64(id), 0), counter: uint64(id), parents: command.parents})
		if actual := log.GetSnapshot("", false, nil).GetOnAirTime("ann").Unix(); id == 4 && actual != 40 {
			t.Errorf("the speaker is on air from %d s, expected from the second unmute at 40 s", actual)
		}
	}
	snapshot := log.GetSnapshot("", false, nil)
	for second, isExpected := range map[int64]bool{15: false, 19: true, 25: true, 35: true, 40: false, 55: true, 65: true, 75: false, 85: true} {
		if actual := snapshot.WasRestricted("ann", time.Unix(second, 0), time.Unix(second+2, 0)); actual != isExpected {
			t.Errorf("the 2 s from %d s were restricted: %t, expected %t", second, actual, isExpected)
		}
	}
}
