package systemtest_test

import (
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/rebroadcast"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The replay's sound falls from firstLevel by levelsPerSecond, in dB, and starts again after each levelPeriod. So the level of an
// audio frame tells its position.
const (
	firstLevel, levelsPerSecond = 10, 4
	levelPeriod                 = 7 * time.Second
	// maxPositionError covers the rounding of a level and the codecs' error.
	maxPositionError = 400 * time.Millisecond
	replayCaption    = "R&D <b>results</b>"
)

// rebroadcastEvent has published the replay of q1.
type rebroadcastEvent struct{ *faultyEvent }

// publishTimedReplay has the servers' ffmpeg replace the short recording by 5 minutes whose sound tells the position.
func publishTimedReplay(t *testing.T, hasOwnNamespaces bool, fallbackRegions ...string) rebroadcastEvent {
	t.Helper()
	ffmpegPath, directory, event := testutil.FindProgram(t, "ffmpeg"), t.TempDir(), rebroadcastEvent{&faultyEvent{t: t, servers: make([]*process, 6), hasOwnNamespaces: hasOwnNamespaces}}
	event.meeting, event.cluster = writeLoopbackCluster(t, localcluster.Config{Meeting: "q1", RegionNames: []string{"lab", "far"}, ServersPerRegion: 3, FallbackRegions: fallbackRegions}, requireProducer)
	videoPath := filepath.Join(directory, "timed.mp4")
	sound := fmt.Sprintf("aevalsrc='sqrt(2)*sin(2*PI*1000*t)*pow(10,-(%d+%d*mod(t,%g))/20)':s=8000:c=stereo:d=300", firstLevel, levelsPerSecond, levelPeriod.Seconds())
	runCommand(t, "", ffmpegPath, "-f", "lavfi", "-i", "testsrc=s=160x90:r=2:d=300", "-f", "lavfi", "-i", sound, "-pix_fmt", "yuv420p", "-g", "4", videoPath)
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *+faststart*) for last; do :; done; exec cp %q \"$last\";; esac\nexec %q \"$@\"\n", videoPath, ffmpegPath)
	runCommand(t, script, "install", "/dev/stdin", filepath.Join(directory, "ffmpeg"))
	for index, server := range event.cluster.Servers {
		prefix := []string{"env", "PATH=" + directory + ":" + os.Getenv("PATH")}
		if hasOwnNamespaces {
			prefix = append(prefix, "setpriv", "--regid", strconv.Itoa(firstServerGroupID+index), "--clear-groups", "--pdeathsig", "KILL")
		}
		event.servers[index] = startProcess(t, prefix, "server", "--config", config.GetServerConfigPath(event.directory, server.Name))
	}
	producer := waitForMeeting(t, event.meeting, event.cluster, 0)
	recordClips(t, event.meeting, event.cluster, producer, time.Second)
	event.submitRequest(0, auth.Captioner, "cap", "captions", eventtext.CaptionRequest{Language: "en", ID: "1", Text: replayCaption, AgeMs: 500, DurationMs: 30_000})
	submitActions(t, producer, control.Action{Kind: control.RevokeSubject, Text: "eve"}, control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{AllowsIncomplete: true}, &struct{}{}))
	testutil.WaitUntil(t, "all servers have the replay", func() bool {
		var status console.ReplayStatus
		return producer.Call(t.Context(), http.MethodGet, replayPath, nil, &status) == nil && status.CopyCount == len(event.servers)
	})
	return event
}

// scheduleRebroadcast runs the command with the link of q1's producer.
func (event rebroadcastEvent) scheduleRebroadcast(expectedCode int, fragment, name string, startTime time.Time, flags ...string) {
	event.t.Helper()
	link := issueLink(event.t, event.directory, "producer", "ann", "--meeting=q1")
	arguments := append([]string{"meeting", "rebroadcast", name, link, "--of", "q1", "--at", startTime.Format(time.RFC3339)}, flags...)
	startProcess(event.t, nil, arguments...).expectExit(event.t, expectedCode, fragment)
}

