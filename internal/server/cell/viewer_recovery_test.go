package cell_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/servertest"
)

// mainVideoPlayer records when it last got a frame of main video.
type mainVideoPlayer struct {
	gateway.Fanout
	viewer        *cell.Viewer
	lastFrameTime clock.Instant
}

func (player *mainVideoPlayer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	if frame.Stream.Kind == media.MainVideo {
		player.lastFrameTime = now
	}
}

// addViewers adds count viewers to the first server. Each returns 1 s after a refusal or the end of its session.
func addViewers(meeting *servertest.Meeting, count int) (players []*mainVideoPlayer) {
	server := meeting.Servers[0]
	for index := range count {
		player := &mainVideoPlayer{}
		players = append(players, player)
		var addViewer func(now clock.Instant)
		scheduleRetry := func(clock.Instant, error) { server.CellHost.ScheduleTask(time.Second, addViewer) }
		addViewer = func(now clock.Instant) {
			claims := auth.Claims{Meeting: server.Ingest.GetStatus(now).Control.Meeting, Subject: fmt.Sprint("viewer-", index), Role: auth.Attendee}
			var err error
			if player.viewer, err = server.Cells[0].AddViewer(now, cell.ViewerConfig{Claims: claims, Player: player, HandleClosed: scheduleRetry}); err != nil {
				scheduleRetry(now, err)
			}
		}
		server.CellHost.Post(addViewer)
	}
	meeting.RunFor(10 * time.Second)
	return players
}

// measureVideoOutage runs for duration, and returns the time until the last second in which one of players lacked main video.
func measureVideoOutage(meeting *servertest.Meeting, players []*mainVideoPlayer, duration time.Duration) (outage time.Duration) {
	for start := meeting.Now; meeting.Now.Sub(start) < duration; {
		meeting.RunFor(time.Second)
		for _, player := range players {
			if meeting.Now.Sub(player.lastFrameTime) >= time.Second {
				outage = meeting.Now.Sub(start)
			}
		}
	}
	return outage
}

func TestViewersPromotionHoldGrowsOnlyWhileDemotionsRecur(t *testing.T) {
	meeting, _ := startClients(t, 0)
	players, machine := addViewers(meeting, 1), meeting.Servers[0].Cells[0]
	meeting.RunFor(30 * time.Second)
	for index, step := range []struct{ expectedSeconds, runSeconds int }{{4, 10}, {12, 20}, {30, 70}, {4, 10}} {
		machine.SetViewerCongested(meeting.Now, players[0].viewer, true)
		machine.SetViewerCongested(meeting.Now, players[0].viewer, false)
		expected := time.Duration(step.expectedSeconds) * time.Second
		if outage := measureVideoOutage(meeting, players, time.Duration(step.runSeconds)*time.Second); outage < expected || outage > expected+2*time.Second {
			t.Errorf("main video returned %v after demotion %d, expected %v and up to 2 s more", outage, index, expected)
		}
	}
}

// Five viewers take nearly the whole allowance, a part of which is the other server's floor.
func TestViewersRegainMainVideoAfterAPauseOfAnotherServer(t *testing.T) {
	const pauseDuration, maxOutage = 600 * time.Millisecond, 8 * time.Second
	meeting, _ := startClients(t, 0)
	players := addViewers(meeting, 5)
	meeting.RunFor(33 * time.Second)
	meeting.Servers[1].CellHost.PauseFor(pauseDuration)
	meeting.Servers[1].IngestHost.PauseFor(pauseDuration)
	if outage := measureVideoOutage(meeting, players, 35*time.Second); outage > maxOutage {
		t.Errorf("a viewer lacked main video %v after a pause of %v, expected at most %v", outage, pauseDuration, maxOutage)
	}
}
