package ingest_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/testbed/testutil"
)

// checkRequest submits request as the console does, with retries for 2 s, and compares the last error with expected.
func (cluster *cluster) checkRequest(server *testServer, actor string, request control.Request, expected error) {
	cluster.t.Helper()
	var err error
	for arrivalTime := cluster.Now; cluster.Now < arrivalTime+2*time.Second; cluster.RunFor(10 * time.Millisecond) {
		server.process.runTask(func(now clock.Instant) {
			_, err = server.machine.SubmitRequest(now, actor, request, cluster.Now-arrivalTime)
		})
		if !errors.Is(err, ingest.ErrResuming) {
			break
		}
	}
	if !errors.Is(err, expected) {
		cluster.t.Errorf("%+v of %s has the error %v, expected %v", request, actor, err, expected)
	}
}

func TestResumedServerRefusesAProducerWhoWasRemovedDuringThePause(t *testing.T) {
	for _, pausedCount := range []int{1, 3} {
		for _, duration := range []time.Duration{200 * time.Millisecond, 2 * time.Second, 40 * time.Second} {
			t.Run(fmt.Sprintf("%d servers for twice %v", pausedCount, duration), func(t *testing.T) {
				cluster := newCluster(t, getControlConfig())
				cluster.RunFor(startupTime)
				for _, server := range cluster.servers[:pausedCount] {
					server.setPaused(true)
				}
				cluster.RunFor(duration)
				// The socket's buffer is full, and holds heartbeats from before the removal.
				for _, server := range cluster.servers[:pausedCount] {
					server.link.SetBlocked(false, true)
				}
				cluster.command(1, control.Action{Kind: control.RevokeSubject, Text: "eve"}, duration)
				for _, server := range cluster.servers[:pausedCount] {
					server.link.SetBlocked(false, false)
					server.setPaused(false)
				}
				cluster.checkRequest(cluster.servers[0], "eve", control.Request{Action: endMeeting}, control.ErrActorRevoked)
				cluster.checkRequest(cluster.servers[0], "ann", control.Request{Action: endMeeting}, nil)
			})
		}
	}
}

func TestResumedServerThatReachesNoOtherRefusesOnlyTheQueuedRequests(t *testing.T) {
	cluster := newCluster(t, getControlConfig())
	cluster.RunFor(startupTime)
	server, request := cluster.servers[0], control.Request{Action: control.Action{Kind: control.SetBanner, Text: "Welcome"}}
	server.setPaused(true)
	server.link.SetCutFromServers(true)
	cluster.RunFor(time.Second)
	server.setPaused(false)
	cluster.checkRequest(server, "ann", request, ingest.ErrResuming)
	cluster.checkRequest(server, "ann", request, nil)
}

func TestCutOffServerRefusesCommandsThatCannotBeUndone(t *testing.T) {
	cluster := startMeeting(t, getSingleSpeakerConfig())
	server := cluster.getServer(1, 0)
	server.link.SetCutFromServers(true)
	cluster.command(0, control.Action{Kind: control.RevokeSubject, Text: "eve"}, 2*time.Second)
	cluster.checkRequest(server, "eve", control.Request{Action: endMeeting}, ingest.ErrCutOff)
	cluster.checkRequest(server, "ann", control.Request{Action: moveBackstage}, nil)
}

func TestStaleRequestDoesNotOverrideALaterCommand(t *testing.T) {
	for name, actions := range map[string]struct{ stale, later control.Action }{
		"stage":   {moveOnStage, moveBackstage},
		"mute":    {control.Action{Kind: control.MuteSpeaker, Speaker: 1}, control.Action{Kind: control.UnmuteSpeaker, Speaker: 1}},
		"pin":     {control.Action{Kind: control.PinSpeaker, Speaker: 1}, control.Action{Kind: control.UnpinSpeaker}},
		"banner":  {control.Action{Kind: control.SetBanner, Text: "Back soon"}, control.Action{Kind: control.SetBanner}},
		"peering": {control.Action{Kind: control.EnablePeering, Text: "Pune"}, control.Action{Kind: control.DisablePeering, Text: "Pune"}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startMeeting(t, getSingleSpeakerConfig())
			server := cluster.getServer(1, 0)
			seenIDs := server.getStatus().ControlHeads
			server.setPaused(true)
			cluster.command(1, actions.stale, time.Second)
			cluster.command(1, actions.later, time.Second)
			server.setPaused(false)
			cluster.checkRequest(server, "ann", control.Request{Action: actions.stale}, control.ErrConflict)
			cluster.RunFor(2 * time.Second)
			cluster.checkRequest(server, "ann", control.Request{Action: actions.stale, SeenIDs: seenIDs}, control.ErrConflict)
			cluster.checkRequest(server, "ann", control.Request{Action: actions.later, SeenIDs: seenIDs}, nil)
			cluster.checkRequest(server, "ann", control.Request{Action: control.Action{Kind: control.MoveOnStage, Subject: "bob"}, SeenIDs: seenIDs}, nil)
			cluster.checkRequest(server, "ann", control.Request{Action: actions.stale, SeenIDs: server.getStatus().ControlHeads}, nil)
		})
	}
}