// waitForOrigin returns the capture time of the replay's first frame, once every server runs the rebroadcast with name.
func (event rebroadcastEvent) waitForOrigin(name string) (origin clock.Instant) {
	event.name = name
	testutil.WaitUntil(event.t, "the rebroadcast goes live", func() bool {
		data, _ := os.ReadFile(filepath.Join(event.getDataDirectory("lab-1"), control.GetFileName(name))) // It does not exist before the opening.
		file, _ := control.ParseFile(data)
		index := slices.IndexFunc(file.Entries, func(entry control.Entry) bool { return entry.Kind == control.GoLive })
		if index >= 0 {
			origin = native.ReadClock().Add(time.Until(file.Entries[index].Time) + rebroadcast.LeadIn)
		}
		return index >= 0
	})
	for index := range event.servers {
		testutil.WaitUntil(event.t, "the server runs the rebroadcast", func() bool {
			var session struct{ Meeting string }
			return event.newClient(index, auth.Producer, "ann").Call(event.t.Context(), http.MethodGet, "console/session", nil, &session) == nil && session.Meeting == name
		})
	}
	return origin
}

// listPublishers returns the indexes of the servers whose speaker runs.
func (event rebroadcastEvent) listPublishers() (indexes []int) {
	for index, server := range event.cluster.Servers {
		if _, err := os.Stat(filepath.Join(event.getDataDirectory(server.Name), ".rebroadcast")); err == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (event rebroadcastEvent) waitForOnePublisher() int {
	event.t.Helper()
	var indexes []int
	testutil.WaitUntil(event.t, "one server publishes", func() bool {
		indexes = event.listPublishers()
		return len(indexes) == 1
	})
	return indexes[0]
}

type playedAudio struct {
	epoch       media.Epoch
	captureTime clock.Instant
	level       uint8
}

// rebroadcastViewer is an attendee and what it has played.
type rebroadcastViewer struct {
	*daemon.Attendee
	mutex         sync.Mutex
	audio         []playedAudio
	lastVideoTime clock.Instant
	texts         []string
}

func (viewer *rebroadcastViewer) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	viewer.mutex.Lock()
	defer viewer.mutex.Unlock()
	if frame.Stream.Kind == media.Audio {
		viewer.audio = append(viewer.audio, playedAudio{frame.Stream.Epoch, frame.CaptureTime, frame.Header.Level})
	} else {
		viewer.lastVideoTime = frame.CaptureTime
	}
}

func (viewer *rebroadcastViewer) PlayText(item livetext.Item) {
	viewer.mutex.Lock()
	defer viewer.mutex.Unlock()
	viewer.texts = append(viewer.texts, item.Value)
}

func (*rebroadcastViewer) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}
func (*rebroadcastViewer) SetReducedQuality(clock.Instant, bool)                  {}

func (event rebroadcastEvent) startViewer(subject, region string) *rebroadcastViewer {
	t, agentConfig, viewer := event.t, event.cluster.Agent, &rebroadcastViewer{}
	agentConfig.ListenUDP = netip.MustParseAddrPort("127.0.0.1:0")
	participant, err := daemon.ResolveParticipant(t.Context(), agentConfig, issueLink(t, event.directory, "attendee", subject, "--region", region, "--meeting="+event.name))
	testutil.CheckNoError(t, err)
	viewer.Attendee, err = daemon.StartAttendee(participant, slog.New(slog.DiscardHandler), viewer)
	testutil.CheckNoError(t, err)
	t.Cleanup(viewer.Stop)
	return viewer
}

func (viewer *rebroadcastViewer) listAudioAfter(startTime clock.Instant) []playedAudio {
	viewer.mutex.Lock()
	defer viewer.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(viewer.audio), func(frame playedAudio) bool { return frame.captureTime < startTime })
}

// waitForMedia returns once the viewer has played a second of sound, and a picture, that were captured 1 s after the call.
func (viewer *rebroadcastViewer) waitForMedia(t *testing.T, situation string) {
	t.Helper()
	startTime := native.ReadClock().Add(time.Second)
	testutil.WaitUntil(t, "sound and picture play "+situation, func() bool {
		frameCount := len(viewer.listAudioAfter(startTime))
		viewer.mutex.Lock()
		defer viewer.mutex.Unlock()
		return frameCount >= 50 && viewer.lastVideoTime > startTime
	})
}

