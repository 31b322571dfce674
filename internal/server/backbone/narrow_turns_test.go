package backbone_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

func TestTurnsCostNoAudioOnALinkTooNarrowForThePicture(t *testing.T) {
	const remoteSpeaker = 9 // This region forwards no main video during that turn.
	for _, delay := range []time.Duration{40 * time.Millisecond, longDelay} {
		for _, turns := range [][]media.SpeakerID{{1, 2}, {1, 2, 3}, {1, remoteSpeaker}} {
			for _, turnDuration := range []time.Duration{4 * time.Second, 10 * time.Second} {
				t.Run(fmt.Sprint(delay, turns, turnDuration), func(t *testing.T) {
					network := startNetwork(t, 2, delay)
					network.bottleneck = bottleneck{bitrate: 1e6, maxQueueDelay: 600 * time.Millisecond}
					for forwarder := range uint8(3) {
						network.startSpeaker(media.SpeakerID(forwarder+1), forwarder)
					}
					runTurns := func(duration time.Duration) {
						for index := range int(duration / turnDuration) {
							network.shownSpeaker = turns[index%len(turns)]
							network.RunFor(turnDuration)
						}
					}
					network.RunFor(10 * time.Second)
					start := network.Now
					runTurns(time.Minute)
					network.checkDelivery(1, 1, media.Audio, start, 0.99)
					network.checkDelivery(1, 2, media.Audio, start, 0.99)

					network.bottleneck.bitrate = 0
					runTurns(time.Minute)
					shedCount := network.countShedChunks()
					runTurns(30 * time.Second)
					if count := network.countShedChunks() - shedCount; count != 0 {
						t.Errorf("%d chunks were shed a minute after the link became wide, expected 0", count)
					}
				})
			}
		}
	}
}
