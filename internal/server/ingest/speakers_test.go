package ingest_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/link"
)

func getSingleRegionConfig(speakerCount int) clusterConfig {
	config := getDefaultConfig()
	config.regionCount, config.speakerRegions = 1, make([]int, speakerCount)
	return config
}

func TestInvalidTokensAreRefusedWithTheCause(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(4))
	testCases := []struct{ token, expectedReason string }{
		{cluster.issueToken(auth.Claims{Role: auth.Attendee, Subject: "attendee"}), "role is attendee"},
		{cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: 2, Subject: "speaker", Meeting: "other"}), `meeting "other"`},
		{cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: 3, Subject: "speaker", Expiry: startWallTime.Add(-time.Hour)}), "expired"},
		{"not a token", "token"},
	}
	for index, testCase := range testCases {
		cluster.speakers[1+index].token = testCase.token
	}
	cluster.startSpeakers()
	for index, testCase := range testCases {
		if status := cluster.speakers[1+index].getStatus(); status.State != speaker.Refused || !strings.Contains(status.RefusalReason, testCase.expectedReason) {
			t.Errorf("state is %v with reason %q, expected a refusal with %q", status.State, status.RefusalReason, testCase.expectedReason)
		}
	}
	if len(cluster.frames) != 0 {
		t.Errorf("%d frames were numbered, expected 0", len(cluster.frames))
	}
}

func TestSecondProgramSupersedesTheFirst(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0, 1}
	cluster := newCluster(t, config)
	first, second := cluster.speakers[1], cluster.speakers[2]
	second.id, second.token, second.isTalking, first.isTalking = first.id, first.token, true, true
	first.startProgram()
	cluster.RunFor(startupTime)
	second.startProgram()
	cluster.RunFor(3 * time.Second)
	if older, newer := first.getStatus(), second.getStatus(); older.State != speaker.Superseded || newer.State != speaker.Connected || newer.Epoch <= older.Epoch {
		t.Errorf("programs are %v with epoch %x and %v with epoch %x, expected the later one to supersede", older.State, older.Epoch, newer.State, newer.Epoch)
	}
	cluster.checkCompleteDelivery(cluster.servers, 1, startupTime+1500*time.Millisecond)
	cluster.checkSaved()
}

func TestProgramOutlivesAHigherEpochThatHasEnded(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(2))
	first, second := cluster.speakers[1], cluster.speakers[2]
	second.id, second.token, first.isTalking = first.id, first.token, true
	first.startProgram()
	cluster.RunFor(time.Second)
	first.link.SetBlocked(true, true)
	second.startProgram()
	cluster.RunFor(time.Second)
	endedEpoch := second.getStatus().Epoch
	second.cutPower()
	cluster.RunFor(2 * time.Second)
	first.link.SetBlocked(false, false)
	start := cluster.Now
	cluster.RunFor(4 * time.Second)
	if status := first.getStatus(); !status.IsLive || status.Epoch <= endedEpoch {
		t.Errorf("state is %v with epoch %x, expected a live one above %x", status.State, status.Epoch, endedEpoch)
	}
	cluster.checkCompleteDelivery(cluster.servers, 1, start+1500*time.Millisecond)
}

func TestEpochRisesAboveOneThatOnlyAnotherRegionRemembers(t *testing.T) {
	cluster := startMeeting(t, getSingleSpeakerConfig())
	cluster.speakers[1].cutPower()
	cluster.RunFor(time.Second)
	for _, server := range cluster.servers[:3] {
		server.cutPower()
		server.disk.RestoreSnapshot(nil)
		server.wallStep = -time.Hour
		cluster.startServer(server)
	}
	cluster.speakers[1].disk.RestoreSnapshot(nil)
	cluster.speakers[1].startProgram()
	cluster.RunFor(6 * time.Second)
	cluster.checkCompleteDelivery(cluster.servers, 1, cluster.Now-2*time.Second)
}

