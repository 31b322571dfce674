package rtpinput_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
)

// pausingFile has a scene of sceneDuration at the start of each period, and no picture in between.
type pausingFile struct{ sceneDuration, period time.Duration }

// sendAsFFmpeg sends four periods as ffmpeg 9 does with -re and -max_interleave_delta 50000, and returns the pictures' media times.
// It waits only for pictures, and sends the audio up to the next one at once. A second slide has the decoding time of the first.
func (file pausingFile) sendAsFFmpeg(test *fixture) (pictureTimes []time.Duration) {
	const lead = 500 * time.Millisecond
	audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
	test.sendFirstReports(audio, video, 0)
	for mediaTime := time.Duration(0); mediaTime < 4*file.period; mediaTime += audioInterval {
		if mediaTime%file.period < file.sceneDuration && mediaTime%videoInterval == 0 {
			if len(pictureTimes) != 1 {
				test.advanceTime(startTime.Add(mediaTime - lead).Sub(test.now))
			}
			video.header.Timestamp, pictureTimes = uint32(mediaTime.Milliseconds()*90), append(pictureTimes, mediaTime)
			test.deliverPackets(video.packetizeNext()...)
		}
		test.deliverPackets(audio.packetizeNext()...)
	}
	test.advanceTime(3 * file.period)
	return pictureTimes
}

func (file pausingFile) checkRecording(t *testing.T, isFile bool) {
	const tolerance, maxLiveAge = 100 * time.Millisecond, 300 * time.Millisecond
	test := newFixture(t)
	test.receiver.StartSession(test.now, rtpinput.Publisher{IsFile: isFile})
	pictureTimes, audio := file.sendAsFFmpeg(test), test.frames[media.Audio]
	// The live path skips the first lead of an undeclared file, and the export expands that skip.
	if test.checkCount(media.Audio, int(4*file.period/audioInterval)); isFile {
		test.checkAudioSpacing(len(audio))
	}
	pictures := slices.DeleteFunc(test.frames[media.MainVideo], func(frame publishedFrame) bool { return frame.Repeat != media.Original })
	if len(pictures) != len(pictureTimes) {
		t.Fatalf("%d pictures are published, expected %d", len(pictures), len(pictureTimes))
	}
	for index, picture := range pictures {
		if skew := picture.CaptureTime.Sub(audio[pictureTimes[index]/audioInterval].CaptureTime); skew.Abs() > tolerance {
			t.Fatalf("the picture at %v is recorded %v after its sound, expected at most %v", pictureTimes[index], skew, tolerance)
		}
	}
	for index, frame := range append(pictures, audio...) {
		if age := frame.publishTime.Sub(frame.GetLiveTime()); age > maxLiveAge || (frame.IsRecordingOnly && isFile) {
			t.Fatalf("%v frame %d is published %v after its live time with IsRecordingOnly %t, expected at most %v and false", frame.Kind, index, age, frame.IsRecordingOnly, maxLiveAge)
		}
	}
}

func TestFileWhoseVideoPausesIsRecordedWholeAndSynchronized(t *testing.T) {
	for _, file := range []pausingFile{{time.Second, 4 * time.Second}, {3 * time.Second, 8 * time.Second}, {videoInterval, 4 * time.Second}} {
		for _, isFile := range []bool{false, true} {
			t.Run(fmt.Sprint(file.sceneDuration, file.period, isFile), func(t *testing.T) { file.checkRecording(t, isFile) })
		}
	}
}
