package backbone_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/backbone"
	"example.com/meshrelay/internal/testbed/knownbug"
)

const (
	// longDelay is the longest link of the reference meeting.
	longDelay = 169 * time.Millisecond
	// The deadlines leave the rest of the playout delay to the speaker's uplink and the mesh.
	audioDeadline, videoDeadline = 450 * time.Millisecond, 700 * time.Millisecond
)

// checkDelivery requires at least minShare of a stream's chunks since start on every server of region.
func (network *network) checkDelivery(region int, speaker media.SpeakerID, kind media.Kind, start clock.Instant, minShare float64) {
	network.t.Helper()
	deadline := videoDeadline
	if kind == media.Audio {
		deadline = audioDeadline
	}
	if share := network.measureDelivery(region, speaker, kind, start, deadline); !(share >= minShare) {
		network.t.Errorf("region %d got %.4f of the %v of speaker %d on time, expected at least %v", region, share, kind, speaker, minShare)
	}
}

func (network *network) countShedChunks() (count uint64) {
	for _, server := range network.servers {
		count += server.relay.GetCounters().ShedChunkCount
	}
	return count
}

func TestNarrowLinkShedsUnshownVideoFirst(t *testing.T) {
	for _, testCase := range []struct {
		delay, maxQueueDelay time.Duration
		// forwarders has the forwarder of speaker 1, 2 and so on.
		forwarders []uint8
		bitrate    int
	}{
		{40 * time.Millisecond, 500 * time.Millisecond, []uint8{0, 0}, 2e6},
		{40 * time.Millisecond, 500 * time.Millisecond, []uint8{0, 1}, 2e6},
		{longDelay, 500 * time.Millisecond, []uint8{0, 0}, 2e6},
		{longDelay, 500 * time.Millisecond, []uint8{0, 1}, 2e6},
		{longDelay, 500 * time.Millisecond, []uint8{0, 1, 2, 0, 1, 2}, 4e6},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			network := startNetwork(t, 2, testCase.delay)
			for index, forwarder := range testCase.forwarders {
				network.startSpeaker(media.SpeakerID(index+1), forwarder)
			}
			network.RunFor(3 * time.Second)
			network.bottleneck = bottleneck{bitrate: testCase.bitrate, maxQueueDelay: testCase.maxQueueDelay}
			for _, speaker := range []media.SpeakerID{1, 2} {
				network.shownSpeaker = speaker
				network.RunFor(5 * time.Second)
				start, offeredBytes := network.Now, network.bottleneck.offeredBytes
				network.RunFor(20 * time.Second)
				network.checkDelivery(1, 1, media.Audio, start, 0.999)
				network.checkDelivery(1, 2, media.Audio, start, 0.999)
				network.checkDelivery(1, speaker, media.MainVideo, start, 0.999)
				if bitrate := (network.bottleneck.offeredBytes - offeredBytes) * 8 / 20; bitrate > testCase.bitrate {
					t.Errorf("the region sends %d bit/s, expected at most the link's %d", bitrate, testCase.bitrate)
				}
			}
			if log := network.servers[0].log.String(); !strings.Contains(log, "congested") {
				t.Errorf("log is %q, expected a warning about the link", log)
			}

			network.bottleneck.bitrate = 0
			network.RunFor(40 * time.Second)
			start := network.Now
			network.RunFor(3 * time.Second)
			network.checkDelivery(1, 1, media.MainVideo, start, 1)
		})
	}
}

func TestLinkTooNarrowForThePictureKeepsAudioAndThumbnails(t *testing.T) {
	for _, delay := range []time.Duration{40 * time.Millisecond, longDelay} {
		// At 1.6 Mbit/s the picture nearly fits and is often sent whole. Its key frames then delay audio by over 200 ms.
		for bitrate, minAudioShare := range map[int]float64{0.9e6: 0.99, 1e6: 0.99, 1.3e6: 0.99, 1.6e6: 0.96} {
			t.Run(fmt.Sprint(delay, " ", bitrate), func(t *testing.T) {
				network := startNetwork(t, 2, delay)
				network.bottleneck = bottleneck{bitrate: bitrate, maxQueueDelay: 500 * time.Millisecond}
				network.startSpeaker(1, 0)
				network.startSpeaker(2, 1)
				network.RunFor(10 * time.Second)
				start := network.Now
				network.RunFor(30 * time.Second)
				network.checkDelivery(1, 1, media.Audio, start, minAudioShare)
				network.checkDelivery(1, 2, media.ThumbnailVideo, start, 0.99)

				// The link is then just wide enough for the picture.
				network.bottleneck.bitrate = 2.2e6
				network.RunFor(30 * time.Second)
				start = network.Now
				network.RunFor(5 * time.Second)
				network.checkDelivery(1, 1, media.MainVideo, start, 1)
			})
		}
	}
}

func checkAudioBehindShortQueue(t *testing.T, reporter testing.TB, delay time.Duration, link bottleneck) {
	network := startNetwork(t, 2, delay)
	network.t, network.bottleneck = reporter, link
	for forwarder := range uint8(3) {
		network.startSpeaker(media.SpeakerID(forwarder+1), forwarder)
	}
	network.RunFor(15 * time.Second)
	start := network.Now
	network.RunFor(60 * time.Second)
	network.checkDelivery(1, 1, media.Audio, start, 0.99)
	network.checkDelivery(1, 2, media.ThumbnailVideo, start, 0.9)

	network.bottleneck.bitrate = 0
	network.RunFor(30 * time.Second)
	start = network.Now
	network.RunFor(3 * time.Second)
	network.checkDelivery(1, 1, media.MainVideo, start, 1)
}

