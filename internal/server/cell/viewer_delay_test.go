package cell_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/testutil"
)

type audioAgePlayer struct {
	gateway.Fanout
	frameCount int
	maxAge     time.Duration
}

func (player *audioAgePlayer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	if frame.Stream.Kind == media.Audio {
		player.frameCount, player.maxAge = player.frameCount+1, max(player.maxAge, now.Sub(frame.CaptureTime))
	}
}

// playToViewers returns the players of a viewer without a path delay and of one with pathDelay.
func playToViewers(t *testing.T, pathDelay time.Duration) (near, distant *audioAgePlayer) {
	t.Helper()
	return playOverPath(t, pathDelay, false)
}

func playOverPath(t *testing.T, pathDelay time.Duration, hasQueue bool) (near, distant *audioAgePlayer) {
	t.Helper()
	meeting, _ := startClients(t, 0)
	server, near, distant := meeting.Servers[0], &audioAgePlayer{}, &audioAgePlayer{}
	server.CellHost.Post(func(now clock.Instant) {
		claims := auth.Claims{Meeting: server.Ingest.GetStatus(now).Control.Meeting, Subject: "viewer", Role: auth.Attendee}
		for _, config := range []cell.ViewerConfig{{Claims: claims, Player: near}, {Claims: claims, Player: distant, PathDelay: pathDelay, HasQueue: hasQueue}} {
			_, err := server.Cells[0].AddViewer(now, config)
			testutil.CheckNoError(t, err)
		}
	})
	meeting.RunFor(5 * time.Second)
	return near, distant
}

func TestDistantViewerGetsItsAudioEarlyEnough(t *testing.T) {
	const pathDelay = 150 * time.Millisecond
	near, distant := playToViewers(t, pathDelay)
	if arrivalAge := distant.maxAge + pathDelay; arrivalAge > playout.OnTimeLimit || distant.frameCount < max(near.frameCount-1, 1) {
		t.Errorf("%d audio frames arrived at an age of up to %v, expected %d within %v", distant.frameCount, arrivalAge, near.frameCount, playout.OnTimeLimit)
	}
}

func TestViewerWithAQueueOnItsUplinkGetsAllAudio(t *testing.T) {
	for _, roundTrip := range []time.Duration{710 * time.Millisecond, 1100 * time.Millisecond, 3 * time.Second} {
		if near, queued := playOverPath(t, roundTrip/2, true); queued.frameCount < max(near.frameCount-1, 1) {
			t.Errorf("%d audio frames were sent at a round trip of %v, expected %d", queued.frameCount, roundTrip, near.frameCount)
		}
	}
}

// An uplink that is slow from the session's start gives the same samples, so its viewer's audio is skipped too.
func TestVeryDistantViewerGetsNoLateAudio(t *testing.T) {
	const pathDelay = 550 * time.Millisecond
	if _, distant := playToViewers(t, pathDelay); distant.frameCount > 0 {
		t.Errorf("%d audio frames arrived at an age of up to %v, expected none after %v", distant.frameCount, distant.maxAge+pathDelay, playout.OnTimeLimit)
	}
}

// The gateway reports the whole measured delay of the downlink, and no queue on the uplink.
func TestViewerWithAQueueOnItsDownlinkGetsNoLateAudio(t *testing.T) {
	const downlinkDelay = 400 * time.Millisecond
	if _, queued := playToViewers(t, downlinkDelay); queued.frameCount == 0 || queued.maxAge+downlinkDelay > playout.OnTimeLimit {
		t.Errorf("%d audio frames arrived at an age of up to %v, expected some, within %v", queued.frameCount, queued.maxAge+downlinkDelay, playout.OnTimeLimit)
	}
}
