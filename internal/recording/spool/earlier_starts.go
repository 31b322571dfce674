package spool

import (
	"cmp"
	"hash/crc32"
	"slices"
	"strings"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
)

// canBeOnAir counts all of an offline epoch as on air, because no server has a report of its earlier chunks.
func canBeOnAir(chunk media.Chunk) bool {
	header, _, _ := media.ParseBody(chunk.Body)
	return header.Mark == media.OnAir || chunk.Stream.Epoch.IsOffline()
}

func (queue *fileQueue) noteEarlierChunk(chunk media.Chunk) {
	prefix := ranges.Range{Stream: chunk.Stream, End: chunk.Counter + 1}
	queue.earlierChunks.AddRange(prefix)
	if canBeOnAir(chunk) {
		queue.earlierOnAirChunks.AddRange(prefix)
	}
}

// getStartEpoch returns an offline epoch that is equal for the files of one start, whose names differ only after their last hyphen.
func getStartEpoch(fileName string) media.Epoch {
	return media.NewEpoch(0, max(crc32.ChecksumIEEE([]byte(fileName[:strings.LastIndex(fileName, "-")])), 1))
}

// getQueuedStartMarks returns the recording.UnreadStartCounter marks of the files that are read only once earlier ones are resent.
func (queue *fileQueue) getQueuedStartMarks() (marks ranges.Set) {
	backlog := queue.getBacklogFiles()
	for _, stored := range queue.files {
		if stored.isUnread() && !slices.Contains(backlog, stored) {
			marks.AddCounter(stored.start, recording.UnreadStartCounter)
		}
	}
	return marks
}

// getUnreadableMarks returns the recording.UnreadStartCounter marks of the files that this start cannot read or list. A failed listing
// hides no file unless an earlier start is known.
func (spool *Spool) getUnreadableMarks() ranges.Set {
	if queue := &spool.files; queue.hasFailedListing && spool.config.GetPreviousEpoch != nil && spool.config.GetPreviousEpoch() != 0 {
		return ranges.Set{{Stream: queue.listingStream, First: recording.UnreadStartCounter, End: recording.UnreadStartCounter + 1}}
	}
	return spool.files.unreadableStarts
}

// getEarlierChunks returns recording.OnAirReport.EarlierChunks once no file waits to be read.
func (spool *Spool) getEarlierChunks() ranges.Set {
	queue := &spool.files
	if marks := spool.getUnreadableMarks(); len(marks) > 0 {
		return marks
	}
	chunks := slices.Clone(queue.earlierOnAirChunks)
	for _, prefix := range queue.earlierChunks {
		chunks.AddCounter(prefix.Stream, prefix.End-1)
	}
	if spool.config.GetPreviousEpoch != nil && len(chunks) == 0 && queue.damagedCount == 0 {
		if epoch := spool.config.GetPreviousEpoch(); epoch != 0 {
			chunks.AddCounter(media.StreamID{Speaker: spool.config.Speaker, Epoch: epoch, Kind: recording.EmptySpoolKind}, 0)
		}
	}
	return chunks.GetUnion(queue.earlierStarts).GetUnion(queue.earlierMarks)
}

// getLossMark replaces getEarlierChunks after a loss, which can be that of an epoch of which no server knows.
func (spool *Spool) getLossMark() (mark ranges.Set) {
	epoch := media.NewEpoch(0, 1) // A full disk can also lack the epoch log.
	if spool.config.GetPreviousEpoch != nil {
		epoch = cmp.Or(spool.config.GetPreviousEpoch(), epoch)
	}
	mark.AddCounter(media.StreamID{Speaker: spool.config.Speaker, Epoch: epoch, Kind: recording.EmptySpoolKind}, recording.LostSpoolCounter)
	return mark
}

// HasReadEarlierFiles reports whether every file of the earlier starts was read without an error.
func (spool *Spool) HasReadEarlierFiles() bool {
	return spool.air.hasReadSpool && len(spool.getUnreadableMarks()) == 0
}

// HasEarlierChunks reports whether chunks of an earlier start, or from before startTime, can be unsaved.
func (spool *Spool) HasEarlierChunks(now, startTime clock.Instant) bool {
	oldestTime, isOfEarlierStart := spool.files.getOldestCaptureTime(now)
	return isOfEarlierStart || oldestTime < startTime
}
