package archive

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/recording/segment"
)

// A later transfer of a backup can omit any file, also the one that tells which others must exist. So the identity, without which no command
// accepts the backup, has segment.Identity.BackupFiles.

// listWrittenFiles makes job.WriteFile add each file to job.writtenSizes, except the segments and their indexes, which the ledgers cover.
func (job *directoryCopy) listWrittenFiles() {
	writeFile := job.WriteFile
	job.writtenSizes = map[string]int64{}
	job.WriteFile = func(path string, data []byte) error {
		if name, _ := segment.ParseFileName(path); name.Type != segment.SegmentFile && name.Type != segment.IndexFile {
			job.writtenSizes[path] = int64(len(data))
		}
		return writeFile(path, data)
	}
}

// checkBackupFiles reports those of expectedSizes that the source lacks or has with another size. A restore recreates the empty ones, which are markers.
func (job *directoryCopy) checkBackupFiles(expectedSizes map[string]int64) error {
	var invalidPaths []string
	for _, path := range slices.Sorted(maps.Keys(expectedSizes)) {
		info, err := fs.Stat(job.Source, path)
		switch {
		case err == nil && info.Size() == expectedSizes[path]:
		case job.IsRestore && errors.Is(err, fs.ErrNotExist) && expectedSizes[path] == 0 && fs.ValidPath(path) && path != OutdatedMarkerName:
			job.text.isSealing = job.text.isSealing || path == textlog.MarkerPath
			if err := job.WriteFile(path, nil); err != nil {
				return err
			}
		default:
			invalidPaths = append(invalidPaths, path)
		}
	}
	if len(invalidPaths) > 0 {
		job.verdict.AddProblem(Unverified, "%d files of the backup are absent or have another size than it lists, the first being %s; transfer it again, or use another",
			len(invalidPaths), invalidPaths[0])
	}
	return nil
}
