package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/testbed/link"
)

const shortDelay = 40 * time.Millisecond

func (cluster *cluster) pinSpeaker(id media.SpeakerID) {
	cluster.applyActions(cluster.servers[0], control.Action{Kind: control.PinSpeaker, Speaker: id})
}

// setBackboneDelays sets the delay from region 0 to region 1, and that of the opposite direction.
func (cluster *cluster) setBackboneDelays(forwardDelay, returnDelay time.Duration) {
	for from, delay := range []time.Duration{forwardDelay, returnDelay} {
		changed := cluster.config.backbone
		changed.Delay = delay
		cluster.network.SetBackbone(from, 1-from, changed)
	}
}

// checkAudioTimes expects every server to announce 99% of the audio of speaker 1 since start, dated within 25 ms of its capture.
func (cluster *cluster) checkAudioTimes(start time.Duration) {
	cluster.t.Helper()
	cluster.checkDelivery(cluster.servers, expectation{
		speaker: 1, channels: audioChannel, start: start, maxDelay: 450 * time.Millisecond, maxMissedCount: int((cluster.Now - start) / (2 * time.Second)),
	})
	for _, server := range cluster.servers {
		for _, frame := range server.cells.getFrames(audioChannel) {
			if timeError := frame.manifestTime - frame.captureTime; frame.captureTime >= start && timeError.Abs() > 25*time.Millisecond {
				cluster.t.Fatalf("server %v dated the audio of %v with an error of %v, expected at most 25ms", server.id, frame.captureTime, timeError)
			}
		}
	}
}

// startAudioMeeting starts one speaker without video, in one of two regions that are shortDelay apart.
func startAudioMeeting(t *testing.T) *cluster {
	config := getSingleSpeakerConfig()
	config.backbone.Delay = shortDelay
	cluster := newCluster(t, config)
	cluster.speakers[1].filterFrame = func(frame *media.Frame) bool { return frame.Kind == media.Audio }
	cluster.startSpeakers()
	return cluster
}

var changedRoutes = []struct{ forwardDelay, returnDelay time.Duration }{
	{380 * time.Millisecond, 380 * time.Millisecond}, {360 * time.Millisecond, shortDelay}, {360 * time.Millisecond, 200 * time.Millisecond},
}

func TestCaptureTimesStayTrueLongAfterARouteChange(t *testing.T) {
	for _, route := range changedRoutes {
		t.Run(fmt.Sprintf("%v and %v", route.forwardDelay, route.returnDelay), func(t *testing.T) {
			cluster := startAudioMeeting(t)
			cluster.setBackboneDelays(route.forwardDelay, route.returnDelay)
			cluster.RunFor(150 * time.Second)
			cluster.checkAudioTimes(startupTime)
			cluster.setBackboneDelays(shortDelay, shortDelay)
			cluster.RunFor(5 * time.Second)
			cluster.checkAudioTimes(cluster.Now - 4*time.Second)
		})
	}
}

func TestCaptureTimesStayTrueThroughRestartsAfterARouteChange(t *testing.T) {
	for _, route := range changedRoutes {
		t.Run(fmt.Sprintf("%v and %v", route.forwardDelay, route.returnDelay), func(t *testing.T) {
			cluster := startAudioMeeting(t)
			cluster.setBackboneDelays(route.forwardDelay, route.returnDelay)
			for _, region := range []int{1, 0} {
				cluster.RunFor(4 * time.Second)
				for index := range cluster.config.serverCount {
					cluster.getServer(region, index).cutPower()
					cluster.startServer(cluster.getServer(region, index))
					cluster.RunFor(3 * time.Second)
				}
				cluster.RunFor(5 * time.Second)
				cluster.checkAudioTimes(cluster.Now - 5*time.Second)
			}
			cluster.setBackboneDelays(shortDelay, shortDelay)
			cluster.RunFor(8 * time.Second)
			cluster.checkAudioTimes(cluster.Now - 5*time.Second)
		})
	}
}

func TestBackboneThatIsAsymmetricFromTheStartHasTrueCaptureTimes(t *testing.T) {
	cluster := newCluster(t, getSingleSpeakerConfig())
	cluster.setBackboneDelays(360*time.Millisecond, shortDelay)
	cluster.startSpeakers()
	cluster.RunFor(6 * time.Second)
	cluster.checkAudioTimes(cluster.Now - 4*time.Second)
}