func TestSpeakerRestartsInTheSameSecondWithHigherEpochs(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	publisher := cluster.speakers[1]
	for range 4 {
		previous := publisher.getStatus().Epoch
		publisher.cutPower()
		publisher.startProgram()
		cluster.RunFor(300 * time.Millisecond)
		if status := publisher.getStatus(); status.Epoch <= previous || !status.IsLive {
			t.Fatalf("epoch is %x in state %v, expected a live one above %x", status.Epoch, status.State, previous)
		}
	}
	start := cluster.Now
	cluster.RunFor(2 * time.Second)
	cluster.checkCompleteDelivery(cluster.servers, 1, start+500*time.Millisecond)
}

func TestFramesBeforeTheFirstSessionAreRecorded(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(1))
	publisher := cluster.speakers[1]
	publisher.link.SetBlocked(true, true)
	cluster.startSpeakers()
	publisher.link.SetBlocked(false, false)
	cluster.RunFor(2 * time.Second)
	if len(cluster.frames) == 0 || cluster.frames[0].captureTime > 40*time.Millisecond {
		t.Fatalf("%d frames were numbered, expected all from the start of the program", len(cluster.frames))
	}
	cluster.checkNothingAnnounced(1, 0, startupTime-time.Second, media.Audio, media.MainVideo)
	if publisher.getStatus().IsCongested {
		t.Error("IsCongested is true, expected the wait for a session not to count")
	}
	cluster.RunFor(6 * time.Second)
	cluster.checkCompleteDelivery(cluster.servers, 1, startupTime+1500*time.Millisecond)
	cluster.checkSaved()
}

func TestSpeakerWithoutUDPUsesTheFallback(t *testing.T) {
	config := getSingleRegionConfig(1)
	config.speakerNAT = link.UDPBlocked
	cluster := startMeeting(t, config)
	cluster.RunFor(6 * time.Second)
	cluster.checkCompleteDelivery(cluster.servers, 1, startupTime)
	cluster.checkSaved()
}

func TestQueueFromTheFirstSampleNeverMakesCaptureTimesLate(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(1))
	access := speakerAccess
	access.CrossTraffic, access.Queue = 22e6, 200*time.Millisecond
	cluster.speakers[1].link.SetAccess(0, access)
	cluster.RunFor(startupTime)
	cluster.startSpeakers()
	cluster.RunFor(2 * time.Second)
	frames := cluster.servers[0].cells.getFrames(audioChannel)
	for _, frame := range frames {
		if lateness := frame.manifestTime - frame.captureTime; lateness > 25*time.Millisecond {
			t.Fatalf("%v is dated %v too late, expected at most 25ms", frame.chunkID, lateness)
		}
	}
	if len(frames) == 0 {
		t.Error("no audio was announced")
	}
}

