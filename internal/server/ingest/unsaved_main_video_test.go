package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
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
	cluster := startMeeting(t, getSingleRegionConfig(2))
	cluster.speakers[2].limitUplink(800e3)
	cluster.RunFor(5 * time.Second)
	start := cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: 2}, 20*time.Second)
	end := cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: 1}, 8*time.Second)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkProgrammeVideo(2, media.ThumbnailVideo, start+8*time.Second, end-time.Second)
	result.checkProgrammeVideo(1, media.MainVideo, end+time.Second, end+5*time.Second)
}

func TestProgrammeHasTheThumbnailUntilMainVideoIsResent(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(2))
	cluster.speakers[2].limitUplink(800e3)
	cluster.RunFor(5 * time.Second)
	start := cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: 2}, 40*time.Second)
	recoveryTime := cluster.Now
	cluster.speakers[2].limitUplink(4e6)
	cluster.RunFor(12 * time.Second)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkProgrammeVideo(2, media.MainVideo, recoveryTime+8*time.Second, recoveryTime+10*time.Second)
	thumbnailCount := 0
	for frame := range result.programme {
		if frame.stream.Kind == media.Audio || frame.captureTime < start+8*time.Second {
			continue
		}
		if frame.stream.Speaker != 2 {
			t.Fatalf("the programme has %v, captured at %v, expected only speaker 2", frame.chunkID, frame.captureTime)
		}
		if frame.stream.Kind == media.ThumbnailVideo {
			thumbnailCount++
		}
	}
	if thumbnailCount == 0 {
		t.Error("the programme has no thumbnail frame, expected some before the resend is complete")
	}
}

func TestProgrammeHasTheThumbnailOfASpeakerWithoutMainVideoOnAir(t *testing.T) {
	config := getSingleRegionConfig(2)
	config.startLive = false
	cluster := startMeeting(t, config)
	cluster.speakers[2].limitUplink(600e3)
	for _, id := range []media.SpeakerID{1, 2} {
		cluster.command(0, control.Action{Kind: control.MoveOnStage, Speaker: id}, time.Second)
	}
	cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: 2}, 20*time.Second)
	cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: 1}, time.Second)
	cluster.command(0, goLive, 5*time.Second)
	start := cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: 2}, 10*time.Second)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	for frame := range result.speakers {
		if frame.stream.Speaker == 2 && frame.stream.Kind == media.MainVideo {
			t.Fatalf("the export has %v, captured at %v, expected no main video of speaker 2", frame.chunkID, frame.captureTime)
		}
	}
	result.checkProgrammeVideo(2, media.ThumbnailVideo, start+2*time.Second, start+8*time.Second)
}

func TestProgrammeKeepsTheSpeakerWhenSheddingStartsInTheirTurn(t *testing.T) {
	runOnSeeds(t, "uplink narrows", 3, func(t *testing.T, seed uint64) {
		config := getSingleRegionConfig(2)
		config.seed = seed
		cluster := startMeeting(t, config)
		start := cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: 2}, 5*time.Second)
		cluster.speakers[2].limitUplink(800e3)
		narrowTime := cluster.Now
		cluster.RunFor(12 * time.Second)
		result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
		result.checkProgrammeVideo(2, media.ThumbnailVideo, narrowTime+2*time.Second, cluster.Now-2*time.Second)
		for frame := range result.programme {
			if frame.stream.Kind != media.Audio && frame.stream.Speaker != 2 && frame.captureTime > start+time.Second {
				t.Fatalf("the programme has %v, captured at %v, expected only speaker 2", frame.chunkID, frame.captureTime)
			}
		}
	})
}
