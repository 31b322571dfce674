package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/recording/epochlog"
	"example.com/meshrelay/internal/recording/spool"
)

// selectDefaultSpoolDirectory returns the directory with name in the user's profile or, if that is not writable, in a
// temporary directory. It takes over the files in the other of the two, so that unsaved media is resent.
func selectDefaultSpoolDirectory(name string) (string, error) {
	profile, profileErr := os.UserConfigDir()
	directory := filepath.Join(profile, "meshrelay", "spool", name)
	if profileErr == nil {
		profileErr = createWritableDirectory(directory)
	}
	if profileErr == nil {
		if temporaryDirectory := filepath.Join(getTemporarySpoolRoot(), name); len(listSpoolFiles(temporaryDirectory)) > 0 {
			if _, err := createTemporarySpoolRoot(); err == nil { // Otherwise another user can have written the files.
				return mergeSpoolDirectories(temporaryDirectory, directory), nil
			}
		}
		return directory, nil
	}
	root, err := createTemporarySpoolRoot()
	if err == nil {
		err = durable.CreateDirectory(filepath.Join(root, name), 0o700)
	}
	if err != nil {
		isFull := native.IsDiskFull(errors.Join(profileErr, err))
		if info, statErr := os.Stat(directory); profile != "" && (isFull || statErr == nil && info.IsDir()) {
			return directory, nil // The spool resends its files, and keeps new chunks in memory while writes fail.
		}
		return "", fmt.Errorf("select the spool directory (or give --data-directory): %w, and %w", profileErr, err)
	}
	if profile != "" && len(listSpoolFiles(directory)) > 0 {
		return mergeSpoolDirectories(directory, filepath.Join(root, name)), nil
	}
	return filepath.Join(root, name), nil
}

// createWritableDirectory also fails if directory exists and takes no new file.
func createWritableDirectory(directory string) error {
	if err := durable.CreateDirectory(directory, 0o700); err != nil {
		return err
	}
	probe, err := os.CreateTemp(directory, "probe-")
	if err != nil {
		return err
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

func listSpoolFiles(directory string) []string {
	names, _ := fs.Glob(os.DirFS(directory), "spool-*.seg") // Only a malformed pattern is an error.
	return names
}

// mergeSpoolDirectories moves the spool files of source to target and returns target. If that fails, it returns source, which is unchanged.
func mergeSpoolDirectories(source, target string) string {
	if err := moveSpoolFiles(source, target); err != nil {
		return source
	}
	return target
}

func moveSpoolFiles(source, target string) error {
	sourceLock, err := native.AcquireDirectoryLock(source)
	if err != nil {
		return err
	}
	defer sourceLock.Release()
	targetLock, err := native.AcquireDirectoryLock(target)
	if err != nil {
		return err
	}
	defer targetLock.Release()
	epochLogs, _ := fs.Glob(os.DirFS(source), epochlog.FileNamePrefix+"*") // Only a malformed pattern is an error.
	closingFiles, _ := fs.Glob(os.DirFS(source), spool.ClosingFileNamePrefix+"*")
	names := slices.Concat(listSpoolFiles(source), epochLogs, closingFiles)
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(source, name))
		if err != nil {
			return err
		}
		if slices.Contains(epochLogs, name) { // An earlier start can have copied it from a read-only source, and extended the copy.
			if targetData, err := os.ReadFile(filepath.Join(target, name)); err == nil {
				data = epochlog.MergeFiles(targetData, data)
			}
		}
		if err := targetLock.ReplaceFile(name, data); err != nil {
			return err
		}
	}
	for _, name := range names {
		_ = os.Remove(filepath.Join(source, name)) // A file that stays in a read-only source is found saved after a later start.
	}
	return nil
}
