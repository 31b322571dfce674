package web

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestLatestServerOnlyChoiceCountsAfterAMerge(t *testing.T) {
	first, second := serverOnlyStore{t.TempDir()}, serverOnlyStore{t.TempDir()}
	checkMergedChoice := func(isExpected bool) {
		t.Helper()
		for _, pair := range [][2]serverOnlyStore{{first, second}, {second, first}} {
			choices, err := ListServerOnlyChoices(pair[0].directory)
			testutil.CheckNoError(t, err)
			testutil.CheckNoError(t, MergeServerOnlyChoices(pair[1].directory, choices))
		}
		if first.hasSubject("ann") != isExpected || second.hasSubject("ann") != isExpected {
			t.Errorf("hasSubject is %t and %t, expected %t", first.hasSubject("ann"), second.hasSubject("ann"), isExpected)
		}
	}
	// The choice comes from a server whose clock is ahead.
	testutil.CheckNoError(t, MergeServerOnlyChoices(first.directory, map[string]time.Time{control.GetPseudonym("ann"): time.Now().Add(time.Minute)}))
	checkMergedChoice(true)
	testutil.CheckNoError(t, second.removeSubject("ann"))
	checkMergedChoice(false)
	testutil.CheckNoError(t, second.addSubject("ann"))
	checkMergedChoice(true)
	if MergeServerOnlyChoices(first.directory, map[string]time.Time{"../ann": time.Now()}) == nil {
		t.Error("the name ../ann was accepted, expected an error")
	}
}
