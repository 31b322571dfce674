package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// CopyOptions configure CopyDirectory.
type CopyOptions struct {
	// Source is a data directory, whose server may be running, or a backup.
	Source fs.FS
	// ExcludedDirectories has paths in Source that are not copied.
	ExcludedDirectories []string
	// IsRestore sets segment.Ledger.IsRestored for each meeting that can have gone on after Source was written.
	IsRestore bool
	// ScheduleReset is what the restored servers discard.
	ScheduleReset control.ScheduleReset
	// Siblings is what the other servers of the region had before the copy began. The zero value states nothing.
	Siblings SiblingLogs
	// WriteFile durably creates the copy of the file at path.
	WriteFile func(path string, data []byte) error
	// ReportMeeting gets the name of each meeting whose copy is whole and sealed. It may be nil.
	ReportMeeting func(name string)
}

// copiedMeeting is what a copy holds of one meeting.
type copiedMeeting struct {
	ledger    segment.Ledger
	control   ListedControl
	chunks    ranges.Set
	tombstone segment.Tombstone
	extent    history.Extent
	collector history.Collector
	// tombstoneFile is the contents of the source's tombstone, or nil. hasDeletedData is true if the siblings have deleted more of the copy.
	tombstoneFile  []byte
	hasDeletedData bool
	// state is from the installation's log.
	state control.MeetingState
}

type directoryCopy struct {
	CopyOptions
	verdict  Verdict
	text     copiedText
	replays  copiedReplays
	region   string
	regions  []segment.RegionNames
	meetings map[segment.MeetingID]*copiedMeeting
	// installation is the copy of the installation's log.
	installation control.File
	// removalEntries has the removals in the copied logs of all meetings.
	removalEntries []control.Entry
	// writtenSizes is the segment.Identity.BackupFiles of the copy. It is nil in a restore.
	writtenSizes map[string]int64
}

// CopyDirectory backs up or restores a data directory, and checks each meeting's chunks against its ledger. After an error
// the copy has no identity file, so that neither a server nor an export accepts it.
func CopyDirectory(ctx context.Context, options CopyOptions) (Verdict, error) {
	identity, err := ReadIdentity(options.Source)
	if err != nil {
		return Verdict{}, err
	}
	job := &directoryCopy{
		CopyOptions: options, verdict: Verdict{Status: Complete}, region: identity.GetRegionName(), regions: identity.Regions, meetings: map[segment.MeetingID]*copiedMeeting{},
		text: copiedText{expected: options.Siblings.text, isRestore: options.IsRestore}, replays: copiedReplays{},
	}
	if !options.IsRestore {
		job.listWrittenFiles()
	}
	earlierDigests := GetEarlierLogDigests(options.Source, "")
	// Ledgers and indexes precede the segments that they describe. The control logs follow those, so that they have every
	// command about the copied chunks.
	for _, fileType := range []segment.FileType{segment.LedgerFile, segment.IndexFile, segment.SegmentFile, segment.TombstoneFile, ""} {
		if err := job.copyFiles(ctx, fileType); err != nil {
			return Verdict{}, err
		}
	}
	job.checkInstallationLog()
	job.warnOfRestoredSchedule(time.Now())
	job.addKnownMeetings()
	if err := cmp.Or(job.checkBackupFiles(identity.BackupFiles), job.writeTombstones(), job.writeSiblingReports(), job.writeSiblingChoices()); err != nil {
		return Verdict{}, err
	}
	for _, id := range slices.Sorted(maps.Keys(job.meetings)) {
		job.meetings[id].voidOutdatedSeal(earlierDigests[getControlFileName(id)])
		job.addSiblingChunks(id)
		job.checkMeeting(id)
		if err := job.writeLedger(id); err != nil {
			return Verdict{}, err
		}
	}
	identity.BackupFiles = job.writtenSizes
	identityFile := segment.EncodeIdentity(identity)
	for _, name := range segment.IdentityFileNames {
		if err := options.WriteFile(name, identityFile); err != nil {
			return Verdict{}, err
		}
	}
	return job.verdict, nil
}

