package promisetest_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/console"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/daemon"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/testutil"
	"example.com/meshrelay/internal/transport"
)

const (
	audioInterval    = 20 * time.Millisecond
	turnDuration     = 7 * time.Second
	keyFrameInterval = 2 * time.Second
	keyFrameRatio    = 6
	probeInterval    = 10 * time.Millisecond
)

// probeBurstCounts asks each cell for about 4 MB/s in the first region, and 2 MB/s in the second.
var probeBurstCounts = [regionCount]int{32, 16}

// streamFormats gives 48 kbit/s of audio, 1.2 Mbit/s of main video and a thumbnail of 150 kbit/s.
var streamFormats = [media.KindCount]struct {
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
	isKeyRequested [media.KindCount]atomic.Bool
	isBackstage    bool
	isSuperseded   atomic.Bool
	cancel         context.CancelFunc
	sources        sync.WaitGroup
}

type runningAttendee struct {
	host    *transport.Host
	machine *attendee.Attendee
	record  *attendeeRecord
}

func (run *meetingRun) issueToken(claims auth.Claims, region int) string {
	claims.Region = run.cluster.Deployment.Regions[region].Name
	token, err := run.cluster.IssueToken(claims)
	testutil.CheckNoError(run.t, err)
	return token
}

func (run *meetingRun) startSpeaker(index int, spoolDirectory string) {
	record := run.record.speakers[index]
	claims := auth.Claims{Subject: fmt.Sprint("speaker-", index), Meeting: meetingName, Role: auth.Speaker, Speaker: media.SpeakerID(index + 1)}
	participant := &daemon.Participant{Agent: run.cluster.GetAgentConfig(), Deployment: run.deployment, Token: run.issueToken(claims, record.region), Claims: claims, Region: record.region}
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
	isTalking := func() bool {
		return index == backstageSpeakerIndex || int(readTime()/turnDuration)%speakerCount == index
	}
	for kind := range media.Kind(media.KindCount) {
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
		frame.CaptureTime = transport.ReadClock()
		isOwed := captureTime >= speaker.startTime+joinDuration && !speaker.isSuperseded.Load() && !speaker.isBackstage
		speaker.record.mutex.Lock()
		speaker.record.captured[hashPayloads(frame.Payload)] = capturedFrame{captureTime, kind, frame.IsKey, size, speaker.record.region, isOwed}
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
	address := netip.AddrFrom4([4]byte{127, byte(1 + len(run.attendees)), 0, 1})
	host, err := transport.OpenHost(transport.HostConfig{
		ListenAddress: netip.AddrPortFrom(address, 0),
		GetStreamURL:  func(address netip.AddrPort) (string, bool) { return transport.GetStreamURL(servers, address) },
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
	machine := attendee.New(transport.ReadClock(), env, attendee.Config{Deployment: servers, Region: region, Token: run.issueToken(claims, region), Settings: run.deployment.Settings, Player: record})
	record.Machine = machine
	host.Start(record)
	run.attendees, run.record.attendees = append(run.attendees, runningAttendee{host, machine, record}), append(run.record.attendees, record)
}

// startProber requests more replies from each cell of region than its budget can pay for. The budget is
// then the only limit of the egress, so that any error in it shows.
func (run *meetingRun) startProber(region int) {
	host, err := transport.OpenHost(transport.HostConfig{ListenAddress: netip.MustParseAddrPort("127.0.0.1:0")})
	testutil.CheckNoError(run.t, err)
	run.t.Cleanup(host.Close)
	env := host.GetEnvironment()
	table := session.NewTable(env, session.Config{Keypair: session.GenerateKeypair(env.Suite, env.Entropy)})
	record := &attendeeRecord{Machine: table, messageRecord: newMessageRecord(env.Network), region: region, address: host.Socket.GetAddress(), serverRegions: run.serverRegions}
	host.Start(record)
	run.probers, run.record.attendees = append(run.probers, host), append(run.record.attendees, record)
	sendProbes := func(clock.Instant) {
		for _, server := range run.deployment.Regions[region].Servers {
			for range probeBurstCounts[region] {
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
	client := console.Client{
		HTTPClient: http.DefaultClient, ServerURL: run.deployment.GetServer(run.cluster.Servers[serverIndex].ID).URL,
		Token: run.issueToken(auth.Claims{Subject: "producer", Role: auth.Producer}, 0),
	}
	testutil.CheckNoError(run.t, client.Call(run.t.Context(), http.MethodPost, "console/actions", action, &action))
}
