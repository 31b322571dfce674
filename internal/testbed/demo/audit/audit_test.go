package audit_test

import (
	"maps"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/demo/audit"
	"example.com/meshrelay/internal/testbed/testutil"
)

const captureTime = clock.Instant(time.Hour)

var stream = media.StreamID{Epoch: 5, Speaker: 1, Kind: media.Audio}

// history is a meeting in which a speaker of region 0 has sent four audio frames.
type history struct {
	*audit.Audit
	speaker  *audit.Speaker
	attendee *audit.Attendee
}

func newHistory(t *testing.T) *history {
	meeting := &history{Audit: audit.New()}
	meeting.speaker, meeting.attendee = meeting.NewSpeaker(0), meeting.NewAttendee("viewer")
	for counter := range uint32(4) {
		frame := media.Frame{Kind: media.Audio, CaptureTime: captureTime, Payload: []byte{byte(counter)}}
		bodies, err := media.SplitFrame(frame, 0)
		testutil.CheckNoError(t, err)
		meeting.speaker.NoteFrameSent(captureTime, stream, counter, &frame, bodies)
	}
	return meeting
}

func (meeting *history) playFrame(counter uint32, payload byte, delay time.Duration) {
	meeting.attendee.PlayFrame(captureTime.Add(delay), &media.PlayedFrame{Stream: stream, FirstCounter: counter, Payloads: [][]byte{{payload}}})
}

func (meeting *history) playCounters(counters ...uint32) {
	for _, counter := range counters {
		meeting.playFrame(counter, byte(counter), checker.PlayDeadline)
	}
}

func (meeting *history) saveFirstChunk(servers ...deployment.ServerID) {
	for _, server := range servers {
		meeting.speaker.NoteAcknowledgment(captureTime, server, stream, 0, 1)
	}
	meeting.speaker.NoteChunksSaved(captureTime, stream, 0, 1)
}

func TestGuestsFramesAreCheckedOnlyForOrder(t *testing.T) {
	meeting := newHistory(t)
	meeting.SetLaterSpeakers([]media.SpeakerID{7})
	for _, counter := range []uint32{0, 1, 1} {
		meeting.attendee.PlayFrame(captureTime, &media.PlayedFrame{Stream: media.StreamID{Epoch: 5, Speaker: 3072}, FirstCounter: counter, Payloads: [][]byte{{1}}})
	}
	for _, id := range []media.SpeakerID{7, 8} {
		meeting.attendee.PlayFrame(captureTime, &media.PlayedFrame{Stream: media.StreamID{Epoch: 5, Speaker: id}, Payloads: [][]byte{{1}}})
	}
	if actual, expected := meeting.GetReport().Violations, (map[checker.Violation]int{checker.Order: 1, checker.WrongChunk: 1}); !maps.Equal(actual, expected) {
		t.Errorf("the violations are %v, expected %v", actual, expected)
	}
}

func TestAuditCatchesEachFaultyHistory(t *testing.T) {
	type violations = map[checker.Violation]int
	first, second, foreign := deployment.ServerID{}, deployment.ServerID{Index: 1}, deployment.ServerID{Region: 1, Index: 2}
	for name, testCase := range map[string]struct {
		play     func(meeting *history)
		expected violations
	}{
		"correct history": {func(meeting *history) {
			meeting.playCounters(0)
			skip := media.Skip{Stream: stream, FirstCounter: 1, EndCounter: 3}
			meeting.attendee.PlayFrame(captureTime.Add(checker.PlayDeadline), &media.PlayedFrame{Stream: stream, FirstCounter: 3, Payloads: [][]byte{{3}}, Skip: skip})
			meeting.saveFirstChunk(first, second)
			for second := range 20 {
				meeting.CheckEgress(captureTime.Add(time.Duration(second)*time.Second), 0, uint64(second)*2_000_000)
			}
			meeting.CheckBackbone(0, 25_000, time.Second)
		}, violations{}},
		"duplicate":                {func(meeting *history) { meeting.playCounters(0, 1, 1) }, violations{checker.Order: 1}},
		"gap":                      {func(meeting *history) { meeting.playCounters(0, 2) }, violations{checker.UnreportedGap: 1}},
		"other payload":            {func(meeting *history) { meeting.playFrame(0, 1, 0) }, violations{checker.WrongChunk: 1}},
		"unsent chunk":             {func(meeting *history) { meeting.playCounters(4) }, violations{checker.WrongChunk: 1}},
		"late audio":               {func(meeting *history) { meeting.playFrame(0, 0, checker.PlayDeadline+1) }, violations{checker.LateAudio: 1}},
		"one server counted twice": {func(meeting *history) { meeting.saveFirstChunk(first, first) }, violations{checker.SavedChunkLost: 1}},
		"server of another region": {func(meeting *history) { meeting.saveFirstChunk(first, foreign) }, violations{checker.SavedChunkLost: 1}},
		"excess backbone traffic":  {func(meeting *history) { meeting.CheckBackbone(0, 25_010, time.Second) }, violations{checker.BackboneDuplicate: 1}},
		"saved chunk is on no disk": {func(meeting *history) {
			meeting.saveFirstChunk(first, second)
			testutil.CheckNoError(t, meeting.CheckRecording(t.Context(), "demo", map[deployment.ServerID]string{first: t.TempDir(), second: t.TempDir()}))
		}, violations{checker.SavedChunkLost: 1}},
		"excess egress": {func(meeting *history) {
			meeting.CheckEgress(captureTime, 0, 0)
			meeting.CheckEgress(captureTime.Add(5*time.Second), 0, 10_000_001)
		}, violations{checker.EgressCap: 1}},
	} {
		meeting := newHistory(t)
		testCase.play(meeting)
		if report := meeting.GetReport(); !maps.Equal(report.Violations, testCase.expected) {
			t.Errorf("%s: violations are %v %q, expected %v", name, report.Violations, report.Examples, testCase.expected)
		}
	}
}

func TestAttendeeWithoutAPictureIsStarved(t *testing.T) {
	meeting := newHistory(t)
	meeting.playCounters(0)
	if count := meeting.GetReport().StarvedAttendeeCount; count != 1 {
		t.Errorf("StarvedAttendeeCount is %d, expected 1", count)
	}
}
