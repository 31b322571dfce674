package layout_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/layout"
)

// The tests of package ingest cover turns and channels with real speakers and links.

const audioFrame = 20 * time.Millisecond

type fixture struct {
	*layout.Layout
	now       clock.Instant
	caches    map[media.StreamID]*livechunk.Cache
	published []*livechunk.Chunk
}

func newFixture() *fixture {
	result := &fixture{now: clock.Instant(time.Hour), caches: map[media.StreamID]*livechunk.Cache{}}
	result.Layout = layout.New(layout.Config{
		ThumbnailCount: 2, GetCache: func(stream media.StreamID) *livechunk.Cache { return result.caches[stream] },
		PublishChunk: func(_ clock.Instant, chunk *livechunk.Chunk, _ media.ChannelSet, _ clock.Instant) {
			result.published = append(result.published, chunk)
		},
	})
	result.SetControl(result.now, control.NewSnapshot("meeting", true))
	return result
}

func (fixture *fixture) addChunk(id media.SpeakerID, kind media.Kind, counter uint32, header media.Header) media.ChannelSet {
	stream := media.StreamID{Epoch: 1, Speaker: id, Kind: kind}
	if fixture.caches[stream] == nil {
		fixture.caches[stream] = livechunk.NewCache(stream)
	}
	chunk := &livechunk.Chunk{Chunk: media.Chunk{Stream: stream, Counter: counter}, Header: header, CaptureTime: fixture.now}
	fixture.caches[stream].AddChunk(fixture.now, chunk)
	return fixture.AddChunk(fixture.now, chunk)
}

// playLevels lets speaker n send levels[n-1] for 2 s, and returns those published in the last second.
func (fixture *fixture) playLevels(levels ...uint8) []media.SpeakerID {
	for frame := range 100 {
		if frame == 50 {
			fixture.published = nil
		}
		fixture.now = fixture.now.Add(audioFrame)
		for index, level := range levels {
			fixture.addChunk(media.SpeakerID(index+1), media.Audio, 0, media.Header{Count: 1, Level: level})
		}
	}
	isPublished := map[media.SpeakerID]bool{}
	for _, chunk := range fixture.published {
		isPublished[chunk.Stream.Speaker] = true
	}
	return slices.Sorted(maps.Keys(isPublished))
}

func TestAudioStreamsAreBoundedAndVoiceComesFirst(t *testing.T) {
	const voice, noise, silence = 30, 70, media.SilentLevel
	fixture := newFixture()
	for _, step := range []struct {
		levels   []uint8
		expected []media.SpeakerID
	}{
		{[]uint8{silence, noise, noise, noise, noise, noise, noise, noise}, []media.SpeakerID{2, 3, 4}},
		{[]uint8{silence, noise, noise, noise, noise, noise, noise, voice}, []media.SpeakerID{3, 4, 8}},
		{[]uint8{voice, voice, voice, voice, voice, voice, voice, voice}, []media.SpeakerID{1, 2, 3, 4, 5, 8}},
	} {
		if actual := fixture.playLevels(step.levels...); !slices.Equal(actual, step.expected) || len(fixture.published) != 50*len(step.expected) {
			t.Errorf("levels %v published %d chunks of %v, expected all of %v", step.levels, len(fixture.published), actual, step.expected)
		}
	}
}

func TestSeventhSpeakerDisplacesAQuieterStream(t *testing.T) {
	for _, noise := range []uint8{50, 35} {
		fixture := newFixture()
		levels := slices.Repeat([]uint8{noise}, 6)
		fixture.playLevels(levels...)
		if actual := fixture.playLevels(append(levels, 20)...); !slices.Contains(actual, 7) || len(actual) > 6 || len(fixture.published) != 50*len(actual) {
			t.Errorf("noise at level %d published %d chunks of %v, expected at most 6 whole streams with speaker 7", noise, len(fixture.published), actual)
		}
	}
}

// playPanel lets speaker n, who has video, send levels[n-1] for duration and claim the turn.
func (fixture *fixture) playPanel(duration time.Duration, levels ...uint8) {
	for range duration / audioFrame {
		fixture.now = fixture.now.Add(audioFrame)
		for index, level := range levels {
			id := media.SpeakerID(index + 1)
			fixture.NotePresence(fixture.now, id, 1, func(media.Kind) bool { return true })
			fixture.addChunk(id, media.Audio, 0, media.Header{Count: 1, Level: level})
			fixture.ClaimTurn(fixture.now, id, time.Time{})
		}
	}
}

