package promisetest_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	audioInterval    = 20 * time.Millisecond
	turnDuration     = 7 * time.Second
	keyFrameInterval = 2 * time.Second
	keyFrameRatio    = 6
	probeInterval    = 10 * time.Millisecond
)

// streamFormats gives 48 kbit/s of audio, 1.2 Mbit/s of main video and a thumbnail of 150 kbit/s.
var streamFormats = [media.RecordedKindCount]struct {
	interval   time.Duration
	deltaBytes int
}{
	media.Audio:          {audioInterval, 120},
	media.MainVideo:      {time.Second / 30, 4615},
	media.ThumbnailVideo: {time.Second / 15, 1071},
}

// runningSpeaker is one start of a speaker.
type runningSpeaker struct {
	agent          *daemon.Speaker
	record         *speakerRecord
	startTime      time.Duration
	isKeyRequested [media.RecordedKindCount]atomic.Bool
	isBackstage    bool
	isSuperseded   atomic.Bool
	cancel         context.CancelFunc
	sources        sync.WaitGroup
}

type runningAttendee struct {
	host    *native.Host
	machine *attendee.Attendee
	record  *attendeeRecord
}

func (run *meetingRun) issueToken(claims auth.Claims, region int) string {
	claims.Region = run.cluster.Deployment.Regions[region].Name
	token, err := run.cluster.IssueToken(claims)
	testutil.CheckNoError(run.t, err)
	return token
}

func (run *meetingRun) addSpeakerRecord() {
	record := &speakerRecord{region: len(run.record.speakers) % regionCount, captured: map[uint64]capturedFrame{}}
	run.record.speakers = append(run.record.speakers, record)
}

// getDeploymentWithoutTCP returns a deployment whose URLs name a closed port, so that a filter on UDP cuts a speaker off.
func (run *meetingRun) getDeploymentWithoutTCP() *config.Deployment {
	copied := *run.deployment
	copied.Regions = slices.Clone(copied.Regions)
	for index := range copied.Regions {
		servers := slices.Clone(copied.Regions[index].Servers)
		for serverIndex := range servers {
			servers[serverIndex].URL = "http://127.0.0.1:1" // Nothing listens there in the test's network namespace.
		}
		copied.Regions[index].Servers = servers
	}
	return &copied
}

func (run *meetingRun) startSpeaker(index int, spoolDirectory string) {
	record := run.record.speakers[index]
	claims := auth.Claims{Subject: fmt.Sprint("speaker-", index), Meeting: meetingName, Role: auth.Speaker, Speaker: media.SpeakerID(index + 1)}
	participant := &daemon.Participant{Agent: run.cluster.GetAgentConfig(), Deployment: run.deployment, Token: run.issueToken(claims, record.region), Claims: claims, Region: record.region}
	if run.hasClips {
		participant.Deployment = run.getDeploymentWithoutTCP()
	}
	ctx, cancel := context.WithCancel(run.t.Context())
	speaker := &runningSpeaker{record: record, startTime: readTime(), isBackstage: index == backstageSpeakerIndex, cancel: cancel}
	var err error
	speaker.agent, err = daemon.StartSpeaker(participant, daemon.SpeakerOptions{
		DataDirectory: spoolDirectory, Observer: record,
		RequestKeyFrame: func(_ clock.Instant, kind media.Kind) { speaker.isKeyRequested[kind].Store(true) },
	}, slog.New(slog.DiscardHandler))
	testutil.CheckNoError(run.t, err)
	run.t.Cleanup(speaker.killProgram)
	run.speakers[index] = speaker
	if run.hasClips {
		speaker.sources.Go(func() { speaker.publishClip(ctx, index) })
		return
	}
	isTalking := func() bool {
		return index == backstageSpeakerIndex || int(readTime()/turnDuration)%speakerCount == index
	}
	for kind := range media.Kind(media.RecordedKindCount) {
		speaker.sources.Go(func() { speaker.publishFrames(ctx, kind, isTalking) })
	}
}

// publishFrames publishes random payloads until ctx ends.
func (speaker *runningSpeaker) publishFrames(ctx context.Context, kind media.Kind, isTalking func() bool) {
	ticker := time.NewTicker(streamFormats[kind].interval)
	defer ticker.Stop()
	for nextKeyTime := time.Duration(0); ctx.Err() == nil; <-ticker.C {
		frame, size := media.Frame{Kind: kind}, streamFormats[kind].deltaBytes
		switch {
		case kind == media.Audio && !isTalking():
			continue
		case kind == media.Audio:
			frame.IsKey, frame.Level = true, 25
		case speaker.isKeyRequested[kind].Swap(false) || readTime() >= nextKeyTime:
			frame.IsKey, size, nextKeyTime = true, size*keyFrameRatio, readTime()+keyFrameInterval
		}
		frame.Payload = make([]byte, size)
		rand.Read(frame.Payload)
		captureTime := readTime()
		frame.CaptureTime = native.ReadClock()
		isOwed := captureTime >= speaker.startTime+joinDuration && !speaker.isSuperseded.Load() && !speaker.isBackstage
		speaker.record.mutex.Lock()
		speaker.record.captured[hashPayloads(frame.Payload)] = capturedFrame{
			time: captureTime, kind: kind, isKey: frame.IsKey, size: size, region: speaker.record.region, isOwed: isOwed,
		}
		speaker.record.mutex.Unlock()
		_ = speaker.agent.PublishFrame(frame) // Dropped audio stays owed, and counts as missed.
	}
}

