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
}

type directoryCopy struct {
	CopyOptions
	verdict  Verdict
	text     copiedText
	region   string
	meetings map[segment.MeetingID]*copiedMeeting
}

// CopyDirectory backs up or restores a data directory, and checks each meeting's chunks against its ledger. After an error
// the copy has no identity file, so that neither a server nor an export accepts it.
func CopyDirectory(ctx context.Context, options CopyOptions) (Verdict, error) {
	identity, err := ReadIdentity(options.Source)
	if err != nil {
		return Verdict{}, err
	}
	job := &directoryCopy{
		CopyOptions: options, verdict: Verdict{Status: Complete}, region: identity.GetRegionName(), meetings: map[segment.MeetingID]*copiedMeeting{},
	}
	// Ledgers and indexes precede the segments that they describe. The control logs follow those, so that they have every
	// command about the copied chunks.
	for _, fileType := range []segment.FileType{segment.LedgerFile, segment.IndexFile, segment.SegmentFile, segment.TombstoneFile, ""} {
		if err := job.copyFiles(ctx, fileType); err != nil {
			return Verdict{}, err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(job.meetings)) {
		job.checkMeeting(id)
		if err := job.writeLedger(id); err != nil {
			return Verdict{}, err
		}
	}
	for _, name := range segment.IdentityFileNames {
		if err := job.WriteFile(name, segment.EncodeIdentity(identity)); err != nil {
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
		}
		data, err := job.readFile(ctx, path, name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A running server removes files.
			status := Complete // checkMeeting reports the chunks that are lost with a recording file.
			if fileType == "" || len(job.getMeeting(name.Meeting).ledger.Held) == 0 {
				status = Incomplete
			}
			job.verdict.AddProblem(status, "%s: %v", path, err)
		}
		if data == nil || fileType == segment.LedgerFile {
			return nil
		}
		return job.WriteFile(path, data)
	})
}

// readFile adds the contents of the file at path to its meeting. With an error, it may return damaged contents.
func (job *directoryCopy) readFile(ctx context.Context, path string, name segment.FileName) (data []byte, err error) {
	if name.Type == segment.SegmentFile {
		data, err = DirectorySource{Files: job.Source}.ReadSegment(ctx, "", path)
		contents, scanError := segment.ScanFile(data)
		job.getMeeting(name.Meeting).chunks.AddSet(contents.GetChunkSet())
		for _, chunk := range contents.Chunks {
			if history.IsHistoryStream(chunk.Stream) {
				job.getMeeting(name.Meeting).extent.AddNote(chunk)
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
		job.getMeeting(name.Meeting).tombstone, err = segment.ParseTombstone(data)
	case control.IsFileName(path):
		_, _ = fmt.Sscanf(path, "control-%x", &name.Meeting) // IsFileName admits only valid numbers.
		job.getMeeting(name.Meeting).control.File = data
		fallthrough
	case path == control.InstallationFileName:
		_, err = control.ParseFile(data)
	}
	return data, cmp.Or(err, job.text.addFile(path, data, job.region))
}

func (job *directoryCopy) checkMeeting(id segment.MeetingID) {
	meeting := job.meetings[id]
	file, _ := control.ParseFile(meeting.control.File) // readFile has reported damage.
	ledger, name := &meeting.ledger, cmp.Or(file.Meeting, fmt.Sprintf("%016x", uint64(id)))
	expected, isSealed := ledger.Held, hasSignature(ledger.Seal, job.region)
	if isSealed || ledger.Seal.Generation == segment.EndedGeneration {
		expected = expected.GetUnion(ledger.Seal.GetRegionChunks(job.region))
	}
	missingCount := expected.GetDifference(meeting.chunks).GetDifference(meeting.tombstone.Chunks).GetCounterCount()
	undeleted := meeting.chunks.GetUnion(expected).GetUnion(ledger.Seal.Chunks).GetDifference(meeting.tombstone.Chunks)
	hasRun := file.StartsLive || hasMedia(undeleted) ||
		slices.ContainsFunc(file.Entries, func(entry control.Entry) bool { return entry.Kind == control.GoLive })
	problemCount := len(job.verdict.Problems)
	switch {
	case meeting.tombstone.Scope == segment.WholeMeeting, meeting.tombstone.Scope == segment.ListedChunks && len(undeleted) == 0:
		return
	case missingCount > 0:
		job.verdict.AddProblem(Incomplete, "meeting %s lacks %d acknowledged chunks; another server of region %s can have them", name, missingCount, job.region)
	case !isSealed && hasRun:
		job.verdict.AddProblem(Unverified, "region %s had not sealed meeting %s at the time of the backup, and can have saved more since", job.region, name)
	case !isSealed:
		job.verdict.AddProblem(Complete, "the copy has no recording of meeting %s; if that has been held, use another server of region %s", name, job.region)
	case !ledger.Seal.HasRegion(job.region):
		job.verdict.AddProblem(Complete, "the copy has all that region %s has of meeting %s, whose export is unverified since a restore", job.region, name)
	default:
		unfinished := meeting.extent.FindUnfinishedSources(undeleted.GetUnion(meeting.tombstone.Chunks))
		hasLeft := func(source history.Source) bool { return meeting.hasLeftRegion(source, job.region) }
		job.verdict.addUnfinishedSources(name, file.Entries, slices.DeleteFunc(unfinished, hasLeft))
	}
	if isSealed {
		job.text.checkMeeting(&job.verdict, id, name, job.region, ledger.Seal)
	}
	if job.ReportMeeting != nil && len(job.verdict.Problems) == problemCount {
		job.ReportMeeting(name)
	}
	if job.IsRestore && meeting.canHaveContinued(job.region) && !meeting.control.hasEnded() {
		job.verdict.AddProblem(Complete, "meeting %s had not ended at the time of the backup, and stays unverified if it goes on; hold the event as a new meeting", name)
	}
}

// hasLeftRegion reports whether another region has recorded a later part of each stream of source that the copy has.
// That region has the source's later reports, so its backup tells whether the source has finished.
func (meeting *copiedMeeting) hasLeftRegion(source history.Source, region string) bool {
	seal := meeting.ledger.Seal
	isOtherOrigin := func(origin segment.Origin) bool {
		return origin.Epoch == source.Epoch && origin.Region != segment.GetSignerID(region)
	}
	prefixes := slices.DeleteFunc(meeting.chunks.GetPrefixes(), func(prefix ranges.Range) bool { return history.GetSource(prefix.Stream) != source })
	sealedPrefixes := seal.Chunks.GetPrefixes()
	endsInCopy := func(prefix ranges.Range) bool { return !sealedPrefixes.HasCounter(prefix.Stream, prefix.End) }
	return slices.ContainsFunc(seal.Origins, isOtherOrigin) && len(prefixes) > 0 && !slices.ContainsFunc(prefixes, endsInCopy)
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
