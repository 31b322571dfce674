// Package disk is the simulator's disk: files that know which of their bytes are durable.
package disk

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing/fstest"
	"time"

	"example.com/meshrelay/internal/base/node"
)

const (
	// The latencies are those of an SSD whose median fsync takes 0.5 ms.
	requestLatency     = 20 * time.Microsecond
	latencyPerByte     = time.Nanosecond
	minSyncLatency     = 300 * time.Microsecond
	meanExtraSyncDelay = 300 * time.Microsecond

	sectorBytes = 512
)

// file never changes a byte in place, so durable and snapshots share memory with data.
type file struct {
	data []byte
	// durable is the contents at the last sync. Without hasDurableEntry, a power loss may remove the file.
	durable         []byte
	hasDurableEntry bool
	// isTruncated is true if durable is no longer a prefix of data.
	isTruncated bool
	// isSpilled is true if data is a read-only mapping of the Spill at spillOffset.
	isSpilled   bool
	spillOffset int64
}

// Disk is one data directory. It is not safe for concurrent use.
type Disk struct {
	// IsFull makes every write fail, an append after a part of its data.
	IsFull bool
	// FailsListing makes node.DiskList fail.
	FailsListing bool
	// ExtraLatency is added to every request.
	ExtraLatency time.Duration
	// Spill, if not nil, holds the large files.
	Spill *Spill

	random *rand.Rand
	files  map[string]*file
	// removed holds the durable contents of the files that were removed since the last sync.
	removed map[string][]byte
}

// Snapshot is the contents of every file at one time. It is immutable.
type Snapshot map[string][]byte

// New returns an empty disk.
func New(random *rand.Rand) *Disk {
	return &Disk{random: random, files: map[string]*file{}, removed: map[string][]byte{}}
}

// DrawLatency returns how long request takes.
func (disk *Disk) DrawLatency(request *node.DiskRequest) time.Duration {
	latency := disk.ExtraLatency + requestLatency + time.Duration(len(request.Data))*latencyPerByte
	if request.Operation == node.DiskSync || request.Operation == node.DiskReplace {
		latency += minSyncLatency + time.Duration(disk.random.ExpFloat64()*float64(meanExtraSyncDelay))
	}
	return latency
}

// ExecuteRequest applies request at once. It copies request.Data.
func (disk *Disk) ExecuteRequest(request *node.DiskRequest) node.DiskResult {
	target := disk.files[request.Name]
	switch request.Operation {
	case node.DiskList:
		if disk.FailsListing {
			return newFailure("list", request, syscall.EIO)
		}
		return node.DiskResult{Files: disk.listFiles()}
	case node.DiskAppend:
		return disk.appendData(request, target)
	case node.DiskReplace:
		if disk.IsFull {
			return newFailure("replace", request, syscall.ENOSPC)
		}
		disk.files[request.Name] = newDurableFile(slices.Clone(request.Data))
		clear(disk.removed)
		return node.DiskResult{}
	case node.DiskRemove:
		if target != nil && target.hasDurableEntry {
			disk.removed[request.Name] = target.durable
		}
		delete(disk.files, request.Name)
		return node.DiskResult{}
	case node.DiskRead, node.DiskChecksum, node.DiskSync, node.DiskTruncate:
		if target == nil {
			return newFailure("open", request, fs.ErrNotExist)
		}
		return disk.accessFile(request, target)
	}
	return newFailure(fmt.Sprintf("operation %d", request.Operation), request, fs.ErrInvalid)
}

func newFailure(operation string, request *node.DiskRequest, err error) node.DiskResult {
	return node.DiskResult{Err: &fs.PathError{Op: operation, Path: request.Name, Err: err}}
}

func newDurableFile(data []byte) *file {
	return &file{data: slices.Clip(data), durable: data, hasDurableEntry: true}
}

func (disk *Disk) listFiles() (files []node.FileInfo) {
	for name, target := range disk.files {
		files = append(files, node.FileInfo{Name: name, SizeBytes: int64(len(target.data))})
	}
	slices.SortFunc(files, func(left, right node.FileInfo) int { return strings.Compare(left.Name, right.Name) })
	return files
}

