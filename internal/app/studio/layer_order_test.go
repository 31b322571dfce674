package studio

import (
	"testing"
	"time"

	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// Two slides enter the transcoder together. Each letter is the next output: m of the main video, and t of the thumbnail.
func TestEachLayerRepeatsItsSlideAsCurrentOnlyIfThatIsTheLast(t *testing.T) {
	for order, expected := range map[string][2]bool{
		"mtmt": {true, true}, "mmtt": {true, true}, "ttmm": {true, true}, "tmmt": {true, true}, "mmt": {true, false}, "tmm": {true, false}, "ttm": {false, true},
	} {
		t.Run(order, func(t *testing.T) {
			test := newSimulatedStudio(t)
			var repetitions [media.KindCount]media.Frame
			test.receiver = rtpinput.NewReceiver(rtpinput.Config{SendFeedback: func(rtcp.Packet) {}, PublishFrame: func(frame media.Frame) {
				if frame.IsKey && frame.Repeat != media.Original {
					repetitions[frame.Kind] = frame
				}
			}})
			test.receiver.StartSession(test.now, rtpinput.Publisher{IsTranscoded: true})
			test.pictures, test.frameIntervals[videoTrack], test.transcoders[videoTrack].speedPercent = test.pictures[:1], 3*time.Second, 0
			test.advanceTime(4 * time.Second)
			test.frameIntervals[videoTrack] = time.Hour
			outputCounts := map[rune]int{}
			for _, layer := range order {
				held := test.transcoders[videoTrack].packets[outputCounts[layer]]
				outputCounts[layer]++
				frame := outputFrame{map[rune]uint16{'m': mainPID, 't': thumbnailPID}[layer], held.decodingTime, held.payload}
				testutil.CheckNoError(t, test.publisher.passFrame(test.now, test.receiver, frame))
			}
			test.advanceTime(3 * time.Second)
			for index, kind := range []media.Kind{media.MainVideo, media.ThumbnailVideo} {
				test.receiver.RequestKeyFrame(test.now, kind)
				test.advanceTime(3 * time.Second)
				if isCurrent := repetitions[kind].GetSourceTime() > test.captureTimes[videoTrack][1]; isCurrent != expected[index] {
					t.Errorf("%v is repeated as current: %t, expected %t", kind, isCurrent, expected[index])
				}
			}
		})
	}
}