func checkDistantSpeaker(t *testing.T, calendarError time.Duration) {
	cluster := newCluster(t, getSingleSpeakerConfig())
	publisher, access := cluster.speakers[1], speakerAccess
	access.Delay, publisher.wallStep = 150*time.Millisecond, calendarError
	publisher.link.SetAccess(0, access)
	cluster.startSpeakers()
	cluster.RunFor(8 * time.Second)
	cluster.checkAudioTimes(cluster.Now - 6*time.Second)
}

func TestDistantSpeakerHasTrueCaptureTimes(t *testing.T) {
	for _, calendarError := range []time.Duration{0, 35 * time.Millisecond, -35 * time.Millisecond} {
		t.Run(fmt.Sprintf("calendar error of %v", calendarError), func(t *testing.T) { checkDistantSpeaker(t, calendarError) })
	}
}

func TestDistantSpeakerWithAWrongCalendarHasTrueCaptureTimes(t *testing.T) {
	checkDistantSpeaker(t, 5*time.Second)
}

func TestLossyReceiverCostsItsSiblingsNoVideo(t *testing.T) {
	for index, loss := range []float64{0.2, 0.4, 0.6} {
		t.Run(fmt.Sprintf("loss of %v", loss), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.backbone.Delay = 100 * time.Millisecond
			cluster := startMeeting(t, config)
			lossy := cluster.getServer(1, index)
			lossy.inboundLoss = loss
			cluster.RunFor(30 * time.Second)
			healthy, start := cluster.getServersExcept(lossy), startupTime+8*time.Second
			cluster.checkDelivery(healthy, expectation{speaker: 1, channels: audioChannel, start: start})
			cluster.checkDelivery(healthy, expectation{speaker: 1, channels: media.MainChannel, start: start, maxDelay: config.settings.Playout.Delay})
		})
	}
}

// checkFailoverAfterLoss stops one of a region's two servers, recoveryTime after the loss of the other has ended.
func checkFailoverAfterLoss(t *testing.T, recoveryTime time.Duration, maxMissedCount int) {
	config := getSingleSpeakerConfig()
	config.serverCount, config.backbone.Delay = 2, 80*time.Millisecond
	cluster := startMeeting(t, config)
	survivor := cluster.getServer(1, 0)
	survivor.inboundLoss = 0.4
	cluster.RunFor(8 * time.Second)
	survivor.inboundLoss = 0
	cluster.RunFor(recoveryTime)
	start := cluster.Now - 200*time.Millisecond
	cluster.getServer(1, 1).cutPower()
	cluster.RunFor(4 * time.Second)
	cluster.checkDelivery([]*testServer{survivor}, expectation{
		speaker: 1, channels: audioChannel, start: start, maxDelay: 450 * time.Millisecond, maxMissedCount: maxMissedCount,
	})
}

func TestFormerlyLossyReceiverReplacesAFailedSibling(t *testing.T) {
	const detectionFrameCount = 8 // The siblings' timeout of 120 ms, a heartbeat and two ticks.
	for _, recoveryTime := range []time.Duration{500 * time.Millisecond, 2200 * time.Millisecond, 6 * time.Second} {
		t.Run(fmt.Sprintf("%v after the loss", recoveryTime), func(t *testing.T) { checkFailoverAfterLoss(t, recoveryTime, detectionFrameCount) })
	}
}

func TestFailoverToAFormerlyLossyReceiverLosesNoAudio(t *testing.T) {
	checkFailoverAfterLoss(t, 6*time.Second, 0)
}

func TestParityLeavesBudgetForRepeatedRequests(t *testing.T) { checkRepeatedRequests(t, 1) }

// With these seeds, the first answer to the request for a key frame also loses a chunk.
func TestSecondRetryOfAKeyFrameIsAnsweredWhole(t *testing.T) {
	for _, seed := range []uint64{11, 147} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkRepeatedRequests(t, seed) })
	}
}

// checkRepeatedRequests causes bursts that each lose several chunks, and the first request for them too.
func checkRepeatedRequests(t *testing.T, seed uint64) {
	config := getSingleSpeakerConfig()
	config.seed = seed
	cluster := startMeeting(t, config)
	cluster.RunFor(10 * time.Second)
	start := cluster.Now
	for range 12 {
		cluster.network.SetPartitioned(0, 1, true)
		cluster.RunFor(70 * time.Millisecond)
		cluster.network.SetPartitioned(0, 1, false)
		cluster.RunFor(longDelay)
		cluster.network.SetPartitioned(1, 0, true)
		cluster.RunFor(50 * time.Millisecond)
		cluster.network.SetPartitioned(1, 0, false)
		cluster.RunFor(1500 * time.Millisecond)
	}
	cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: media.MainChannel, start: start, maxDelay: playout.VideoLimit})
}