func (disk *Disk) appendData(request *node.DiskRequest, target *file) (result node.DiskResult) {
	if target == nil {
		target = &file{}
		disk.files[request.Name] = target
	}
	if request.IsExclusive && int64(len(target.data)) != request.Offset {
		return newFailure("append", request, node.ErrFileChanged)
	}
	data := request.Data
	if disk.IsFull && len(data) > 0 {
		// Only the rest of the file's last sector is still allocated.
		data = data[:min(len(data)-1, -len(target.data)&(sectorBytes-1))]
		result = newFailure("write", request, syscall.ENOSPC)
	}
	if disk.Spill != nil && (target.isSpilled || len(target.data)+len(data) >= minSpilledBytes) {
		if err := disk.Spill.appendData(target, data); err != nil {
			disk.Spill.noteError(err)
			return newFailure("write", request, syscall.EIO)
		}
		return result
	}
	if len(target.data)+len(data) > cap(target.data) {
		// Doubling copies a third as many bytes as append's own growth.
		target.data = append(make([]byte, 0, max(2*cap(target.data), len(target.data)+len(data))), target.data...)
	}
	target.data = append(target.data, data...)
	return result
}

func (disk *Disk) accessFile(request *node.DiskRequest, target *file) node.DiskResult {
	if request.Offset < 0 || request.Length < 0 {
		return newFailure("seek", request, fs.ErrInvalid)
	}
	offset := int(min(request.Offset, int64(len(target.data))))
	data := target.data[offset : offset+min(request.Length, len(target.data)-offset)]
	switch request.Operation {
	case node.DiskRead:
		return node.DiskResult{Data: slices.Clone(data)}
	case node.DiskChecksum:
		return node.DiskResult{Checksum: node.UpdateChecksum(0, data)}
	case node.DiskTruncate:
		target.data, target.isTruncated = slices.Clip(target.data[:offset]), target.isTruncated || offset < len(target.durable)
	default:
		target.durable, target.hasDurableEntry, target.isTruncated = target.data, true, false
		// A journal commit includes the earlier changes of the directory.
		clear(disk.removed)
	}
	return node.DiskResult{}
}

// CutPower undoes what is not durable. Half of the files lose all their unsynced appends. The others
// keep a part, whose last bytes may be zeros. Unsynced truncations and removals are undone.
func (disk *Disk) CutPower() {
	survivors := Snapshot{}
	for _, name := range slices.Sorted(maps.Keys(disk.files)) {
		switch target := disk.files[name]; {
		case !target.isTruncated && len(target.data) > len(target.durable) && disk.random.IntN(2) == 0:
			keptBytes := disk.random.IntN(len(target.data)-len(target.durable)) + 1
			torn := slices.Clone(target.data[:len(target.durable)+keptBytes])
			if disk.random.IntN(2) == 0 {
				clear(torn[len(torn)-min(keptBytes, 1+disk.random.IntN(sectorBytes)):])
			}
			survivors[name] = torn
		case target.hasDurableEntry:
			survivors[name] = target.durable
		}
	}
	maps.Copy(survivors, disk.removed)
	disk.RestoreSnapshot(survivors)
}

// TakeSnapshot returns the current contents, durable or not.
func (disk *Disk) TakeSnapshot() Snapshot {
	snapshot := make(Snapshot, len(disk.files))
	for name, target := range disk.files {
		snapshot[name] = slices.Clip(target.data)
	}
	return snapshot
}

// RestoreSnapshot replaces all files by durable ones with the contents of snapshot, which may be nil.
func (disk *Disk) RestoreSnapshot(snapshot Snapshot) {
	clear(disk.files)
	clear(disk.removed)
	for name, data := range snapshot {
		disk.files[name] = newDurableFile(data)
	}
}

// GetFS returns the snapshot as a read-only file system.
func (snapshot Snapshot) GetFS() fs.FS {
	directory := make(fstest.MapFS, len(snapshot))
	for name, data := range snapshot {
		directory[name] = &fstest.MapFile{Data: data}
	}
	return directory
}
