package spool

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// MaxProvisionalBytes is the payload after which the caller must call ReplaceProvisionalChunks.
	MaxProvisionalBytes = 4 << 20
	// replacementTimeout is how long a stalled disk can delay the first media.
	replacementTimeout = 150 * time.Millisecond
)

// provisionalFile has chunks whose final numbers are not known yet. This start never sends them. After a crash,
// the next start finds an ordinary file of the spool.
type provisionalFile struct {
	// file is nil unless the disk may have provisional chunks.
	file      *file
	hasFailed bool
	// isReplacing is true while the final chunks are being written. None of them is sent before sendTime.
	isReplacing bool
	sendTime    clock.Instant
}

// getFileNonce returns a random number that differs for each file.
func (queue *fileQueue) getFileNonce() uint32 { return queue.startNonce + uint32(queue.nextSequence) }

// GetProvisionalEpoch returns the offline epoch for the chunks of the next provisional file.
func (spool *Spool) GetProvisionalEpoch() media.Epoch {
	return media.NewEpoch(0, max(spool.files.getFileNonce(), 1))
}

// WriteProvisionalChunks makes chunks durable for the next start.
func (spool *Spool) WriteProvisionalChunks(chunks []media.Chunk) {
	queue, provisional := &spool.files, &spool.files.provisional
	if queue.env.Disk == nil || provisional.hasFailed {
		return
	}
	var data []byte
	if provisional.file == nil {
		provisional.file = queue.createFile(queue.getFileNonce())
		data = segment.AppendHeader(nil, provisional.file.salt)
	}
	for _, chunk := range chunks {
		data = segment.AppendRecord(data, provisional.file.salt, chunk)
	}
	handleResult := func(_ clock.Instant, result node.DiskResult) {
		if result.Err != nil {
			provisional.hasFailed = true
			queue.noteDiskResult("write", result.Err)
		}
	}
	queue.env.Disk.Submit(node.DiskRequest{Operation: node.DiskAppend, Name: provisional.file.name, Data: data}, handleResult)
	queue.env.Disk.Submit(node.DiskRequest{Operation: node.DiskSync, Name: provisional.file.name}, handleResult)
}

// ReplaceProvisionalChunks calls addChunks, which passes the same media with its final numbers to AddChunk. Those chunks replace
// the provisional ones in one atomic write, so a crash leaves exactly one version. It calls noteRemoved once the provisional ones are gone.
func (spool *Spool) ReplaceProvisionalChunks(now clock.Instant, addChunks, noteRemoved func()) {
	queue, provisional := &spool.files, &spool.files.provisional
	target := provisional.file
	if target == nil {
		addChunks()
		noteRemoved()
		return
	}
	provisional.isReplacing, provisional.sendTime = true, now.Add(replacementTimeout)
	queue.openFile(now, target)
	addChunks()
	queue.current, provisional.file, provisional.hasFailed, target.isOnDisk = nil, nil, false, true
	data := target.appendRecords(segment.AppendHeader(nil, target.salt))
	queue.env.Disk.Submit(node.DiskRequest{Operation: node.DiskReplace, Name: target.name, Data: data}, func(_ clock.Instant, result node.DiskResult) {
		queue.noteDiskResult("write", result.Err)
		target.needsRewrite, target.hasUnwrittenEntries = result.Err != nil, result.Err != nil
		finishReplacement := func(_ clock.Instant, result node.DiskResult) {
			if provisional.isReplacing, provisional.sendTime = false, 0; result.Err == nil {
				noteRemoved()
			}
		}
		if result.Err == nil {
			finishReplacement(now, result)
		} else { // A full disk still permits a removal.
			queue.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRemove, Name: target.name}, finishReplacement)
		}
	})
}

// GetEarliestSendTime returns the time before which the caller must send no chunk, because the disk may have a provisional version of it.
func (spool *Spool) GetEarliestSendTime() clock.Instant { return spool.files.provisional.sendTime }
