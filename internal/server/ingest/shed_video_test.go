package ingest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/link"
)

func (publisher *testSpeaker) limitUplink(bitsPerSecond link.Rate) {
	access := speakerAccess
	access.Uplink = bitsPerSecond
	publisher.link.SetAccess(publisher.cluster.Now, access)
}

// checkMainChannel expects the playable frames of each server's main channel, from start until drainTime ago, to be
// of id and kind, with no pause above maxPause.
func (cluster *cluster) checkMainChannel(servers []*testServer, id media.SpeakerID, kind media.Kind, start, maxPause time.Duration) {
	cluster.t.Helper()
	for _, server := range servers {
		previousTime, longestPause := start, time.Duration(0)
		for _, frame := range server.cells.getPlayableFrames(media.MainChannel) {
			if frame.captureTime < start {
				continue
			}
			if frame.stream.Speaker != id || frame.stream.Kind != kind {
				cluster.t.Fatalf("server %v shows %v at %v, expected the %v of speaker %d", server.id, frame.stream, frame.captureTime, kind, id)
			}
			previousTime, longestPause = frame.captureTime, max(longestPause, frame.captureTime-previousTime)
		}
		if longestPause = max(longestPause, cluster.Now-drainTime-previousTime); longestPause > maxPause {
			cluster.t.Fatalf("the main channel of server %v paused for %v after %v, expected at most %v", server.id, longestPause, start, maxPause)
		}
	}
}

func TestThumbnailReplacesMainVideoThatTheUplinkSheds(t *testing.T) {
	for _, bitsPerSecond := range []link.Rate{600e3, 800e3} {
		t.Run(fmt.Sprint(bitsPerSecond), func(t *testing.T) {
			cluster := startMeeting(t, getSingleRegionConfig(2))
			pinSpeaker := func(id media.SpeakerID, duration time.Duration) (start time.Duration) {
				start = cluster.Now
				cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: id}, duration)
				return start
			}
			cluster.speakers[2].limitUplink(bitsPerSecond)
			cluster.RunFor(5 * time.Second)
			start := pinSpeaker(2, 20*time.Second)
			cluster.checkMainChannel(cluster.servers, 2, media.ThumbnailVideo, start+5*time.Second, time.Second)
			start = pinSpeaker(1, 5*time.Second)
			cluster.checkMainChannel(cluster.servers, 1, media.MainVideo, start+time.Second, 100*time.Millisecond)
			secondTurnStart := pinSpeaker(2, 8*time.Second)
			cluster.checkMainChannel(cluster.servers, 2, media.ThumbnailVideo, secondTurnStart+time.Second, time.Second)

			recoveryTime := cluster.Now
			cluster.speakers[2].link.SetAccess(recoveryTime, speakerAccess)
			cluster.RunFor(30 * time.Second)
			cluster.checkMainChannel(cluster.servers, 2, media.MainVideo, recoveryTime+5*time.Second, 100*time.Millisecond)
			programme := cluster.exportAll().programme
			for _, frame := range cluster.frames {
				isExpected := frame.stream.Speaker == 2 && frame.stream.Kind == media.MainVideo
				if _, isPresent := programme[frame]; frame.stream.Kind != media.Audio && isPresent != isExpected &&
					frame.captureTime > secondTurnStart+2*time.Second && frame.captureTime < recoveryTime+10*time.Second {
					t.Fatalf("the programme has %v, captured at %v: %t, expected %t", frame.chunkID, frame.captureTime, isPresent, isExpected)
				}
			}
		})
	}
}

func TestPictureDoesNotFollowAFluctuatingUplink(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	publisher, relapseTime := cluster.speakers[1], cluster.Now+14*time.Second
	for range 3 {
		publisher.limitUplink(700e3)
		cluster.RunFor(6 * time.Second)
		publisher.limitUplink(speakerAccess.Uplink)
		cluster.RunFor(3 * time.Second)
	}
	cluster.checkMainChannel(cluster.servers, 1, media.ThumbnailVideo, relapseTime, 2*time.Second)
	cluster.RunFor(12 * time.Second)
	cluster.checkMainChannel(cluster.servers, 1, media.MainVideo, relapseTime+21*time.Second, 100*time.Millisecond)
}

func TestStillScreenIsNotReplacedByItsThumbnail(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	presenter, lastMainTime := cluster.speakers[1], cluster.Now
	keepAlive := func(frame *media.Frame) bool {
		if frame.Kind == media.MainVideo {
			if cluster.Now-lastMainTime < media.KeepAliveInterval {
				return false
			}
			lastMainTime = cluster.Now
		}
		return true
	}
	presenter.filterFrame = keepAlive
	cluster.RunFor(10200 * time.Millisecond)
	// Both streams pause, and the thumbnail resumes 500 ms before the main video.
	presenter.filterFrame = func(frame *media.Frame) bool { return frame.Kind == media.Audio }
	cluster.RunFor(10 * time.Second)
	presenter.filterFrame, lastMainTime = keepAlive, cluster.Now-2*time.Second
	cluster.RunFor(10 * time.Second)
	frames := cluster.servers[0].cells.getFrames(media.MainChannel)
	if index := slices.IndexFunc(frames, func(frame *announcedFrame) bool { return frame.stream.Kind != media.MainVideo }); index >= 0 || len(frames) == 0 {
		t.Errorf("the main channel has %d frames with a thumbnail at index %d, expected only main video", len(frames), index)
	}
}

