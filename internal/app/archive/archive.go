// Package archive reads a meeting's recording as the union of several servers' files, from data
// directories or over HTTP, and compares that union with the meeting's seal.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// prefetchCount is the number of segments that are read ahead. It bounds memory at about 32 MiB.
const prefetchCount = 6

// sealTimeout exceeds the time in which servers that have just started seal a meeting.
const sealTimeout, sealPollInterval = 6 * time.Second, 250 * time.Millisecond

// ErrDeleted reports that a meeting has a tombstone and no other media.
var ErrDeleted = errors.New("the recording was deleted")

// sourceState is what an Archive knows of one source.
type sourceState struct {
	source  Source
	listing Listing
	// listError means that the source is not used. readError is the first failed read of a segment.
	listError, readError error
	// damage describes the first damaged segment.
	damage error
	// hasUnknownSegment is true if neither a segment nor its index could be read.
	hasUnknownSegment bool
}

// Archive is one meeting on a set of sources.
type Archive struct {
	meeting string
	sources []*sourceState
	// seal is the union of the sources' seals, and acknowledged that of their ledgers and indexes.
	seal         segment.Seal
	acknowledged ranges.Set
	// visited is the chunks that ReadChunks has passed on. It never passes on deleted ones.
	visited, deleted ranges.Set
	extent           history.Extent
}

// Open lists the meeting's files on every source, and waits up to sealTimeout for a pending seal. It fails only if no source
// can be listed, none holds the meeting, the meeting was deleted, or the sources are of different deployments.
func Open(ctx context.Context, meeting string, sources []Source) (*Archive, error) {
	archive := &Archive{meeting: meeting}
	for _, source := range sources {
		archive.sources = append(archive.sources, &sourceState{source: source})
	}
	// One server may know of a chunk that another has yet to list, so the files are listed after all inventories.
	archive.readInventories(ctx)
	for deadline := time.Now().Add(sealTimeout); archive.isSealPending() && time.Now().Before(deadline) && timeutil.SleepUnlessDone(ctx, sealPollInterval); {
		archive.readInventories(ctx)
	}
	archive.listSources(ctx)
	if err := archive.checkDeployments(); err != nil {
		return nil, err
	}
	problems := []error{fmt.Errorf("found no recording of meeting %q", meeting)}
	hasFiles, isDeleted := false, false
	for _, state := range archive.sources {
		if state.listError != nil {
			problems = append(problems, fmt.Errorf("%v: %w", state.source, state.listError))
		}
		archive.deleted.AddSet(state.listing.Deleted)
		hasFiles = hasFiles || len(state.listing.Segments) > 0 || len(state.listing.Acknowledged) > 0
		isDeleted = isDeleted || state.listing.HasTombstone
	}
	if isDeleted {
		archive.deleted.AddSet(selectVersion1Epochs(archive.listEntries(), archive.seal.Chunks.GetUnion(archive.acknowledged)))
	}
	switch {
	case isDeleted && !hasMedia(archive.getExpectedChunks()):
		return nil, fmt.Errorf("meeting %q: %w", meeting, ErrDeleted)
	case !hasFiles:
		if len(problems) > len(archive.sources) {
			problems[0] = fmt.Errorf("no source of meeting %q could be read; if the servers wait for one that is gone, "+
				"export their directories with --data-directory, or start them with --force-start", meeting)
		}
		return nil, errors.Join(problems...)
	}
	return archive, nil
}

func (archive *Archive) readInventories(ctx context.Context) {
	archive.listSources(ctx)
	for _, state := range archive.sources {
		archive.acknowledged.AddSet(state.listing.Acknowledged)
		archive.seal.MergeSeal(state.listing.Seal)
	}
}

// isSealPending reports whether the meeting is over, and a running server's region can still seal it.
func (archive *Archive) isSealPending() bool {
	isOver := slices.ContainsFunc(archive.sources, func(state *sourceState) bool { return state.listing.IsOver })
	return isOver && len(archive.getExpectedChunks()) > 0 && slices.ContainsFunc(archive.sources, func(state *sourceState) bool {
		listing := &state.listing
		return listing.IsRunning && !listing.IsRestored && !listing.IsDeleted && !archive.seal.HasRegion(listing.Identity.GetRegionName())
	})
}

// listSources lists each source that has not failed yet.
func (archive *Archive) listSources(ctx context.Context) {
	var group sync.WaitGroup
	for _, state := range archive.sources {
		if state.listError == nil {
			group.Go(func() {
				state.listing, state.listError = state.source.ListFiles(ctx, archive.meeting)
				if state.listError != nil {
					state.listing = Listing{}
				}
			})
		}
	}
	group.Wait()
	archive.alignRegions()
}

// checkDeployments refuses to unite the files of two deployments, whose meetings may have the same name.
func (archive *Archive) checkDeployments() error {
	var listed []*sourceState
	for _, state := range archive.sources {
		if state.listError == nil {
			listed = append(listed, state)
		}
	}
	for index, state := range listed {
		for _, earlier := range listed[:index] {
			identity, earlierIdentity := state.listing.Identity, earlier.listing.Identity
			// A server that got an empty disk after a replacement of the keys shares only the latest ID.
			isRelated := slices.ContainsFunc(listed, func(other *sourceState) bool {
				return other.listing.Identity.HasSameOrigin(identity) && other.listing.Identity.HasSameOrigin(earlierIdentity)
			})
			if !isRelated {
				return fmt.Errorf("%v is of deployment %s and %v of deployment %s, expected sources of one deployment",
					earlier.source, earlierIdentity.GetDeploymentID(), state.source, identity.GetDeploymentID())
			}
		}
	}
	return nil
}

