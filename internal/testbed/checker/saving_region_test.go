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

func TestRestoreLosesOnlyWhatItsRegionSavedAfterTheBackup(t *testing.T) {
	const lostTime, restoreTime = 20 * time.Second, 22 * time.Second
	for _, region := range []uint8{0, 1} {
		for backupTime, expected := range map[time.Duration][]checker.Violation{lostTime - time.Second: nil, lostTime + time.Second: {checker.SavedChunkLost}} {
			h := newCommandHistoryWithFallback(t)
			saveFrame := h.saveFrame
			h.saveFrame = func(frame *sentFrame) {
				if isAudioAt(frame, lostTime) {
					h.saveInRegion(frame, region)
				} else {
					saveFrame(frame)
				}
			}
			h.export.Restores = []checker.Restore{{Region: int(region), BackupTime: backupTime, Time: restoreTime}}
			for index := range uint8(3) {
				h.shard.NoteDiskDamage(deployment.ServerID{Region: region, Index: index}, restoreTime)
			}
			checkViolations(t, h.evaluateCommands(), expected...)
		}
	}
}

func newCommandHistoryWithFallback(t *testing.T) *commandHistory {
	t.Helper()
	h := newCommandHistory(t)
	h.plan.Scenario.Regions[0].FallbackRegion = new(1)
	return h
}

// saveInRegion has two servers of region acknowledge frame, which is of speaker 1.
func (h *history) saveInRegion(frame *sentFrame, region uint8) {
	for index := range uint8(2) {
		h.speakers[0].NoteAcknowledgment(0, deployment.ServerID{Region: region, Index: index}, frame.Stream, frame.FirstCounter, frame.getEndCounter())
	}
	h.speakers[0].NoteChunksSaved(0, frame.Stream, frame.FirstCounter, frame.getEndCounter())
}

func TestSpeakerMayMarkFramesOnlyWhileItUsesAFallbackRegionThatLacksTheReversal(t *testing.T) {
	const markedTime = onAirTime + 4*time.Second
	for name, test := range map[string]struct {
		savingRegion uint8
		arrivalTime  time.Duration
		expected     []checker.Violation
	}{
		"the fallback region lacks it":    {1, markedTime + time.Second, nil},
		"the fallback region has it":      {1, onAirTime, []checker.Violation{checker.OnAirNotExported}},
		"the speaker uses its own region": {0, markedTime + time.Second, []checker.Violation{checker.OnAirNotExported}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newCommandHistoryWithFallback(t)
			h.commands[onAirIndex].AppliedTimes[1] = test.arrivalTime
			h.isMarked = func(frame *sentFrame) bool { return isAudioAt(frame, markedTime) }
			h.isPlayed, h.isInFile, h.isInProgramme = isOnAirExceptAt(markedTime), isOnAirExceptAt(markedTime), isOnAirExceptAt(markedTime)
			saveFrame := h.saveFrame
			h.saveFrame = func(frame *sentFrame) {
				if !isAudioAt(frame, markedTime) {
					saveFrame(frame)
					return
				}
				h.saveInRegion(frame, test.savingRegion)
				h.recordFrame(frame)
			}
			checkViolations(t, h.evaluateCommands(), test.expected...)
		})
	}
}

// undatedCommand describes the region that moves speaker 1 backstage at offAirTime, and a frame that the export omits.
type undatedCommand struct {
	// reboots has when each server stops, and is down for one step.
	reboots     [2][]time.Duration
	cut         checker.Period
	omittedTime time.Duration
	isNamed     bool
}

func TestFramesBeforeACommandAreWithheldOnlyBetweenTwoRebootsOfItsCutOffRegion(t *testing.T) {
	const firstReboot, secondReboot = offAirTime - 2*time.Second, offAirTime + 500*time.Millisecond
	const allowedName = "between two reboots"
	for name, change := range map[string]func(test *undatedCommand){
		allowedName:                          func(*undatedCommand) {},
		"not named":                          func(test *undatedCommand) { test.isNamed = false },
		"before the first reboot":            func(test *undatedCommand) { test.omittedTime = firstReboot - time.Second },
		"a server outlasts the first":        func(test *undatedCommand) { test.reboots[0] = test.reboots[0][1:] },
		"a server outlasts the second":       func(test *undatedCommand) { test.reboots[1] = test.reboots[1][1:] },
		"the first is a rolling restart":     func(test *undatedCommand) { test.reboots[0][0] -= 500 * time.Millisecond },
		"connected after the first reboot":   func(test *undatedCommand) { test.cut.Start = firstReboot + 500*time.Millisecond },
		"connected before the second reboot": func(test *undatedCommand) { test.cut.End = secondReboot - step },
		"never cut off":                      func(test *undatedCommand) { test.cut = checker.Period{} },
	} {
		t.Run(name, func(t *testing.T) {
			test := undatedCommand{
				reboots: [2][]time.Duration{{firstReboot, firstReboot, firstReboot}, {secondReboot, secondReboot, secondReboot}},
				cut:     checker.Period{Start: firstReboot - 2*time.Second, End: secondReboot + time.Second}, omittedTime: offAirTime - time.Second, isNamed: true,
			}
			change(&test)
			h := newCommandHistory(t)
			h.commands[offAirIndex].Region, h.export.RegionCuts = 1, []checker.RegionCut{{Period: test.cut, Region: 1}}
			for _, starts := range test.reboots {
				for index, start := range starts {
					h.shard.NoteServerOutage(checker.ServerOutage{Server: deployment.ServerID{Region: 1, Index: uint8(index)}, Start: start, End: start + step, IsRestart: true})
				}
			}
			h.isInFile = isOnAirExceptAt(test.omittedTime)
			h.export.Withheld = map[media.StreamID]bool{{Epoch: media.NewEpoch(5, 3), Speaker: 1, Kind: media.Audio}: test.isNamed}
			if name == allowedName {
				checkViolations(t, h.evaluateCommands())
			} else {
				checkViolations(t, h.evaluateCommands(), checker.OnAirNotExported)
			}
		})
	}
}