func (speaker *runningSpeaker) stopSources() {
	speaker.cancel()
	speaker.sources.Wait()
}

// killProgram stops the speaker without a goodbye or a wait for acknowledgments.
func (speaker *runningSpeaker) killProgram() {
	speaker.agent.Host.Close()
	speaker.stopSources()
}

// restartSpeaker starts another program for the speaker at index, and kills the previous one after overlap.
func (run *meetingRun) restartSpeaker(index int, spoolDirectory string, overlap time.Duration) {
	previous := run.speakers[index]
	previous.record.hasCrashed = true
	previous.isSuperseded.Store(true)
	if overlap == 0 {
		previous.killProgram()
	}
	run.startSpeaker(index, spoolDirectory)
	time.Sleep(overlap)
	previous.killProgram()
}

// attendeeKind selects how an attendee differs from an honest one with UDP.
type attendeeKind int

const (
	ordinaryAttendee attendeeKind = iota
	udpBlockedAttendee
	overstatingAttendee
	removedAttendee
)

func (run *meetingRun) startAttendee(region int, kind attendeeKind) {
	servers := &run.deployment.Deployment
	// The first two bytes of its address select an attendee's server.
	address := netip.AddrFrom4([4]byte{127, byte(1 + len(run.attendees)%250), byte(len(run.attendees) / 250), 1})
	host, err := native.OpenHost(native.HostConfig{
		ListenAddress: netip.AddrPortFrom(address, 0),
		GetStreamURL:  func(address netip.AddrPort) (string, bool) { return streamwire.GetStreamURL(servers, address) },
	})
	testutil.CheckNoError(run.t, err)
	run.t.Cleanup(host.Close)
	env := host.GetEnvironment()
	record := &attendeeRecord{
		messageRecord: newMessageRecord(env.Network), region: region, address: host.Socket.GetAddress(), startTime: readTime(), endTime: time.Hour,
		serverRegions: run.serverRegions, isUDPBlocked: kind == udpBlockedAttendee, isRemoved: kind == removedAttendee,
	}
	env.Network, env.Suite, record.overstatesDelivery = record.messageRecord, record.messageRecord, kind == overstatingAttendee
	claims := auth.Claims{Subject: fmt.Sprint("attendee-", len(run.attendees)), Role: auth.Attendee}
	if record.isRemoved {
		claims.Subject, record.endTime = removedSubject, 0
	}
	machine := attendee.New(native.ReadClock(), env, attendee.Config{Deployment: servers, Region: region, Token: run.issueToken(claims, region), Settings: run.deployment.Settings, Player: record})
	record.Machine = machine
	record.startOnHost(run.t, host)
	run.attendees, run.record.attendees = append(run.attendees, runningAttendee{host, machine, record}), append(run.record.attendees, record)
}

// startProber requests more replies from each cell of region than its budget can pay for. The budget is
// then the only limit of the egress, so that any error in it shows.
func (run *meetingRun) startProber(region int) {
	host, err := native.OpenHost(native.HostConfig{ListenAddress: netip.MustParseAddrPort("127.0.0.1:0")})
	testutil.CheckNoError(run.t, err)
	run.t.Cleanup(host.Close)
	env := host.GetEnvironment()
	table := session.NewTable(env, session.Config{Keypair: suite.GenerateKeypair(env.Suite, env.Entropy)})
	record := &attendeeRecord{Machine: table, messageRecord: newMessageRecord(env.Network), region: region, address: host.Socket.GetAddress(), serverRegions: run.serverRegions}
	record.startOnHost(run.t, host)
	run.probers, run.record.attendees = append(run.probers, host), append(run.record.attendees, record)
	sendProbes := func(clock.Instant) {
		for _, server := range run.deployment.Regions[region].Servers {
			for range run.record.probeBurstCounts[region] {
				table.SendMTUProbe(node.Endpoint{Address: server.CellAddresses[0]})
			}
		}
	}
	go func() {
		for host.Call(sendProbes) {
			time.Sleep(probeInterval)
		}
	}()
}

// changeBusiestAttendee calls change for the honest, running attendee of region with the most consumers.
func (run *meetingRun) changeBusiestAttendee(region int, change func(record *attendeeRecord)) {
	busiest, maxConsumerCount := run.attendees[0], -1
	for _, candidate := range run.attendees {
		candidate.host.Call(func(now clock.Instant) {
			isEligible := candidate.record.region == region && !candidate.record.isKilled && !candidate.record.corruptsMedia
			if count := candidate.machine.GetStatus(now).ConsumerCount; isEligible && count > maxConsumerCount {
				busiest, maxConsumerCount = candidate, count
			}
		})
	}
	busiest.host.Call(func(clock.Instant) { change(busiest.record) })
}

// applyAction acts as a producer, at the server at serverIndex.
func (run *meetingRun) applyAction(serverIndex int, action control.Action) {
	client := run.newConsoleClient(serverIndex, auth.Producer)
	testutil.CheckNoError(run.t, client.Call(run.t.Context(), http.MethodPost, "console/actions", action, &action))
}