// getChunks returns the segment's chunks according to its index.
func (listed ListedSegment) getChunks() (chunks ranges.Set, isKnown bool) {
	index, err := segment.ParseIndex(listed.Index)
	if err != nil || index.SizeBytes != listed.SizeBytes {
		return nil, false
	}
	return index.Chunks, true
}

// getExpectedChunks returns the sealed or acknowledged chunks that are not deleted.
func (archive *Archive) getExpectedChunks() ranges.Set {
	return archive.seal.Chunks.GetUnion(archive.acknowledged).GetDifference(archive.deleted)
}

// GetExpectedChunkCount estimates the number of chunks that ReadChunks visits.
func (archive *Archive) GetExpectedChunkCount() uint64 {
	return archive.getExpectedChunks().GetCounterCount()
}

// ReadChunks calls visit once for each distinct chunk, history notes included, in no particular order
// and in bounded memory. chunk.Body is valid during the call. A segment is read only if its index lists a
// chunk that no earlier source had. A failing source is not an error; it shows in the Report.
func (archive *Archive) ReadChunks(ctx context.Context, visit func(chunk media.Chunk) error) (Report, error) {
	archive.visited = nil
	for _, state := range archive.sources {
		if err := archive.readSource(ctx, state, visit); err != nil {
			return Report{}, err
		}
	}
	return archive.buildReport(nil), nil
}

func (archive *Archive) readSource(ctx context.Context, state *sourceState, visit func(chunk media.Chunk) error) error {
	var needed []ListedSegment
	for _, listed := range state.listing.Segments {
		if chunks, isKnown := listed.getChunks(); !isKnown || len(chunks.GetDifference(archive.visited).GetDifference(archive.deleted)) > 0 {
			needed = append(needed, listed)
		}
	}
	for listed, result := range prefetchSegments(ctx, state.source, archive.meeting, needed) {
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("read recording: %w", err)
		}
		archive.noteResult(state, listed, result)
		if errors.Is(result.err, ErrUnreachable) {
			return nil
		}
		for _, chunk := range result.Chunks {
			if archive.visited.HasCounter(chunk.Stream, chunk.Counter) || archive.deleted.HasCounter(chunk.Stream, chunk.Counter) {
				continue
			}
			archive.visited.AddCounter(chunk.Stream, chunk.Counter)
			archive.extent.AddChunk(chunk)
			if err := visit(chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteResult records what the read of a segment shows about its source.
func (archive *Archive) noteResult(state *sourceState, listed ListedSegment, result segmentResult) {
	_, isKnown := listed.getChunks()
	state.readError = cmp.Or(state.readError, result.err)
	if !isKnown && result.err != nil && len(result.Chunks) == 0 && !errors.Is(result.err, ErrUnreachable) {
		state.hasUnknownSegment = true
	}
	if result.HasInteriorDamage || result.Damage != nil && isKnown {
		state.damage = cmp.Or(state.damage, fmt.Errorf("%s: %w", listed.Name, result.Damage))
	}
	if !isKnown && !state.listing.HasLedger && result.HasInteriorDamage {
		archive.acknowledged.AddSet(result.EstimateWrittenChunks())
	}
}

type segmentResult struct {
	segment.Contents
	err error
}

// prefetchSegments yields the segments in order, and reads up to prefetchCount of them at once.
func prefetchSegments(ctx context.Context, source Source, meeting string, segments []ListedSegment) iter.Seq2[ListedSegment, segmentResult] {
	return func(yield func(ListedSegment, segmentResult) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var inFlight []chan segmentResult
		for index, listed := range segments {
			for _, next := range segments[index+len(inFlight) : min(index+prefetchCount, len(segments))] {
				results := make(chan segmentResult, 1)
				inFlight = append(inFlight, results)
				go func() { results <- scanSegment(ctx, source, meeting, next.Name) }()
			}
			result := <-inFlight[0]
			inFlight = inFlight[1:]
			if !yield(listed, result) {
				return
			}
		}
	}
}

func scanSegment(ctx context.Context, source Source, meeting, name string) segmentResult {
	data, readError := source.ReadSegment(ctx, meeting, name)
	if data == nil && readError != nil {
		return segmentResult{err: readError}
	}
	contents, err := segment.ScanFile(data)
	if err != nil {
		return segmentResult{err: fmt.Errorf("%s: %w", name, err)}
	}
	return segmentResult{Contents: contents, err: readError}
}

// ReadDirectories calls visit for every stored copy of every media chunk of meeting in the servers' data
// directories, in no particular order and in bounded memory. chunk.Body is valid during the call. It is
// for checking each copy; an export uses Open.
func ReadDirectories(ctx context.Context, meeting string, directories []fs.FS, visit func(chunk media.Chunk) error) error {
	for _, files := range directories {
		listing, err := listSegments(files, meeting)
		if err != nil {
			return err
		}
		for _, listed := range listing.Segments {
			result := scanSegment(ctx, DirectorySource{Files: files}, meeting, listed.Name)
			if err := errors.Join(result.err, ctx.Err()); err != nil {
				return err
			}
			for _, chunk := range result.Chunks {
				if history.IsHistoryStream(chunk.Stream) {
					continue
				}
				if err := visit(chunk); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
