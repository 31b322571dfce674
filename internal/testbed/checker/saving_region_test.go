package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
)

func TestOnlyTheRegionThatSavedAChunkCanLoseIt(t *testing.T) {
	for name, test := range map[string]struct {
		savingRegions []uint8
		lostRegion    uint8
		expected      []checker.Violation
	}{
		"saved and lost in the fallback region": {[]uint8{1}, 1, nil},
		"saved in the fallback region":          {[]uint8{1}, 0, []checker.Violation{checker.SavedChunkLost}},
		"saved in the own region":               {[]uint8{0}, 1, []checker.Violation{checker.SavedChunkLost}},
		"saved in both regions":                 {[]uint8{0, 1}, 1, []checker.Violation{checker.SavedChunkLost}},
	} {
		t.Run(name, func(t *testing.T) {
			run := newPlan()
			run.Scenario.Regions[0].FallbackRegion = new(1)
			h := newHistory(t, run, false)
			saveCorrectly := h.saveFrame
			h.saveFrame = func(frame *sentFrame) {
				if !isFaultyAudio(frame) {
					saveCorrectly(frame)
					return
				}
				for index := range uint8(2) {
					for _, region := range test.savingRegions {
						h.speakers[0].NoteAcknowledgment(0, deployment.ServerID{Region: region, Index: index}, frame.Stream, frame.FirstCounter, frame.getEndCounter())
					}
					h.shard.NoteDiskDamage(deployment.ServerID{Region: test.lostRegion, Index: index}, frame.captureTime+time.Second)
				}
				h.speakers[0].NoteChunksSaved(0, frame.Stream, frame.FirstCounter, frame.getEndCounter())
			}
			checkViolations(t, h.evaluateRun(), test.expected...)
		})
	}
}

func TestFramesBeforeACommandAreWithheldOnlyBetweenTwoRebootsOfItsCutOffRegion(t *testing.T) {
	const firstReboot, secondReboot = offAirTime - 2*time.Second, offAirTime + 500*time.Millisecond
	const omittedTime, arrivalTime = offAirTime - time.Second, offAirTime + time.Second
	for name, test := range map[string]struct {
		firstCount, secondCount  uint8
		omittedTime, arrivalTime time.Duration
		isNamed, isAllowed       bool
	}{
		"between two reboots":             {3, 3, omittedTime, arrivalTime, true, true},
		"not named":                       {3, 3, omittedTime, arrivalTime, false, false},
		"before the first reboot":         {3, 3, firstReboot - time.Second, arrivalTime, true, false},
		"a server outlasts the first":     {2, 3, omittedTime, arrivalTime, true, false},
		"a server outlasts the second":    {3, 2, omittedTime, arrivalTime, true, false},
		"the command arrives before that": {3, 3, omittedTime, offAirTime, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newCommandHistory(t)
			h.commands[offAirIndex].Region, h.commands[offAirIndex].AppliedTimes[0] = 1, test.arrivalTime
			for start, serverCount := range map[time.Duration]uint8{firstReboot: test.firstCount, secondReboot: test.secondCount} {
				for index := range serverCount {
					h.shard.NoteServerOutage(checker.ServerOutage{Server: deployment.ServerID{Region: 1, Index: index}, Start: start, End: start + step, IsRestart: true})
				}
			}
			h.isInFile = isOnAirExceptAt(test.omittedTime)
			h.export.Withheld = map[media.StreamID]bool{{Epoch: media.NewEpoch(5, 3), Speaker: 1, Kind: media.Audio}: test.isNamed}
			if test.isAllowed {
				checkViolations(t, h.evaluateCommands())
			} else {
				checkViolations(t, h.evaluateCommands(), checker.OnAirNotExported)
			}
		})
	}
}