func (job *directoryCopy) getMeeting(id segment.MeetingID) *copiedMeeting {
	if job.meetings[id] == nil {
		job.meetings[id] = &copiedMeeting{}
	}
	return job.meetings[id]
}

// copyFiles copies the recording files of fileType or, if that is empty, the other files.
func (job *directoryCopy) copyFiles(ctx context.Context, fileType segment.FileType) error {
	return fs.WalkDir(job.Source, ".", func(path string, entry fs.DirEntry, err error) error {
		name, _ := segment.ParseFileName(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil || ctx.Err() != nil:
			return cmp.Or(err, ctx.Err())
		case entry.IsDir() && slices.Contains(job.ExcludedDirectories, path):
			return fs.SkipDir
		case name.Type != fileType || entry.IsDir() || strings.HasPrefix(entry.Name(), ".") || slices.Contains(segment.IdentityFileNames[:], path):
			return nil
		case job.Siblings.reports[path].data != nil || job.Siblings.serverOnlyPaths[path]:
			return nil
		}
		data, err := job.readFile(ctx, path, name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A running server removes files.
			status := Complete // checkMeeting reports the chunks that are lost with a recording file.
			if fileType == "" || len(job.getMeeting(name.Meeting).ledger.Held) == 0 {
				status = Incomplete
			}
			job.verdict.AddProblem(status, "%s: %v", path, err)
		}
		if data == nil || fileType == segment.LedgerFile || fileType == segment.TombstoneFile {
			return nil
		}
		if job.IsRestore && path == control.InstallationFileName {
			data = control.MarkRestoredSchedule(data, job.ScheduleReset)
		}
		return job.WriteFile(path, data)
	})
}

// readFile adds the contents of the file at path to its meeting. With an error, it may return damaged contents.
func (job *directoryCopy) readFile(ctx context.Context, path string, name segment.FileName) (data []byte, err error) {
	if name.Type == segment.SegmentFile {
		data, err = DirectorySource{Files: job.Source}.ReadSegment(ctx, "", path)
		contents, scanError := segment.ScanFile(data)
		meeting := job.getMeeting(name.Meeting)
		meeting.chunks.AddSet(contents.GetChunkSet())
		for _, chunk := range contents.Chunks {
			if meeting.extent.AddChunk(chunk); history.IsHistoryStream(chunk.Stream) {
				scanError = cmp.Or(scanError, meeting.collector.AddNote(chunk))
			}
		}
		if contents.HasInteriorDamage {
			scanError = contents.Damage
		}
		return data, cmp.Or(err, scanError)
	}
	data, err = fs.ReadFile(job.Source, path)
	switch {
	case err != nil:
		return nil, err
	case name.Type == segment.LedgerFile:
		job.getMeeting(name.Meeting).ledger, err = segment.ParseLedger(data)
	case name.Type == segment.TombstoneFile:
		job.getMeeting(name.Meeting).tombstoneFile = data
		job.getMeeting(name.Meeting).tombstone, err = segment.ParseTombstone(data)
	case control.IsFileName(path):
		job.getMeeting(getControlMeetingID(path)).control.File = data
		var file control.File
		file, err = control.ParseFile(data)
		job.removalEntries = append(job.removalEntries, selectRemovalEntries(file.Entries)...)
	case path == control.InstallationFileName:
		job.installation, err = control.ParseFile(data)
	}
	job.replays.addFile(path, data)
	err = cmp.Or(err, job.text.addFile(path, data, job.region))
	meeting, isLog := textlog.ParseFilePath(path)
	if _, isBranding := textlog.ParseLogName(meeting); isLog && !isBranding && err == nil && hasSignature(job.getMeeting(segment.GetMeetingID(meeting)).ledger.Seal, job.region) {
		return job.text.addExpectation(meeting, data)
	}
	return data, err
}

