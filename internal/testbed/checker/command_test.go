package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
)

// Speaker 1 talks, and is backstage from offAirTime to onAirTime. The meeting is live from goLiveTime.
const goLiveTime, offAirTime, onAirTime = warmup, 14 * time.Second, 16 * time.Second

// commandHistory is a history with a producer and an export.
type commandHistory struct {
	*history
	commands  []checker.Command
	deletions []checker.Deletion
	export    checker.Export
	viewer    *viewer
	// isPlayed, isInFile and isInProgramme select the frames of a correct relay, until a test changes them.
	isPlayed, isInFile, isInProgramme func(frame *sentFrame) bool
}

// The indexes of the last two commands of a commandHistory.
const offAirIndex, onAirIndex = speakerCount + 1, speakerCount + 2

func isOnAir(frame *sentFrame) bool {
	isBackstage := frame.Stream.Speaker == 1 && frame.captureTime >= offAirTime && frame.captureTime < onAirTime
	return frame.captureTime >= goLiveTime && !isBackstage
}

// isOnAirOrAt is isOnAir, and also selects speaker 1's audio frame at captureTime.
func isOnAirOrAt(captureTime time.Duration) func(frame *sentFrame) bool {
	return func(frame *sentFrame) bool { return isOnAir(frame) || isAudioAt(frame, captureTime) }
}

func isOnAirExceptAt(captureTime time.Duration) func(frame *sentFrame) bool {
	return func(frame *sentFrame) bool { return isOnAir(frame) && !isAudioAt(frame, captureTime) }
}

func isAudioAt(frame *sentFrame, captureTime time.Duration) bool {
	return frame.Stream.Speaker == 1 && frame.isCapturedIn(media.Audio, captureTime, 20*time.Millisecond)
}

// addCommand adds a command that follows all earlier ones, and is complete at once.
func (h *commandHistory) addCommand(kind control.ActionKind, target checker.Host, at time.Duration) {
	command := checker.NewCommand(kind, target, at, 2)
	command.AppliedTimes, command.DurableTimes, command.CompleteTime = []time.Duration{at, at}, []time.Duration{at, at}, at
	for index := range h.commands {
		command.Predecessors = append(command.Predecessors, index)
	}
	h.commands = append(h.commands, command)
}

func getSpeakerHost(index int) checker.Host {
	return checker.Host{Role: checker.RoleSpeaker, Index: int32(index)}
}

func newCommandHistory(t *testing.T) *commandHistory {
	t.Helper()
	return newCommandHistoryOfPlan(t, newPlan(), false)
}

func newCommandHistoryOfPlan(t *testing.T, run *plan.Plan, decodesPackets bool) *commandHistory {
	t.Helper()
	run.Scenario.GoLiveAt = new(goLiveTime - warmup)
	h := &commandHistory{history: newHistory(t, run, decodesPackets), isPlayed: isOnAir, isInFile: isOnAir, isInProgramme: isOnAir}
	for index := range speakerCount {
		h.addCommand(control.MoveOnStage, getSpeakerHost(index), time.Second)
	}
	h.addCommand(control.GoLive, checker.Host{}, goLiveTime)
	h.addCommand(control.MoveBackstage, getSpeakerHost(0), offAirTime)
	h.addCommand(control.MoveOnStage, getSpeakerHost(0), onAirTime)
	h.viewer = h.addViewer()
	h.viewer.handleFrame = func(frame *sentFrame) {
		if h.isPlayed(frame) {
			h.viewer.playIfShown(frame)
		}
	}
	saveFrame := h.saveFrame
	h.saveFrame = func(frame *sentFrame) {
		saveFrame(frame)
		chunks := ranges.Range{Stream: frame.Stream, First: frame.FirstCounter, End: frame.getEndCounter()}
		h.export.Chunks.AddRange(chunks)
		if h.isInFile(frame) {
			h.export.SpeakerFiles.AddRange(chunks)
		}
		if h.isInProgramme(frame) {
			h.export.Programme.AddRange(chunks)
		}
	}
	return h
}

func (h *commandHistory) evaluateCommands() *checker.Result {
	h.shard.NoteCommands(h.commands, h.deletions)
	h.shard.NoteExport(&h.export)
	return h.evaluateRun()
}

func addDeletionAndRestore(backupTime, restoreTime time.Duration) func(h *commandHistory) {
	return func(h *commandHistory) {
		h.deletions = []checker.Deletion{{PrepareTime: goLiveTime / 2, CompleteTime: goLiveTime}}
		h.export.Restores = []checker.Restore{{Region: 0, BackupTime: backupTime, Time: restoreTime}, {Region: 1, BackupTime: backupTime, Time: restoreTime}}
	}
}

