package daemon

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock/timeutil"
)

// A data directory has an empty file with one of these names, since a rename succeeds on a full disk. It is outdatedMarkerName from a
// failed write, or the first start on the directory, until the server has stored what it missed, which can be a whole meeting.
const currentMarkerName, outdatedMarkerName = "disk-current", archive.OutdatedMarkerName

const (
	diskMarkerInterval = 200 * time.Millisecond
	// diskRecoveryDelay exceeds the time in which a working disk gets the ledgers and control logs, which list what it still lacks.
	diskRecoveryDelay = 3 * time.Second
)

// maintainDiskMarker keeps the marker's name up to date until ctx ends. It repeats a failed operation in the next interval.
func (process *Server) maintainDiskMarker(ctx context.Context) {
	currentPath, outdatedPath := filepath.Join(process.Config.DataDirectory, currentMarkerName), filepath.Join(process.Config.DataDirectory, outdatedMarkerName)
	failureTime := time.Now()
	for isRunning := true; isRunning; isRunning = timeutil.SleepUnlessDone(ctx, diskMarkerInterval) {
		status, isOutdated := process.GetIngestStatus(), hasFile(outdatedPath)
		isFailing := status.Recording.DiskError != ""
		if isFailing {
			failureTime = time.Now()
		}
		switch {
		case !isOutdated && !hasFile(currentPath):
			_ = os.WriteFile(outdatedPath, nil, 0o600)
		case !isOutdated && isFailing:
			_ = os.Rename(currentPath, outdatedPath)
		case isOutdated && time.Since(failureTime) > diskRecoveryDelay && status.IsReady && !status.Recording.IsStale:
			_ = os.Rename(outdatedPath, currentPath)
		}
	}
}

// waitForCurrentMarker gives a server that has just started on dataDirectory the time to catch up.
func waitForCurrentMarker(ctx context.Context, dataDirectory string) {
	ctx, cancel := context.WithTimeout(ctx, 2*diskRecoveryDelay)
	defer cancel()
	for isWaiting := true; isWaiting && hasFile(filepath.Join(dataDirectory, outdatedMarkerName)); {
		isWaiting = timeutil.SleepUnlessDone(ctx, diskMarkerInterval)
	}
}

func hasFile(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