func TestImpairedUplink(t *testing.T) {
	testCases := map[string]struct {
		change                     func(access *link.Access)
		audioDelay, videoDelay     time.Duration
		video                      media.ChannelSet
		lateVideoCount             int
		maxVideoDelay              time.Duration
		expectedCongested, isSaved bool
	}{
		"5% loss in bursts": {
			change:     func(access *link.Access) { access.Loss, access.LossBurst = 0.05, 3 },
			audioDelay: 250 * time.Millisecond, videoDelay: 300 * time.Millisecond, video: media.MainChannel, isSaved: true,
		},
		"stalls": {
			change: func(access *link.Access) {
				access.Stall = link.Stall{Interval: 2 * time.Second, Duration: 150 * time.Millisecond}
			},
			audioDelay: 400 * time.Millisecond, videoDelay: 500 * time.Millisecond, video: media.MainChannel, isSaved: true,
		},
		"mobile link with jitter": {
			change: func(access *link.Access) {
				access.Uplink, access.Delay, access.Jitter, access.Loss, access.Queue = 5e6, 20*time.Millisecond, 8*time.Millisecond, 0.01, 300*time.Millisecond
			},
			audioDelay: 200 * time.Millisecond, videoDelay: 300 * time.Millisecond, lateVideoCount: 9, maxVideoDelay: 400 * time.Millisecond, video: media.MainChannel, isSaved: true,
		},
		"longer route": {
			change:     func(access *link.Access) { access.Delay = 100 * time.Millisecond },
			audioDelay: 200 * time.Millisecond, videoDelay: 400 * time.Millisecond, lateVideoCount: 9, video: media.MainChannel, isSaved: true,
		},
		"room for one copy": {
			change:     func(access *link.Access) { access.Uplink, access.Queue = 2.5e6, 400*time.Millisecond },
			audioDelay: 120 * time.Millisecond, videoDelay: 300 * time.Millisecond, video: media.MainChannel, isSaved: true,
		},
		"no room for main video": {
			change:     func(access *link.Access) { access.Uplink, access.Queue = 1e6, 800*time.Millisecond },
			audioDelay: 150 * time.Millisecond, videoDelay: 300 * time.Millisecond, video: media.FallbackChannel, expectedCongested: true,
		},
		"no room and a short queue": {
			change:     func(access *link.Access) { access.Uplink, access.Queue = 1e6, 30*time.Millisecond },
			audioDelay: 300 * time.Millisecond, videoDelay: 500 * time.Millisecond, video: media.FallbackChannel, expectedCongested: true,
		},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			cluster := startMeeting(t, getSingleRegionConfig(1))
			publisher, access := cluster.speakers[1], speakerAccess
			testCase.change(&access)
			publisher.link.SetAccess(cluster.Now, access)
			// The speaker learns of a lower rate from the first key frame, which delays audio once.
			start := cluster.Now + 2500*time.Millisecond
			cluster.RunFor(13500 * time.Millisecond)
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: startupTime + time.Second, maxDelay: 400 * time.Millisecond})
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: start, maxDelay: testCase.audioDelay})
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: testCase.video, start: start, maxDelay: testCase.videoDelay, maxMissedCount: testCase.lateVideoCount})
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: testCase.video, start: start, maxDelay: cmp.Or(testCase.maxVideoDelay, 500*time.Millisecond)})
			if isCongested := publisher.getStatus().IsCongested; isCongested != testCase.expectedCongested {
				t.Errorf("IsCongested is %t, expected %t", isCongested, testCase.expectedCongested)
			}
			if testCase.isSaved {
				cluster.checkSaved()
			}
		})
	}
}

// Two copies of audio, the pings, the polls and the resends alone need more than these uplinks carry.
func TestNarrowUplinkCarriesAudio(t *testing.T) {
	for _, narrow := range []link.Access{{Uplink: 300e3, Queue: 800 * time.Millisecond}, {Uplink: 300e3, Queue: 2 * time.Second}, {Uplink: 200e3, Queue: 800 * time.Millisecond}} {
		runOnSeeds(t, fmt.Sprintf("%v bit/s with a queue of %v", narrow.Uplink, narrow.Queue), 10, func(t *testing.T, seed uint64) {
			cluster := startMeeting(t, getSingleRegionConfig(1).setSeed(seed))
			publisher, access := cluster.speakers[1], speakerAccess
			access.Uplink, access.Queue = narrow.Uplink, narrow.Queue
			publisher.link.SetAccess(cluster.Now, access)
			start := cluster.Now + 4*time.Second // The first key frame fills the queue.
			cluster.RunFor(16 * time.Second)
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: start, maxDelay: 400 * time.Millisecond})
			publisher.link.SetAccess(cluster.Now, speakerAccess)
			start = cluster.Now + 2*time.Second
			cluster.RunFor(20 * time.Second)
			cluster.checkCompleteDelivery(cluster.servers, 1, start)
			cluster.checkSaved()
		})
	}
}

