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

func TestMainVideoReturnsSoonAfterANarrowLinkRecoversDuringTurns(t *testing.T) {
	for _, turnDuration := range []time.Duration{4 * time.Second, 6 * time.Second, 10 * time.Second} {
		for _, narrowDuration := range []time.Duration{20 * time.Second, 23 * time.Second, 46 * time.Second} {
			t.Run(fmt.Sprint(turnDuration, " ", narrowDuration), func(t *testing.T) {
				// One limit needs about 13 s to rise from 0 and lapse, and can shed once more at its next turn. Three in turn need over 20 s.
				const step, maxRecoveryDuration = 100 * time.Millisecond, 17 * time.Second
				network := startNetwork(t, 2, 75*time.Millisecond)
				network.bottleneck = bottleneck{bitrate: 1e6, maxQueueDelay: 600 * time.Millisecond}
				for forwarder := range uint8(3) {
					network.startSpeaker(media.SpeakerID(forwarder+1), forwarder)
				}
				var recoveryDuration time.Duration
				for elapsed := time.Duration(0); elapsed < narrowDuration+time.Minute; elapsed += step {
					index := int(elapsed/turnDuration) % 3
					if network.shownSpeaker = media.SpeakerID(index + 1); elapsed == narrowDuration {
						network.bottleneck.bitrate = 0
					}
					network.RunFor(step)
					if server := network.servers[index]; elapsed >= narrowDuration && server.links.IsSheddingMainVideo(server.readClock(), 1) {
						recoveryDuration += step
					}
				}
				if recoveryDuration > maxRecoveryDuration {
					t.Errorf("main video is shed for %v after the recovery, expected at most %v", recoveryDuration, maxRecoveryDuration)
				}
			})
		}
	}
}
