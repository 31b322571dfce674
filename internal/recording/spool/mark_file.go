package spool

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
)

const (
	// MarkFileNamePrefix starts the name of each markFile.
	MarkFileNamePrefix = "marks-"
	// markInterval exceeds the time to save a chunk, so a speaker with two healthy servers writes no markFile.
	markInterval = 500 * time.Millisecond
	// maxMarkFileBytes exceeds the marks of a thousand epochs.
	maxMarkFileBytes = 1 << 16
)

var markFormat = record.Format{Magic: "MRMK", Version: 1}

// markFile has the marks that the next start adds to recording.OnAirReport.EarlierChunks. A file of chunks cannot show that it was
// cut or removed, so these name the on-air chunks that this start has written and not saved.
type markFile struct {
	name string
	// written has the prefix of each stream up to its last on-air chunk that has reached the disk. previous is its value one markInterval ago.
	written, previous ranges.Set
	// stored is the value of written in the file.
	stored           ranges.Set
	isOnDisk, isBusy bool
	nextUpdateTime   clock.Instant
}

// getOnAirPrefixes returns the prefix of each stream up to its last entry in source that is marked as on air.
func (source *file) getOnAirPrefixes() (prefixes ranges.Set) {
	for _, unsaved := range source.entries {
		if header, _, err := media.ParseBody(unsaved.chunk.Body); err == nil && header.Mark == media.OnAir {
			prefixes.AddRange(ranges.Range{Stream: unsaved.chunk.Stream, End: unsaved.chunk.Counter + 1})
		}
	}
	return prefixes
}

// updateMarkFile writes the file while chunks stay unsaved or the listing has failed, and removes it otherwise.
func (queue *fileQueue) updateMarkFile(now clock.Instant) {
	marks := &queue.marks
	if marks.name == "" || marks.isBusy || queue.isListing || now < marks.nextUpdateTime {
		return
	}
	hasBacklog := len(marks.previous.GetDifference(queue.saved)) > 0
	marks.previous, marks.nextUpdateTime = slices.Clone(marks.written), now.Add(markInterval)
	switch {
	case hasBacklog && !slices.Equal(marks.written, marks.stored) || queue.hasFailedListing && !marks.isOnDisk:
		queue.writeMarkFile()
	case marks.isOnDisk && !queue.hasFailedListing && len(marks.stored.GetDifference(queue.saved)) == 0:
		queue.removeMarkFile()
	}
}

func (queue *fileQueue) writeMarkFile() {
	marks := &queue.marks
	written := slices.Clone(marks.written)
	contents := recording.NewWrittenMarks(written)
	if queue.hasFailedListing { // A start that finds this file has listed the others too.
		contents.AddCounter(queue.listingStream, recording.ReadStartCounter)
	}
	data, _ := ranges.AppendSet(nil, contents, math.MaxInt)
	marks.isBusy = true
	request := node.DiskRequest{Operation: node.DiskReplace, Name: marks.name, Data: markFormat.AppendEnvelope(nil, data)}
	queue.env.Disk.Submit(request, func(_ clock.Instant, result node.DiskResult) {
		if marks.isBusy = false; result.Err == nil { // The next update repeats a failure, and writeFile reports a failing disk.
			marks.stored, marks.isOnDisk = written, true
		}
	})
}

func (queue *fileQueue) removeMarkFile() {
	if marks := &queue.marks; marks.isOnDisk {
		marks.stored, marks.isOnDisk = nil, false
		queue.removeFile(marks.name)
	}
}

// loadMarkFile adds the file of an earlier start to earlierMarks, and keeps it until they are reported.
func (queue *fileQueue) loadMarkFile(name string) {
	queue.loadingMarkFileCount++
	queue.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRead, Name: name, Length: maxMarkFileBytes}, func(_ clock.Instant, result node.DiskResult) {
		queue.loadingMarkFileCount--
		content, envelopeError := markFormat.ParseEnvelope(result.Data)
		reader := binenc.NewReader(content)
		marks, err := ranges.ReadSet(&reader)
		if err = cmp.Or(result.Err, envelopeError, err); err != nil {
			queue.env.Logger.Warn("list of unsaved chunks is damaged or unreadable; an export cannot tell whether the spool has lost some", "file", name, "error", err)
		}
		if queue.earlierMarks.AddSet(marks); result.Err == nil {
			queue.keptNames = append(queue.keptNames, name)
		}
	})
}
