package rtpinput_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// slideShow is an encoder that ignores PLI, and sends video only when a slide changes.
type slideShow struct {
	*fixture
	audio, video *sender
	slides       [][]byte
}

func newSlideShow(t *testing.T) *slideShow {
	test := newFixture(t)
	return &slideShow{fixture: test, audio: test.addSender(media.Audio, 0, 0), video: test.addSender(media.MainVideo, 0, 0)}
}

// showSlide sends a frame of sizeBytes, which is a key frame only for the first slide, and then waits for duration.
func (show *slideShow) showSlide(sizeBytes int, duration time.Duration) {
	slide := padFrame(mainPayloads[min(len(show.slides), 1)], sizeBytes+len(show.slides))
	show.slides = append(show.slides, slide)
	show.video.header.Timestamp = uint32(show.now.Sub(startTime).Milliseconds() * 90)
	show.deliverPackets(show.video.packetize(slide)...)
	show.waitWithRequests(duration)
}

// waitWithRequests sends audio, and requests key frames as the speaker does.
func (show *slideShow) waitWithRequests(duration time.Duration) {
	for range duration / audioInterval {
		show.sendFrames(1, show.audio)
		for _, kind := range []media.Kind{media.MainVideo, media.ThumbnailVideo} {
			for _, frame := range slices.Backward(show.frames[kind]) {
				if !frame.IsKey {
					continue
				}
				if show.now.Sub(frame.publishTime) > 2100*time.Millisecond {
					show.receiver.RequestKeyFrame(show.now, kind)
				}
				break
			}
		}
	}
}

// listDecodedSlides returns the indexes of the slides that a decoder receives if it joins at joinTime.
func (show *slideShow) listDecodedSlides(kind media.Kind, joinTime clock.Instant) (indexes []int) {
	var filter media.DecodeFilter[[]byte]
	for _, frame := range show.frames[kind] {
		if frame.publishTime < joinTime {
			continue
		}
		for _, payload := range filter.AddFrame(frame.Payload, media.Header{IsKey: frame.IsKey, Repeat: frame.Repeat}, len(frame.Payload), true) {
			indexes = append(indexes, slices.IndexFunc(show.slides, func(slide []byte) bool {
				return bytes.Count(slide, []byte{0x55}) == bytes.Count(payload, []byte{0x55})
			}))
		}
	}
	return indexes
}

func (show *slideShow) checkEverySlideIsDecodedOnce(kind media.Kind, joinTime clock.Instant) {
	show.t.Helper()
	expected := make([]int, len(show.slides))
	for index := range expected {
		expected[index] = index
	}
	if actual := show.listDecodedSlides(kind, joinTime); !slices.Equal(actual, expected) {
		show.t.Errorf("a decoder of %v video that joins at %v receives the slides %v, expected %v", kind, joinTime.Sub(startTime), actual, expected)
	}
}

func (show *slideShow) checkStreamIsAlive(kind media.Kind) {
	show.t.Helper()
	previous := startTime
	for _, frame := range append(show.frames[kind], publishedFrame{publishTime: show.now}) {
		if pause := frame.publishTime.Sub(previous); pause > 3*time.Second {
			show.t.Errorf("%v video pauses for %v at %v, expected at most 3s", kind, pause, previous.Sub(startTime))
		}
		previous = frame.publishTime
	}
}

func TestChangedSlideStaysForViewersAndReachesJoiners(t *testing.T) {
	for name, slideBytes := range map[string]int{"small slides": 10_000, "large slides": 300_000} {
		t.Run(name, func(t *testing.T) {
			show := newSlideShow(t)
			for range 3 {
				show.showSlide(slideBytes, 5*time.Second)
			}
			joinTime := show.now
			show.waitWithRequests(30 * time.Second)
			for _, kind := range []media.Kind{media.MainVideo, media.ThumbnailVideo} {
				show.checkEverySlideIsDecodedOnce(kind, startTime)
				show.checkStreamIsAlive(kind)
			}
			show.checkEverySlideIsDecodedOnce(media.MainVideo, joinTime)
		})
	}
}

