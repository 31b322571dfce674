package studio

import (
	"fmt"
	"testing"
	"time"
)

func TestWrongTimestampsOfOneTrackShiftNoOtherFrame(t *testing.T) {
	const millisecond = time.Millisecond
	for kind := range trackCount {
		for _, timeError := range []time.Duration{-time.Minute, -500 * millisecond, -200 * millisecond, 200 * millisecond, time.Second, time.Minute} {
			for _, packetCount := range []time.Duration{1, 2, 20} {
				t.Run(fmt.Sprint(kind, "/", timeError, "/", int(packetCount)), func(t *testing.T) {
					test := newSimulatedStudio(t)
					test.advanceTime(4 * time.Second)
					test.timestampErrors[kind] = timeError
					test.advanceTime(packetCount * frameIntervals[kind])
					test.timestampErrors[kind] = 0
					for range 4 {
						test.advanceTime(time.Second)
						test.toggleStage()
					}
					test.checkFrames()
					test.checkSpans(0)
					test.checkCaptureTimes()
				})
			}
		}
	}
}

func TestWrongTimestampWithinABacklogShiftsNoTrack(t *testing.T) {
	for kind := range trackCount {
		for _, timeError := range []time.Duration{-time.Second, time.Second} {
			test := newSimulatedStudio(t)
			test.advanceTime(4 * time.Second)
			tracks := &test.publisher.timeline.tracks
			expectedShift := tracks[kind].shift
			test.link.speedPercent = 0
			test.advanceTime(time.Second)
			test.timestampErrors[kind] = timeError
			test.advanceTime(frameIntervals[kind])
			test.timestampErrors[kind] = 0
			test.advanceTime(3 * time.Second)
			test.endFaults()
			test.advanceTime(3 * time.Second)
			if tracks[audioTrack].shift != expectedShift || tracks[videoTrack].shift != expectedShift {
				t.Errorf("after an error of %v in track %d the shifts are %v and %v, expected %v", timeError, kind, tracks[audioTrack].shift, tracks[videoTrack].shift, expectedShift)
			}
		}
	}
}
