package archive

import (
	"cmp"
	"context"
	"io/fs"
	"time"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
)

// copiedText is what a copy of a data directory holds of the text logs. The zero value is empty.
type copiedText struct {
	// isSealing is textlog.IsSealingDirectory.
	isSealing bool
	logs      map[segment.MeetingID]textlog.Summary
	// expected is what the other servers of the region had before the copy began.
	expected textlog.Holdings
	// isRestore is CopyOptions.IsRestore.
	isRestore bool
}

// addFile verifies the file at path if it is a text log or a report.
func (text *copiedText) addFile(path string, data []byte, region string) error {
	text.isSealing = text.isSealing || path == textlog.MarkerPath
	meeting, isLog := textlog.ParseFilePath(path)
	if !isLog {
		return statistics.VerifyFile(path, data)
	}
	if text.logs == nil {
		text.logs = map[segment.MeetingID]textlog.Summary{}
	}
	summary, err := textlog.SummarizeFile(data, region)
	if text.logs[segment.GetMeetingID(meeting)] = summary; summary.HasInteriorDamage {
		return cmp.Or(err, summary.Damage)
	}
	return err
}

// addExpectation returns the copy of data, the text log of meeting that addFile has accepted. If it lacks records of other servers, the copy lists them.
func (text *copiedText) addExpectation(meeting string, data []byte) ([]byte, error) {
	if text.logs[segment.GetMeetingID(meeting)].IncludesVector(text.expected[meeting]) {
		return data, nil
	}
	return textlog.AddExpectation(data, text.expected[meeting])
}

// compareMeeting adds a problem if the copy lacks text that other servers have of a meeting in any phase.
func (text *copiedText) compareMeeting(verdict *Verdict, id segment.MeetingID, name, region string) {
	switch summary := text.logs[id]; {
	case !summary.IncludesVector(text.expected[name]):
		verdict.AddProblem(Unverified, "the copy of meeting %s lacks captions, questions, votes or decisions that other servers have; "+
			"repeat the command once this server has caught up, or use another server of region %s", name, region)
	case summary.LacksExpectedRecords() && text.isRestore:
		verdict.AddProblem(Unverified, "the backup of meeting %s lacks captions, questions, votes or decisions that other servers had; "+
			"use the backup of another server of region %s", name, region)
	}
}

// compareBranding adds a problem if the copy lacks a change of the branding of the meeting with name that other servers have.
func (text *copiedText) compareBranding(verdict *Verdict, name, region string) {
	if logName := textlog.GetBrandingLogName(name); !text.logs[segment.GetMeetingID(logName)].IncludesVector(text.expected[logName]) {
		verdict.AddProblem(Unverified, "the copy of meeting %s lacks a logo, color or waiting image that other servers have; "+
			"repeat the command once this server has caught up, or use another server of region %s", name, region)
	}
}

// checkMeeting adds a problem unless the copy has all text that region has confirmed of meeting, whose recording it has sealed.
func (text *copiedText) checkMeeting(verdict *Verdict, id segment.MeetingID, name, region string, meeting *copiedMeeting) {
	switch summary := text.logs[id]; {
	case summary.MissingCount > 0:
		verdict.AddProblem(Incomplete, "meeting %s lacks %d captions, questions or votes; another server of region %s can have them", name, summary.MissingCount, region)
	case summary.LacksExpectedRecords() && !text.isRestore && summary.HasSeal(meeting.ledger.Seal.Generation):
		verdict.AddProblem(Complete, "the copy has all text that region %s has of meeting %s, whose export is incomplete since a restore", region, name)
	case summary.HasSeal(meeting.ledger.Seal.Generation):
	case text.lacksSeal(id, meeting):
		verdict.AddProblem(Unverified, "the copy has no seal of the captions, questions and votes of meeting %s; "+
			"repeat the command once this server has caught up, or use another server of region %s", name, region)
	case summary.Damage != nil:
		verdict.AddProblem(Unverified, "the copy can lack the last captions, questions and votes of meeting %s: %v", name, summary.Damage)
	}
}

// waitForTextSeals waits until deadline for the whole text of each meeting whose recording region has sealed in the data directory files.
func waitForTextSeals(ctx context.Context, files fs.FS, region string, deadline time.Time) {
	if !textlog.IsSealingDirectory(files) {
		return
	}
	isPending := func(meeting string) bool {
		seal := readLedgerFile(files, meeting).Seal
		data, _ := fs.ReadFile(files, textlog.GetFilePath(meeting)) // CopyDirectory reports a failure.
		summary, _ := textlog.SummarizeFile(data, region)
		return hasSignature(seal, region) && (summary.MissingCount > 0 || !summary.HasSeal(seal.Generation)) && !IsMeetingDeleted(files, meeting)
	}
	for _, meeting := range ListEarlierMeetings(files, "") {
		for time.Now().Before(deadline) && ctx.Err() == nil && isPending(meeting) {
			timeutil.SleepUnlessDone(ctx, sealPollInterval)
		}
	}
}

// waitForText waits until ctx ends for the data directory files to have expected, which a running server can still be receiving.
func waitForText(ctx context.Context, files fs.FS, expected textlog.Holdings) {
	isPending := func(logName string) bool {
		data, _ := fs.ReadFile(files, textlog.GetFilePath(logName)) // CopyDirectory reports a failure.
		summary, _ := textlog.SummarizeFile(data, "")
		meeting, _ := textlog.ParseLogName(logName)
		return !summary.IncludesVector(expected[logName]) && !IsMeetingDeleted(files, meeting)
	}
	for meeting := range expected {
		for ctx.Err() == nil && isPending(meeting) {
			timeutil.SleepUnlessDone(ctx, sealPollInterval)
		}
	}
}

func readLedgerFile(files fs.FS, meeting string) segment.Ledger {
	data, _ := fs.ReadFile(files, getFileName(meeting, segment.LedgerFile)) // The recording store repairs a ledger.
	ledger, _ := segment.ParseLedger(data)
	return ledger
}

// lacksSeal reports whether the text of meeting, whose recording is sealed, should have a seal in the copy, and has none.
func (text *copiedText) lacksSeal(id segment.MeetingID, meeting *copiedMeeting) bool {
	summary, hasLog := text.logs[id]
	return text.isSealing && !summary.HasSeal(meeting.ledger.Seal.Generation) && (hasLog || !meeting.control.predatesText())
}

// isFinalSeal reports whether region has sealed the recording of a meeting that has ended. Only the text can then be the reason
// for segment.Ledger.IsRestored.
func isFinalSeal(seal segment.Seal, region string) bool {
	return seal.Generation == segment.EndedGeneration && seal.HasRegion(region)
}

// IsRestoredWithoutTextSeal reports whether region was restored from a backup that did not prove the text of meeting whole.
func IsRestoredWithoutTextSeal(files fs.FS, meeting, region string) bool {
	ledger := readLedgerFile(files, meeting)
	return ledger.IsRestored && isFinalSeal(ledger.Seal, region)
}

// ReadSealGeneration returns the generation of the seal of meeting in the data directory files, or 0 if it has none.
func ReadSealGeneration(files fs.FS, meeting string) uint32 {
	return readLedgerFile(files, meeting).Seal.Generation
}

// ListEarlierMeetings returns the meetings other than current that have a control log in the data directory files.
func ListEarlierMeetings(files fs.FS, current string) (meetings []string) {
	logs, _ := (&Refiller{Files: files, Meeting: current}).readEarlierLogs()
	for name, file := range logs {
		if name == control.GetFileName(file.Meeting) {
			meetings = append(meetings, file.Meeting)
		}
	}
	return meetings
}
