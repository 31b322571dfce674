package media_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

func TestFullChunksOfAPresenterFitAndKeepTheirFlag(t *testing.T) {
	frame := media.Frame{Kind: media.MainVideo, IsPresenting: true, SourceTime: 1, CaptureTime: clock.Instant(time.Second), Payload: make([]byte, 200*media.MaxPayloadBytes)}
	bodies, err := media.SplitFrame(frame, 0)
	if err != nil {
		t.Fatal(err)
	}
	for index, body := range bodies {
		if header, _, err := media.ParseBody(body); err != nil || !header.IsPresenting || int(header.Count) != len(bodies) {
			t.Fatalf("chunk %d has header %+v and error %v, expected IsPresenting and a count of %d", index, header, err, len(bodies))
		}
	}
}

func TestDecodeFilterReturnsOnlyWholePictures(t *testing.T) {
	var filter media.DecodeFilter[int]
	for index, step := range []struct {
		header     media.Header
		followsGap bool
		expected   []int
	}{
		{header: media.Header{}},
		{header: media.Header{IsKey: true, IsPartial: true}},
		{header: media.Header{IsPartial: true}},
		{expected: []int{1, 2, 3}},
		{expected: []int{4}},
		{header: media.Header{IsPartial: true}},
		{header: media.Header{IsKey: true}, expected: []int{6}},
		{header: media.Header{IsPartial: true}},
		{followsGap: true},
		{header: media.Header{IsKey: true, IsPartial: true}},
		{header: media.Header{IsInterleaved: true}},
		{expected: []int{9, 11}},
		{header: media.Header{IsKey: true, IsPartial: true}},
		{header: media.Header{IsInterleaved: true}, expected: []int{13}},
		{expected: []int{12, 14}},
		{header: media.Header{IsInterleaved: true}},
	} {
		if actual := filter.AddFrame(index, step.header, 1, !step.followsGap); !slices.Equal(actual, step.expected) {
			t.Errorf("frame %d releases %v, expected %v", index, actual, step.expected)
		}
	}
}
