package daemon

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
)

// runningKeysFileName is the file of the data directory that has the deployment in effect while new keys wait for the meeting's end.
const runningKeysFileName = "key-step.yaml"

func (mode serverMode) getRunningKeysPath() string {
	return filepath.Join(mode.configured.DataDirectory, runningKeysFileName)
}

// storeRunningKeys writes runningKeysFileName if new keys are pending, and otherwise removes that file.
func (mode serverMode) storeRunningKeys(logger *slog.Logger) {
	if mode.pendingReload == nil {
		mode.removeRunningKeys(logger)
		return
	}
	encoded, err := mode.configured.Deployment.Encode()
	if err == nil {
		err = mode.directoryLock.ReplaceFile(runningKeysFileName, encoded)
	}
	if err != nil {
		logger.Warn("the keys in use were not stored; do not restart the server before the meeting's end", "error", err)
	}
}

func (mode serverMode) removeRunningKeys(logger *slog.Logger) {
	if err := os.Remove(mode.getRunningKeysPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the file of a completed key replacement was not removed", "error", err)
	}
}

// canChangeKeys reports whether the meeting is known not to be live. Servers have no link while their keys differ.
func (process *Server) canChangeKeys() bool {
	snapshot := process.getMeetingControl()
	return snapshot != nil && snapshot.Phase != control.Live
}

// getPublishedRegions returns the servers and keys that participants should use.
func (process *Server) getPublishedRegions() []deployment.Region {
	return process.mode.siblingKeys.applyOverrides(process.mode.meeting.Deployment.Regions)
}