// cutFromSiblings drops the packets between server and the other servers of its region.
func (cluster *cluster) cutFromSiblings(server *testServer) {
	for _, other := range cluster.getServersExcept(server) {
		if other.id.Region == server.id.Region {
			server.link.BlockPeer(int(other.link.GetInfo().Index))
			other.link.BlockPeer(int(server.link.GetInfo().Index))
		}
	}
}

// The uplink has no room for the backup's copy of the video.
func TestSpeakerLeavesAForwarderWithoutSiblings(t *testing.T) {
	cluster := startMeeting(t, getSingleSpeakerConfig())
	access := speakerAccess
	access.Uplink, access.Queue = 2.5e6, 200*time.Millisecond
	cluster.speakers[1].link.SetAccess(cluster.Now, access)
	forwarder := cluster.findForwarder()
	cluster.cutFromSiblings(forwarder)
	cluster.RunFor(10 * time.Second)
	cluster.checkDelivery(cluster.getServersExcept(forwarder), expectation{
		speaker: 1, channels: media.MainChannel, start: cluster.Now - 7*time.Second, maxDelay: cluster.config.settings.Playout.Delay,
	})
}

// The cluster checks the limits when the test ends.
func TestBudgetHoldsWhileSiblingsAreCutOff(t *testing.T) {
	for _, serverCount := range []int{2, 3} {
		t.Run(fmt.Sprintf("%d servers", serverCount), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.serverCount = serverCount
			cluster := startMeeting(t, config)
			cluster.cutFromSiblings(cluster.findForwarder())
			config.backbone.Loss = 0.2
			cluster.network.SetBackbone(0, 1, config.backbone)
			cluster.RunFor(30 * time.Second)
			if traffic := cluster.traffic.getDirection(0, 1); traffic.resentBytes < traffic.firstCopyBytes/20 {
				t.Errorf("resends are %d bytes, expected at least 5%% of the %d of first copies", traffic.resentBytes, traffic.firstCopyBytes)
			}
		})
	}
}

func TestSwitchAcrossALongBackbonePlaysNoVideoLate(t *testing.T) {
	for _, hasOnlyKeyFrames := range []bool{false, true} {
		t.Run(fmt.Sprintf("only key frames %t", hasOnlyKeyFrames), func(t *testing.T) {
			config := getDefaultConfig()
			config.speakerRegions, config.backbone = []int{0, 1}, link.Backbone{Delay: 420 * time.Millisecond, Bandwidth: 1e9}
			cluster := startMeeting(t, config)
			cluster.speakers[1].filterFrame = func(frame *media.Frame) bool {
				frame.IsKey = frame.IsKey || hasOnlyKeyFrames
				return true
			}
			cluster.RunFor(startupTime)
			for turn := range 8 {
				pinned := media.SpeakerID(1 + turn%2)
				cluster.pinSpeaker(pinned)
				start := cluster.Now
				cluster.RunFor(3300 * time.Millisecond)
				var shown media.SpeakerID
				for _, frame := range cluster.servers[0].cells.getFrames(media.MainChannel) {
					if age := frame.manifestTime + config.settings.Playout.Delay - frame.captureTime; age > playout.VideoLimit {
						t.Fatalf("%v is due %v after its capture, expected at most %v", frame.chunkID, age, playout.VideoLimit)
					}
					if !frame.isKey {
						continue
					}
					if frame.manifestTime > start && shown == pinned && frame.stream.Speaker != pinned {
						t.Fatalf("the key frame %v follows the switch to speaker %d, expected none of another speaker", frame.chunkID, pinned)
					}
					shown = frame.stream.Speaker
				}
				if shown != pinned {
					t.Fatalf("turn %d shows speaker %d, expected %d", turn, shown, pinned)
				}
			}
		})
	}
}

func TestThumbnailsAreOnTimeOnALossyLinkWithoutMainVideoParity(t *testing.T) {
	config := getSingleSpeakerConfig()
	config.backbone = link.Backbone{Delay: 75 * time.Millisecond, Bandwidth: 1e9, Loss: 0.01}
	cluster := startMeeting(t, config)
	cluster.RunFor(25 * time.Second)
	cluster.checkDelivery(cluster.servers, expectation{
		speaker: 1, channels: media.FallbackChannel, start: cluster.Now - 20*time.Second, maxDelay: 280 * time.Millisecond,
	})
}
