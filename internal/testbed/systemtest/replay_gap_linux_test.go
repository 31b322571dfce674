package systemtest_test

import (
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestReplayThatCanLackASpeakersMediaNeedsTheProducersAcceptance(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	startServers(t, meeting, cluster)
	producer, agentConfig := waitForMeeting(t, meeting, cluster, 0), cluster.Agent
	agentConfig.ListenUDP = netip.MustParseAddrPort("127.0.0.1:0")
	participant, err := daemon.ResolveParticipant(t.Context(), agentConfig, meeting.issueLink(t, "speaker", "speaker"))
	testutil.CheckNoError(t, err)
	speaker, err := daemon.StartSpeaker(participant, daemon.SpeakerOptions{DataDirectory: t.TempDir()}, slog.New(slog.DiscardHandler))
	testutil.CheckNoError(t, err)
	defer speaker.Stop()
	submitActions(t, producer, control.Action{Kind: control.GoLive}, control.Action{Kind: control.MoveOnStage, Subject: "speaker"})
	testutil.WaitUntil(t, "the speaker is on air", func() bool { return speaker.GetStatus().IsLive })
	clip.PlayAudioDuration(t.Context(), onAirClip, 3*time.Second, native.ReadClock, speaker.PublishFrame)
	speaker.Host.Close() // The servers lose the speaker on air.
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})

	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{}, &struct{}{}))
	var status console.ReplayStatus
	testutil.WaitUntil(t, "the build has ended", func() bool {
		return producer.Call(t.Context(), http.MethodGet, replayPath, nil, &status) == nil && status.State != console.ReplayPreparing && status.State != console.ReplayUnpublished
	})
	if problems := strings.Join(status.Problems, " "); status.State != console.ReplayIncomplete || !strings.Contains(problems, `accept the loss of "speaker"`) {
		t.Fatalf("the replay is %s with the problems %q, expected incomplete for the speaker", status.State, problems)
	}
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{AllowsIncomplete: true}, &struct{}{}))
	if video, _ := downloadReplay(t, newConsoleClient(t, meeting, cluster, 1, "attendee", "val")); !hasClipFrame(video, onAirClip) {
		t.Errorf("the %d bytes of the replay with gaps have no on-air frame, expected one", len(video))
	}

	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodDelete, replayPath, nil, &struct{}{}))
	_, err = producer.AcceptLoss(t.Context(), "q1", "speaker")
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{}, &struct{}{}))
	testutil.WaitUntil(t, "the replay is published, and names the accepted loss", func() bool {
		return producer.Call(t.Context(), http.MethodGet, replayPath, nil, &status) == nil && status.State == console.ReplayPublished &&
			strings.Contains(strings.Join(status.Problems, " "), "ann has accepted that loss")
	})
}