// checkPositions compares the level of each played audio frame with its time since origin. A player never returns to an earlier publisher.
func (viewer *rebroadcastViewer) checkPositions(t *testing.T, origin clock.Instant, minEpochCount int) {
	t.Helper()
	audio, epochCount := viewer.listAudioAfter(0), 1
	for index, frame := range audio {
		previous := audio[max(index-1, 0)]
		if frame.epoch < previous.epoch || frame.captureTime < previous.captureTime.Add(-maxPositionError) {
			t.Fatalf("%+v follows %+v, expected one publisher at a time", frame, previous)
		}
		if frame.epoch != previous.epoch {
			epochCount++
			t.Logf("a change of the publisher paused the sound for %v", frame.captureTime.Sub(previous.captureTime))
		}
		expected, actual := frame.captureTime.Sub(origin)%levelPeriod, time.Duration(float64(frame.level)-firstLevel)*time.Second/levelsPerSecond
		// The encoder's first packets of an epoch, and those at the step of the level, have another one.
		isSteady := index >= 3 && audio[index-3].epoch == frame.epoch && expected > maxPositionError && expected < levelPeriod-maxPositionError
		if isSteady && math.Abs((actual-expected).Seconds()) > maxPositionError.Seconds() {
			t.Fatalf("the frame at %v has the sound of %v in its period, expected %v", frame.captureTime.Sub(origin), actual, expected)
		}
	}
	if epochCount < minEpochCount {
		t.Errorf("the viewer played %d publishers, expected at least %d", epochCount, minEpochCount)
	}
}

// checkEnd waits until the viewer knows of the end, and checks that it plays nothing that was captured after endTime.
func (viewer *rebroadcastViewer) checkEnd(t *testing.T, endTime clock.Instant) {
	t.Helper()
	testutil.WaitUntil(t, "the viewer's meeting has ended", func() bool { return viewer.GetStatus().View.Phase == control.Ended })
	time.Sleep(time.Second) // A frame that is captured now would play within it.
	if audio := viewer.listAudioAfter(endTime); len(audio) > 0 {
		t.Errorf("the viewer played %d frames that were captured after the end, expected none", len(audio))
	}
}

