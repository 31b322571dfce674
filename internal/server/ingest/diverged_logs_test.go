package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
)

var (
	muteFirstSpeaker   = control.Action{Kind: control.MuteSpeaker, Speaker: 1}
	unmuteFirstSpeaker = control.Action{Kind: control.UnmuteSpeaker, Speaker: 1}
)

// checkAudioAired runs for 2 s, and expects the audio of speaker 1 from its first second to be aired, or none of it.
func (cluster *cluster) checkAudioAired(isExpected bool, description string) {
	cluster.t.Helper()
	start := cluster.Now
	cluster.RunFor(2 * time.Second)
	if count := cluster.countAnnouncedFrames(1, media.Audio, start, start+time.Second); (count > 0) != isExpected {
		cluster.t.Errorf("%s: %d audio frames were announced, expected some: %t", description, count, isExpected)
	}
}

// startWithFallbackRegion starts speaker 1 in region 0, whose fallback region is region 1.
func startWithFallbackRegion(t *testing.T, seed uint64) *cluster {
	config := getSingleSpeakerConfig()
	config.seed, config.backbone.Delay = seed, 40*time.Millisecond
	cluster := newCluster(t, config)
	cluster.deployment.Regions[0].FallbackRegion = cluster.deployment.Regions[1].Name
	// The observer counts a speaker's bytes for its own region, and either region can forward them here.
	t.Cleanup(func() { cluster.traffic.publishedBytes[1] = cluster.traffic.publishedBytes[0] })
	cluster.startSpeakers()
	return cluster
}

func (cluster *cluster) setHomeRegionBlocked(isBlocked bool) {
	for _, server := range cluster.servers[:3] {
		server.link.SetBlocked(isBlocked, isBlocked)
	}
}

func TestLongerLogDoesNotLiftARestriction(t *testing.T) {
	otherBanner := control.Action{Kind: control.SetBanner, Text: "Questions"}
	for name, steps := range map[string]struct{ before, after []control.Action }{
		"banners follow":              {after: []control.Action{setBanner, otherBanner}},
		"banners precede":             {before: []control.Action{setBanner, otherBanner}},
		"a concurrent mute is lifted": {after: []control.Action{muteFirstSpeaker, unmuteFirstSpeaker}},
		"a concurrent move on stage":  {after: []control.Action{moveBackstage, moveOnStage}},
	} {
		for _, restriction := range []control.Action{muteFirstSpeaker, moveBackstage} {
			runOnSeeds(t, fmt.Sprint(restriction.Kind, ", ", name), 3, func(t *testing.T, seed uint64) {
				config := getSingleRegionConfig(1)
				config.seed = seed
				cluster := startMeeting(t, config)
				cutOff, other := cluster.servers[seed%3], cluster.servers[(seed+1)%3]
				cutOff.link.SetCutFromServers(true)
				cluster.applyActions(other, steps.before...)
				cluster.applyActions(cutOff, restriction)
				cluster.RunFor(500 * time.Millisecond)
				start := cluster.Now
				for _, action := range steps.after {
					cluster.applyActions(other, action)
					cluster.RunFor(500 * time.Millisecond)
				}
				cluster.RunFor(3 * time.Second)
				cutOff.link.SetCutFromServers(false)
				cluster.RunFor(startupTime)
				cluster.checkNothingAnnounced(1, start, cluster.Now, media.Audio)
				cluster.applyActions(other, moveOnStage)
				cluster.RunFor(200 * time.Millisecond)
				cluster.checkAudioAired(true, "after a move on stage that follows the restriction")
			})
		}
	}
}

