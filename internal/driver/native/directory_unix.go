//go:build unix

package native

import (
	"errors"
	"os"
	"syscall"
)

// lockDirectory takes an advisory lock that lasts until handle is closed or the process ends.
func lockDirectory(handle *os.File) error {
	err := syscall.Flock(int(handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return errors.New("another process is using it; stop that process or select another directory")
	}
	return err
}

func syncDirectory(handle *os.File) error { return handle.Sync() }

// IsDiskFull reports whether err is caused by a full file system or an exceeded quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
