package owed_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/owed"
)

// attendee reports each second as soon as it has ended.
type attendee struct {
	speaker *source
	cursor  owed.Cursor
	counts  owed.Counts
}

func newAttendee() (*source, *attendee) {
	speaker := newSource()
	speaker.SetSources(owed.Sources{HasActiveSpeaker: true})
	return speaker, &attendee{speaker: speaker}
}

func (viewer *attendee) reportSecond(played wire.PlayedSecond) {
	reception := wire.Reception{ClockID: clockID, FirstSecond: viewer.speaker.now.GetSecond() - 1, Seconds: []wire.PlayedSecond{played}}
	viewer.counts.Add(viewer.speaker.CountReception(&viewer.cursor, &reception))
}

// publishPicture publishes one frame, and advances by frameInterval.
func (speaker *source) publishPicture(kind media.Kind, counter uint32, header media.Header) {
	header.Count, header.Codec = 1, media.H264
	chunk := media.Chunk{Stream: media.StreamID{Epoch: 1, Speaker: 1, Kind: kind}, Counter: counter, Body: media.AppendBody(nil, header, []byte{1})}
	speaker.builder.AddChunk(chunk, [...]media.ChannelSet{0, media.MainChannel, media.FallbackChannel}[kind], speaker.now)
	speaker.run(frameInterval)
}

func TestPictureIsOwedUnlessItsAbsenceIsDeliberate(t *testing.T) {
	for _, testCase := range []struct {
		name                     string
		isCameraOff, isBackstage bool
		// playedCount frames a second reach the attendee from another server.
		playedCount                  uint16
		expectedOwed, expectedOnTime uint64
	}{
		{name: "speaker cut off", expectedOwed: 9000, expectedOnTime: 4000},
		{name: "camera off", isCameraOff: true, expectedOwed: 4000, expectedOnTime: 4000},
		{name: "backstage", isBackstage: true, expectedOwed: 4000, expectedOnTime: 4000},
		{name: "played from another server", playedCount: 50, expectedOwed: 9000, expectedOnTime: 9000},
	} {
		speaker, early := newAttendee()
		reception := wire.Reception{ClockID: clockID, FirstSecond: firstSecond}
		runSeconds := func(secondCount int, playedCount uint16, kinds ...media.Kind) {
			speaker.SetSources(owed.Sources{HasActiveSpeaker: len(kinds) > 0})
			for range secondCount {
				speaker.run(time.Second, kinds...)
				early.reportSecond(wire.PlayedSecond{MainCount: playedCount})
				reception.Seconds = append(reception.Seconds, wire.PlayedSecond{MainCount: playedCount})
			}
		}
		runSeconds(2, 50, media.MainVideo)
		counter, snapshot := speaker.counter, speaker.snapshot
		if testCase.isBackstage {
			speaker.snapshot = control.NewSnapshot("m", true, control.Action{Kind: control.MoveBackstage, Speaker: 1})
		}
		runSeconds(5, testCase.playedCount)
		if speaker.snapshot = snapshot; testCase.isCameraOff {
			speaker.counter = counter
		}
		runSeconds(2, 50, media.MainVideo)
		for _, counts := range []owed.Counts{early.counts, speaker.CountReception(&owed.Cursor{}, &reception)} {
			if counts.PictureOwedMilliseconds != testCase.expectedOwed || counts.PictureOnTimeMilliseconds != testCase.expectedOnTime {
				t.Errorf("%s: counts are %+v, expected %d of %d ms", testCase.name, counts, testCase.expectedOnTime, testCase.expectedOwed)
			}
		}
	}
}

func TestThumbnailOfAStillPictureIsNoStall(t *testing.T) {
	for _, repeat := range []media.Repeat{media.Original, media.RepeatPart} {
		speaker, viewer := newAttendee()
		speaker.run(time.Second, media.MainVideo)
		viewer.reportSecond(wire.PlayedSecond{MainCount: 50})
		speaker.run(time.Second)
		viewer.reportSecond(wire.PlayedSecond{})
		for second := range uint32(5) {
			for index := range uint32(49) {
				speaker.publishPicture(media.ThumbnailVideo, 49*second+index, media.Header{Repeat: repeat})
			}
			speaker.publishPicture(media.MainVideo, 50+second, media.Header{Repeat: media.RepeatPart})
			viewer.reportSecond(wire.PlayedSecond{MainCount: 1})
		}
		if counts := viewer.counts; counts.PictureOwedMilliseconds != 6000 || counts.MainOnTimeMilliseconds != 6000 {
			t.Errorf("with Repeat %d, counts are %+v, expected all of 6000 ms", repeat, counts)
		}
	}
}

func TestThumbnailOfKeyFramesCountsUntilTheNext(t *testing.T) {
	speaker, viewer := newAttendee()
	for index, playedCount := range []uint16{1, 0, 1} {
		speaker.publishChunk(media.ThumbnailVideo, uint32(index), speaker.now)
		speaker.run(time.Second, media.MainVideo)
		viewer.reportSecond(wire.PlayedSecond{ReducedCount: playedCount})
		speaker.run(time.Second, media.MainVideo)
		viewer.reportSecond(wire.PlayedSecond{})
	}
	if expected := (owed.Counts{PictureOwedMilliseconds: 6000, PictureOnTimeMilliseconds: 4000}); viewer.counts != expected {
		t.Errorf("counts are %+v, expected %+v", viewer.counts, expected)
	}
}
