package statistics

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
)

const fileExtension = ".report"

// fileFormat holds one document of two JSON lines: a Part's Header and its Body.
var fileFormat = record.Format{Magic: "MRRP", Version: FormatVersion}

// FileKey is the name of a Part's file without the extension. It identifies a Part whose file is unreadable.
type FileKey string

// GetFileKey returns the key of the Part with id.
func (id PartID) GetFileKey() FileKey {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q", id))
	return FileKey(fmt.Sprintf("%s+%x", filepath.Base(id.Meeting), hash[:12]))
}

// GetMeeting returns the name of the meeting to which, or to whose rehearsal, the Part belongs.
func (key FileKey) GetMeeting() string {
	return string(key[:max(strings.LastIndexByte(string(key), '+'), 0)])
}

// Store keeps Parts in a directory, one in each file. It is safe for concurrent use.
type Store struct {
	directory string
	logger    *slog.Logger
	// writeMutex serializes changes of the files, so that readers never wait for the disk.
	writeMutex sync.Mutex
	// removedPeriods are never saved again. writeMutex guards it, lastVerified and erasures.
	removedPeriods map[Period]bool
	lastVerified   FileKey
	erasures       control.Erasures
	mutex          sync.Mutex
	// headers is nil for a damaged file.
	headers          map[FileKey]*Header
	damagedFileCount atomic.Uint64
}

// OpenStore verifies and indexes the files in directory, which may not exist yet.
func OpenStore(directory string, logger *slog.Logger) *Store {
	store := &Store{directory: directory, logger: logger, headers: map[FileKey]*Header{}, removedPeriods: map[Period]bool{}}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("report directory is unreadable", "error", err)
	}
	for _, entry := range entries {
		name, extension := entry.Name(), filepath.Ext(entry.Name())
		if (extension == fileExtension || extension == version1Extension) && !strings.HasPrefix(name, ".") {
			store.indexFile(FileKey(strings.TrimSuffix(name, extension)))
		}
	}
	return store
}

func (store *Store) getPath(key FileKey, extension string) string {
	return filepath.Join(store.directory, string(key)+extension)
}

// readFile verifies the whole file of key. Without needsBody, it may decode only the Header.
func (store *Store) readFile(key FileKey, needsBody bool) (*Part, error) {
	data, err := os.ReadFile(store.getPath(key, fileExtension))
	isVersion1 := errors.Is(err, fs.ErrNotExist)
	if isVersion1 {
		data, err = os.ReadFile(store.getPath(key, version1Extension))
	} else if err == nil {
		data, err = fileFormat.DecodeDocument(data)
	}
	decoder, part := json.NewDecoder(bytes.NewReader(data)), &Part{}
	if err == nil {
		err = decoder.Decode(&part.Header)
	}
	if err == nil && (needsBody || isVersion1) {
		err = decoder.Decode(&part.Body)
	}
	if err == nil && isVersion1 && part.Version == 1 {
		part.migrateVersion1()
	}
	if err == nil {
		err = part.Validate()
	}
	if err == nil && part.GetFileKey() != key {
		err = fmt.Errorf("its header has the key %s", part.GetFileKey())
	}
	if err != nil {
		return nil, fmt.Errorf("read report file %s: %w", store.getPath(key, ""), err)
	}
	return part, nil
}

// indexFile lists the file of key as intact or damaged. A damaged Part counts as missing, so that a copy replaces it.
func (store *Store) indexFile(key FileKey) {
	part, err := store.readFile(key, false)
	store.mutex.Lock()
	previous, isKnown := store.headers[key]
	store.headers[key] = nil
	if err == nil {
		store.headers[key] = &part.Header
	}
	store.mutex.Unlock()
	if err != nil && (previous != nil || !isKnown) {
		store.noteDamage(err)
	}
}

func (store *Store) noteDamage(err error) {
	store.damagedFileCount.Add(1)
	store.logger.Error("report file is unreadable", "error", err)
}

// GetDamagedFileCount counts the files that were found damaged or removed since the start.
func (store *Store) GetDamagedFileCount() uint64 { return store.damagedFileCount.Load() }

// VerifyFile returns an error if path names a Part's file, and data fails its checksums.
func VerifyFile(path string, data []byte) (err error) {
	if filepath.Ext(path) == fileExtension {
		_, err = fileFormat.DecodeDocument(data)
	}
	return err
}

