package textlog

import (
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/recording/segment"
)

// GetSealMarkerPath returns the path, in a data directory, of the empty file which states that the log of meeting had its region's
// final seal. A log that has lost the seal would otherwise look like one whose meeting has just ended.
func GetSealMarkerPath(meeting string) string {
	return "text-sealed-" + hex.EncodeToString([]byte(meeting))
}

// HasSealMarker reports whether the data directory files has GetSealMarkerPath(meeting).
func HasSealMarker(files fs.FS, meeting string) bool {
	_, err := fs.Stat(files, GetSealMarkerPath(meeting))
	return err == nil
}

func (log *Log) getSealMarkerPath() string {
	return filepath.Join(log.store.config.DataDirectory, GetSealMarkerPath(log.meeting))
}

// writeSealMarker creates the marker if the final seal is durable. The next call repeats a failed write.
func (log *Log) writeSealMarker() {
	log.mutex.Lock()
	isSealed := !log.policy.IsDeleted && hasSeal(log.seals, log.store.config.Region, segment.EndedGeneration) && log.durable.includesVector(log.held)
	log.mutex.Unlock()
	if isSealed && !HasSealMarker(os.DirFS(log.store.config.DataDirectory), log.meeting) {
		_ = durable.CreateFile(log.getSealMarkerPath(), 0o600, nil)
	}
}
