package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// The measurement lies within one hold of the video, since each retry of the video loses audio regardless of the stream count.
func TestSpeakerWithANarrowDownlinkHearsOneTalkerAmongTwelveMicrophones(t *testing.T) {
	const listenerID, talkerID = 2, 12
	for _, testCase := range []struct{ noiseLevel, attenuation uint8 }{{70, 0}, {38, 15}, {80, 36}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			cluster := startMeeting(t, getSingleRegionConfig(talkerID))
			cluster.pinSpeaker(1)
			for _, publisher := range cluster.speakers[1:talkerID] {
				publisher.isTalking, publisher.filterFrame = true, func(frame *media.Frame) bool {
					if frame.Kind == media.Audio {
						frame.Level = testCase.noiseLevel
					}
					return true
				}
			}
			access := speakerAccess
			access.Downlink, access.Queue = 600e3, 100*time.Millisecond
			cluster.speakers[listenerID].link.SetAccess(cluster.Now, access)
			cluster.RunFor(8 * time.Second)
			talker, startTime := cluster.speakers[talkerID], cluster.Now
			talker.isTalking, talker.filterFrame = true, func(frame *media.Frame) bool {
				if frame.Kind == media.Audio {
					frame.Level += testCase.attenuation
				}
				return true
			}
			cluster.RunFor(5 * time.Second)
			playedCount, sentCount := cluster.countPlayedFrames(listenerID, talkerID, media.Audio, startTime, 300*time.Millisecond)
			if sentCount == 0 || playedCount < sentCount*95/100 {
				t.Errorf("speaker %d played %d of %d audio frames within 300ms, expected 95%%", listenerID, playedCount, sentCount)
			}
		})
	}
}

func TestSpeakerWithANarrowDownlinkHearsTheActiveSpeakersSteadySound(t *testing.T) {
	const activeID, listenerID, noisyID = 1, 2, 3
	cluster := startMeeting(t, getSingleRegionConfig(noisyID))
	cluster.pinSpeaker(activeID)
	for id, level := range map[int]uint8{activeID: 50, noisyID: 20} {
		cluster.speakers[id].isTalking, cluster.speakers[id].filterFrame = true, func(frame *media.Frame) bool {
			if frame.Kind == media.Audio {
				frame.Level = level
			}
			return true
		}
	}
	access := speakerAccess
	access.Downlink, access.Queue = 1e6, 700*time.Millisecond
	cluster.speakers[listenerID].link.SetAccess(cluster.Now, access)
	startTime := cluster.Now + 10*time.Second
	cluster.RunFor(40 * time.Second)
	playedCount, sentCount := cluster.countPlayedFrames(listenerID, activeID, media.Audio, startTime, 300*time.Millisecond)
	if sentCount == 0 || playedCount < sentCount*95/100 {
		t.Errorf("speaker %d played %d of %d audio frames within 300ms, expected 95%%", listenerID, playedCount, sentCount)
	}
}