// ParseHeader returns the Header in data, or an error unless that is the intact file of a Part whose name ends filePath.
func ParseHeader(filePath string, data []byte) (header Header, err error) {
	if data, err = fileFormat.DecodeDocument(data); err == nil {
		err = json.NewDecoder(bytes.NewReader(data)).Decode(&header)
	}
	if expected := string(header.GetFileKey()) + fileExtension; err == nil && filepath.Base(filePath) != expected {
		err = fmt.Errorf("report file is %s, expected the name %s", filePath, expected)
	}
	return header, err
}

// VerifyNextFile reads one file, each in turn, so that damage is found while a copy exists. It also removes the files of
// interrupted saves, which no erasure would reach.
func (store *Store) VerifyNextFile() {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	_ = native.RemoveFiles(store.directory) // The next call tries again, and RemovePeriod reports a failure.
	store.mutex.Lock()
	keys := slices.Sorted(maps.Keys(store.headers))
	store.mutex.Unlock()
	if len(keys) > 0 {
		index, _ := slices.BinarySearch(keys, store.lastVerified+"\x00")
		store.lastVerified = keys[index%len(keys)]
		store.indexFile(store.lastVerified)
	}
}

// Validate returns an error for a Part of another format version.
func (header *Header) Validate() error {
	if header.Version != FormatVersion {
		return fmt.Errorf("report format version is %d, expected %d", header.Version, FormatVersion)
	}
	return nil
}

// Inventory lists a Store's files in no particular order.
type Inventory struct {
	Headers []Header  `json:"headers"`
	Damaged []FileKey `json:"damaged"`
}

// GetInventory returns the intact and the damaged files.
func (store *Store) GetInventory() (inventory Inventory) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for key, header := range store.headers {
		if header == nil {
			inventory.Damaged = append(inventory.Damaged, key)
		} else {
			inventory.Headers = append(inventory.Headers, *header)
		}
	}
	return inventory
}

// IsNewer reports whether header is a later version of its Part than the stored one.
func (store *Store) IsNewer(header Header) bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	stored := store.headers[header.GetFileKey()]
	return header.Sequence > 0 && (stored == nil || header.Sequence > stored.Sequence)
}

// LoadPart reads a stored Part. A failure marks its file as damaged.
func (store *Store) LoadPart(id PartID, projection Projection) (*Part, error) {
	key := id.GetFileKey()
	part, err := store.readFile(key, true)
	if err == nil {
		return part.applyProjection(projection), nil
	}
	store.mutex.Lock()
	isListed := store.headers[key] != nil
	if isListed {
		store.headers[key] = nil
	}
	store.mutex.Unlock()
	if isListed {
		store.noteDamage(err)
	}
	return nil, err
}

// SavePart atomically replaces the file of part, unless that holds the same or a later version. It may redact part.
func (store *Store) SavePart(part *Part) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	if store.removedPeriods[part.Period] || !store.IsNewer(part.Header) {
		return nil
	}
	part.redact(store.erasures)
	return store.writePart(part)
}

// writePart also removes a file of version 1, which the new one replaces. The caller holds writeMutex.
func (store *Store) writePart(part *Part) error {
	var encoded bytes.Buffer
	encoder, key := json.NewEncoder(&encoded), part.GetFileKey()
	if err := errors.Join(encoder.Encode(part.Header), encoder.Encode(part.Body)); err != nil {
		return err
	}
	if err := native.ReplaceFile(store.directory, string(key)+fileExtension, fileFormat.EncodeDocument(encoded.Bytes())); err != nil {
		return fmt.Errorf("save report: %w", err)
	}
	if err := os.Remove(store.getPath(key, version1Extension)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("save report: %w", err)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.headers[key] = new(part.Header)
	return nil
}

// ListFileKeys returns the keys of the files that RemovePeriod would remove.
func (store *Store) ListFileKeys(period Period) []FileKey {
	inventory := store.GetInventory()
	keys := slices.DeleteFunc(inventory.Damaged, func(key FileKey) bool { return key.GetMeeting() != period.Meeting || period.Rehearsal != "" })
	for _, header := range inventory.Headers {
		if header.Period == period {
			keys = append(keys, header.GetFileKey())
		}
	}
	return keys
}

// RemovePeriod deletes the Parts of period and its meeting's damaged files, and ignores later Parts of period.
func (store *Store) RemovePeriod(period Period) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	store.removedPeriods[period] = true
	keys := store.ListFileKeys(period)
	var names []string
	for _, key := range keys {
		names = append(names, string(key)+version1Extension, string(key)+fileExtension)
	}
	if err := native.RemoveFiles(store.directory, names...); err != nil {
		return fmt.Errorf("delete report: %w", err)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, key := range keys {
		delete(store.headers, key)
	}
	return nil
}
