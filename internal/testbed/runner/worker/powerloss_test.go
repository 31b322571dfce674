//go:build linux

package worker

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestPowerLossKeepsExactlyTheSyncedBlocks(t *testing.T) {
	const syncedBytes, unsyncedBytes, maxBlockBytes = 50_000, 1 << 20, 1 << 16
	directory := t.TempDir()
	file, err := os.Create(filepath.Join(directory, "segment"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if isUnsupported(truncateUnallocatedBlocks(file)) {
		t.Skip("the temporary directory's file system lists no extents")
	}
	// The kernel may write a file back at any moment, but not in every attempt.
	for range 10 {
		_, firstErr := file.WriteAt(make([]byte, syncedBytes), 0)
		syncErr := errors.Join(file.Truncate(syncedBytes), file.Sync())
		_, secondErr := file.WriteAt(make([]byte, unsyncedBytes), syncedBytes)
		dropErr := dropUnsyncedWrites(directory)
		info, err := file.Stat()
		if err = errors.Join(firstErr, syncErr, secondErr, dropErr, err); err != nil {
			t.Fatal(err)
		}
		if info.Size() < syncedBytes {
			t.Fatalf("the file has %d bytes, expected at least the %d synced ones", info.Size(), syncedBytes)
		}
		if info.Size() <= syncedBytes+maxBlockBytes {
			return
		}
	}
	t.Errorf("the file kept its %d unsynced bytes in every attempt, expected at most one block", unsyncedBytes)
}
