package rtpinput_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

func (show *slideShow) sendVideoReport(packetCount uint32) {
	show.receiver.HandleSenderReport(show.now, &rtcp.SenderReport{
		SSRC: show.video.header.SSRC, NTPTime: uint64(show.now.Sub(startTime).Seconds() * (1 << 32)), RTPTime: uint32(show.now.Sub(startTime).Milliseconds() * 90), PacketCount: packetCount,
	})
}

func TestSlideWhoseLostSuccessorASenderReportCountsIsNotRepeatedAsCurrent(t *testing.T) {
	show := newSlideShow(t)
	show.showSlide(10_000, 3*time.Second)
	show.sendVideoReport(10)
	changeTime := show.now
	show.video.packetize(padFrame(mainPayloads[1], 10_000))
	show.sendFrames(5, show.audio)
	show.sendVideoReport(20)
	show.waitWithRequests(10 * time.Second)
	show.checkNoRepetitionIsDatedAfter(changeTime)
}

func TestSlideIsRepeatedAsCurrentIfASenderReportOvertakesItOrCountsNoFurtherPacket(t *testing.T) {
	show := newSlideShow(t)
	show.showSlide(10_000, 3*time.Second)
	show.sendVideoReport(10)
	show.sendFrames(5, show.audio)
	show.sendVideoReport(20)
	show.slides = nil // The second slide is a key frame too.
	for show.showSlide(10_000, time.Second); show.now.Sub(startTime) < 7*time.Second; show.waitWithRequests(time.Second) {
		show.sendVideoReport(20)
	}
	endTime := show.now
	show.waitWithRequests(5 * time.Second)
	if !slices.ContainsFunc(show.frames[media.MainVideo], func(frame publishedFrame) bool { return frame.IsKey && frame.GetSourceTime() > endTime }) {
		t.Error("no key frame is dated after the last sender report, expected a repetition of the current slide")
	}
}

// An encoder that has stalled sends nothing either, and can have changed its slide.
func TestSlideWithoutAudioIsRepeatedOnRequest(t *testing.T) {
	test := newFixture(t)
	test.deliverPackets(test.addSender(media.MainVideo, 0, 0).packetizeNext()...)
	test.advanceTime(3 * time.Second)
	test.checkCount(media.MainVideo, 1)
	test.receiver.RequestKeyFrame(test.now, media.MainVideo)
	test.advanceTime(3 * time.Second)
	if bug := knownbug.ExpectFailure(t, "n-input7", "^no frame follows the request"); len(test.frames[media.MainVideo]) == 1 {
		bug.Error("no frame follows the request, expected a repetition of the slide")
	}
}

func TestSlideThatOvertakesTheSenderReportBeforeItIsRepeatedAsCurrent(t *testing.T) {
	show := newSlideShow(t)
	show.showSlide(10_000, audioInterval)
	show.sendVideoReport(0)
	show.waitWithRequests(time.Second)
	show.sendVideoReport(10)
	endTime := show.now
	show.waitWithRequests(5 * time.Second)
	if !slices.ContainsFunc(show.frames[media.MainVideo], func(frame publishedFrame) bool { return frame.IsKey && frame.GetSourceTime() > endTime }) {
		t.Error("no key frame is dated after the last sender report, expected a repetition of the current slide")
	}
}
