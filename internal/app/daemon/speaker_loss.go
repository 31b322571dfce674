package daemon

import (
	"errors"
	"os"
	"path/filepath"
)

var errMediaLost = errors.New("unsaved media was lost because the spool could not store it, so the recording can lack it")

// lossMarker lists the possible paths of the file that tells the next start of errMediaLost. The file is empty and outside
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

// recordLoss sets the result of GetLossError, and warns the next start.
func (agent *Speaker) recordLoss() {
	agent.lossError = errMediaLost
	if err := agent.lossMarker.createFile(); err != nil {
		agent.logger.Warn("the next start cannot report the loss", "error", err)
	}
}

// GetLossError returns an error if this start has lost unsaved media. It follows Stop.
func (agent *Speaker) GetLossError() error { return agent.lossError }