func TestCommandViolations(t *testing.T) {
	const backstageTime = offAirTime + time.Second
	never := []time.Duration{plan.Never, plan.Never}
	setPending := func(command *checker.Command) {
		command.AppliedTimes, command.DurableTimes, command.CompleteTime = never, never, plan.Never
	}
	testCases := []struct {
		name     string
		change   func(h *commandHistory)
		expected []checker.Violation
	}{
		{"a correct relay", func(*commandHistory) {}, nil},
		{"a frame from before going live is played", func(h *commandHistory) {
			h.isPlayed = isOnAirOrAt(goLiveTime - time.Second)
		}, []checker.Violation{checker.OffAirPlayed}},
		{"a backstage frame is played", func(h *commandHistory) { h.isPlayed = isOnAirOrAt(backstageTime) }, []checker.Violation{checker.OffAirPlayed}},
		{"a region that lacks the command plays on", func(h *commandHistory) {
			h.isPlayed, h.commands[offAirIndex].AppliedTimes = isOnAirOrAt(backstageTime), []time.Duration{plan.Never, offAirTime}
		}, nil},
		{"a region restarts before it has stored the command", func(h *commandHistory) {
			h.isPlayed, h.commands[offAirIndex].DurableTimes = isOnAirOrAt(backstageTime), never
			h.shard.NoteServerOutage(checker.ServerOutage{Start: offAirTime, End: backstageTime, IsRestart: true})
		}, nil},
		{"a region restarts after it has stored the command", func(h *commandHistory) {
			h.isPlayed = isOnAirOrAt(backstageTime)
			h.shard.NoteServerOutage(checker.ServerOutage{Start: offAirTime, End: backstageTime, IsRestart: true})
		}, []checker.Violation{checker.OffAirPlayed}},
		{"a concurrent on-air command wins", func(h *commandHistory) {
			h.commands[offAirIndex].CompleteTime, h.commands[onAirIndex].Predecessors = plan.Never, h.commands[offAirIndex].Predecessors
		}, []checker.Violation{checker.OffAirPlayed, checker.OffAirExported}},
		{"a speaker's file has the first frame after a pending command", func(h *commandHistory) {
			h.isInFile = isOnAirOrAt(offAirTime + 1)
			setPending(&h.commands[offAirIndex])
		}, []checker.Violation{checker.OffAirExported}},
		{"the programme has a backstage frame", func(h *commandHistory) {
			h.isInProgramme = isOnAirOrAt(backstageTime)
		}, []checker.Violation{checker.OffAirExported}},
		{"a frame within the error bound is left out", func(h *commandHistory) { h.isInFile = isOnAirExceptAt(onAirTime + 200*time.Millisecond) }, nil},
		{"a frame after the error bound is left out", func(h *commandHistory) {
			h.isInFile = isOnAirExceptAt(onAirTime + 260*time.Millisecond)
		}, []checker.Violation{checker.OnAirNotExported}},
		{"the export withholds a frame of a program that was in contact", func(h *commandHistory) {
			h.isInFile = isOnAirExceptAt(onAirTime + time.Second)
			h.export.Withheld = map[media.StreamID]bool{{Epoch: media.NewEpoch(5, 3), Speaker: 1, Kind: media.Audio}: true}
		}, []checker.Violation{checker.OnAirNotExported}},
		{"the programme's picture freezes", func(h *commandHistory) {
			h.isInProgramme = func(frame *sentFrame) bool {
				return isOnAir(frame) && (frame.Stream.Kind == media.Audio || frame.captureTime < 22*time.Second || frame.captureTime > 26*time.Second)
			}
		}, []checker.Violation{checker.OnAirNotExported}},
		{"a server accepts a command while it lacks a complete one", func(h *commandHistory) {
			h.commands[offAirIndex].Predecessors = nil
		}, []checker.Violation{checker.CommandLost}},
		{"a ready server lacks a complete command", func(h *commandHistory) {
			h.commands[0].MissedTime = warmup
		}, []checker.Violation{checker.CommandLost}},
		{"an acknowledged command is lost", func(h *commandHistory) { h.commands[0].LostTime = warmup }, []checker.Violation{checker.CommandLost}},
		{"a command is lost with two disks of a region", func(h *commandHistory) {
			h.commands[0].LostTime = warmup
			h.shard.NoteDiskDamage(deployment.ServerID{Index: 0}, 2*time.Second)
			h.shard.NoteDiskDamage(deployment.ServerID{Index: 1}, 3*time.Second)
		}, nil},
		{"a removed attendee plays on", func(h *commandHistory) {
			h.addCommand(control.RevokeSubject, h.viewer.host, 18*time.Second)
		}, []checker.Violation{checker.RemovedAdmitted}},
		{"a removed speaker is recorded", func(h *commandHistory) {
			h.addCommand(control.RevokeSubject, getSpeakerHost(6), 18*time.Second)
			h.isInFile = func(frame *sentFrame) bool {
				return isOnAir(frame) && frame.Stream.Speaker != 7 || frame.captureTime < 18*time.Second && isOnAir(frame)
			}
			h.isInProgramme = h.isInFile
		}, []checker.Violation{checker.RemovedAdmitted}},
		{"a live meeting is deleted", func(h *commandHistory) {
			h.deletions = []checker.Deletion{{PrepareTime: goLiveTime + time.Second, CompleteTime: plan.Never}}
		}, []checker.Violation{checker.WrongDeletion}},
		{"a deletion of the sound check is pending", func(h *commandHistory) {
			h.deletions = []checker.Deletion{{PrepareTime: goLiveTime / 2, CompleteTime: plan.Never}}
		}, nil},
		{"a complete deletion leaves chunks", func(h *commandHistory) {
			h.deletions = []checker.Deletion{{PrepareTime: goLiveTime / 2, CompleteTime: goLiveTime}}
		}, []checker.Violation{checker.WrongDeletion}},
		{"a restore undoes a deletion", addDeletionAndRestore(goLiveTime/4, goLiveTime+time.Second), nil},
		{"a deletion after a restore leaves chunks", addDeletionAndRestore(goLiveTime/4, goLiveTime/2-step), []checker.Violation{checker.WrongDeletion}},
		{"a backup from after a deletion has its chunks", addDeletionAndRestore(goLiveTime+step, goLiveTime+time.Second), []checker.Violation{checker.WrongDeletion}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			h := newCommandHistory(t)
			testCase.change(h)
			checkViolations(t, h.evaluateCommands(), testCase.expected...)
		})
	}
}

