package speaker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/pagespeaker/speakerstate"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
)

func TestSpeakerWarnsOfAnotherReleaseUntilAServerAdmitsIt(t *testing.T) {
	fixture := newFixture(t, livechunk.StageState{})
	checkWarning := func(isExpected bool) {
		t.Helper()
		fixture.RunFor(3 * time.Second)
		status := fixture.speaker.GetStatus(fixture.Now)
		warnings := speakerstate.Describe(fixture.Now, &status, clock.Never).Warnings
		if slices.ContainsFunc(warnings, func(text string) bool { return strings.Contains(text, "another release") }) != isExpected {
			t.Fatalf("the warnings in state %v are %q, expected one of another release: %t", status.State, warnings, isExpected)
		}
	}
	for _, server := range fixture.servers {
		server.isSilent, server.hasOtherVersion = true, true
	}
	checkWarning(false)
	for _, server := range fixture.servers {
		server.isSilent = false
	}
	checkWarning(true)
	fixture.servers[0].hasOtherVersion = false
	checkWarning(false)
}
