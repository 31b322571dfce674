package control

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/node"
)

const (
	// fileHeader names the format and its version. The entries follow it.
	fileHeader = "meshrelay control 1\n"
	// maxFileBytes holds twice MaxEntryCount entries of the largest size.
	maxFileBytes = 24 << 20
	// writeRetryDelay is the time between two attempts to write to a failing disk.
	writeRetryDelay = 5 * time.Second
)

// storage is the state of a replica's file, which each change replaces atomically.
type storage struct {
	isLoaded, isDirty, isWriting bool
	// retryTime is when to repeat a failed write, or 0.
	retryTime clock.Instant
}

// IsLoaded reports whether the stored log has been merged, or has turned out to be unreadable.
func (replica *Replica) IsLoaded() bool { return replica.storage.isLoaded }

func (replica *Replica) getFileName() string {
	hash := sha256.Sum256([]byte(replica.meeting))
	return fmt.Sprintf("control-%x", hash[:8])
}

func (replica *Replica) loadEntries() {
	request := node.DiskRequest{Operation: node.DiskRead, Name: replica.getFileName(), Length: maxFileBytes}
	replica.env.Disk.Submit(request, func(_ clock.Instant, result node.DiskResult) {
		entries, err := parseFile(result)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			replica.env.Logger.Error("control log is unreadable; using the other servers' copies", "file", request.Name, "error", err)
		}
		hasUnstoredEntries := replica.storage.isDirty
		replica.mergeEntries(entries)
		replica.storage.isLoaded, replica.storage.isDirty = true, hasUnstoredEntries
		replica.storeEntries()
	})
}

func parseFile(result node.DiskResult) ([]Entry, error) {
	if result.Err != nil {
		return nil, result.Err
	}
	data, hasHeader := bytes.CutPrefix(result.Data, []byte(fileHeader))
	if !hasHeader {
		return nil, fmt.Errorf("file starts with %.20q, expected %q", result.Data, fileHeader)
	}
	return parseEntries(data)
}

func (replica *Replica) storeEntries() {
	state := &replica.storage
	if !state.isLoaded || !state.isDirty || state.isWriting || state.retryTime != 0 {
		return
	}
	data := []byte(fileHeader)
	for index := range replica.entries {
		data = appendEntry(data, &replica.entries[index])
	}
	state.isDirty, state.isWriting = false, true
	request := node.DiskRequest{Operation: node.DiskReplace, Name: replica.getFileName(), Data: data}
	replica.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		if result.Err != nil {
			replica.env.Logger.Error("control log was not written", "file", request.Name, "error", result.Err)
			state.isDirty, state.retryTime = true, now.Add(writeRetryDelay)
		}
		state.isWriting = false
		replica.storeEntries()
	})
}
