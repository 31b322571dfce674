package checker_test

import (
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker/synthetic"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

const (
	warmup       = 10 * time.Second
	measuredTime = 20 * time.Second
	playoutDelay = 480 * time.Millisecond
	step         = 5 * time.Millisecond
	speakerCount = 7
	// Speaker 1 talks until switchTime + 1 s, and speaker 2 from switchTime on.
	switchTime = 20 * time.Second
)

// The access classes of the test meeting.
const (
	homeClass = iota
	proxyClass
)

var eastServer = checker.Host{Role: checker.RoleServer}

// newPlan returns a meeting whose last speaker is in the second region and all others in the first.
func newPlan() *plan.Plan {
	run := &plan.Plan{
		Scenario: &scenario.Scenario{
			Seed: 7, Scale: 1, Warmup: warmup, Duration: measuredTime,
			Regions:       []scenario.Region{{Name: "east", ServerCount: 3}, {Name: "west", ServerCount: 3}},
			AccessClasses: []scenario.AccessClass{{Name: "home"}, {Name: "proxy", NAT: scenario.NATUDPBlocked}},
			Media: scenario.Media{
				Main:      scenario.Video{Bitrate: 400_000, FramesPerSecond: 20, KeyFrameInterval: 2 * time.Second, KeyFrameRatio: 4},
				Thumbnail: scenario.Video{Bitrate: 40_000, FramesPerSecond: 10, KeyFrameInterval: 2 * time.Second, KeyFrameRatio: 4},
				Audio:     scenario.Audio{Bitrate: 48_000, FrameDuration: 20 * time.Millisecond}, ThumbnailCount: 4,
			},
			SpeakerSwitch: scenario.SpeakerSwitch{Overlap: time.Second},
		},
		End: warmup + measuredTime, Attendees: make([]plan.Attendee, 2000),
		Turns: []plan.Turn{{Speaker: 0, End: switchTime + time.Second}, {Speaker: 1, Start: switchTime, End: plan.Never}},
	}
	for index := range speakerCount {
		run.Speakers = append(run.Speakers, plan.Speaker{ID: media.SpeakerID(index + 1), Region: index / (speakerCount - 1)})
	}
	return run
}

// sentFrame is a frame as a correct relay would play it.
type sentFrame struct {
	media.PlayedFrame
	captureTime time.Duration
	bodies      [][]byte
	byteCount   int64
}

func (frame *sentFrame) getEndCounter() uint32 { return frame.FirstCounter + uint32(len(frame.bodies)) }

func (frame *sentFrame) isCapturedIn(kind media.Kind, start, length time.Duration) bool {
	return frame.Stream.Kind == kind && frame.captureTime >= start && frame.captureTime < start+length
}

// viewer is an attendee of a history.
type viewer struct {
	*checker.Attendee
	history      *history
	host         checker.Host
	nextCounters map[media.StreamID]uint32
	// handleFrame replaces correct playout. It is called playoutDelay after each frame's capture.
	handleFrame func(frame *sentFrame)
	// measuredBytes is the payload played in the measured time.
	measuredBytes int64
}

// playFrame plays frame with the gap before it.
func (viewer *viewer) playFrame(frame *sentFrame) {
	played := frame.PlayedFrame
	if next, hasPlayed := viewer.nextCounters[frame.Stream]; hasPlayed && next < frame.FirstCounter {
		played.Skip = media.Skip{Stream: frame.Stream, FirstCounter: next, EndCounter: frame.FirstCounter}
	}
	viewer.nextCounters[frame.Stream] = frame.getEndCounter()
	viewer.PlayFrame(0, &played)
	if now := viewer.history.now; now >= warmup && now < warmup+measuredTime {
		viewer.measuredBytes += frame.byteCount
	}
}

func (viewer *viewer) playIfShown(frame *sentFrame) {
	if viewer.history.isShown(frame) {
		viewer.playFrame(frame)
	}
}

// history drives a checker with a perfect relay, which tests then break.
type history struct {
	// isMarked, if not nil, selects the frames that the speaker marks as off air.
	isMarked func(frame *sentFrame) bool

	t       testing.TB
	plan    *plan.Plan
	meeting *checker.Meeting
	// shard has the speakers and the servers.
	shard       *checker.Shard
	shards      []*checker.Shard
	now         time.Duration
	tasks       map[time.Duration][]func()
	speakers    []*checker.Speaker
	encoders    []*synthetic.Encoder
	counters    map[media.StreamID]uint32
	viewers     []*viewer
	packetCount uint32
	// layoutSwitch is when the relay shows speaker 2 instead of speaker 1.
	layoutSwitch time.Duration
	// saveFrame is called at each frame's capture.
	saveFrame func(frame *sentFrame)
}

func newHistory(t testing.TB, run *plan.Plan, decodesPackets bool) *history {
	t.Helper()
	meeting, err := checker.NewMeeting(checker.NewConfig(run))
	if err != nil {
		t.Fatal(err)
	}
	h := &history{t: t, plan: run, meeting: meeting, tasks: map[time.Duration][]func(){}, counters: map[media.StreamID]uint32{}, layoutSwitch: switchTime + 500*time.Millisecond}
	h.shard = h.addShard(decodesPackets)
	for _, speaker := range run.Speakers {
		h.speakers, h.encoders = append(h.speakers, h.shard.AddSpeaker(speaker.ID)), append(h.encoders, meeting.NewEncoder(speaker.ID, 0))
	}
	h.saveFrame = func(frame *sentFrame) { h.acknowledgeFrame(frame, 0, 1); h.recordFrame(frame) }
	h.scheduleTask(h.layoutSwitch, h.requestSwitchKeyFrames)
	return h
}

// requestSwitchKeyFrames makes a key frame of each stream that changes its channel at layoutSwitch.
func (h *history) requestSwitchKeyFrames() {
	h.encoders[0].RequestKeyFrame(media.ThumbnailVideo)
	h.encoders[1].RequestKeyFrame(media.MainVideo)
	h.encoders[1].RequestKeyFrame(media.ThumbnailVideo)
}

func (h *history) addShard(decodesPackets bool) *checker.Shard {
	h.shards = append(h.shards, h.meeting.NewShard(func() time.Duration { return h.now }, decodesPackets))
	return h.shards[len(h.shards)-1]
}

func (h *history) scheduleTask(at time.Duration, task func()) {
	at = (at + step - 1) / step * step
	h.tasks[at] = append(h.tasks[at], task)
}

// repeatTask runs task every interval from start up to end.
func (h *history) repeatTask(start, end, interval time.Duration, task func()) {
	for at := start; at < end; at += interval {
		h.scheduleTask(at, task)
	}
}

func (h *history) addViewerTo(shard *checker.Shard, host checker.Host, site int) *viewer {
	host.Index = int32(len(h.viewers))
	added := &viewer{Attendee: shard.AddAttendee(host, site), history: h, host: host, nextCounters: map[media.StreamID]uint32{}}
	added.handleFrame = added.playIfShown
	h.viewers = append(h.viewers, added)
	return added
}

func (h *history) addViewer() *viewer { return h.addViewerTo(h.shard, checker.Host{}, plan.NoSite) }

func (h *history) getShownSpeaker(frame *sentFrame) media.SpeakerID {
	if frame.captureTime < h.layoutSwitch {
		return 1
	}
	return 2
}

// getChannels assigns the first thumbnail channel to the one of speakers 1 and 2 that is not active.
func (h *history) getChannels(frame *sentFrame) media.ChannelSet {
	switch isActive := frame.Stream.Speaker == h.getShownSpeaker(frame); {
	case isActive:
		return [media.KindCount]media.ChannelSet{0, media.MainChannel, media.FallbackChannel}[frame.Stream.Kind]
	case frame.Stream.Kind == media.ThumbnailVideo:
		return media.GetThumbnailChannel(max(int(frame.Stream.Speaker)-2, 0))
	}
	return 0
}

// isShown selects all audio, one main picture and the thumbnails of the other speakers up to ID 5.
func (h *history) isShown(frame *sentFrame) bool {
	isActive := frame.Stream.Speaker == h.getShownSpeaker(frame)
	return frame.Stream.Kind == media.Audio || frame.Stream.Kind == media.MainVideo && isActive ||
		frame.Stream.Kind == media.ThumbnailVideo && !isActive && frame.Stream.Speaker <= 5
}

func (h *history) acknowledgeFrame(frame *sentFrame, servers ...uint8) {
	speaker := h.speakers[frame.Stream.Speaker-1]
	for _, index := range servers {
		server := deployment.ServerID{Region: uint8(h.plan.Speakers[frame.Stream.Speaker-1].Region), Index: index}
		speaker.NoteAcknowledgment(0, server, frame.Stream, frame.FirstCounter, frame.getEndCounter())
	}
	speaker.NoteChunksSaved(0, frame.Stream, frame.FirstCounter, frame.getEndCounter())
}

func (h *history) recordFrame(frame *sentFrame) {
	for offset, body := range frame.bodies {
		h.shard.NoteRecordedChunk(media.Chunk{Stream: frame.Stream, Counter: frame.FirstCounter + uint32(offset), Body: body})
	}
}

func (h *history) publishFrame(speaker media.SpeakerID, frame media.Frame) error {
	frame.Language = h.plan.Speakers[speaker-1].Language
	bodies, err := media.SplitFrame(frame, 0)
	stream := media.StreamID{Epoch: media.NewEpoch(5, 3), Speaker: speaker, Kind: frame.Kind}
	sent := &sentFrame{PlayedFrame: media.PlayedFrame{Stream: stream, FirstCounter: h.counters[stream]}, captureTime: time.Duration(frame.CaptureTime), bodies: bodies, byteCount: int64(len(frame.Payload))}
	sent.Channels = h.getChannels(sent)
	for _, body := range bodies {
		if h.isMarked != nil && h.isMarked(sent) {
			media.SetBodyMark(body, media.Muted)
		}
		header, payload, _ := media.ParseBody(body)
		sent.Header, sent.Payloads = header, append(sent.Payloads, payload)
	}
	h.counters[stream] = sent.getEndCounter()
	h.speakers[speaker-1].NoteFrameSent(0, stream, sent.FirstCounter, &frame, bodies)
	h.saveFrame(sent)
	h.scheduleTask(sent.captureTime+playoutDelay, func() {
		for _, current := range h.viewers {
			current.handleFrame(sent)
		}
	})
	return err
}

func (h *history) runToEnd() {
	for ; h.now < h.meeting.GetEndTime(); h.now += step {
		for len(h.tasks[h.now]) > 0 {
			task := h.tasks[h.now][0]
			h.tasks[h.now] = h.tasks[h.now][1:]
			task()
		}
		for index, encoder := range h.encoders {
			publish := func(_ clock.Instant, frame media.Frame) error { return h.publishFrame(media.SpeakerID(index+1), frame) }
			if err := encoder.PublishDueFrames(h.now, clock.Instant(h.now), publish); err != nil {
				h.t.Fatal(err)
			}
		}
	}
}

func (h *history) evaluateRun() *checker.Result {
	h.runToEnd()
	summary := checker.NewSummary()
	for _, shard := range h.shards {
		summary.Merge(shard.Finish())
	}
	return h.meeting.Evaluate(summary)
}

// checkViolations fails unless the result has some violations of the expected kinds and no others.
func checkViolations(t *testing.T, result *checker.Result, expected ...checker.Violation) {
	t.Helper()
	if len(result.Violations) != checker.ViolationCount {
		t.Errorf("violations has %d keys, expected %d", len(result.Violations), checker.ViolationCount)
	}
	isExpected := map[string]bool{}
	for _, violation := range expected {
		isExpected[violation.String()] = true
	}
	for name, count := range result.Violations {
		if count > 0 != isExpected[name] || len(result.Examples[name]) > 0 != isExpected[name] {
			t.Errorf("%s count is %d with examples %v, expected violations of %v only", name, count, result.Examples[name], expected)
		}
	}
}

func checkFigure(t *testing.T, key string, actual checker.Figure, expected, tolerance float64) {
	t.Helper()
	if actual.IsMissing() || math.Abs(float64(actual)-expected) > tolerance+1e-9 {
		t.Errorf("%s is %v, expected %v within %v", key, actual, expected, tolerance)
	}
}
