//go:build !unix

package native

import (
	"errors"
	"os"
	"syscall"
)

// Windows can neither lock nor sync a directory. NTFS journals its entries.

func lockDirectory(*os.File) error { return nil }

func syncDirectory(*os.File) error { return nil }

// IsDiskFull reports whether err is caused by a full file system or an exceeded quota.
func IsDiskFull(err error) bool {
	const errorHandleDiskFull, errorDiskFull syscall.Errno = 39, 112
	return errors.Is(err, errorHandleDiskFull) || errors.Is(err, errorDiskFull)
}