func (job *directoryCopy) checkMeeting(id segment.MeetingID) {
	meeting := job.meetings[id]
	file, _ := control.ParseFile(meeting.control.File) // readFile has reported damage.
	ledger, name := &meeting.ledger, cmp.Or(file.Meeting, meeting.state.Name, job.Siblings.logs[getControlFileName(id)].Meeting, fmt.Sprintf("%016x", uint64(id)))
	if meeting.tombstone.Scope != segment.NoDeletion {
		meeting.tombstone.Chunks.AddSet(selectVersion1Epochs(file.Entries, meeting.chunks.GetUnion(ledger.Seal.Chunks)))
	}
	expected, isSealed := ledger.Held, hasSignature(ledger.Seal, job.region)
	if isSealed || ledger.Seal.Generation == segment.EndedGeneration {
		expected = expected.GetUnion(ledger.Seal.GetRegionChunks(job.region).GetDifference(ledger.Seal.GetRegionChunks(segment.GetParkedName(job.region))))
	}
	missingCount := expected.GetDifference(meeting.chunks).GetDifference(meeting.tombstone.Chunks).GetCounterCount()
	undeleted := meeting.chunks.GetUnion(expected).GetUnion(ledger.Seal.Chunks).GetDifference(meeting.tombstone.Chunks)
	hasRun := file.StartsLive || hasMedia(undeleted) || hasMedia(ledger.Missing.GetDifference(meeting.tombstone.Chunks)) ||
		slices.ContainsFunc(file.Entries, func(entry control.Entry) bool { return entry.Kind == control.GoLive })
	unattributedCount := ledger.Seal.GetChunksWithoutOrigin().GetDifference(meeting.chunks).GetDifference(meeting.tombstone.Chunks).GetCounterCount()
	problemCount, controlProblem := len(job.verdict.Problems), job.findControlProblem(id, file, isSealed)
	if meeting.hasDeletedData {
		job.verdict.AddProblem(Unverified, "the copy has data of meeting %s that other servers have deleted, and that a restored server deletes; "+
			"repeat the command once this server has caught up, or use another server of region %s", name, job.region)
	}
	if meeting.tombstone.Scope == segment.WholeMeeting || meeting.state.IsDeleted && len(undeleted) == 0 {
		return
	}
	job.text.compareMeeting(&job.verdict, id, name, job.region)
	job.text.compareBranding(&job.verdict, name, job.region)
	job.checkReplay(meeting.state)
	switch {
	case missingCount > 0:
		job.verdict.AddProblem(Incomplete, "meeting %s lacks %d acknowledged chunks; another server of region %s can have them", name, missingCount, job.region)
	case controlProblem != "":
		job.verdict.AddProblem(Unverified, "the copy of meeting %s %s; repeat the command once this server has caught up, or use another server of region %s",
			name, controlProblem, job.region)
	case meeting.tombstone.Scope == segment.ListedChunks && len(undeleted) == 0:
		return
	case ledger.Seal.HasRegion(segment.GetParkedName(job.region)) && !hasMedia(meeting.chunks): // The home region's backup has the meeting.
		return
	case !isSealed && hasRun:
		job.verdict.AddProblem(Unverified, "region %s had not sealed meeting %s at the time of the backup, and can have saved more since", job.region, name)
	case !isSealed:
		if job.isSelected(meeting, file.Meeting) {
			job.verdict.AddProblem(Complete, "the copy has no recording of meeting %s, which had not gone live on this server", name)
		}
		job.warnOfRestore(meeting, name)
		return
	case unattributedCount > 0:
		job.verdict.AddProblem(Unverified, "the seal of meeting %s is of an earlier release, and does not tell which region has %d chunks that the copy lacks; "+
			"back up again while the servers of all regions run this release", name, unattributedCount)
	case !ledger.Seal.HasRegion(job.region):
		job.verdict.AddProblem(Complete, "the copy has all that region %s has of meeting %s, whose export is unverified since a restore", job.region, name)
	default:
		job.checkSpeakers(meeting, name, file, undeleted.GetUnion(meeting.tombstone.Chunks))
	}
	if isSealed {
		job.text.checkMeeting(&job.verdict, id, name, job.region, meeting)
	}
	if job.ReportMeeting != nil && len(job.verdict.Problems) == problemCount {
		job.ReportMeeting(name)
	}
	job.warnOfRestore(meeting, name)
}

