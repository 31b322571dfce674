package framefeed_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/pagepeer/framefeed"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

func newRecordingFeed() (feed *framefeed.Feed, lines *[]string) {
	lines = new([]string)
	return &framefeed.Feed{HandleFrame: func(frame framefeed.Frame) {
		*lines = append(*lines, fmt.Sprintf("%s channel=%d hidden=%t skipped=%d", frame.Data, frame.Channel, frame.IsHidden, frame.SkippedChunkCount))
	}}, lines
}

func TestRepetitionGoesOnlyToTheChannelThatLacksThePicture(t *testing.T) {
	feed, lines := newRecordingFeed()
	thumbnail := media.GetThumbnailChannel(0)
	for counter, frame := range []media.PlayedFrame{
		{Channels: thumbnail, Header: media.Header{IsKey: true}},
		{Channels: thumbnail | media.FallbackChannel, Header: media.Header{IsKey: true, Repeat: media.RepeatPart}},
		{Channels: thumbnail | media.FallbackChannel, Header: media.Header{Repeat: media.RepeatEnd}},
	} {
		frame.Stream, frame.FirstCounter = media.StreamID{Speaker: 1, Kind: media.ThumbnailVideo}, uint32(2*counter)
		frame.Header.Codec, frame.CaptureTime = media.H264, clock.Instant(time.Hour)
		frame.Payloads = [][]byte{[]byte("frame"), {'0' + byte(counter)}}
		feed.PlayFrame(1, &frame)
	}
	expected := []string{
		"frame0 channel=8 hidden=false skipped=0", " channel=8 hidden=false skipped=0",
		"frame1 channel=2 hidden=true skipped=0", "frame2 channel=2 hidden=false skipped=0",
	}
	if !slices.Equal(*lines, expected) {
		t.Errorf("frames are %q, expected %q", *lines, expected)
	}
}

func TestAudioCarriesTheCountOfItsOwnLostChunks(t *testing.T) {
	feed, lines := newRecordingFeed()
	first, second := media.StreamID{Speaker: 1}, media.StreamID{Speaker: 2}
	opus := media.Header{Codec: media.Opus}
	feed.PlayFrame(1, &media.PlayedFrame{Stream: first, FirstCounter: 3, Payloads: [][]byte{[]byte("synthetic")}})
	skip := media.Skip{Stream: first, FirstCounter: 4, EndCounter: 7}
	feed.PlayFrame(1, &media.PlayedFrame{Stream: first, Header: opus, FirstCounter: 7, Skip: skip, Payloads: [][]byte{[]byte("a")}})
	feed.PlayFrame(1, &media.PlayedFrame{Stream: second, Header: opus, FirstCounter: 7, Payloads: [][]byte{[]byte("b")}})
	feed.PlayFrame(1, &media.PlayedFrame{Stream: first, Header: opus, FirstCounter: 8, Payloads: [][]byte{[]byte("c")}})
	expected := []string{"a channel=0 hidden=false skipped=3", "b channel=0 hidden=false skipped=0", "c channel=0 hidden=false skipped=0"}
	if !slices.Equal(*lines, expected) {
		t.Errorf("frames are %q, expected %q", *lines, expected)
	}
}

func TestPictureNeverGoesBackward(t *testing.T) {
	var shownTimes []clock.Instant
	feed := framefeed.Feed{HandleFrame: func(frame framefeed.Frame) {
		if !frame.IsHidden {
			shownTimes = append(shownTimes, frame.CaptureTime)
		}
	}}
	for counter, frame := range []media.PlayedFrame{
		{Channels: media.MiddleChannel, CaptureTime: 30, Header: media.Header{IsKey: true}},
		{Channels: media.MainChannel, CaptureTime: 10, Header: media.Header{IsKey: true}},
		{Channels: media.MainChannel, CaptureTime: 40},
		{Channels: media.MainChannel, CaptureTime: 50, Header: media.Header{IsKey: true, IsPartial: true}},
		{Channels: media.MainChannel, CaptureTime: 60, Header: media.Header{IsInterleaved: true}},
		{Channels: media.MainChannel, CaptureTime: 70},
		{Channels: media.MainChannel, CaptureTime: 80},
	} {
		frame.Stream.Kind, frame.Header.Codec, frame.FirstCounter, frame.Payloads = media.MainVideo, media.H264, uint32(counter), [][]byte{{0}}
		feed.PlayFrame(0, &frame)
	}
	if expected := []clock.Instant{30, 40, 60, 80}; !slices.Equal(shownTimes, expected) {
		t.Errorf("the shown frames have the times %v, expected %v", shownTimes, expected)
	}
}

func TestJumpRestartsTheVideoAtAKeyFrameAndForgetsLosses(t *testing.T) {
	var lines []string
	feed := framefeed.Feed{HandleFrame: func(frame framefeed.Frame) {
		lines = append(lines, fmt.Sprintf("%s jump=%t hidden=%t rate=%v", frame.Data, frame.IsJump, frame.IsHidden, frame.Rate))
	}}
	playFrame := func(name string, counter uint32, channel media.ChannelSet, rate float64) {
		feed.PlayFrame(1, &media.PlayedFrame{
			Stream: media.StreamID{Speaker: 1, Kind: media.MainVideo}, FirstCounter: counter, Channels: channel, CaptureTime: clock.Instant(counter),
			Header: media.Header{Codec: media.H264, IsKey: name == "key"}, Payloads: [][]byte{[]byte(name)}, RewindRate: rate,
		})
	}
	playFrame("key", 7, media.MainChannel, 0)
	feed.ReportLoss(3, false)
	feed.HandleJump(1)
	playFrame("delta", 8, media.MainChannel, 1.5)
	playFrame("key", 2, media.FallbackChannel, 1.5)
	expected := []string{"key jump=false hidden=false rate=1", " jump=true hidden=false rate=0", "key jump=false hidden=false rate=1.5"}
	if hasLoss := feed.TakeLoss(media.Audio); !slices.Equal(lines, expected) || hasLoss {
		t.Errorf("frames are %q and TakeLoss is %t, expected %q and false", lines, hasLoss, expected)
	}
}
