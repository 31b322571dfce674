package checker_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
)

// faultTime is in the warmup, since the promises hold from the start.
const faultTime = 5 * time.Second

func isFaultyAudio(frame *sentFrame) bool {
	return frame.isCapturedIn(media.Audio, faultTime, 20*time.Millisecond)
}

func TestPlayoutViolations(t *testing.T) {
	playDelayed := func(delay time.Duration) func(*viewer, *sentFrame) {
		return func(attendee *viewer, frame *sentFrame) {
			attendee.handleFrame = func(*sentFrame) {}
			attendee.history.scheduleTask(frame.captureTime+delay, func() { attendee.playFrame(frame) })
		}
	}
	testCases := []struct {
		name      string
		playFrame func(attendee *viewer, frame *sentFrame)
		expected  []checker.Violation
	}{
		{"correct", (*viewer).playFrame, nil},
		{"reported skip", func(*viewer, *sentFrame) {}, nil},
		{"duplicate", func(attendee *viewer, frame *sentFrame) {
			attendee.playFrame(frame)
			attendee.playFrame(frame)
		}, []checker.Violation{checker.Order}},
		{"played after its skip", func(attendee *viewer, frame *sentFrame) {
			attendee.SkipChunks(0, media.Skip{Stream: frame.Stream, FirstCounter: frame.FirstCounter, EndCounter: frame.getEndCounter()})
			attendee.playFrame(frame)
		}, []checker.Violation{checker.Order}},
		{"lower epoch", func(attendee *viewer, frame *sentFrame) {
			stale := frame.PlayedFrame
			stale.Stream.Epoch--
			attendee.PlayFrame(0, &stale)
		}, []checker.Violation{checker.Order, checker.WrongChunk}},
		{"gap without a skip", func(attendee *viewer, frame *sentFrame) {
			attendee.nextCounters[frame.Stream]++
		}, []checker.Violation{checker.UnreportedGap}},
		{"skip that leaves a gap", func(attendee *viewer, frame *sentFrame) {
			attendee.SkipChunks(0, media.Skip{Stream: frame.Stream, FirstCounter: frame.FirstCounter + 1, EndCounter: frame.FirstCounter + 1})
			attendee.nextCounters[frame.Stream]++
		}, []checker.Violation{checker.UnreportedGap}},
		{"altered byte after another attendee's correct copy", func(attendee *viewer, frame *sentFrame) {
			altered := *frame
			altered.Payloads = [][]byte{bytes.Clone(frame.Payloads[0])}
			altered.Payloads[0][100] ^= 1
			attendee.playFrame(&altered)
		}, []checker.Violation{checker.WrongChunk}},
		{"truncated payload", func(attendee *viewer, frame *sentFrame) {
			altered := *frame
			altered.Payloads = [][]byte{frame.Payloads[0][:100]}
			attendee.playFrame(&altered)
		}, []checker.Violation{checker.WrongChunk}},
		{"genuine payload under the next number", func(attendee *viewer, frame *sentFrame) {
			renumbered := *frame
			renumbered.FirstCounter++
			attendee.handleFrame = func(*sentFrame) {}
			attendee.playFrame(&renumbered)
		}, []checker.Violation{checker.WrongChunk}},
		{"audio just before the deadline", playDelayed(checker.PlayDeadline - step), nil},
		{"audio just after the deadline", playDelayed(checker.PlayDeadline + 1), []checker.Violation{checker.LateAudio}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			h := newHistory(t, newPlan(), false)
			h.addViewer()
			attendee := h.addViewer()
			attendee.handleFrame = func(frame *sentFrame) {
				if isFaultyAudio(frame) {
					testCase.playFrame(attendee, frame)
				} else {
					attendee.playIfShown(frame)
				}
			}
			checkViolations(t, h.evaluateRun(), testCase.expected...)
		})
	}
}

