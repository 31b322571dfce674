package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// checkProgrammeVideo expects the programme's video from start to end to be exactly the frames of id and kind.
func (result *exported) checkProgrammeVideo(id media.SpeakerID, kind media.Kind, start, end time.Duration) {
	result.cluster.t.Helper()
	for _, frame := range result.cluster.frames {
		if frame.stream.Kind == media.Audio || frame.captureTime < start || frame.captureTime >= end {
			continue
		}
		isExpected := frame.stream.Speaker == id && frame.stream.Kind == kind
		if _, isPresent := result.programme[frame]; isPresent != isExpected {
			result.cluster.t.Fatalf("the programme has %v, captured at %v: %t, expected %t", frame.chunkID, frame.captureTime, isPresent, isExpected)
		}
	}
}

func TestProgrammeHasTheThumbnailOfATurnWithoutSavedMainVideo(t *testing.T) {
	knownbug.ExpectFailure(t, "n-picture2")
	cluster := startMeeting(t, getSingleRegionConfig(2))
	cluster.speakers[2].limitUplink(800e3)
	cluster.RunFor(5 * time.Second)
	start := cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: 2}, 20*time.Second)
	end := cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: 1}, 8*time.Second)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkProgrammeVideo(2, media.ThumbnailVideo, start+8*time.Second, end-time.Second)
	result.checkProgrammeVideo(1, media.MainVideo, end+time.Second, end+5*time.Second)
}
