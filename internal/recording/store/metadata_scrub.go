package store

import (
	"cmp"
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/recording/segment"
)

// storedMetadata describes what a ledger or a tombstone on the disk should hold. The zero value expects no file.
type storedMetadata struct {
	sizeBytes int
	checksum  uint32
	// isListed is true if the file has not been written since the last listing of the directory.
	isListed bool
}

// describeMetadata takes the contents and the error of a read or a write.
func describeMetadata(data []byte, err error) storedMetadata {
	if err != nil {
		return storedMetadata{}
	}
	return storedMetadata{sizeBytes: len(data), checksum: node.UpdateChecksum(0, data)}
}

// checkMetadataFiles has each ledger and tombstone written again that differs from what the store has in memory. listed is the
// directory in order of names. A file that is replaced between any two listings needs no checksum.
func (store *Store) checkMetadataFiles(listed []node.FileInfo) {
	checkFile := func(name string, stored *storedMetadata, isDirty *bool) {
		noteDamage := func(err error) {
			store.reportDamage(name, 0, cmp.Or(err, errChangedContents))
			*stored, *isDirty = storedMetadata{}, true
		}
		switch info, isFound := findListedFile(listed, name); {
		case stored.sizeBytes == 0:
		case !isFound || info.SizeBytes != int64(stored.sizeBytes):
			noteDamage(nil)
		case !stored.isListed:
			stored.isListed = true
		default:
			// The disk keeps the order of requests, so stored describes the file at the time of the checksum.
			store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskChecksum, Name: name, Length: stored.sizeBytes}, func(_ clock.Instant, result node.DiskResult) {
				if stored.isListed && (result.Err != nil || result.Checksum != stored.checksum) {
					noteDamage(result.Err)
				}
			})
		}
	}
	for _, log := range store.meetings {
		checkFile(log.getFileName(segment.LedgerFile), &log.storedLedger, &log.ledger.isDirty)
		checkFile(log.getFileName(segment.TombstoneFile), &log.storedTombstone, &log.isTombstoneDirty)
	}
}

func findListedFile(listed []node.FileInfo, name string) (info node.FileInfo, isFound bool) {
	index, isFound := slices.BinarySearchFunc(listed, name, func(info node.FileInfo, name string) int { return cmp.Compare(info.Name, name) })
	if !isFound {
		return node.FileInfo{}, false
	}
	return listed[index], true
}
