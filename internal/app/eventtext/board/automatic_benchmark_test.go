package board

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// BenchmarkThreeHoursOfAutomaticCaptions has lines of 4 s with 20 revisions in the spoken language and 4 in each of 7 others.
func BenchmarkThreeHoursOfAutomaticCaptions(b *testing.B) {
	const lineMs, meetingMs = 4000, 3 * 3600 * 1000
	state, logBytes, heapBytes := New(), 0, testutil.GetHeapBytes()
	for startTime := int64(lineMs); startTime <= meetingMs; startTime += lineMs {
		for index, language := range strings.Fields("en de es fr hi ja pt zh") {
			for stepMs, elapsedMs := min(200+800*int64(index), 1000), int64(0); elapsedMs < lineMs; {
				elapsedMs += stepMs
				caption := newAutomaticCaption("0123456789abcd", strings.Repeat("x", int(70*elapsedMs/lineMs)), startTime, startTime+elapsedMs)
				caption.Language, caption.ID, caption.Revision = language, fmt.Sprint(caption.Source, startTime), uint32(elapsedMs)
				record, err := state.PrepareCaption(&caption)
				testutil.CheckNoError(b, err)
				state.ApplyRecord(record)
				logBytes += len(record)
			}
		}
	}
	b.Logf("the records have %d MB, and the board %d MB", logBytes/1e6, (testutil.GetHeapBytes()-heapBytes)/1e6)
	snapshot := control.NewLog().GetSnapshot("q3", true, nil)
	for name, runStep := range map[string]func(){
		"publication": func() { state.ListCaptionItems(time.UnixMilli(meetingMs+lineMs), 1) },
		"command":     func() { state.JudgeCaptions(snapshot.WasRestricted) },
		"export":      func() { state.ListCaptions("en") },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				runStep()
			}
		})
	}
}