func (job *directoryCopy) warnOfRestore(meeting *copiedMeeting, name string) {
	if job.IsRestore && meeting.canHaveContinued(job.region) && !meeting.control.hasEnded() && !meeting.state.HasEnded() {
		job.verdict.AddProblem(Complete, "meeting %s had not ended at the time of the backup, and stays unverified if it goes on; hold the event as a new meeting", name)
	}
}

// voidOutdatedSeal treats a meeting as resumed if its control log has changed since it had earlierDigest, before the ledger and the
// segments were copied. Only the seal of an ended meeting is then still valid.
func (meeting *copiedMeeting) voidOutdatedSeal(earlierDigest control.EntryID) {
	if seal := &meeting.ledger.Seal; seal.Generation != segment.EndedGeneration && computeLogDigest(meeting.control.getEntries()) != earlierDigest {
		seal.MergeSeal(segment.Seal{Generation: seal.Generation + 1})
	}
}

// hasSignature reports whether seal lists all chunks that the servers of region hold.
func hasSignature(seal segment.Seal, region string) bool {
	return seal.HasRegion(region) || seal.HasRegion(segment.GetRestoredName(region))
}

func hasMedia(chunks ranges.Set) bool {
	return slices.ContainsFunc(chunks, func(part ranges.Range) bool { return !history.IsHistoryStream(part.Stream) })
}

// canHaveContinued reports whether region can have recorded the meeting beyond the copied files, other than by a late resend.
func (meeting *copiedMeeting) canHaveContinued(region string) bool {
	seal := meeting.ledger.Seal
	if seal.IsEmpty() { // The meeting has no media, or is of a release without seals.
		return !meeting.ledger.IsFinal && !meeting.control.hasEnded()
	}
	return seal.Generation != segment.EndedGeneration || !seal.HasRegion(region)
}

func (job *directoryCopy) writeLedger(id segment.MeetingID) error {
	ledger := job.meetings[id].ledger
	ledger.IsRestored = ledger.IsRestored || job.IsRestore && job.meetings[id].canHaveContinued(job.region)
	ledger.IsRestored = ledger.IsRestored || job.IsRestore && isFinalSeal(ledger.Seal, job.region) && job.text.lacksSeal(id, job.meetings[id])
	if ledger.IsEmpty() {
		return nil
	}
	return job.WriteFile(segment.FileName{Meeting: id, Type: segment.LedgerFile}.String(), segment.EncodeLedger(ledger))
}

// WaitForSeals waits up to sealTimeout until the region of the data directory files has sealed each meeting that has ended.
func WaitForSeals(ctx context.Context, files fs.FS, region string) {
	isPending := func(name string) bool {
		data, _ := fs.ReadFile(files, name) // CopyDirectory reports a failure.
		ledger, _ := segment.ParseLedger(data)
		hasEnded := ledger.Seal.Generation == segment.EndedGeneration
		return hasEnded && !hasSignature(ledger.Seal, region)
	}
	names, _ := fs.Glob(files, "rec-*."+string(segment.LedgerFile)) // The pattern is valid.
	for deadline := time.Now().Add(sealTimeout); slices.ContainsFunc(names, isPending) && time.Now().Before(deadline) && ctx.Err() == nil; {
		timeutil.SleepUnlessDone(ctx, sealPollInterval)
	}
	waitForTextSeals(ctx, files, region, time.Now().Add(sealTimeout))
}
