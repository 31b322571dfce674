package native

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/durable"
)

const (
	// temporaryPrefix marks the file that DiskReplace renames. DiskList omits such files.
	temporaryPrefix = ".replace-"
	// maxOpenFileCount bounds the descriptors that are kept open for appends.
	maxOpenFileCount = 16
	// minBulkBytes is the size from which synced appends leave the page cache. Reusing their pages is faster
	// than filling new ones; see journal/decisions/recording-integrity.md.
	minBulkBytes = 1 << 20
)

// dataDirectory executes disk requests synchronously.
type dataDirectory struct {
	path string
	// handle holds the lock, and syncs the directory's entries.
	handle    *os.File
	openFiles map[string]*openFile
	// syncErrors holds each file's failed sync. The kernel may discard the dirty pages after a failure,
	// so a later sync of that file could succeed without the data. Truncation, replacement and removal
	// clear the entry.
	syncErrors map[string]error
}

type openFile struct {
	*os.File
	isEntrySynced bool
	unsyncedBytes int
}

func openDataDirectory(path string) (*dataDirectory, error) {
	if err := durable.CreateDirectory(path, 0o700); err != nil {
		return nil, err
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := lockDirectory(handle); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return &dataDirectory{path: path, handle: handle, openFiles: map[string]*openFile{}, syncErrors: map[string]error{}}, nil
}

func (directory *dataDirectory) closeDirectory() {
	directory.closeFiles()
	_ = directory.handle.Close() // A read-only descriptor has nothing to lose.
}

func (directory *dataDirectory) executeRequest(request node.DiskRequest) (result node.DiskResult) {
	if request.Operation == node.DiskList {
		result.Files, result.Err = directory.listFiles()
		return result
	}
	name := request.Name
	if !filepath.IsLocal(name) || filepath.Base(name) != name || name == "." {
		return node.DiskResult{Err: fmt.Errorf("file name is %q, expected a name without a directory", name)}
	}
	switch request.Operation {
	case node.DiskRead:
		result.Data, result.Err = directory.readRange(request)
	case node.DiskChecksum:
		data, err := directory.readRange(request)
		result.Checksum, result.Err = node.UpdateChecksum(0, data), err
	case node.DiskAppend:
		result.Err = directory.appendData(request)
	case node.DiskSync:
		result.Err = directory.syncFile(name)
	case node.DiskReplace:
		result.Err = directory.rewriteFile(name, func(path string) error { return directory.replaceFile(path, request.Data) })
	case node.DiskTruncate:
		result.Err = directory.rewriteFile(name, func(path string) error { return shortenFile(path, request.Offset) })
	case node.DiskRemove:
		result.Err = directory.rewriteFile(name, directory.removeFile)
	default:
		result.Err = fmt.Errorf("disk operation is %d, expected %d to %d", request.Operation, node.DiskList, node.DiskChecksum)
	}
	return result
}

func (directory *dataDirectory) listFiles() ([]node.FileInfo, error) {
	entries, err := os.ReadDir(directory.path)
	if err != nil {
		return nil, err
	}
	var files []node.FileInfo
	for _, entry := range entries {
		if !entry.Type().IsRegular() || strings.HasPrefix(entry.Name(), temporaryPrefix) {
			continue
		}
		info, err := os.Stat(filepath.Join(directory.path, entry.Name())) // On Windows, an entry's size lags an open file's.
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		listed := node.FileInfo{Name: entry.Name(), SizeBytes: node.UnknownSize}
		if err == nil {
			listed.SizeBytes = info.Size()
		}
		files = append(files, listed)
	}
	return files, nil
}

func (directory *dataDirectory) readRange(request node.DiskRequest) ([]byte, error) {
	file, err := os.Open(filepath.Join(directory.path, request.Name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if request.Operation == node.DiskChecksum { // It checks the disk, and not the cache.
		dropCachedPages(file)
		defer dropCachedPages(file)
	}
	data := make([]byte, max(0, min(int64(request.Length), info.Size()-request.Offset)))
	readCount, err := file.ReadAt(data, request.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data[:readCount], nil
}

func (directory *dataDirectory) appendData(request node.DiskRequest) error {
	file, err := directory.getOpenFile(request.Name, os.O_CREATE)
	if err == nil && request.IsExclusive {
		err = file.checkUnchanged(request.Offset)
	}
	if err != nil {
		return err
	}
	file.unsyncedBytes += len(request.Data)
	_, err = file.Write(request.Data)
	return err
}

// checkUnchanged returns node.ErrFileChanged unless file still has its name and expectedBytes.
func (file *openFile) checkUnchanged(expectedBytes int64) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	if named, err := os.Stat(file.Name()); err != nil || !os.SameFile(opened, named) || opened.Size() != expectedBytes {
		return &fs.PathError{Op: "append", Path: file.Name(), Err: node.ErrFileChanged}
	}
	return nil
}

func (directory *dataDirectory) syncFile(name string) error {
	if err := directory.syncErrors[name]; err != nil {
		return fmt.Errorf("an earlier sync failed: %w", err)
	}
	file, err := directory.getOpenFile(name, 0)
	if err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		directory.syncErrors[name] = err
		return err
	}
	if file.unsyncedBytes >= minBulkBytes {
		dropCachedPages(file.File)
	}
	file.unsyncedBytes = 0
	if !file.isEntrySynced {
		err = syncDirectory(directory.handle)
		file.isEntrySynced = err == nil
	}
	return err
}

// rewriteFile closes the file, as Windows requires, and calls rewrite with its path.
func (directory *dataDirectory) rewriteFile(name string, rewrite func(path string) error) error {
	directory.closeFile(name)
	if err := rewrite(filepath.Join(directory.path, name)); err != nil {
		return err
	}
	delete(directory.syncErrors, name)
	return nil
}

func (directory *dataDirectory) replaceFile(path string, data []byte) error {
	temporaryPath := filepath.Join(directory.path, temporaryPrefix+filepath.Base(path))
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectory(directory.handle)
}

// removeFile also removes what a crash in replaceFile has left.
func (directory *dataDirectory) removeFile(path string) error {
	for _, removed := range []string{filepath.Join(directory.path, temporaryPrefix+filepath.Base(path)), path} {
		if err := os.Remove(removed); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return syncDirectory(directory.handle)
}

func shortenFile(path string, sizeBytes int64) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, min(sizeBytes, info.Size()))
}

func (directory *dataDirectory) getOpenFile(name string, extraFlags int) (*openFile, error) {
	if file := directory.openFiles[name]; file != nil {
		return file, nil
	}
	if len(directory.openFiles) >= maxOpenFileCount {
		directory.closeFiles()
	}
	file, err := os.OpenFile(filepath.Join(directory.path, name), os.O_WRONLY|os.O_APPEND|extraFlags, 0o600)
	if err != nil {
		return nil, err
	}
	directory.openFiles[name] = &openFile{File: file}
	return directory.openFiles[name], nil
}

func (directory *dataDirectory) closeFiles() {
	for name := range directory.openFiles {
		directory.closeFile(name)
	}
}

// closeFile syncs before it closes, because a later descriptor may miss this one's write-back errors.
func (directory *dataDirectory) closeFile(name string) {
	if file := directory.openFiles[name]; file != nil {
		delete(directory.openFiles, name)
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			directory.syncErrors[name] = err
		}
	}
}