func TestOutdatedServerDoesNotRestoreALiftedMute(t *testing.T) {
	runOnSeeds(t, "a new program", 3, func(t *testing.T, seed uint64) {
		config := getSingleRegionConfig(1)
		config.seed = seed
		cluster := startMeeting(t, config)
		outdated, publisher := cluster.servers[0], cluster.speakers[1]
		publisher.cutPower()
		cluster.command(0, muteFirstSpeaker, time.Second)
		outdated.link.SetBlocked(true, true)
		outdated.link.SetCutFromServers(true)
		cluster.command(0, unmuteFirstSpeaker, time.Second)
		cluster.startSpeakers()
		outdated.link.SetBlocked(false, false)
		for end := cluster.Now + 10*time.Second; cluster.Now < end; cluster.RunFor(time.Millisecond) {
			if publisher.getStatus().IsMuted {
				t.Fatalf("the speaker is muted at %v, expected it to stay unmuted", cluster.Now)
			}
		}
		if count := publisher.getStatus().ConnectedServerCount; count != 3 {
			t.Errorf("the speaker has %d servers, expected 3", count)
		}
	})
}

func TestReturnFromTheFallbackRegionKeepsARestriction(t *testing.T) {
	for _, restriction := range []control.Action{muteFirstSpeaker, moveBackstage, endMeeting} {
		runOnSeeds(t, restriction.Kind.String(), 3, func(t *testing.T, seed uint64) {
			cluster := startWithFallbackRegion(t, seed)
			cluster.setHomeRegionBlocked(true)
			for _, home := range cluster.servers[:3] { // A partition would also keep the speaker from the fallback region.
				for _, remote := range cluster.servers[3:] {
					home.link.BlockPeer(int(remote.link.GetInfo().Index))
					remote.link.BlockPeer(int(home.link.GetInfo().Index))
				}
			}
			cluster.RunFor(5 * time.Second)
			cluster.checkAudioAired(true, "in the fallback region")
			cluster.command(1, restriction, time.Second)
			start := cluster.Now
			cluster.setHomeRegionBlocked(false)
			cluster.RunFor(10 * time.Second)
			cluster.checkNothingAnnounced(1, start, cluster.Now, media.Audio)
			if restriction.Kind != control.EndMeeting {
				cluster.command(1, moveOnStage, time.Second)
				cluster.checkAudioAired(true, "after a move on stage in the fallback region")
			}
		})
	}
}

func TestRefusalOfTheFallbackRegionIsNotFinal(t *testing.T) {
	runOnSeeds(t, "another meeting", 3, func(t *testing.T, seed uint64) {
		cluster := startWithFallbackRegion(t, seed)
		publisher := cluster.speakers[1]
		publisher.cutPower()
		publisher.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: 1, Subject: "speaker-1", Meeting: "next"})
		cluster.setHomeRegionBlocked(true)
		publisher.startProgram()
		for end := cluster.Now + 20*time.Second; cluster.Now < end; cluster.RunFor(100 * time.Millisecond) {
			if status := publisher.getStatus(); status.State != speaker.Connecting {
				t.Fatalf("state is %v with reason %q, expected %v", status.State, status.RefusalReason, speaker.Connecting)
			}
		}
	})
}

func TestSpeakerKeepsSavingInTheFallbackRegionWhileOneServerOfItsOwnIsBack(t *testing.T) {
	runOnSeeds(t, "a rolling restart", 3, func(t *testing.T, seed uint64) {
		cluster := startWithFallbackRegion(t, seed)
		cluster.setHomeRegionBlocked(true)
		cluster.RunFor(5 * time.Second)
		cluster.servers[0].link.SetBlocked(false, false)
		cluster.RunFor(10 * time.Second)
		for _, server := range cluster.servers[3:] {
			cluster.restartServer(server, true)
			cluster.RunFor(5 * time.Second)
		}
		cluster.RunFor(5 * time.Second)
		cluster.checkSaved()
	})
}

func TestRemovalOnTheFallbackRegionIsFinal(t *testing.T) {
	runOnSeeds(t, "the home region is lost", 3, func(t *testing.T, seed uint64) {
		cluster := startWithFallbackRegion(t, seed)
		cluster.setHomeRegionBlocked(true)
		cluster.RunFor(5 * time.Second)
		cluster.command(1, control.Action{Kind: control.RevokeSubject, Text: "speaker-1"}, 5*time.Second)
		if state := cluster.speakers[1].getStatus().State; state != speaker.Refused {
			t.Errorf("state is %v, expected %v", state, speaker.Refused)
		}
	})
}
