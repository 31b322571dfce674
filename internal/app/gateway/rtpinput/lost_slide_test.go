package rtpinput_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/base/clock"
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

// checkNoRepetitionIsDatedAfter expects no key frame whose content counts as current after changeTime.
func (show *slideShow) checkNoRepetitionIsDatedAfter(changeTime clock.Instant) {
	show.t.Helper()
	for _, frames := range show.frames[media.MainVideo:] {
		for _, frame := range frames {
			if offset := frame.GetSourceTime().Sub(changeTime); frame.IsKey && offset > 0 {
				show.t.Fatalf("the replaced slide is repeated as %v with a source time %v after its replacement, expected at most 0s", frame.Kind, offset)
			}
		}
	}
}

func TestSlideWhoseSuccessorIsIncompleteIsNotRepeatedAsCurrent(t *testing.T) {
	for _, part := range []string{"head", "tail", "all but the middle"} {
		t.Run(part, func(t *testing.T) {
			show := newSlideShow(t)
			show.showSlide(10_000, 3*time.Second)
			show.video.header.Timestamp += 3 * 90_000
			changeTime, packets := show.now, show.video.packetize(padFrame(mainPayloads[1], 10_000))
			show.deliverPackets(map[string][]*rtp.Packet{"head": packets[:5], "tail": packets[5:], "all but the middle": slices.Concat(packets[:5], packets[10:])}[part]...)
			show.waitWithRequests(10 * time.Second)
			show.checkNoRepetitionIsDatedAfter(changeTime)
		})
	}
}

// The encoder can have changed its slide since its last packet, or in the media that it has yet to send.
func TestSlideOfAStalledOrLateEncoderIsNotRepeatedAsCurrent(t *testing.T) {
	const stallDuration, lateDuration = 4 * time.Second, 3 * time.Second
	show := newSlideShow(t)
	show.showSlide(10_000, 3*time.Second)
	stallTime := show.now
	show.advanceTime(stallDuration / 2)
	show.receiver.RequestKeyFrame(show.now, media.MainVideo)
	show.advanceTime(stallDuration / 2)
	show.checkNoRepetitionIsDatedAfter(stallTime)
	previousCount := len(show.frames[media.MainVideo])
	show.waitWithRequests(lateDuration)
	show.checkNoRepetitionIsDatedAfter(stallTime.Add(lateDuration))
	if !slices.ContainsFunc(show.frames[media.MainVideo][previousCount:], func(frame publishedFrame) bool { return frame.IsKey }) {
		t.Error("no key frame follows the stall, expected a repetition for joiners")
	}
}