func TestPinnedSpeakerIsHeardBesideSixLouderOnes(t *testing.T) {
	fixture, snapshot := newFixture(), control.NewSnapshot("meeting", true)
	snapshot.PinnedSpeaker = 7
	fixture.SetControl(fixture.now, snapshot)
	fixture.playPanel(time.Second, 20, 20, 20, 20, 20, 20, 35)
	pinnedChunks := slices.DeleteFunc(fixture.published, func(chunk *livechunk.Chunk) bool { return chunk.Stream.Speaker != 7 })
	if len(pinnedChunks) != 50 {
		t.Errorf("%d chunks of the pinned speaker were published, expected 50", len(pinnedChunks))
	}
}

func TestSteadyNoiseTakesNoTurnAndQuietSpeechDoes(t *testing.T) {
	const speech, noise, quietSpeech, pause = 20, 50, 48, 70
	fixture := newFixture()
	for range 3 {
		fixture.playPanel(2*time.Second, speech, noise)
		fixture.playPanel(time.Second, pause, noise)
		if actual := fixture.GetActiveSpeaker(); actual != 1 {
			t.Fatalf("the active speaker in a pause is %d, expected 1", actual)
		}
	}
	for range 2 {
		fixture.playPanel(40*time.Millisecond, pause, pause)
		fixture.playPanel(200*time.Millisecond, pause, quietSpeech)
	}
	if actual := fixture.GetActiveSpeaker(); actual != 2 {
		t.Errorf("the active speaker after quiet speech is %d, expected 2", actual)
	}
}

func TestChunksThatOvertookTheKeyFrameArePublishedWithIt(t *testing.T) {
	fixture := newFixture()
	fixture.addChunk(1, media.MainVideo, 9, media.Header{Count: 1})
	fixture.addChunk(1, media.MainVideo, 12, media.Header{Count: 1})
	fixture.addChunk(1, media.MainVideo, 11, media.Header{Index: 1, Count: 2, IsKey: true})
	fixture.addChunk(1, media.MainVideo, 10, media.Header{Count: 2, IsKey: true})
	fixture.addChunk(1, media.MainVideo, 8, media.Header{Count: 1})
	var counters []uint32
	for _, chunk := range fixture.published {
		counters = append(counters, chunk.Counter)
	}
	if expected := []uint32{11, 12, 10}; !slices.Equal(counters, expected) {
		t.Errorf("published counters are %v, expected %v", counters, expected)
	}
}

func newPanel(order ...media.SpeakerID) *fixture {
	result := newFixture()
	for _, id := range order {
		result.NotePresence(result.now, id, 1, func(media.Kind) bool { return true })
	}
	result.MergeClaim(result.now, layout.Claim{Counter: 1, Speaker: 1})
	return result
}

func TestSiblingsStateIsAdoptedOnlyIfItFollowsTheSameClaim(t *testing.T) {
	leader, follower, ahead := newPanel(1, 2, 3, 4), newPanel(1, 4, 3, 2), newPanel(1, 4, 3, 2)
	ahead.MergeClaim(ahead.now, layout.Claim{Counter: 2, Speaker: 2})
	reader := binenc.NewReader(leader.AppendState(nil))
	state := layout.ReadState(&reader)
	follower.AdoptState(follower.now, state, false)
	ahead.AdoptState(ahead.now, state, false)
	if actual := follower.GetThumbnailSpeakers(); !slices.Equal(actual, []media.SpeakerID{2, 3}) {
		t.Errorf("follower has thumbnails %v, expected the leader's [2 3]", actual)
	}
	if actual := ahead.GetThumbnailSpeakers(); ahead.GetActiveSpeaker() != 2 || !slices.Equal(actual, []media.SpeakerID{4, 3}) {
		t.Errorf("server with a later claim has speaker %d and thumbnails %v, expected its own 2 and [4 3]", ahead.GetActiveSpeaker(), actual)
	}
}

func FuzzAdoptState(f *testing.F) {
	f.Add(newPanel(4, 3, 2, 1).AppendState(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		panel, reader := newPanel(1, 2, 3, 4), binenc.NewReader(data)
		panel.AdoptState(panel.now, layout.ReadState(&reader), true)
		thumbnails := panel.GetThumbnailSpeakers()
		if panel.GetActiveSpeaker() != 1 || thumbnails[0] == thumbnails[1] || slices.Min(thumbnails) < 2 || slices.Max(thumbnails) > 4 {
			t.Fatalf("layout is %d and %v, expected speaker 1 and two others", panel.GetActiveSpeaker(), thumbnails)
		}
	})
}
