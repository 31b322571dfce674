//go:build linux

package worker

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// FS_IOC_FIEMAP and FIEMAP_EXTENT_DELALLOC of linux/fs.h and linux/fiemap.h.
const fileExtentsRequest, delayedAllocationFlag = 0xc020660b, 0x4

// extentQuery is struct fiemap with room for one struct fiemap_extent.
type extentQuery struct {
	start, length                      uint64
	_, mappedCount, extentCount, _     uint32
	extentStart, _, extentLength, _, _ uint64
	extentFlags, _, _, _               uint32
}

// dropUnsyncedWrites does to the files below directory what a power loss would. It cuts each at the first
// block that the file system has not allocated yet, and which therefore cannot be on the disk. Unsynced bytes
// in an earlier block stay, which tears a record. On a file system without extents, all bytes stay.
func dropUnsyncedWrites(directory string) error {
	err := visitFiles(directory, truncateUnallocatedBlocks)
	if errors.Is(err, fs.ErrNotExist) || isUnsupported(err) {
		return nil
	}
	return err
}

func isUnsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.ENOTTY)
}

// visitFiles opens each regular file below directory for writing.
func visitFiles(directory string, visit func(file *os.File) error) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(visit(file), file.Close())
	})
}

func truncateUnallocatedBlocks(file *os.File) error {
	for offset := uint64(0); ; {
		query := extentQuery{start: offset, length: math.MaxInt64, extentCount: 1}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fileExtentsRequest, uintptr(unsafe.Pointer(&query))); errno != 0 {
			return &fs.PathError{Op: "list extents of", Path: file.Name(), Err: errno}
		}
		if query.mappedCount == 0 {
			return nil
		}
		if query.extentFlags&delayedAllocationFlag != 0 {
			return file.Truncate(int64(query.extentStart))
		}
		offset = query.extentStart + query.extentLength
	}
}
