package systemtest_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/testutil"
)

var eventSeed = flag.Uint64("event.seed", 1, "seed of the faults in the tests whose names start with TestEventIsStoredWhole")

// faultyEvent is a meeting in two regions of three servers.
type faultyEvent struct {
	*meeting
	t       *testing.T
	cluster *config.Cluster
	servers []*process
	random  *rand.Rand
	speaker *daemon.Speaker
	record  eventRecord
	// hasOwnNamespaces is true if the servers run under the group IDs by which partitionServers knows their packets.
	hasOwnNamespaces bool
}

func (event *faultyEvent) newClient(serverIndex int, role auth.Role, subject string) console.Client {
	token, err := auth.IssueToken(suite.Standard{}, event.cluster.AuthorityKey, auth.Claims{Meeting: "q1", Subject: subject, Role: role, Expiry: time.Now().Add(time.Hour)})
	if err != nil {
		event.t.Errorf("IssueToken failed with %v, expected a token", err)
	}
	serverURL := event.cluster.Deployment.GetServer(event.cluster.Servers[serverIndex%len(event.cluster.Servers)].ID).URL
	return console.Client{HTTPClient: &http.Client{Timeout: 2 * time.Second}, ServerURL: serverURL, Token: token}
}

// submitRequest repeats a POST request on one server after another until it is confirmed, as a page does.
func (event *faultyEvent) submitRequest(firstServerIndex int, role auth.Role, subject, path string, body any) {
	event.repeatRequest(firstServerIndex, role, subject, http.MethodPost, path, body)
}

func (event *faultyEvent) repeatRequest(firstServerIndex int, role auth.Role, subject, method, path string, body any) {
	var err error
	for attempt, deadline := 0, time.Now().Add(testutil.Timeout); time.Now().Before(deadline); attempt++ {
		if err = event.newClient(firstServerIndex+attempt, role, subject).Call(event.t.Context(), method, path, body, &struct{}{}); err == nil {
			return
		}
		if !timeutil.SleepUnlessDone(event.t.Context(), 100*time.Millisecond) {
			return
		}
	}
	event.t.Errorf("%s %s with %+v failed with %v, expected a confirmation within %v", method, path, body, err, testutil.Timeout)
}

// startTextClients sends questions, changing votes and captions until ctx ends. A request that has begun is still confirmed.
func (event *faultyEvent) startTextClients(ctx context.Context, clients *sync.WaitGroup) {
	event.submitRequest(0, auth.Producer, "ann", "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	poll, record := openPoll(event.t, event.newClient(0, auth.Producer, "ann")), &event.record
	repeatRequest := func(submit func(index int)) {
		clients.Go(func() {
			for index := 0; timeutil.SleepUnlessDone(ctx, 150*time.Millisecond); index++ {
				submit(index)
			}
		})
	}
	repeatRequest(func(index int) {
		text := fmt.Sprint("question-", index)
		event.submitRequest(index, auth.Attendee, text, "audience/questions", eventtext.QuestionRequest{Text: text, Nonce: "0123456789abcdef"})
		record.updateRecord(func() { record.questions = append(record.questions, text) })
	})
	repeatRequest(func(index int) {
		subject, choice := fmt.Sprint("voter-", index/3), index%7%2
		vote := eventtext.VoteRequest{ID: poll, Choice: &choice, Revision: uint32(index + 1), ClientID: "laptop"}
		event.submitRequest(index, auth.Attendee, subject, "audience/votes", vote)
		record.updateRecord(func() { record.choices[subject] = choice })
	})
	repeatRequest(func(index int) {
		text := fmt.Sprint("caption-", index)
		event.submitRequest(index, auth.Captioner, "cap", "captions", eventtext.CaptionRequest{Language: "en", ID: text, Revision: 1, Text: text})
		record.updateRecord(func() { record.captions = append(record.captions, text) })
	})
}

// startMedia starts a speaker in the first region, who publishes numbered audio until ctx ends, and an attendee in the second.
func (event *faultyEvent) startMedia(ctx context.Context, clients *sync.WaitGroup) {
	t, agentConfig, logger := event.t, event.cluster.Agent, slog.New(slog.DiscardHandler)
	agentConfig.ListenUDP, agentConfig.ListenHTTP = netip.MustParseAddrPort("127.0.0.1:0"), netip.MustParseAddrPort("127.0.0.1:0")
	participant, err := daemon.ResolveParticipant(t.Context(), agentConfig, issueLink(t, event.directory, "speaker", "speaker", "--region", "lab"))
	testutil.CheckNoError(t, err)
	event.speaker, err = daemon.StartSpeaker(participant, daemon.SpeakerOptions{DataDirectory: t.TempDir()}, logger)
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { event.speaker.Stop() })
	options := daemon.AttendeeOptions{Link: issueLink(t, event.directory, "attendee", "val", "--region", "far"), Player: &event.record}
	attendee, err := daemon.StartAttendeeAgent(t.Context(), agentConfig, options, logger)
	testutil.CheckNoError(t, err)
	clients.Go(func() {
		defer attendee.Stop()
		clip.Play(ctx, onAirClip, native.ReadClock, func(frame media.Frame) {
			if record := &event.record; frame.Kind == media.Audio {
				record.updateRecord(func() {
					frame.Payload, record.captureTimes = numberAudioPacket(frame.Payload, len(record.captureTimes)), append(record.captureTimes, frame.CaptureTime)
				})
			}
			_ = event.speaker.PublishFrame(frame) // The export shows a refused frame as lost.
		})
	})
}

