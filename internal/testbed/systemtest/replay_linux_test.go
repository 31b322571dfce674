package systemtest_test

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/testutil"
)

const replayPath, playbackPath = "console/replays/q1", "replay/playback"

// The indexes of the clips that recordClips publishes.
const backstageClip, onAirClip = 0, 1

func submitActions(tb testing.TB, producer console.Client, actions ...control.Action) {
	tb.Helper()
	for _, action := range actions {
		testutil.WaitUntil(tb, action.Kind.String()+" is accepted", func() bool {
			_, err := producer.SubmitCommand(tb.Context(), action)
			return err == nil
		})
	}
}

// recordClips leaves the meeting live, and the speaker backstage.
func recordClips(tb testing.TB, meeting *meeting, cluster *config.Cluster, producer console.Client, onAirDuration time.Duration) {
	tb.Helper()
	agentConfig := cluster.Agent
	agentConfig.ListenUDP = netip.MustParseAddrPort("127.0.0.1:0")
	participant, err := daemon.ResolveParticipant(tb.Context(), agentConfig, meeting.issueLink(tb, "speaker", "speaker"))
	testutil.CheckNoError(tb, err)
	speaker, err := daemon.StartSpeaker(participant, daemon.SpeakerOptions{DataDirectory: tb.TempDir()}, slog.New(slog.DiscardHandler))
	testutil.CheckNoError(tb, err)
	defer speaker.Stop()
	submitActions(tb, producer, control.Action{Kind: control.GoLive})
	clip.PlayAudioDuration(tb.Context(), backstageClip, 1500*time.Millisecond, native.ReadClock, speaker.PublishFrame)
	submitActions(tb, producer, control.Action{Kind: control.MoveOnStage, Subject: "speaker"})
	testutil.WaitUntil(tb, "the speaker is on air", func() bool { return speaker.GetStatus().IsLive })
	clip.PlayAudioDuration(tb.Context(), onAirClip, onAirDuration, native.ReadClock, speaker.PublishFrame)
	submitActions(tb, producer, control.Action{Kind: control.MoveBackstage, Subject: "speaker"})
	testutil.WaitUntil(tb, "the speaker is backstage", func() bool { return !speaker.GetStatus().IsOnStage })
}

func hasClipFrame(video []byte, clipIndex int) bool {
	const sampleBytes = 200
	for _, frame := range clip.LoadFrames(clipIndex) {
		if frame.Kind != media.Audio && frame.IsKey && bytes.Contains(video, frame.Payload[len(frame.Payload)-sampleBytes:]) {
			return true
		}
	}
	return false
}

func waitForStatus(t *testing.T, client console.Client, path string, expected int) {
	t.Helper()
	testutil.WaitUntil(t, path+" has the status "+http.StatusText(expected), func() bool { return requestStatus(t, client, http.MethodGet, path, "") == expected })
}

// downloadReplay waits until the viewer's server has the replay. It returns the video, and its path under /api/.
func downloadReplay(t *testing.T, viewer console.Client) (video []byte, path string) {
	t.Helper()
	var playback replay.Playback
	testutil.WaitUntil(t, viewer.ServerURL+" has the replay", func() bool { return viewer.Call(t.Context(), http.MethodGet, playbackPath, nil, &playback) == nil })
	response, err := httpapi.SendRequest(t.Context(), viewer.HTTPClient, http.MethodGet, viewer.ServerURL+playback.VideoPath, "", nil)
	testutil.CheckNoError(t, err)
	defer response.Body.Close()
	video, err = io.ReadAll(response.Body)
	testutil.CheckNoError(t, err)
	return video, strings.TrimPrefix(playback.VideoPath, "/api/")
}

func (meeting *meeting) listReplayVideos(serverName string) []string {
	paths, _ := filepath.Glob(filepath.Join(meeting.getDataDirectory(serverName), "replays", "*", "*.mp4")) // The pattern is valid.
	return paths
}