func TestSpeakersStaySelectableWhileTheBackboneShedsTheirMainVideo(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions, config.backbone.Delay, config.backbone.Bandwidth = []int{0, 0}, 40*time.Millisecond, 2e6
	cluster := startMeeting(t, config)
	for range 100 {
		cluster.RunFor(200 * time.Millisecond)
		speakers := cluster.getServer(1, 0).getStatus().Speakers
		if len(speakers) != 2 || !speakers[0].HasMainVideo || !speakers[1].HasMainVideo {
			t.Fatalf("the remote region's speakers at %v are %+v, expected 2 with main video", cluster.Now, speakers)
		}
	}
}

// checkPictureFrameRate expects at least 15 playable frames/s of id in server's main channel, from start until drainTime ago.
func (cluster *cluster) checkPictureFrameRate(server *testServer, id media.SpeakerID, start time.Duration) {
	cluster.t.Helper()
	frameCount, end := 0, cluster.Now-drainTime
	for _, frame := range server.cells.getPlayableFrames(media.MainChannel) {
		if frame.stream.Speaker == id && frame.captureTime >= start && frame.captureTime < end {
			frameCount++
		}
	}
	if minCount := int(15 * (end - start).Seconds()); frameCount < minCount {
		cluster.t.Errorf("server %v shows %d frames of speaker %d in %v, expected at least %d", server.id, frameCount, id, end-start, minCount)
	}
}

func checkFirstTurnHasAPicture(t *testing.T, uplink link.Rate) {
	cluster := startMeeting(t, getSingleRegionConfig(2))
	cluster.speakers[2].limitUplink(uplink)
	cluster.RunFor(5 * time.Second)
	start := cluster.Now
	cluster.command(0, control.Action{Kind: control.PinSpeaker, Speaker: 2}, 3*time.Second+drainTime)
	cluster.checkPictureFrameRate(cluster.servers[0], 2, start+time.Second)
}

func TestFirstTurnOnAWideUplinkHasAPicture(t *testing.T) {
	checkFirstTurnHasAPicture(t, speakerAccess.Uplink)
}

func TestFirstTurnOnANarrowUplinkHasAPicture(t *testing.T) {
	checkFirstTurnHasAPicture(t, 600e3)
}

func checkRemoteRegionHasAPicture(t *testing.T, bandwidth link.Rate) {
	config := getDefaultConfig()
	config.speakerRegions, config.backbone.Delay, config.backbone.Bandwidth = []int{0, 0}, 40*time.Millisecond, bandwidth
	cluster := startMeeting(t, config)
	cluster.RunFor(10 * time.Second)
	start := cluster.Now
	cluster.RunFor(10*time.Second + drainTime)
	cluster.checkPictureFrameRate(cluster.getServer(1, 0), 1, start)
}

func TestRegionBehindAWideBackboneHasAPicture(t *testing.T) {
	checkRemoteRegionHasAPicture(t, 1e9)
}

func TestRegionBehindANarrowBackboneHasAPicture(t *testing.T) {
	checkRemoteRegionHasAPicture(t, 700e3)
}

func TestMainChannelHasTheBestLayerThatTheUplinkCarries(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions, config.settings.Speaker.Bitrate = []int{0}, 2_500_000
	cluster := newCluster(t, config)
	publisher := cluster.speakers[1]
	publisher.profile.Main.Bitrate, publisher.profile.MiddleBitrate = 2_500_000, 600_000
	cluster.startSpeakers()
	start := cluster.Now
	for _, step := range []struct {
		uplink link.Rate
		kind   media.Kind
	}{{2e6, media.MiddleVideo}, {600e3, media.ThumbnailVideo}, {speakerAccess.Uplink, media.MainVideo}} {
		stepStart := cluster.Now
		publisher.limitUplink(step.uplink)
		cluster.RunFor(10 * time.Second)
		cluster.checkMainChannel(cluster.servers, 1, step.kind, stepStart+3*time.Second, time.Second)
	}
	end := cluster.Now
	cluster.RunFor(20 * time.Second)
	programme := cluster.exportAll().programme
	for _, frame := range cluster.frames {
		_, isPresent := programme[frame]
		if kind := frame.stream.Kind; kind != media.Audio && isPresent != (kind == media.MainVideo) && frame.captureTime > start && frame.captureTime < end {
			t.Fatalf("the programme has %v, captured at %v: %t, expected main video only and all of it", frame.chunkID, frame.captureTime, isPresent)
		}
	}
}

func TestStallOfTheUplinkReplacesNoMainVideo(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	start, stalled := cluster.Now, speakerAccess
	stalled.Loss = 1
	for _, duration := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second} {
		cluster.speakers[1].link.SetAccess(cluster.Now, stalled)
		cluster.RunFor(duration)
		cluster.speakers[1].link.SetAccess(cluster.Now, speakerAccess)
		cluster.RunFor(5 * time.Second)
	}
	cluster.checkMainChannel(cluster.servers, 1, media.MainVideo, start, 4*time.Second)
}
