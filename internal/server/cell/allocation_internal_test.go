package cell

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/egress"
)

func TestOnlyChannelsWithFramesAfterAGapNeedAKeyFrame(t *testing.T) {
	const gapEnd, thumbnailIndex, mainIndex = 100, stripe.Fallback + 1, stripe.Fallback + 2
	shared, attendee := &cellState{}, &client{}
	shared.store.Layout = stripe.Layout{ThumbnailCount: 1, MainCount: 1}
	attendee.noteVideoGap(gapEnd)
	frame := &store.Entry{Channels: media.MainChannel, CaptureTime: gapEnd + 1}
	noteCaptureTime(shared.newestFrames[:], frame)
	if lacksMain, lacksThumbnail := shared.lacksKeyFrame(attendee, mainIndex), shared.lacksKeyFrame(attendee, thumbnailIndex); !lacksMain || lacksThumbnail {
		t.Errorf("lacksKeyFrame is %t for main video and %t for absent thumbnails, expected true and false", lacksMain, lacksThumbnail)
	}
	if shared.keyFrames.noteKeyFrame(frame); shared.lacksKeyFrame(attendee, mainIndex) {
		t.Error("lacksKeyFrame is true after a key frame of main video, expected false")
	}
}

func TestPrimaryAudioPathIsPaidBeforeTheSecond(t *testing.T) {
	planner := newCohortPlanner(t, 0)
	own := &rescuer{cellState: planner.cellState, planner: planner}
	for index, expected := range map[int]egress.Priority{stripe.Base: egress.EssentialPriority, stripe.SecondBase: egress.PlannedPriority} {
		attendee := &client{subscription: subscription{granted: stripe.GetMask(index)}}
		if priority := own.getManifestPriority(attendee, wire.SeedCause, false, false); priority != expected {
			t.Errorf("a seed of stripe %d has priority %d, expected %d", index, priority, expected)
		}
	}
}
