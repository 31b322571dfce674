package rtpinput_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
)

// A repetition that is dated before a command, although its frames followed that, is off air and interrupts the video.
func TestRepetitionOfAFilesFirstBurstIsNotDatedBeforeItsFrames(t *testing.T) {
	test := newFixture(t)
	test.advanceTime(time.Second)
	test.receiver.StartSession(test.now, rtpinput.Publisher{IsFile: true, HasAudio: true})
	audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
	for _, sender := range []*sender{audio, video} {
		test.receiver.HandleSenderReport(test.now, &rtcp.SenderReport{SSRC: sender.header.SSRC, NTPTime: 1000 << 32})
	}
	for range 12 {
		test.deliverPackets(audio.packetizeNext()...)
	}
	test.sendBurst(240*time.Millisecond, audio, video)
	test.sendInterleaved(600*time.Millisecond, audio, video)
	test.receiver.RequestKeyFrame(test.now, media.MainVideo)
	for range 4 {
		video.frameIndex = 1 // The encoder sends no further key frame.
		test.sendInterleaved(400*time.Millisecond, audio, video)
	}
	frames := test.frames[media.MainVideo]
	index := slices.IndexFunc(frames, func(frame publishedFrame) bool { return frame.IsKey && frame.Repeat != media.Original })
	if index < 0 {
		t.Fatal("no key frame is repeated, expected one")
	}
	if lead := frames[0].GetSourceTime().Sub(frames[index].GetSourceTime()); lead > 0 {
		t.Errorf("the repetition is dated %v before its first frame, expected at most 0s", lead)
	}
}
