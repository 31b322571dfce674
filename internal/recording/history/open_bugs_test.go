package history_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// The speaker "ann" goes offline after 3 s, and is removed at 6 s. Version 1 has the same files if "ann" is an attendee.
func TestVersion1RemovalAppliesToResentFrames(t *testing.T) {
	knownbug.ExpectFailure(t, "n-restore2")
	var collector history.Collector
	for region := range byte(2) {
		server := media.NewEpoch(0, uint32(region+1))
		addVersion1Notes(t, &collector, server, "ooo")
		addVersion1Anchors(t, &collector, server, region, "ooo")
	}
	removal := control.Entry{Action: control.Action{Kind: control.RevokeSubject, Text: "ann"}, ID: 1, IsVersion1: true, Time: time.Unix(6, 0)}
	rule := collector.NewRule(history.ControlLog{Entries: []control.Entry{removal}, IsRead: [][]bool{{true}, {true}}}).ApplyToSource(history.GetSource(firstStream))
	if rule.JudgeFrame(firstStream.Kind, 12*timestampsPerSecond, 0) == history.OnAir {
		t.Error("a frame from 6 s after its speaker's removal is OnAir, expected OffAir or Uncertain")
	}
}
