package playout_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/protocol/store"
)

// Integer times in these tests are milliseconds since startTime.
const (
	startTime    = clock.Instant(time.Hour)
	playoutDelay = 480
	lost         = 1 << 20
)

var (
	region          = clock.Region{ID: 1, Offset: 5 * time.Minute}
	audioStream     = media.StreamID{Epoch: 5, Speaker: 1, Kind: media.Audio}
	mainStream      = media.StreamID{Epoch: 5, Speaker: 1, Kind: media.MainVideo}
	thumbnailStream = media.StreamID{Epoch: 5, Speaker: 1, Kind: media.ThumbnailVideo}
)

func getLocalTime(milliseconds int) clock.Instant {
	return startTime.Add(time.Duration(milliseconds) * time.Millisecond)
}

func getRegionTime(milliseconds int) clock.Instant {
	return region.ToRegionTime(getLocalTime(milliseconds))
}

type playedFrame struct {
	index int
	age   time.Duration
}

// fixture drives a store and a playout in steps of 1 ms. As the player, it checks the order of
// frames, the skips, the payloads and that every frame is decodable.
type fixture struct {
	*playout.Playout
	t              *testing.T
	store          store.Store
	now            int
	events         map[int][]func()
	played         map[media.StreamID][]playedFrame
	playedEnd      map[media.StreamID]uint32
	stalledCount   uint32
	qualityChanges []bool
}

func newFixture(t *testing.T, level stripe.Level) *fixture {
	f := &fixture{t: t, events: map[int][]func(){}, played: map[media.StreamID][]playedFrame{}, playedEnd: map[media.StreamID]uint32{}}
	f.store.Reset(stripe.Layout{ThumbnailCount: 2, MainCount: 4}, getRegionTime(0))
	f.Playout = playout.New(&f.store, f, playoutDelay*time.Millisecond)
	f.SetClock(region, time.Millisecond)
	f.SetLevel(startTime, level)
	return f
}

func (f *fixture) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	end, hasPlayed := f.playedEnd[frame.Stream]
	hasGap := hasPlayed && end != frame.FirstCounter
	expectedSkip := media.Skip{Stream: frame.Stream, FirstCounter: end, EndCounter: frame.FirstCounter}
	skip := frame.Skip
	f.stalledCount, skip.StalledCount = f.stalledCount+skip.StalledCount, 0
	switch {
	case frame.FirstCounter < end:
		f.t.Fatalf("%v: counter is %d, expected at least %d", frame.Stream, frame.FirstCounter, end)
	case hasGap != (skip != media.Skip{}) || hasGap && skip != expectedSkip:
		f.t.Fatalf("skip is %+v, expected %+v unless that is empty", skip, expectedSkip)
	case (hasGap || !hasPlayed) && !frame.Header.IsKey:
		f.t.Fatalf("%v resumed at counter %d, expected a key frame", frame.Stream, frame.FirstCounter)
	case len(frame.Payloads) != int(frame.Header.Count):
		f.t.Fatalf("payload count is %d, expected %d", len(frame.Payloads), frame.Header.Count)
	}
	for index, payload := range frame.Payloads {
		if expected := []byte{byte(frame.FirstCounter) + byte(index)}; !slices.Equal(payload, expected) {
			f.t.Fatalf("payload is %x, expected %x", payload, expected)
		}
	}
	f.playedEnd[frame.Stream] = frame.FirstCounter + uint32(len(frame.Payloads))
	f.played[frame.Stream] = append(f.played[frame.Stream], playedFrame{index: int(frame.Header.Timestamp), age: now.Sub(frame.CaptureTime)})
}

func (f *fixture) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}

func (f *fixture) SetReducedQuality(now clock.Instant, isReduced bool) {
	f.qualityChanges = append(f.qualityChanges, isReduced)
}

// source is a stream with a frame every 20 ms. A video frame has 2 chunks, and every tenth is a key frame.
type source struct {
	stream                media.StreamID
	channels              media.ChannelSet
	startTime, frameCount int
	postponement          time.Duration
	// The delays after capture, by frame index and by counter. The default is 0.
	manifestDelays, chunkDelays map[int]int
	// datingErrors is added to the announced capture time, by frame index.
	datingErrors map[int]int
}

func (f *fixture) scheduleEvent(eventTime int, event func()) {
	f.events[eventTime] = append(f.events[eventTime], event)
}

func (f *fixture) scheduleSource(input source) {
	for index := range input.frameCount {
		captureTime := input.startTime + 20*index
		announceTime := captureTime + input.manifestDelays[index]
		run := manifest.Run{Stream: input.stream, FirstCounter: uint32(index), Channels: input.channels, CaptureTime: getRegionTime(captureTime), Postponement: input.postponement}
		run.CaptureTime = run.CaptureTime.Add(time.Duration(input.datingErrors[index]) * time.Millisecond)
		f.scheduleEvent(announceTime, func() { f.addRun(run) })
		if input.stream.Kind == media.Audio {
			run.Data = media.AppendBody(nil, media.Header{Timestamp: uint32(index), Count: 1, IsKey: true}, []byte{byte(index)})
			continue
		}
		run.FirstCounter, run.Data = uint32(2*index), make([]byte, 2*suite.DigestBytes)
		for counter := 2 * index; counter < 2*index+2; counter++ {
			f.scheduleEvent(max(announceTime, captureTime+input.chunkDelays[counter]), func() {
				if entry := f.store.FindEntry(media.NewChunkKey(input.stream, uint32(counter))); entry != nil {
					entry.Body = media.AppendBody(nil, media.Header{Timestamp: uint32(index), Index: uint16(counter % 2), Count: 2, IsKey: index%10 == 0}, []byte{byte(counter)})
				}
			})
		}
	}
}

func (f *fixture) addRun(run manifest.Run) {
	parsed := manifest.Manifest{Start: run.CaptureTime - 1, End: run.CaptureTime, Runs: []manifest.Run{run}}
	f.store.AddManifest(getRegionTime(f.now), &parsed, []byte{1}, func(track *store.Track, counter uint32, entry *store.Entry) {
		if track.Stream.Kind == media.Audio {
			f.NoteAudio(getLocalTime(f.now), track.Stream, counter, entry)
		}
	})
}

// runUntil calls Advance only when the package requires it: at GetNextAudioTime, every 20 ms and after an event.
func (f *fixture) runUntil(end int) {
	for ; f.now < end; f.now++ {
		for _, event := range f.events[f.now] {
			event()
		}
		if now := getLocalTime(f.now); now >= f.GetNextAudioTime() || f.now%20 == 13 || len(f.events[f.now]) > 0 {
			f.Advance(now)
			f.store.ExpireMedia(getRegionTime(f.now))
		}
	}
}

// checkPlayed compares the played frame indices with the half-open ranges that pairs of bounds give.
func (f *fixture) checkPlayed(stream media.StreamID, bounds ...int) {
	f.t.Helper()
	var actual, expected []int
	for pair := range slices.Chunk(bounds, 2) {
		for index := pair[0]; index < pair[1]; index++ {
			expected = append(expected, index)
		}
	}
	for _, frame := range f.played[stream] {
		actual = append(actual, frame.index)
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("%v: played frames are %v, expected %v", stream, actual, expected)
	}
}