func TestNarrowLinkWithAShortQueueKeepsAudioAndThumbnails(t *testing.T) {
	for _, delay := range []time.Duration{40 * time.Millisecond, longDelay} {
		for _, link := range []bottleneck{{bitrate: 1e6, maxQueueDelay: 150 * time.Millisecond}, {bitrate: 1.6e6, maxQueueDelay: 50 * time.Millisecond}} {
			t.Run(fmt.Sprint(delay, " ", link.bitrate), func(t *testing.T) { checkAudioBehindShortQueue(t, t, delay, link) })
		}
	}
}

func TestNarrowLinkWithAQueueOfAFewPacketsKeepsAudioAndThumbnails(t *testing.T) {
	for _, link := range []bottleneck{{bitrate: 1e6, maxQueueDelay: 30 * time.Millisecond}, {bitrate: 1.2e6, maxQueueDelay: 10 * time.Millisecond}} {
		t.Run(fmt.Sprint(link.maxQueueDelay), func(t *testing.T) {
			checkAudioBehindShortQueue(t, knownbug.ExpectFailure(t, "n-delivery6", `got 0\.9\d+ of the audio|got 0\.[4-8]\d+ of the thumbnail`), longDelay, link)
		})
	}
}

func TestLinkWithoutAQueueShedsUnshownVideo(t *testing.T) {
	network := startNetwork(t, 2, 40*time.Millisecond)
	network.bottleneck = bottleneck{bitrate: 10e6, maxQueueDelay: 30 * time.Millisecond}
	for speaker := range uint8(12) {
		network.startSpeaker(media.SpeakerID(speaker+1), speaker%serverCount)
	}
	network.RunFor(5 * time.Second)
	start := network.Now
	network.RunFor(20 * time.Second)
	network.checkDelivery(1, 1, media.Audio, start, 0.99)
	network.checkDelivery(1, 1, media.MainVideo, start, 0.98)
}

func TestWideLinkWithLossAndALongerRouteShedsNothingThatIsShown(t *testing.T) {
	network := startNetwork(t, 2, 40*time.Millisecond)
	network.startSpeaker(1, 0)
	network.RunFor(3 * time.Second)
	network.delay, network.bottleneck = 65*time.Millisecond, bottleneck{bitrate: 100e6, maxQueueDelay: 500 * time.Millisecond, lossRate: 0.15}
	network.RunFor(10 * time.Second)
	if count := network.countShedChunks(); count != 0 {
		t.Errorf("%d chunks were shed, expected 0", count)
	}
}

func TestWideLinkShedsNothingThatIsShown(t *testing.T) {
	for _, lossRate := range []float64{0, 0.005, 0.2} {
		t.Run(fmt.Sprint(lossRate), func(t *testing.T) {
			network := startNetwork(t, 2, longDelay)
			network.bottleneck = bottleneck{bitrate: 10e6, maxQueueDelay: 500 * time.Millisecond, lossRate: lossRate}
			network.startSpeaker(1, 0)
			if lossRate < 0.01 {
				network.startSpeaker(2, 0)
			}
			network.RunFor(20 * time.Second)
			if count := network.countShedChunks(); count != 0 {
				t.Errorf("%d chunks were shed, expected 0", count)
			}
		})
	}
}

func TestTrafficLeavesFromAServerThatHasTheLink(t *testing.T) {
	for forwarder := range uint8(serverCount) {
		t.Run(fmt.Sprint("forwarder ", forwarder), func(t *testing.T) {
			network := startNetwork(t, 3, longDelay)
			network.bottleneck.lossRate = 0.005
			network.startSpeaker(1, forwarder)
			network.RunFor(3 * time.Second)
			network.cutFromRegion(network.servers[0], 1)
			network.cutFromRegion(network.servers[1], 2)
			network.cutFromRegion(network.servers[2], 2)
			network.RunFor(time.Second)
			start := network.Now
			for region := uint8(1); region <= 2; region++ {
				network.servers[forwarder].links.SendToRegion(network.servers[forwarder].readClock(), region, 0, []byte{backbone.FirstOwnerType, 'a'})
			}
			network.RunFor(10 * time.Second)
			for region := 1; region <= 2; region++ {
				network.checkDelivery(region, 1, media.Audio, start, 1)
				network.checkDelivery(region, 1, media.MainVideo, start, 0.999)
				var messages []string
				for _, server := range network.getRegion(region) {
					messages = append(messages, server.ownerMessages...)
					if server.maxTimeError > 5*time.Millisecond {
						t.Errorf("server %v has a capture time that is off by %v, expected at most 5ms", server.id, server.maxTimeError)
					}
				}
				if !slices.Equal(messages, []string{"a"}) {
					t.Errorf("region %d got the messages %q, expected one", region, messages)
				}
			}
			if log := network.servers[forwarder].log.String(); !strings.Contains(log, "no server of a region is reachable") {
				t.Errorf("log is %q, expected a warning about the link", log)
			}

			clear(network.cutLinks)
			network.RunFor(3 * time.Second)
			network.checkDelivery(2, 1, media.Audio, start, 1)
		})
	}
}
