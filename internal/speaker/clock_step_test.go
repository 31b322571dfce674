package speaker_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/epochlog"
	"example.com/meshrelay/internal/speaker"
)

// publishFor publishes audio and video for duration, and returns the epoch of the last numbered frame.
func (fixture *fixture) publishFor(duration time.Duration) media.Epoch {
	const frameInterval = 100 * time.Millisecond
	for range duration / frameInterval {
		fixture.publishKeyFrame(media.Audio, 0)
		fixture.publishKeyFrame(media.MainVideo, 0)
		fixture.RunFor(frameInterval)
	}
	return fixture.epochs[len(fixture.epochs)-1]
}

// findLink returns the link to later that the first server has received.
func (fixture *fixture) findLink(later media.Epoch) epochlog.Link {
	fixture.t.Helper()
	links := fixture.servers[0].epochLinks
	index := slices.IndexFunc(links, func(link epochlog.Link) bool { return link.Later == later })
	if index < 0 {
		fixture.t.Fatalf("the links are %+v, expected one to the epoch %d", links, later)
	}
	return links[index]
}

func TestClockStepEndsTheEpochWithoutAnExactLink(t *testing.T) {
	fixture := newFixture(t, onAir)
	before := fixture.publishFor(time.Second)
	fixture.setServersSilent(true)
	fixture.speaker.HandleClockStep(fixture.Now, fixture.Now)
	if after := fixture.publishFor(3 * time.Second); after == before || !after.IsOffline() {
		t.Fatalf("the epoch after a step without a server is %d, expected an offline one", after)
	}
	fixture.setServersSilent(false)
	offline := fixture.epochs[len(fixture.epochs)-1]
	if resumed := fixture.publishFor(4 * time.Second); resumed <= before {
		t.Errorf("the epoch after the servers' return is %d, expected one above %d", resumed, before)
	}
	if link := fixture.findLink(offline); link.Earlier != before || link.IsExact {
		t.Errorf("the link across the step is %+v, expected an inexact one from %d", link, before)
	}
}

func TestClockStepDoesNotTakeTheIDBackFromALaterProgram(t *testing.T) {
	fixture := newFixture(t, onAir)
	before := fixture.publishFor(time.Second)
	fixture.speaker.HandleClockStep(fixture.Now, fixture.Now)
	for _, server := range fixture.servers {
		server.otherEpoch = media.NewEpoch(before.GetGeneration()+1, 1)
	}
	fixture.RunFor(time.Second)
	if status := fixture.speaker.GetStatus(fixture.Now); status.State != speaker.Superseded || status.Epoch != 0 {
		t.Errorf("the state is %v in epoch %d, expected %v without an epoch", status.State, status.Epoch, speaker.Superseded)
	}
}

func TestJoinWithoutAServerIsLinkedToAClockReading(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.speaker.SetSourceConnected(fixture.Now, false)
	for _, server := range fixture.servers {
		server.otherEpoch = media.NewEpoch(1, 1)
	}
	fixture.RunFor(time.Second)
	fixture.setServersSilent(true)
	fixture.RunFor(time.Second)
	fixture.speaker.SetSourceConnected(fixture.Now, true)
	offline := fixture.publishFor(3 * time.Second)
	fixture.setServersSilent(false)
	fixture.RunFor(3 * time.Second)
	if link := fixture.findLink(offline); !link.IsExact || !fixture.servers[0].clockEpochs[link.Earlier] {
		t.Errorf("the link to the offline epoch is %+v, expected an exact one from an epoch with a clock reading", link)
	}
}