func TestRestartedRepetitionStartsAtOnceAndEnds(t *testing.T) {
	for _, requestCount := range []int{1, 8} {
		show := newSlideShow(t)
		for range 25 {
			show.showSlide(36_000, 260*time.Millisecond)
		}
		show.waitWithRequests(2 * time.Second)
		switchTime := show.now
		for index := range 8 { // One repetition takes 6 s.
			if index < requestCount {
				show.receiver.RestartRepetition(media.MainVideo)
			}
			show.waitWithRequests(time.Second)
		}
		show.checkEverySlideIsDecodedOnce(media.MainVideo, startTime)
		show.checkEverySlideIsDecodedOnce(media.MainVideo, switchTime)
	}
}

func TestSlidesThatChangeEverySecondReachJoiners(t *testing.T) {
	show := newSlideShow(t)
	for range 12 {
		show.showSlide(8000, time.Second)
	}
	show.checkEverySlideIsDecodedOnce(media.MainVideo, startTime)
	show.checkEverySlideIsDecodedOnce(media.MainVideo, startTime.Add(7*time.Second))
}

func TestPictureThatIsTooLargeToRepeatStaysAlive(t *testing.T) {
	show := newSlideShow(t)
	for range 8 {
		show.showSlide(300_000, 500*time.Millisecond)
	}
	show.waitWithRequests(20 * time.Second)
	show.checkEverySlideIsDecodedOnce(media.MainVideo, startTime)
	show.checkStreamIsAlive(media.MainVideo)
	if show.getWarnings() == "" {
		t.Error("there is no warning, expected one that joiners wait for a key frame")
	}
}

func TestRepetitionIsDatedBackOnlyIfItHoldsAReplacedSlide(t *testing.T) {
	show := newSlideShow(t)
	show.showSlide(10_000, 5*time.Second)
	if last := show.frames[media.MainVideo][len(show.frames[media.MainVideo])-1]; !last.IsKey || last.GetSourceTime() != last.publishTime {
		t.Errorf("the only slide is repeated with the source time %v, expected %v", last.GetSourceTime(), last.publishTime)
	}
	changeTime, firstIndex := show.now, len(show.frames[media.MainVideo])
	show.showSlide(10_000, 5*time.Second)
	repeated := show.frames[media.MainVideo][firstIndex+1:]
	if len(repeated) == 0 || slices.ContainsFunc(repeated, func(frame publishedFrame) bool { return frame.GetSourceTime() > changeTime }) {
		t.Errorf("%d frames were repeated, expected some, and none with a source time after the change", len(repeated))
	}
}

// checkStillScreenArrivesAfterASwitch expects the current picture within timeout of a server's request, after slideCount frames of 36 kB.
func checkStillScreenArrivesAfterASwitch(t *testing.T, slideCount int, timeout time.Duration) {
	show := newSlideShow(t)
	for range slideCount {
		show.showSlide(36_000, 260*time.Millisecond)
	}
	show.waitWithRequests(2 * time.Second)
	switchTime := show.now
	show.receiver.RequestKeyFrame(show.now, media.MainVideo)
	show.receiver.RestartRepetition(media.MainVideo)
	show.waitWithRequests(timeout)
	show.checkEverySlideIsDecodedOnce(media.MainVideo, switchTime)
}

func TestSwitchToAStillScreenOfFewFramesTakesUnderTwoSeconds(t *testing.T) {
	checkStillScreenArrivesAfterASwitch(t, 4, 2*time.Second)
}

// One megabyte takes 6.7 s at rtpinput.MainBitsPerSecond.
func TestSwitchToAStillScreenOfOneMegabyteTakesUnderSevenSeconds(t *testing.T) {
	checkStillScreenArrivesAfterASwitch(t, 28, 7*time.Second)
}

func TestSlideFromBeforeAnOutageIsNotRepeatedAsCurrent(t *testing.T) {
	for _, lostCount := range []int{0, 1, 150} {
		show := newSlideShow(t)
		show.showSlide(10_000, 3*time.Second)
		outageTime := show.now
		for range lostCount {
			show.audio.packetizeNext()
			show.advanceTime(audioInterval)
		}
		show.waitWithRequests(10 * time.Second)
		frames := slices.DeleteFunc(show.frames[media.MainVideo], func(frame publishedFrame) bool { return !frame.IsKey })
		if age := frames[len(frames)-1].GetSourceTime().Sub(outageTime); (age <= 0) != (lostCount > 1) || age < -videoInterval {
			t.Errorf("after %d lost audio packets, the last repetition is dated %v after them, expected just before them only for an outage", lostCount, age)
		}
	}
}
