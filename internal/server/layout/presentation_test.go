package layout_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/layout"
)

// playVideo lets speakers 1 to 5 send both video streams for 2 s.
func (fixture *fixture) playVideo(presenters []media.SpeakerID) {
	const frameInterval = 100 * time.Millisecond
	for range 20 {
		fixture.now = fixture.now.Add(frameInterval)
		for id := media.SpeakerID(1); id <= 5; id++ {
			for _, kind := range []media.Kind{media.MainVideo, media.ThumbnailVideo} {
				fixture.addChunk(id, kind, uint32(fixture.now.Sub(0)/frameInterval), media.Header{Count: 1, IsKey: true, IsPresenting: slices.Contains(presenters, id)})
			}
		}
	}
}

func TestLatestScreenHoldsTheMainChannelBesideItsPresenterAndTheTalker(t *testing.T) {
	type speakers = []media.SpeakerID
	fixture := newFixture()
	for index, step := range []struct {
		presenters             speakers
		talker, expectedActive media.SpeakerID
		expectedThumbnails     speakers
	}{
		{nil, 1, 1, speakers{2, 3}},
		{speakers{4}, 1, 4, speakers{1, 4}},
		{speakers{4}, 2, 4, speakers{2, 4}},
		{speakers{4, 5}, 2, 5, speakers{2, 5}},
		{speakers{4}, 2, 4, speakers{2, 4}},
		{nil, 2, 2, speakers{1, 4}},
	} {
		claim, restarted := layout.Claim{Counter: uint64(index + 1), Speaker: step.talker}, newFixture()
		fixture.MergeClaim(fixture.now, claim)
		fixture.playVideo(step.presenters)
		restarted.MergeClaim(restarted.now, claim)
		restarted.playVideo(step.presenters)
		reader := binenc.NewReader(fixture.AppendState(nil))
		restarted.AdoptState(restarted.now, layout.ReadState(&reader), true)
		for name, server := range map[string]*layout.Layout{"running": fixture.Layout, "restarted": restarted.Layout} {
			active, thumbnails := server.GetActiveSpeaker(), slices.Sorted(slices.Values(server.GetThumbnailSpeakers()))
			if active != step.expectedActive || !slices.Equal(thumbnails, step.expectedThumbnails) {
				t.Errorf("the %s server shows %d with the thumbnails %v, expected %+v", name, active, thumbnails, step)
			}
		}
	}
}

func TestOnlySpeakerGetsAThumbnailWhenPresenting(t *testing.T) {
	fixture := newFixture()
	for counter, isPresenting := range []bool{false, true, false} {
		fixture.now = fixture.now.Add(audioFrame)
		for _, kind := range []media.Kind{media.MainVideo, media.ThumbnailVideo} {
			fixture.addChunk(1, kind, uint32(counter), media.Header{Count: 1, IsKey: true, IsPresenting: isPresenting})
		}
		if fixture.HasThumbnail(1) != isPresenting || fixture.IsActiveHeld() != isPresenting {
			t.Errorf("HasThumbnail is %t and IsActiveHeld %t, expected %t", fixture.HasThumbnail(1), fixture.IsActiveHeld(), isPresenting)
		}
	}
}

func TestReducedChannelsShowTheScreenAndNotItsPresenter(t *testing.T) {
	fixture := newFixture()
	expected := [media.KindCount]media.ChannelSet{
		media.MainVideo: media.MainChannel, media.ThumbnailVideo: media.GetThumbnailChannel(0), media.ScreenThumbnail: media.FallbackChannel,
	}
	var actual [media.KindCount]media.ChannelSet
	for counter := range uint32(5) {
		fixture.now = fixture.now.Add(audioFrame)
		for _, kind := range []media.Kind{media.MainVideo, media.ThumbnailVideo, media.ScreenThumbnail} {
			actual[kind] = fixture.addChunk(1, kind, counter, media.Header{Count: 1, IsKey: true, IsPresenting: true})
		}
	}
	if actual != expected {
		t.Errorf("the channels of each kind are %b, expected %b", actual, expected)
	}
}
