package store

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/recording/segment"
)

var errChangedContents = errors.New("the contents have changed")

// checkIdentityFiles restores each copy of the directory's identity that is damaged or absent. The first call takes
// the identity from the first valid copy, which the driver has checked against the deployment.
func (store *Store) checkIdentityFiles() {
	var results []node.DiskResult
	for _, name := range segment.IdentityFileNames {
		store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRead, Name: name, Length: segment.MaxFileBytes},
			func(_ clock.Instant, result node.DiskResult) {
				results = append(results, result)
				if len(results) == len(segment.IdentityFileNames) {
					store.restoreIdentityFiles(results)
				}
			})
	}
}

func (store *Store) restoreIdentityFiles(results []node.DiskResult) {
	isFirstCheck := store.identity == nil
	isPresent := func(result node.DiskResult) bool { return !errors.Is(result.Err, fs.ErrNotExist) }
	if isFirstCheck && (store.config.HasNewDirectory || !slices.ContainsFunc(results, isPresent)) {
		store.recorder.NoteNewDirectory()
	}
	for _, result := range results {
		if _, err := segment.ParseIdentity(result.Data); err == nil && store.identity == nil {
			store.identity = result.Data
		}
	}
	if store.identity == nil {
		store.identity = segment.EncodeIdentity(segment.NewIdentity(store.config.Deployment, store.config.ID))
	}
	for index, result := range results {
		if bytes.Equal(result.Data, store.identity) {
			continue
		}
		// A copy that a new directory lacks is no damage, and one that a full disk cannot restore is reported once.
		name := segment.IdentityFileNames[index]
		if !store.isIdentityUnwritten[index] && (!isFirstCheck || isPresent(result)) {
			store.reportDamage(name, 0, cmp.Or(result.Err, errChangedContents))
		}
		store.isIdentityUnwritten[index] = true
		store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskReplace, Name: name, Data: store.identity},
			func(_ clock.Instant, result node.DiskResult) { store.isIdentityUnwritten[index] = result.Err != nil })
	}
}