func TestReplayHasOnlyOnAirMediaAndOutlastsItsMeeting(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	startServers(t, meeting, cluster)
	producer, operator := waitForMeeting(t, meeting, cluster, 0), newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	getViewer := func(subject string) console.Client {
		return newConsoleClient(t, meeting, cluster, 1, "attendee", subject)
	}
	viewer, removedLive, removedAfterEnd, removedLater := getViewer("val"), getViewer("eve"), getViewer("fay"), getViewer("gus@example.com")
	recordClips(t, meeting, cluster, producer, 3*time.Second)
	checkStatus(t, producer, http.MethodPost, replayPath, "{}", http.StatusConflict)
	submitActions(t, producer, control.Action{Kind: control.RevokeSubject, Text: "eve"}, control.Action{Kind: control.EndMeeting})
	waitForStatus(t, viewer, playbackPath, http.StatusNotFound)
	checkStatus(t, viewer, http.MethodPost, replayPath, "{}", http.StatusForbidden)
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{}, &struct{}{}))
	video, videoPath := downloadReplay(t, viewer)
	if hasOnAir, hasBackstage := hasClipFrame(video, onAirClip), hasClipFrame(video, backstageClip); !hasOnAir || hasBackstage {
		t.Errorf("the replay has on-air frames: %v, and backstage frames: %v; expected true and false", hasOnAir, hasBackstage)
	}
	testutil.WaitUntil(t, "the console counts one download", func() bool {
		var status console.ReplayStatus
		return producer.Call(t.Context(), http.MethodGet, replayPath, nil, &status) == nil && status.SentBytes == uint64(len(video))
	})
	ticketHolder := viewer
	_, ticketHolder.Token, _ = strings.Cut(videoPath, "ticket=")
	for _, path := range []string{"meeting", playbackPath, "recordings/q1", "replay-copy/a/b", "replay-builder/a", strings.TrimSuffix(videoPath, ticketHolder.Token)} {
		waitForStatus(t, ticketHolder, path, http.StatusUnauthorized)
	}
	_, removedPath := downloadReplay(t, removedAfterEnd)
	submitActions(t, producer, control.Action{Kind: control.RevokeSubject, Text: "fay"})
	waitForStatus(t, viewer, removedPath, http.StatusForbidden)

	run := newCommandRunner(t, meeting, "meeting")
	run(0, "Created", "create", "q2")
	run(0, "is open", "start", "q2")
	meeting.name = "q2"
	nextProducer := waitForMeeting(t, meeting, cluster, 0)
	waitForMeeting(t, meeting, cluster, 1)
	checkStatus(t, nextProducer, http.MethodDelete, replayPath, "", http.StatusForbidden)
	submitActions(t, nextProducer, control.Action{Kind: control.GoLive})
	testutil.WaitUntil(t, "the replay is paused", func() bool {
		err := viewer.Call(t.Context(), http.MethodGet, playbackPath, nil, &struct{}{})
		return err != nil && strings.Contains(err.Error(), "paused during a live meeting")
	})
	checkStatus(t, viewer, http.MethodGet, videoPath, "", http.StatusServiceUnavailable)
	submitActions(t, nextProducer, control.Action{Kind: control.EndMeeting})
	downloadReplay(t, removedLater)
	testutil.CheckNoError(t, operator.Call(t.Context(), http.MethodPost, replayPath+"/removals", map[string]string{"subject": " Gus@Example.com "}, &struct{}{}))
	for _, removed := range []console.Client{removedLive, removedAfterEnd, removedLater} {
		waitForStatus(t, removed, playbackPath, http.StatusForbidden)
	}
	waitForStatus(t, viewer, videoPath, http.StatusOK)

	newCommandRunner(t, meeting, "recording")(0, "Deleted", "delete", "--meeting", "q1", "--yes")
	if paths := append(meeting.listReplayVideos("lab-1"), meeting.listReplayVideos("lab-2")...); len(paths) > 0 {
		t.Errorf("the deletion has left %v, expected no file", paths)
	}
	waitForStatus(t, viewer, videoPath, http.StatusNotFound)
}

func TestReplaySurvivesTheLossOfItsBuilderAndOfEveryCopy(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	servers := map[string]*process{}
	startServer := func(name string) {
		servers[name] = startProcess(t, nil, "server", "--config", config.GetServerConfigPath(meeting.directory, name))
	}
	for _, server := range cluster.Servers {
		startServer(server.Name)
	}
	producer, viewer := waitForMeeting(t, meeting, cluster, 0), newConsoleClient(t, meeting, cluster, 1, "attendee", "val")
	recordClips(t, meeting, cluster, producer, 3*time.Second)
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{}, &struct{}{}))
	killProcesses(t, servers["lab-1"])
	checkSurvivors := func() {
		for _, server := range cluster.Servers[1:] {
			viewer.ServerURL = cluster.Deployment.GetServer(server.ID).URL
			if video, _ := downloadReplay(t, viewer); !hasClipFrame(video, onAirClip) {
				t.Fatalf("the %d bytes from %s have no on-air frame, expected the replay", len(video), server.Name)
			}
		}
	}
	checkSurvivors()
	for _, server := range cluster.Servers[1:] {
		killProcesses(t, servers[server.Name])
		for _, path := range meeting.listReplayVideos(server.Name) {
			testutil.CheckNoError(t, os.Truncate(path, 100))
		}
	}
	for _, server := range cluster.Servers {
		startServer(server.Name)
	}
	checkSurvivors()
}
