// Package archive reads a meeting's recording as the union of several servers' files, from data
// directories or over HTTP, and judges whether that union must hold every saved chunk.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"sync"

	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// prefetchCount is the number of segments that are read ahead. It bounds memory at about 32 MiB.
const prefetchCount = 6

// ErrDeleted reports that a source holds the meeting's tombstone.
var ErrDeleted = errors.New("the recording was deleted")

// sourceState is what an Archive knows of one source.
type sourceState struct {
	source  Source
	listing Listing
	// listError means that the source is not used. readError is the first failed read of a segment.
	listError, readError error
	// expected is the chunks that the source's indexes list.
	expected ranges.Set
	// hasUnreadChunks is true if a segment could not be read, and nothing tells which chunks it holds.
	hasUnreadChunks bool
}

// Archive is one meeting on a set of sources.
type Archive struct {
	meeting string
	sources []*sourceState
	// visited is the chunks that ReadChunks has passed on.
	visited ranges.Set
}

// Open lists the meeting's files on every source. It fails only if no source can be listed, none holds
// the meeting, or one says that it was deleted.
func Open(ctx context.Context, meeting string, sources []Source) (*Archive, error) {
	archive := &Archive{meeting: meeting}
	var group sync.WaitGroup
	for _, source := range sources {
		state := &sourceState{source: source}
		archive.sources = append(archive.sources, state)
		group.Go(func() { state.listFiles(ctx, meeting) })
	}
	group.Wait()
	problems := []error{fmt.Errorf("found no recording of meeting %q", meeting)}
	hasSegments := false
	for _, state := range archive.sources {
		if state.listError != nil {
			problems = append(problems, fmt.Errorf("%v: %w", state.source, state.listError))
		} else if state.listing.IsDeleted {
			return nil, fmt.Errorf("meeting %q on %v: %w", meeting, state.source, ErrDeleted)
		}
		hasSegments = hasSegments || len(state.listing.Segments) > 0
	}
	if !hasSegments {
		return nil, errors.Join(problems...)
	}
	return archive, nil
}

func (state *sourceState) listFiles(ctx context.Context, meeting string) {
	if state.listing, state.listError = state.source.ListFiles(ctx, meeting); state.listError != nil {
		state.listing = Listing{}
	}
	if index, err := segment.ParseIndex(state.listing.DurableIndex); err == nil {
		state.expected = index.Chunks
		return
	}
	state.listing.DurableIndex, state.listing.IsReconciled = nil, false
	for _, listed := range state.listing.Segments {
		chunks, _ := listed.getChunks()
		state.expected.AddSet(chunks)
	}
}

// getChunks returns the segment's chunks according to its index.
func (listed ListedSegment) getChunks() (chunks ranges.Set, isKnown bool) {
	index, err := segment.ParseIndex(listed.Index)
	if err != nil || index.SizeBytes != listed.SizeBytes {
		return nil, false
	}
	return index.Chunks, true
}

// GetExpectedChunkCount estimates the number of chunks that ReadChunks visits, from the indexes.
func (archive *Archive) GetExpectedChunkCount() uint64 {
	var expected ranges.Set
	for _, state := range archive.sources {
		expected.AddSet(state.expected)
	}
	return expected.GetCounterCount()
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
	return archive.buildReport(), nil
}

func (archive *Archive) readSource(ctx context.Context, state *sourceState, visit func(chunk media.Chunk) error) error {
	var needed []ListedSegment
	for _, listed := range state.listing.Segments {
		if chunks, isKnown := listed.getChunks(); !isKnown || len(chunks.GetDifference(archive.visited)) > 0 {
			needed = append(needed, listed)
		}
	}
	for listed, result := range prefetchSegments(ctx, state.source, archive.meeting, needed) {
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("read recording: %w", err)
		}
		if result.err != nil {
			_, isKnown := listed.getChunks()
			state.hasUnreadChunks = state.hasUnreadChunks || !isKnown && state.listing.DurableIndex == nil
			if state.readError == nil {
				state.readError = result.err
			}
			if errors.Is(result.err, errUnreachable) {
				return nil
			}
			continue
		}
		for chunk := range result.chunks {
			if archive.visited.HasCounter(chunk.Stream, chunk.Counter) {
				continue
			}
			archive.visited.AddCounter(chunk.Stream, chunk.Counter)
			if err := visit(chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

type segmentResult struct {
	chunks iter.Seq[media.Chunk]
	err    error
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
	data, err := source.ReadSegment(ctx, meeting, name)
	if err != nil {
		return segmentResult{err: err}
	}
	chunks, err := segment.ScanChunks(data)
	if err != nil {
		return segmentResult{err: fmt.Errorf("%s: %w", name, err)}
	}
	return segmentResult{chunks: chunks}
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
			for chunk := range result.chunks {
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
