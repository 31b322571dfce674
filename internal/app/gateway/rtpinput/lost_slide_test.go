package rtpinput_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// All packets of the second slide are lost, no audio packet is, and the encoder retransmits nothing. A repetition that is dated after a command passes its gate.
func TestSlideWhoseSuccessorWasLostAloneIsNotRepeatedAsCurrent(t *testing.T) {
	show := newSlideShow(t)
	show.showSlide(10_000, 3*time.Second)
	changeTime := show.now
	show.video.packetize(padFrame(mainPayloads[1], 10_000))
	show.waitWithRequests(10 * time.Second)
	frames := slices.DeleteFunc(show.frames[media.MainVideo], func(frame publishedFrame) bool { return !frame.IsKey })
	bug := knownbug.ExpectFailure(t, "n-input7", `^the replaced slide is repeated with a source time [89](\.\d+)?s after`)
	if offset := frames[len(frames)-1].GetSourceTime().Sub(changeTime); offset > 0 {
		bug.Errorf("the replaced slide is repeated with a source time %v after its replacement, expected at most 0s", offset)
	}
}

func TestSlideThatWasLostWholeIsRequestedAndReplacesItsPredecessor(t *testing.T) {
	show := newSlideShow(t)
	show.showSlide(10_000, 3*time.Second)
	changeTime, slide := show.now, padFrame(mainPayloads[1], 10_001)
	show.slides, show.nacks, show.video.header.Timestamp = append(show.slides, slide), nil, uint32(changeTime.Sub(startTime).Milliseconds()*90)
	lostPackets := show.video.packetize(slide)
	for show.now.Sub(changeTime) < 400*time.Millisecond {
		show.waitWithRequests(audioInterval)
		requested := show.nacks
		show.nacks = nil
		for _, packet := range lostPackets {
			if slices.Contains(requested, packet.SequenceNumber) {
				show.deliverPackets(packet)
			}
		}
	}
	show.checkEverySlideIsDecodedOnce(media.MainVideo, startTime)
	show.waitWithRequests(10 * time.Second)
	show.checkEverySlideIsDecodedOnce(media.MainVideo, changeTime.Add(time.Second))
}