func TestStartOfAnotherMeetingAndGoLiveExcludeEachOther(t *testing.T) {
	start := control.Action{Kind: control.StartMeeting, Meeting: "next", Text: meetingName}
	for _, actions := range [][2]control.Action{{goLive, start}, {start, goLive}} {
		t.Run(actions[0].Kind.String(), func(t *testing.T) {
			config := getControlConfig()
			config.startLive = false
			cluster := newCluster(t, config)
			cluster.RunFor(startupTime)
			cluster.command(0, actions[0], 0)
			cluster.checkRequest(cluster.getServer(0, 1), "ann", control.Request{Action: actions[1]}, control.ErrConflict)
			cluster.RunFor(time.Second)
			cluster.checkRequest(cluster.getServer(1, 0), "ann", control.Request{Action: actions[1]}, control.ErrConflict)
		})
	}
}

func TestListOfOperatorsIsNotRevokedAsOneSubject(t *testing.T) {
	cluster := newCluster(t, getControlConfig())
	cluster.RunFor(startupTime)
	cluster.servers[0].process.runTask(func(now clock.Instant) {
		for _, separator := range []string{",", "\n", "\r", "\t", "\u00a0"} {
			request := control.Request{Action: control.Action{Kind: control.RevokeOperator, Text: "olga@example.com" + separator + "bob@example.com"}}
			_, err := cluster.servers[0].machine.SubmitRequest(now, "ann", request, 0)
			testutil.CheckError(t, err, "expected one subject")
		}
	})
}

func TestFloodOfCommandsIsLimitedAndItsLinkCanStillMute(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	server, flood := cluster.servers[0], control.Request{Action: control.Action{Kind: control.MuteSpeaker, Subject: "nobody"}}
	for range 1000 {
		cluster.checkRequest(server, "script", flood, nil)
	}
	server.process.runTask(func(now clock.Instant) { _, _ = server.machine.SubmitRequest(now, "script", flood, 0) }) // It may overdraw the limit.
	cluster.checkRequest(server, "script", flood, control.ErrRateLimited)
	cluster.checkRequest(server, "script", control.Request{Action: control.Action{Kind: control.MuteSpeaker, Speaker: 1}}, nil)
	cluster.checkRequest(server, "ann", flood, nil)
	cluster.RunFor(2 * time.Second)
	cluster.checkRequest(server, "script", flood, nil)
}

func TestMoveBackstageIsAcceptedAfterAnUnseenUnmute(t *testing.T) {
	cluster := startMeeting(t, getSingleSpeakerConfig())
	server := cluster.getServer(1, 0)
	cluster.command(1, control.Action{Kind: control.MuteSpeaker, Speaker: 1}, time.Second)
	seenIDs := server.getStatus().ControlHeads
	cluster.command(1, control.Action{Kind: control.UnmuteSpeaker, Speaker: 1}, time.Second)
	cluster.checkRequest(server, "ann", control.Request{Action: moveBackstage, SeenIDs: seenIDs}, nil)
	if cluster.RunFor(time.Second); server.getStatus().Control.GetSpeaker(1).IsOnStage {
		t.Error("speaker 1 is on stage, expected backstage")
	}
}

func TestQueuedRequestDoesNotOverrideALaterScheduleCommand(t *testing.T) {
	for _, actions := range []struct{ stale, later control.Action }{
		{control.Action{Kind: control.SetRetention, Text: "1"}, control.Action{Kind: control.SetRetention, Text: "365"}},
		{control.Action{Kind: control.ScheduleMeeting, Meeting: "next", StartTime: 2e9}, control.Action{Kind: control.ScheduleMeeting, Meeting: "next", StartTime: 3e9}},
	} {
		t.Run(actions.stale.Kind.String(), func(t *testing.T) {
			cluster := startMeeting(t, getSingleSpeakerConfig())
			server := cluster.getServer(1, 0)
			server.setPaused(true)
			cluster.command(1, actions.later, time.Second)
			server.setPaused(false)
			cluster.checkRequest(server, "olga", control.Request{Action: actions.stale}, control.ErrConflict)
			cluster.checkRequest(server, "olga", control.Request{Action: control.Action{Kind: control.ScheduleMeeting, Meeting: "other"}}, nil)
			cluster.RunFor(2 * time.Second)
			cluster.checkRequest(server, "olga", control.Request{Action: actions.stale}, nil)
		})
	}
}