func (event *faultyEvent) startServers(indexes ...int) {
	for _, index := range indexes {
		var prefix []string
		if event.hasOwnNamespaces {
			prefix = []string{"setpriv", "--regid", strconv.Itoa(firstServerGroupID + index), "--clear-groups", "--pdeathsig", "KILL"}
		}
		event.servers[index] = startProcess(event.t, prefix, "server", "--config", config.GetServerConfigPath(event.directory, event.cluster.Servers[index].Name))
	}
}

// injectFault returns the indexes of the servers that are unaffected by the fault with name, and the function that ends it.
func (event *faultyEvent) injectFault(name string) (healthyIndexes []int, endFault func()) {
	t, indexes := event.t, []int{event.random.IntN(len(event.servers))}
	if name == "restart of a region" {
		first := indexes[0] / 3 * 3
		indexes = []int{first, first + 1, first + 2}
	}
	t.Logf("%s of the servers %v", name, indexes)
	endFault = func() { event.startServers(indexes...) }
	for _, index := range indexes {
		if server := event.servers[index]; name == "pause" {
			testutil.CheckNoError(t, server.command.Process.Signal(syscall.SIGSTOP))
			endFault = func() { testutil.CheckNoError(t, server.command.Process.Signal(syscall.SIGCONT)) }
		} else if killProcesses(t, server); name == "loss of the disk" {
			testutil.CheckNoError(t, os.RemoveAll(event.getDataDirectory(event.cluster.Servers[index].Name)))
		}
	}
	return slices.DeleteFunc(event.random.Perm(len(event.servers)), func(index int) bool { return slices.Contains(indexes, index) }), endFault
}

// changeStage gives a command to the server with serverIndex, calls whilePending, and records the period that begins.
func (event *faultyEvent) changeStage(serverIndex int, kind control.ActionKind, whilePending func()) {
	t, producer := event.t, event.newClient(serverIndex, auth.Producer, "ann")
	producer.HTTPClient = http.DefaultClient
	action, period := control.Action{Kind: kind}, commandPeriod{isOnAir: kind == control.MoveOnStage || kind == control.UnmuteSpeaker, end: clock.Never}
	if kind != control.EndMeeting {
		action.Subject = "speaker"
	}
	event.record.periods[len(event.record.periods)-1].end = native.ReadClock()
	var outcome console.CommandOutcome
	var err error
	testutil.WaitUntil(t, kind.String()+" is accepted", func() bool {
		outcome, err = producer.SubmitCommand(t.Context(), action)
		return err == nil
	})
	period.start = native.ReadClock()
	whilePending()
	testutil.WaitUntil(t, kind.String()+" is complete", func() bool {
		latest, err := producer.FetchOutcome(t.Context(), outcome.ID)
		return err == nil && latest.State == console.CompleteState
	})
	if period.completeTime = native.ReadClock(); period.isOnAir {
		testutil.WaitUntil(t, "the speaker is on air", func() bool {
			status := event.speaker.GetStatus()
			return status.IsLive && !status.IsMuted
		})
		period.start = native.ReadClock()
	}
	event.record.periods = append(event.record.periods, period)
	time.Sleep(time.Second)
}

// runFaults has each fault once across a command that takes the speaker off air, and once while they stay on air.
func (event *faultyEvent) runFaults() {
	const faultDuration = 1500 * time.Millisecond
	for index, name := range []string{"kill", "pause", "restart of a region"} {
		commands := [][2]control.ActionKind{{control.MuteSpeaker, control.UnmuteSpeaker}, {control.MoveBackstage, control.MoveOnStage}}[index%2]
		healthyIndexes, endFault := event.injectFault(name)
		event.changeStage(healthyIndexes[0], commands[0], func() {
			time.Sleep(faultDuration)
			endFault()
		})
		event.changeStage(event.random.IntN(len(event.servers)), commands[1], func() {})
		_, endFault = event.injectFault(name)
		time.Sleep(faultDuration)
		endFault()
		event.waitForServers()
	}
	_, endFault := event.injectFault("loss of the disk")
	endFault()
	event.waitForServers()
}