func TestRecordingViolations(t *testing.T) {
	loseDisks := func(secondLoss time.Duration) func(*history, *sentFrame) {
		return func(h *history, frame *sentFrame) {
			h.acknowledgeFrame(frame, 0, 1)
			h.shard.NoteServerOutage(checker.ServerOutage{Start: 6 * time.Second, End: 7 * time.Second, LosesDisk: true})
			h.shard.NoteServerOutage(checker.ServerOutage{Server: deployment.ServerID{Index: 1}, Start: secondLoss, End: plan.Never, LosesDisk: true})
		}
	}
	lost, wrong := []checker.Violation{checker.SavedChunkLost}, []checker.Violation{checker.WrongChunk}
	provisionalEpoch := media.NewEpoch(0, 1)
	recordProvisionally := func(h *history, frame *sentFrame) {
		stream := media.StreamID{Epoch: provisionalEpoch, Speaker: frame.Stream.Speaker, Kind: frame.Stream.Kind}
		h.speakers[0].NoteProvisionalFrame(0, stream, 0, &media.Frame{Payload: frame.Payloads[0]}, frame.bodies)
		h.shard.NoteRecordedChunk(media.Chunk{Stream: stream, Body: frame.bodies[0]})
	}
	testCases := []struct {
		name      string
		saveFrame func(h *history, frame *sentFrame)
		expected  []checker.Violation
	}{
		{"neither saved nor recorded", func(*history, *sentFrame) {}, nil},
		{"one server counted twice", func(h *history, frame *sentFrame) { h.acknowledgeFrame(frame, 1, 1); h.recordFrame(frame) }, lost},
		{"server of another region counted", func(h *history, frame *sentFrame) {
			h.speakers[0].NoteAcknowledgment(0, deployment.ServerID{Region: 1}, frame.Stream, frame.FirstCounter, frame.getEndCounter())
			h.acknowledgeFrame(frame, 1)
			h.recordFrame(frame)
		}, lost},
		{"missing from the export", func(h *history, frame *sentFrame) { h.acknowledgeFrame(frame, 0, 1) }, lost},
		{"missing after two disks were lost within 60 s", loseDisks(66 * time.Second), nil},
		{"missing after two disks were lost, and acknowledged by a third", func(h *history, frame *sentFrame) {
			h.speakers[0].NoteAcknowledgment(0, deployment.ServerID{Index: 2}, frame.Stream, frame.FirstCounter, frame.getEndCounter())
			loseDisks(66*time.Second)(h, frame)
		}, lost},
		{"missing after two disks were lost 61 s apart", loseDisks(67 * time.Second), lost},
		{"one of two recorded copies altered", func(h *history, frame *sentFrame) {
			h.shard.NoteRecordedChunk(media.Chunk{Stream: frame.Stream, Counter: frame.FirstCounter, Body: frame.bodies[0][1:]})
			h.recordFrame(frame)
		}, wrong},
		{"recorded under a number that was never sent", func(h *history, frame *sentFrame) {
			h.shard.NoteRecordedChunk(media.Chunk{Stream: frame.Stream, Counter: 1 << 31, Body: frame.bodies[0]})
		}, wrong},
		{"recorded in a provisional epoch", recordProvisionally, nil},
		{"recorded in a provisional and a final epoch", func(h *history, frame *sentFrame) { recordProvisionally(h, frame); h.recordFrame(frame) }, wrong},
		{"recorded in a withdrawn epoch", func(h *history, frame *sentFrame) {
			recordProvisionally(h, frame)
			h.speakers[0].NoteEpochWithdrawn(provisionalEpoch)
		}, wrong},
		{"number reused", func(h *history, frame *sentFrame) {
			h.speakers[0].NoteFrameSent(0, frame.Stream, 0, &media.Frame{Payload: frame.Payloads[0]}, frame.bodies)
		}, wrong},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			h := newHistory(t, newPlan(), false)
			saveCorrectly := h.saveFrame
			h.saveFrame = func(frame *sentFrame) {
				if isFaultyAudio(frame) {
					testCase.saveFrame(h, frame)
				} else {
					saveCorrectly(frame)
				}
			}
			checkViolations(t, h.evaluateRun(), testCase.expected...)
		})
	}
}

// The test meeting delivers 608 kbit/s, or 380,000 bytes per window, to each attendee.
func TestEgressCap(t *testing.T) {
	const floorBytes = 10_000_000 + 1250
	testCases := []struct {
		name                     string
		playingCount, totalCount int
		// burstBytes are sent within 100 ms, and steadyBytes in every second after the first 8.
		burstBytes, steadyBytes int
		isViolation             bool
	}{
		{name: "at the floor", playingCount: 1, totalCount: 1, burstBytes: floorBytes},
		{name: "above the floor", playingCount: 1, totalCount: 1, burstBytes: floorBytes + 1, isViolation: true},
		{name: "24% in a window", playingCount: 130, totalCount: 130, burstBytes: 130 * 380_000 * 24 / 100},
		{name: "27% in a window", playingCount: 130, totalCount: 130, burstBytes: 130 * 380_000 * 27 / 100, isViolation: true},
		{name: "30% below the floor with 999 attendees", playingCount: 1, totalCount: 999, steadyBytes: 76_000 * 30 / 100},
		{name: "30% below the floor with 1,000 attendees", playingCount: 1, totalCount: 1000, steadyBytes: 76_000 * 30 / 100, isViolation: true},
		{name: "24% with 1,000 attendees", playingCount: 1, totalCount: 1000, steadyBytes: 76_000 * 24 / 100},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			h := newHistory(t, newPlan(), false)
			for index := range testCase.totalCount {
				if index < testCase.playingCount {
					h.addViewer()
				} else {
					h.shard.AddAttendee(checker.Host{Index: int32(index)}, plan.NoSite)
				}
			}
			// The burst straddles a multiple of 5 s, where fixed windows would split it.
			h.scheduleTask(15*time.Second-50*time.Millisecond, func() { h.shard.NotePacketSent(eastServer, checker.Host{}, testCase.burstBytes/2, nil) })
			h.scheduleTask(15*time.Second+50*time.Millisecond, func() { h.shard.NotePacketSent(eastServer, checker.Host{}, (testCase.burstBytes+1)/2, nil) })
			h.repeatTask(8*time.Second, h.plan.End, time.Second, func() { h.shard.NotePacketSent(eastServer, checker.Host{}, testCase.steadyBytes, nil) })
			checkViolations(t, h.evaluateRun(), expectIf(testCase.isViolation, checker.EgressCap)...)
		})
	}
}

func TestBackboneWireBytesOnSockets(t *testing.T) {
	// The second region's speaker publishes 440 kbit/s of video during 33 s.
	const limitBytes = (1.35*440_000 + 200_000) / 8 * 33
	for factor, expected := range map[float64][]checker.Violation{0.97: nil, 1.03: {checker.BackboneDuplicate}} {
		h := newHistory(t, newPlan(), false)
		h.shard.NotePacketSent(checker.Host{Role: checker.RoleServer, Region: 1}, eastServer, int(factor*limitBytes), nil)
		checkViolations(t, h.evaluateRun(), expected...)
	}
}

func TestCrossRegionPeer(t *testing.T) {
	westAttendee := checker.Host{Region: 1, Index: 1}
	for _, pair := range [][2]checker.Host{{{}, westAttendee}, {westAttendee, eastServer}, {eastServer, westAttendee}} {
		h := newHistory(t, newPlan(), false)
		h.shard.NotePacketSent(pair[0], pair[1], 100, nil)
		checkViolations(t, h.evaluateRun(), checker.CrossRegionPeer)
	}
}
