package native

import (
	"fmt"
	"path/filepath"

	"example.com/meshrelay/internal/base/node"
)

// DirectoryLock keeps other processes out of a data directory, also between two hosts that use it.
type DirectoryLock struct{ directory *dataDirectory }

// AcquireDirectoryLock creates the directory at path if necessary. The caller calls Release.
func AcquireDirectoryLock(path string) (*DirectoryLock, error) {
	directory, err := openDataDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", path, err)
	}
	return &DirectoryLock{directory: directory}, nil
}

// ReplaceFile atomically and durably replaces the file name. It blocks. No host may use that file.
func (lock *DirectoryLock) ReplaceFile(name string, data []byte) error {
	return lock.directory.replaceFile(filepath.Join(lock.directory.path, name), data)
}

// RemoveFile durably removes the file name if it exists, and what a crash in ReplaceFile has left of it. It blocks.
func (lock *DirectoryLock) RemoveFile(name string) error {
	return lock.directory.removeFile(filepath.Join(lock.directory.path, name))
}

func (lock *DirectoryLock) openDisk(mailbox node.Mailbox) *Disk {
	return startDisk(lock.directory, mailbox, lock.directory.closeFiles)
}

// Release unlocks the directory.
func (lock *DirectoryLock) Release() { lock.directory.closeDirectory() }