func (event *faultyEvent) waitForServers() {
	for index := range event.servers {
		producer := event.newClient(index, auth.Producer, "ann")
		testutil.WaitUntil(event.t, producer.ServerURL+" is ready", func() bool {
			response, err := producer.HTTPClient.Head(producer.ServerURL + daemon.ReadinessPath)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
}

// checkExport expects the exit status 0 from an export with arguments, and no violation.
func (event *faultyEvent) checkExport(arguments ...string) eventExport {
	t, directory := event.t, event.t.TempDir()
	t.Helper()
	runCommand(t, "", slices.Concat([]string{executable, "recording", "export", "--no-mp4", "--out", directory}, arguments)...)
	exported := readEventExport(t, directory)
	if violations := event.record.listExportViolations(exported); len(violations) > 0 {
		t.Fatalf("the export has %d violations, expected none: %q", len(violations), violations[:min(len(violations), 5)])
	}
	return exported
}

// backUpRegions returns the backup of all servers but one of each region.
func (event *faultyEvent) backUpRegions() (directories []string) {
	for _, name := range []string{"lab-1", "lab-2", "far-1", "far-2"} {
		directories = append(directories, event.t.TempDir())
		testutil.WaitUntil(event.t, name+" has sealed the meeting", func() bool { return archive.ReadSealGeneration(os.DirFS(event.getDataDirectory(name)), "q1") > 0 })
		runCommand(event.t, "", executable, "recording", "backup", "--config", config.GetServerConfigPath(event.directory, name), "--out", directories[len(directories)-1])
	}
	return directories
}

func newFaultyEvent(t *testing.T) *faultyEvent {
	event := &faultyEvent{t: t, servers: make([]*process, 6), random: rand.New(rand.NewPCG(*eventSeed, 0))}
	event.record.choices, event.record.periods = map[string]int{}, []commandPeriod{{}}
	event.meeting, event.cluster = writeLoopbackRegions(t, []string{"lab", "far"}, 3, requireProducer)
	return event
}

// holdMeeting calls runFaults while media and text are sent, ends the meeting, and checks what the attendee has played.
func (event *faultyEvent) holdMeeting(runFaults func()) {
	t := event.t
	event.startServers(0, 1, 2, 3, 4, 5)
	event.waitForServers()
	submitActions(t, event.newClient(0, auth.Producer, "ann"), control.Action{Kind: control.GoLive})
	var textClients, mediaClients sync.WaitGroup
	textCtx, stopText := context.WithCancel(t.Context())
	mediaCtx, stopMedia := context.WithCancel(t.Context())
	t.Cleanup(textClients.Wait)
	t.Cleanup(mediaClients.Wait)
	defer stopText()
	defer stopMedia()
	event.startMedia(mediaCtx, &mediaClients)
	event.startTextClients(textCtx, &textClients)
	event.changeStage(0, control.MoveOnStage, func() {})
	runFaults()
	stopText()
	textClients.Wait()
	event.changeStage(4, control.EndMeeting, func() {})
	stopMedia()
	mediaClients.Wait()
	if violations := event.record.listPlayoutViolations(); len(violations) > 0 {
		t.Errorf("the attendee has %d violations, expected none: %q", len(violations), violations[:min(len(violations), 5)])
	}
}

func TestEventIsStoredWholeUnderFaults(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	event := newFaultyEvent(t)
	event.holdMeeting(event.runFaults)

	testutil.CheckNoError(t, event.newClient(2, auth.Producer, "ann").Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{}, &struct{}{}))
	killProcesses(t, event.servers[2])
	viewer := event.newClient(3, auth.Attendee, "val")
	viewer.HTTPClient = http.DefaultClient
	video, _ := downloadReplay(t, viewer)
	if !hasClipFrame(video, onAirClip) {
		t.Errorf("the replay of %d bytes has no on-air frame, expected some", len(video))
	}
	event.startServers(2)
	event.waitForServers()
	backups, operatorLink := event.backUpRegions(), issueLink(t, event.directory, "operator", "olga")
	event.record.checkCorruptionsAreDetected(t, event.checkExport(operatorLink))
	event.checkExport("--meeting", "q1", "--data-directory", backups[0], "--data-directory", backups[1], "--data-directory", backups[2], "--data-directory", backups[3])

	killProcesses(t, event.servers...)
	for index, server := range event.cluster.Servers {
		testutil.CheckNoError(t, os.RemoveAll(event.getDataDirectory(server.Name)))
		runCommand(t, "", executable, "recording", "restore", "--config", config.GetServerConfigPath(event.directory, server.Name), "--from", backups[index/3*2], "--keep-replays")
	}
	event.startServers(0, 1, 2, 3, 4, 5)
	event.waitForServers()
	event.checkExport(operatorLink)
	if restored, _ := downloadReplay(t, viewer); !slices.Equal(restored, video) {
		t.Errorf("the restored replay has %d bytes, expected the %d of the published one", len(restored), len(video))
	}
}