func TestRebroadcastStartsByItselfKeepsItsPositionAndYieldsToAMeeting(t *testing.T) {
	t.Parallel()
	event := publishTimedReplay(t, false, "lab=far")
	run, nextWeek := newCommandRunner(t, event.meeting, "meeting"), time.Now().AddDate(0, 0, 7)
	run(0, "Created", "create", "q2", "--at", nextWeek.Format(time.RFC3339))
	event.scheduleRebroadcast(1, `meeting "q2" needs the servers`, "again", nextWeek.Add(-console.OpeningLead-time.Minute))
	event.scheduleRebroadcast(1, "expected one of: lab, far", "again", time.Now(), "--regions", "lab,moon")
	event.scheduleRebroadcast(1, "is or has been in use", "Q2", time.Now())
	event.scheduleRebroadcast(0, "plays the replay of q1 for LAB", "again", time.Now(), "--regions", "LAB")
	origin := event.waitForOrigin("again")

	viewer := event.startViewer("val", "lab")
	viewer.waitForMedia(t, "at the start")
	testutil.WaitUntil(t, "the caption is shown", func() bool {
		viewer.mutex.Lock()
		defer viewer.mutex.Unlock()
		return slices.ContainsFunc(viewer.texts, func(text string) bool { return strings.Contains(text, replayCaption) })
	})
	if !viewer.GetStatus().View.IsRecording {
		t.Error("View.IsRecording is false, expected true")
	}
	for fragment, refused := range map[string]*rebroadcastViewer{"only for lab": event.startViewer("fay", "far"), "removed": event.startViewer("eve", "lab")} {
		testutil.WaitUntil(t, "the refusal has "+fragment, func() bool {
			status := refused.GetStatus()
			return status.State == attendee.Refused && strings.Contains(status.Refusal, fragment)
		})
	}
	outsider := newConsoleClient(t, event.meeting, event.cluster, 0, "attendee", "fay")
	outsiderLink, err := config.ParseLink(issueLink(t, event.directory, "attendee", "fay", "--region", "far", "--meeting=again"))
	testutil.CheckNoError(t, err)
	outsider.Token = outsiderLink.Token
	checkStatus(t, outsider, http.MethodPost, "audience/votes", "{}", http.StatusForbidden)
	downloadReplay(t, event.newClient(1, auth.Attendee, "val"))
	event.submitRequest(0, auth.Producer, "ann", "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	testutil.WaitUntil(t, "a live question is accepted", func() bool {
		question := eventtext.QuestionRequest{Text: "Is this live?", Nonce: "0123456789abcdef"}
		_, err := submitText(t.Context(), newConsoleClient(t, event.meeting, event.cluster, 0, "attendee", "val"), http.MethodPost, "audience/questions", question)
		return err == nil
	})

	pausedIndex := event.waitForOnePublisher()
	suspendServer(t, event.servers[pausedIndex])
	viewer.waitForMedia(t, "while the publisher is paused")
	testutil.CheckNoError(t, event.servers[pausedIndex].command.Process.Signal(syscall.SIGCONT))
	killedIndex := event.waitForOnePublisher()
	killProcesses(t, event.servers[killedIndex])
	viewer.waitForMedia(t, "after the publisher was killed")
	event.startServers(killedIndex)
	event.waitForOnePublisher()
	killProcesses(t, event.servers[:3]...)
	viewer.waitForMedia(t, "from the fallback region")
	event.startServers(0, 1, 2)
	event.waitForServers()
	viewer.checkPositions(t, origin, 4)

	run(0, "Changed", "schedule", "q2", "--at", time.Now().Add(console.OpeningLead).Format(time.RFC3339))
	testutil.WaitUntil(t, "the rebroadcast yields", func() bool { return viewer.GetStatus().View.Phase == control.Ended && len(event.listPublishers()) == 0 })
	checkStatus(t, newConsoleClient(t, event.meeting, event.cluster, 0, "producer", "ann"), http.MethodPost, "console/replays/again", "{}", http.StatusConflict)

	newCommandRunner(t, event.meeting, "recording")(0, "Deleted", "delete", "--meeting", "q1", "--yes")
	testutil.WaitUntil(t, "the rebroadcast's copy is deleted with its source", func() bool {
		paths, _ := filepath.Glob(filepath.Join(event.getDataDirectory("lab-?"), "rec-*.seg")) // The pattern is valid.
		return len(paths) == 0 && !event.hasFileWithText("lab-1", "results")
	})
}

func TestWithdrawalStopsARebroadcastOnEachSideOfAPartitionThatHasIt(t *testing.T) {
	t.Parallel()
	if !testutil.EnterNamespacesAsRoot(t) {
		return
	}
	event := publishTimedReplay(t, true)
	event.scheduleRebroadcast(0, "for all regions", "again", time.Now())
	event.scheduleRebroadcast(0, "Created", "tomorrow", time.Now().AddDate(0, 0, 1))
	run := newCommandRunner(t, event.meeting, "meeting")
	run(0, "is open", "start", "again")
	origin := event.waitForOrigin("again")
	near, far := event.startViewer("val", "lab"), event.startViewer("fay", "far")
	far.waitForMedia(t, "at the start")

	endPartition := event.partitionServers(3, 4, 5)
	near.waitForMedia(t, "on one side of a partition")
	far.waitForMedia(t, "on the other side")
	endPartition()
	// The withdrawal goes to the side that lacks the publisher, which therefore has started another.
	publisherIndex := event.waitForOnePublisher()
	informed, uninformed, informedIndex := near, far, 0
	if publisherIndex < 3 {
		informed, uninformed, informedIndex = far, near, 3
	}
	informed.waitForMedia(t, "after the partition")

	endPartition = event.partitionServers(3, 4, 5)
	informed.waitForMedia(t, "in a second partition")
	event.confirmRequests(informedIndex, apiRequest{method: http.MethodDelete, path: replayPath})
	informed.checkEnd(t, native.ReadClock())
	uninformed.waitForMedia(t, "on the side that lacks the withdrawal")
	endPartition()
	testutil.WaitUntil(t, "no server publishes", func() bool { return len(event.listPublishers()) == 0 })
	uninformed.checkEnd(t, native.ReadClock())
	near.checkPositions(t, origin, 2)
	far.checkPositions(t, origin, 2)
	run(1, "there is no meeting named", "start", "tomorrow")
}
