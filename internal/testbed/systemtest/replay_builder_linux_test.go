package systemtest_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// endedMeeting has the regions lab and far with two servers each, and the recording of a speaker in lab.
type endedMeeting struct {
	*meeting
	cluster *config.Cluster
	servers map[string]*process
}

// recordEndedMeeting runs lab-1 with the shell command ffmpegCommand in place of ffmpeg, and asks that server for the replay.
func recordEndedMeeting(t *testing.T, ffmpegCommand string, request console.ReplayRequest) *endedMeeting {
	t.Helper()
	testutil.FindProgram(t, "ffmpeg")
	ended, directory := &endedMeeting{servers: map[string]*process{}}, t.TempDir()
	// Another goroutine's fork can inherit a descriptor that is open for writing, after which the file cannot be run.
	<-startProcess(t, []string{"sh", "-c", `printf '#!/bin/sh\n%s\n' "$1" > "$0" && chmod +x "$0"`, filepath.Join(directory, "ffmpeg"), ffmpegCommand}, "version").exited
	ended.meeting, ended.cluster = writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	ended.startServer(t, "lab-1", "env", "PATH="+directory+":"+os.Getenv("PATH"))
	for _, server := range ended.cluster.Servers[1:] {
		ended.startServer(t, server.Name)
	}
	producer := waitForMeeting(t, ended.meeting, ended.cluster, 0)
	recordClips(t, ended.meeting, ended.cluster, producer, 3*time.Second)
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, request, &struct{}{}))
	ended.waitForReplayState(t, 2, func(state string) bool { return state != console.ReplayUnpublished })
	return ended
}

func (ended *endedMeeting) startServer(t *testing.T, name string, prefix ...string) {
	ended.servers[name] = startProcess(t, prefix, "server", "--config", config.GetServerConfigPath(ended.directory, name))
}

func (ended *endedMeeting) newClient(t *testing.T, serverIndex int, role string) console.Client {
	client := newConsoleClient(t, ended.meeting, ended.cluster, 0, role, "val")
	client.ServerURL = ended.cluster.Deployment.GetServer(ended.cluster.Servers[serverIndex].ID).URL
	return client
}

func (ended *endedMeeting) waitForReplayState(t *testing.T, serverIndex int, isExpected func(state string) bool) {
	t.Helper()
	producer := ended.newClient(t, serverIndex, "producer")
	testutil.WaitUntil(t, "the replay has the expected state", func() bool {
		var status console.ReplayStatus
		return producer.Call(t.Context(), http.MethodGet, replayPath, nil, &status) == nil && isExpected(status.State)
	})
}

func (ended *endedMeeting) checkWholeReplay(t *testing.T) (video []byte) {
	t.Helper()
	for index, server := range ended.cluster.Servers {
		if video, _ = downloadReplay(t, ended.newClient(t, index, "attendee")); !hasClipFrame(video, onAirClip) {
			t.Fatalf("the %d bytes from %s have no on-air frame, expected the replay", len(video), server.Name)
		}
	}
	return video
}

func TestNextServerBuildsTheReplayIfFFmpegFailsAndACutCopyIsReplaced(t *testing.T) {
	t.Parallel()
	ended := recordEndedMeeting(t, "exit 255", console.ReplayRequest{})
	expected := ended.checkWholeReplay(t)
	testutil.CheckNoError(t, os.Truncate(ended.listReplayVideos("far-1")[0], int64(len(expected)/2)))
	if actual, _ := downloadReplay(t, ended.waitForRepair(t, len(expected))); !bytes.Equal(actual, expected) {
		t.Errorf("far-1 sent %d bytes, expected the %d of the replay", len(actual), len(expected))
	}
}

// waitForRepair returns a viewer of far-1 once that server has a video of byteCount bytes.
func (ended *endedMeeting) waitForRepair(t *testing.T, byteCount int) console.Client {
	t.Helper()
	testutil.WaitUntil(t, "far-1 has replaced its copy", func() bool {
		for _, path := range ended.listReplayVideos("far-1") {
			if info, err := os.Stat(path); err == nil && info.Size() == int64(byteCount) {
				return true
			}
		}
		return false
	})
	return ended.newClient(t, 2, "attendee")
}

func TestServersThatLackARegionDoNotDecideTheReplay(t *testing.T) {
	t.Parallel()
	// This ffmpeg runs until its server has ended.
	ended := recordEndedMeeting(t, "while kill -0 $PPID; do sleep 0.1; done", console.ReplayRequest{AllowsIncomplete: true})
	killProcesses(t, ended.servers["lab-2"], ended.servers["lab-1"])
	ended.waitForReplayState(t, 2, func(state string) bool { return state == console.ReplayFailed })
	var status console.ReplayStatus
	if err := ended.newClient(t, 2, "producer").Call(t.Context(), http.MethodGet, replayPath, nil, &status); err != nil || !status.IsWaiting {
		t.Errorf("the status is %+v with the error %v, expected it to say that the request stands", status, err)
	}
	ended.startServer(t, "lab-1")
	ended.startServer(t, "lab-2")
	ended.checkWholeReplay(t)
}
