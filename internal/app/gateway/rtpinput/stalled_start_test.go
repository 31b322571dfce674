package rtpinput_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
)

// A track and its sender report are first read with its first packet. After a stall, ffmpeg catches up at 105%.
func TestDeclaredFileKeepsLipSyncIfItsEncoderStallsInItsFirstBurst(t *testing.T) {
	const lead, ntpTime = 500 * time.Millisecond, 1000 << 32
	for seed := range 200 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, test := rand.New(rand.NewPCG(uint64(seed), 4)), newFixture(t)
			test.receiver.StartSession(test.now, rtpinput.Publisher{IsFile: true, HasAudio: true})
			videoOffset := time.Duration(seed%3-1) * 280 * time.Millisecond
			startTimes := [...]time.Duration{max(-videoOffset, 0), max(videoOffset, 0)}
			stallTime, stall := time.Duration(random.IntN(40))*audioInterval, time.Duration(1+random.IntN(16))*100*time.Millisecond
			var senders [2]*sender
			for mediaTime := time.Duration(0); mediaTime < 4*time.Second; mediaTime += audioInterval {
				for _, kind := range []media.Kind{media.MainVideo, media.Audio} {
					if mediaTime == startTimes[kind] {
						senders[kind] = test.addSender(kind, 0, 0)
						_ = senders[kind].header.SetExtension(levelExtensionID, []byte{20})
						tickCount := startTimes[kind] / senders[kind].interval * time.Duration(senders[kind].frameTicks)
						test.receiver.HandleSenderReport(test.now, &rtcp.SenderReport{SSRC: senders[kind].header.SSRC, NTPTime: ntpTime, RTPTime: uint32(-tickCount)})
					}
					if senders[kind] != nil && (mediaTime-startTimes[kind])%senders[kind].interval == 0 {
						test.deliverPackets(senders[kind].packetizeNext()...)
					}
				}
				if mediaTime == stallTime {
					test.advanceTime(stall)
				} else if mediaTime >= lead+videoOffset.Abs() {
					test.advanceTime(audioInterval * 100 / 105)
				}
			}
			test.advanceTime(5 * time.Second)
			test.checkLipSync(videoOffset, fmt.Sprintf("with a stall of %v at %v", stall, stallTime))
		})
	}
}

func (test *fixture) checkLipSync(videoOffset time.Duration, description string) {
	index := time.Duration(0)
	for _, picture := range test.frames[media.MainVideo] {
		if picture.Repeat != media.Original || index == 60 {
			continue
		}
		audioTime := index*videoInterval + videoOffset
		expectedTime := test.frames[media.Audio][max(audioTime, 0)/audioInterval].CaptureTime.Add(min(audioTime, 0))
		if offset := picture.CaptureTime.Sub(expectedTime); offset.Abs() > 50*time.Millisecond {
			test.t.Fatalf("%s and a video offset of %v, picture %d is %v from its audio, expected at most 50ms", description, videoOffset, index, offset)
		}
		index++
	}
}
