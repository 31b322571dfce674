package promisetest_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/daemon"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/testutil"
	"example.com/meshrelay/internal/transport"
)

const (
	audioInterval    = 20 * time.Millisecond
	turnDuration     = 7 * time.Second
	keyFrameInterval = 2 * time.Second
	keyFrameRatio    = 6
)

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
	speaker := &runningSpeaker{record: record, startTime: readTime(), cancel: cancel}
	var err error
	speaker.agent, err = daemon.StartSpeaker(participant, daemon.SpeakerOptions{
		DataDirectory: spoolDirectory, Observer: record,
		RequestKeyFrame: func(_ clock.Instant, kind media.Kind) { speaker.isKeyRequested[kind].Store(true) },
	}, slog.New(slog.DiscardHandler))
	testutil.CheckNoError(run.t, err)
	run.t.Cleanup(speaker.killProgram)
	run.speakers[index] = speaker
	isTalking := func() bool { return int(readTime()/turnDuration)%speakerCount == index }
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
		speaker.record.mutex.Lock()
		speaker.record.captured[hashPayloads(frame.Payload)] = capturedFrame{captureTime, kind, frame.IsKey, size, captureTime >= speaker.startTime+joinDuration}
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

func (run *meetingRun) startAttendee(region int) {
	servers := &run.deployment.Deployment
	host, err := transport.OpenHost(transport.HostConfig{
		ListenAddress: run.cluster.GetAgentConfig().ListenUDP,
		GetStreamURL:  func(address netip.AddrPort) (string, bool) { return transport.GetStreamURL(servers, address) },
	})
	testutil.CheckNoError(run.t, err)
	run.t.Cleanup(host.Close)
	record := &attendeeRecord{region: region, address: host.Socket.GetAddress(), startTime: readTime(), endTime: time.Hour, serverRegions: run.serverRegions, sources: map[netip.AddrPort]bool{}}
	token := run.issueToken(auth.Claims{Subject: fmt.Sprint("attendee-", len(run.attendees)), Role: auth.Attendee}, region)
	machine := attendee.New(transport.ReadClock(), host.GetEnvironment(), attendee.Config{Deployment: servers, Region: region, Token: token, Settings: run.deployment.Settings, Player: record})
	record.Machine = machine
	host.Start(record)
	run.attendees, run.record.attendees = append(run.attendees, runningAttendee{host, machine, record}), append(run.record.attendees, record)
}

// replaceBusiestAttendee silently kills the attendee of region with the most consumers, and starts another.
func (run *meetingRun) replaceBusiestAttendee(region int) {
	busiest, maxConsumerCount := run.attendees[0], -1
	for _, candidate := range run.attendees {
		candidate.host.Call(func(now clock.Instant) {
			if count := candidate.machine.GetStatus(now).ConsumerCount; candidate.record.region == region && !candidate.record.isKilled && count > maxConsumerCount {
				busiest, maxConsumerCount = candidate, count
			}
		})
	}
	busiest.host.Call(func(clock.Instant) { busiest.record.isKilled, busiest.record.endTime = true, readTime() })
	run.startAttendee(region)
}