func TestPublisherAboveTheRateLimitIsLimitedAndReported(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(1))
	publisher := cluster.speakers[1]
	publisher.profile.Main.Bitrate = 6_000_000
	cluster.startSpeakers()
	cluster.RunFor(7 * time.Second)
	announcedBytes := 0
	frames := cluster.servers[0].cells.getFrames(media.MainChannel)
	for _, frame := range frames {
		announcedBytes += len(frame.bodies) * len(frame.bodies[0])
	}
	status := publisher.getStatus()
	limit := float64(status.MaxBitrates[media.MainVideo])
	if bitrate := float64(8*announcedBytes) / cluster.Now.Seconds(); !status.IsRateLimited || bitrate > 1.15*limit || bitrate < limit/2 {
		t.Errorf("main video has %.0f bit/s and IsRateLimited is %t, expected about %.0f and true", bitrate, status.IsRateLimited, limit)
	}
	if playableCount := len(cluster.servers[0].cells.getPlayableFrames(media.MainChannel)); playableCount < len(frames)-1 {
		t.Errorf("%d of %d frames are playable, expected all that are complete", playableCount, len(frames))
	}
	cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: startupTime, maxDelay: 100 * time.Millisecond})
}

func TestServerLimitsAProgramThatIgnoresTheLimit(t *testing.T) {
	config := getSingleRegionConfig(1)
	config.settings.Speaker.MaxBitrate = 200_000
	cluster := newCluster(t, config)
	cluster.config.settings.Speaker.MaxBitrate, cluster.speakers[1].profile.Main.Bitrate = 8_000_000, 6_000_000
	cluster.startSpeakers()
	cluster.RunFor(2 * time.Second)
	var limitedCount uint64
	for _, server := range cluster.servers {
		limitedCount += server.getStatus().Counters.LimitedChunkCount
	}
	if limitedCount == 0 {
		t.Error("no chunk was limited, expected the excess after the burst")
	}
	cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: startupTime})
}

func TestStillScreenStaysActiveAndALargeFrameDoesNotDelayAudio(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0, 1}
	cluster := startMeeting(t, config)
	presenter := cluster.speakers[1]
	presenter.isTalking, presenter.filterFrame = false, func(*media.Frame) bool { return false }
	cluster.RunFor(10 * time.Second)
	cluster.checkAgreement(1)
	start, isFirst := cluster.Now, true
	presenter.isTalking, presenter.filterFrame = true, func(frame *media.Frame) bool {
		if frame.Kind == media.MainVideo && isFirst {
			frame.Payload, frame.IsKey, isFirst = make([]byte, 300_000), true, false
		}
		return true
	}
	cluster.RunFor(2 * time.Second)
	cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: start})
	cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: media.MainChannel, start: start, maxDelay: 400 * time.Millisecond})
}

// countPlayedFrames counts the frames of id and kind that listener played within maxDelay of a capture
// from start until drainTime ago, and those that id sent then.
func (cluster *cluster) countPlayedFrames(listener, id media.SpeakerID, kind media.Kind, start, maxDelay time.Duration) (playedCount, sentCount int) {
	isCounted := func(frame *sentFrame) bool {
		return frame.stream.Speaker == id && frame.stream.Kind == kind && frame.captureTime >= start && frame.captureTime < cluster.Now-drainTime
	}
	for _, frame := range cluster.speakers[listener].played {
		if isCounted(frame.sentFrame) && frame.playTime-frame.captureTime <= maxDelay {
			playedCount++
		}
	}
	for _, frame := range cluster.frames {
		if isCounted(frame) {
			sentCount++
		}
	}
	return playedCount, sentCount
}

func TestSpeakersHearAndSeeEachOtherWithoutPlayoutDelay(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(2))
	access := speakerAccess
	access.Loss = 0.01
	cluster.speakers[2].link.SetAccess(cluster.Now, access)
	cluster.RunFor(6 * time.Second)
	if playedCount, sentCount := cluster.countPlayedFrames(2, 1, media.Audio, startupTime, 70*time.Millisecond); playedCount < sentCount*96/100 {
		t.Errorf("speaker 2 played %d of %d audio frames within 70ms, expected 96%%", playedCount, sentCount)
	}
	if playedCount, sentCount := cluster.countPlayedFrames(2, 1, media.MainVideo, startupTime, 200*time.Millisecond); playedCount != sentCount {
		t.Errorf("speaker 2 played %d of %d video frames within 200ms, expected all", playedCount, sentCount)
	}
}
