package daemon

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/recording/spool"
)

var errMediaLost = errors.New("unsaved media was lost because the spool could not store it, so the recording can lack it")

// lossMarker lists the possible paths of the file that tells later starts of errMediaLost. The file is empty and outside
// the spool directory, because a full disk can have no block for contents or for a new directory.
type lossMarker []string

// newLossMarker takes SpeakerOptions.DataDirectory as dataDirectory.
func newLossMarker(spoolDirectory, dataDirectory string) lossMarker {
	name := "meshrelay-" + filepath.Base(spoolDirectory) + ".lost"
	marker := lossMarker{filepath.Join(filepath.Dir(spoolDirectory), name)}
	if profile, err := os.UserConfigDir(); err == nil && dataDirectory == "" {
		// It comes first, since the next start can select another default spool directory.
		marker = append(lossMarker{filepath.Join(profile, name)}, marker...)
	}
	// A disk that is read-only or has no free inode takes none of those. The runtime directory is in memory, and lasts until a reboot.
	if root, err := createTemporarySpoolRoot(); err == nil {
		marker = append(marker, filepath.Join(root, name))
	}
	if root := os.Getenv("XDG_RUNTIME_DIR"); filepath.IsAbs(root) {
		marker = append(marker, filepath.Join(root, name))
	}
	return marker
}

// createFile uses the first path that is writable.
func (marker lossMarker) createFile() (err error) {
	for _, path := range marker {
		if err = os.WriteFile(path, nil, 0o600); err == nil {
			break
		}
	}
	return err
}

// removeFiles reports whether a file existed.
func (marker lossMarker) removeFiles() (wasPresent bool) {
	for _, path := range marker {
		wasPresent = os.Remove(path) == nil || wasPresent
	}
	return wasPresent
}

func (marker lossMarker) hasFile() bool { return slices.ContainsFunc(marker, hasFile) }

// setLossMarker creates or removes the marker, unless an earlier start has left it.
func (agent *Speaker) setLossMarker(isSet bool) error {
	switch {
	case agent.hasEarlierLoss:
	case isSet:
		return agent.lossMarker.createFile()
	default:
		agent.lossMarker.removeFiles()
	}
	return nil
}

// maintainLossMarker keeps the marker set until ctx ends for as long as a crash would lose on-air media that the spool could not store.
func (agent *Speaker) maintainLossMarker(ctx context.Context) {
	for isSet := false; timeutil.SleepUnlessDone(ctx, spool.WriteInterval); {
		status := agent.GetStatus().Recording
		if canLose := status.CanLoseOnAirMedia(); canLose != isSet && agent.setLossMarker(canLose) == nil { // The next interval repeats a failure.
			isSet = canLose
		}
	}
}

// GetLossError returns an error if this start has lost unsaved media. It follows Stop.
func (agent *Speaker) GetLossError() error { return agent.lossError }
