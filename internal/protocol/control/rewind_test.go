package control

import (
	"testing"
	"time"
)

func TestDisableRewindWinsAgainstAConcurrentEnable(t *testing.T) {
	log := NewLog()
	for index, command := range []struct {
		kind    ActionKind
		parents []EntryID
		isOff   bool
	}{{DisableRewind, nil, true}, {EnableRewind, nil, true}, {EnableRewind, []EntryID{1, 2}, false}, {DisableRewind, []EntryID{1}, true}} {
		id := EntryID(index + 1)
		log.addEntry(&Entry{Action: Action{Kind: command.kind}, ID: id, counter: uint64(id), parents: command.parents})
		snapshot := log.GetSnapshot("", true, nil)
		if view, err := ParseView(snapshot.GetView()); err != nil || snapshot.IsRewindOff != command.isOff || view.IsRewindOff != command.isOff || view.Phase != Live {
			t.Errorf("after command %d, IsRewindOff is %t and the view %+v with error %v, expected %t in both", id, snapshot.IsRewindOff, view, err, command.isOff)
		}
	}
}

func TestRewindCutNeedsAnOrderedSpan(t *testing.T) {
	for _, text := range []string{"", "5", "5-5", "6-5", "-1-5", "1-x", "1-2-3", "1-99999999999999"} {
		if err := (Action{Kind: CutRewind, Text: text}).Validate(); err == nil {
			t.Errorf("the cut %q is valid, expected an error", text)
		}
	}
	snapshot := NewSnapshot("", true, Action{Kind: CutRewind, Text: FormatRewindCut(time.Unix(10, 0), time.Unix(20, 0))})
	for second, isExpected := range map[int64]bool{7: false, 9: true, 15: true, 20: true, 21: false} {
		if actual := snapshot.IsCutFromRewind(time.Unix(second, 0), time.Unix(second+2, 0)); actual != isExpected {
			t.Errorf("the 2 s from %d s are cut: %t, expected %t", second, actual, isExpected)
		}
	}
}