func TestNothingIsOwedUntilAfterGoingLive(t *testing.T) {
	h := newCommandHistory(t)
	h.commands = h.commands[:offAirIndex]
	h.isInFile = func(frame *sentFrame) bool { return frame.captureTime >= goLiveTime }
	h.isInProgramme = h.isInFile
	h.isPlayed = func(frame *sentFrame) bool {
		return frame.captureTime >= goLiveTime+[media.KindCount]time.Duration{media.Audio: time.Second}[frame.Stream.Kind]
	}
	result := h.evaluateCommands()
	checkViolations(t, result)
	checkFigure(t, "audio_on_time", result.Total.AudioOnTime, 1, 0)
	checkFigure(t, "main_on_time", result.Total.MainOnTime, 1, 0)
	for _, point := range result.TotalTimeline {
		if (point.AudioOwedCount > 0) != (point.Second >= 1) || point.MainOwedCount > 0 && point.Second < 4 || point.MainOwedCount == 0 && point.Second >= 6 {
			t.Errorf("second %d owes %d audio and %d main frames, expected audio from second 1 and video from second 4 or 5",
				point.Second, point.AudioOwedCount, point.MainOwedCount)
		}
	}
}

func TestOnlyAPendingReversalLapsesInARestart(t *testing.T) {
	// loseMarkedFrame restarts speaker 1's region for a second, and leaves out a marked frame that follows by delay.
	const restartTime = onAirTime + time.Second
	loseMarkedFrame := func(h *commandHistory, delay time.Duration) {
		for index := range 3 {
			h.shard.NoteServerOutage(checker.ServerOutage{
				Server: deployment.ServerID{Index: uint8(index)}, Start: restartTime, End: restartTime + time.Second, IsRestart: true,
			})
		}
		h.isMarked = func(frame *sentFrame) bool { return isAudioAt(frame, restartTime+delay) }
		h.isPlayed, h.isInFile = isOnAirExceptAt(restartTime+delay), isOnAirExceptAt(restartTime+delay)
		h.isInProgramme = h.isInFile
	}
	testCases := []struct {
		name     string
		change   func(h *commandHistory)
		expected []checker.Violation
	}{
		{"a pending reversal lapses in a restart of its region", func(h *commandHistory) {
			h.commands[onAirIndex].DurableTimes[1] = plan.Never
			loseMarkedFrame(h, 1500*time.Millisecond)
		}, nil},
		{"a pending reversal stays lost after its region is back", func(h *commandHistory) {
			h.commands[onAirIndex].DurableTimes[1] = plan.Never
			loseMarkedFrame(h, 2500*time.Millisecond)
		}, []checker.Violation{checker.OnAirNotExported}},
		{"a complete reversal lapses while its repetition is pending", func(h *commandHistory) {
			h.addCommand(control.MoveOnStage, getSpeakerHost(0), onAirTime+500*time.Millisecond)
			h.commands[onAirIndex+1].DurableTimes[1] = plan.Never
			loseMarkedFrame(h, 1500*time.Millisecond)
		}, []checker.Violation{checker.OnAirNotExported}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			h := newCommandHistory(t)
			testCase.change(h)
			checkViolations(t, h.evaluateCommands(), testCase.expected...)
		})
	}
}
