package statistics

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"example.com/meshrelay/internal/transport"
)

const fileExtension = ".jsonl"

// Store keeps Parts in a directory, each in a file of two JSON lines: its Header and its Body. It is
// safe for concurrent use.
type Store struct {
	directory string
	// writeMutex serializes SavePart, so that readers never wait for the disk.
	writeMutex sync.Mutex
	mutex      sync.Mutex
	headers    map[PartID]Header
	// removedPeriods are never saved again. writeMutex guards it.
	removedPeriods map[Period]bool
}

// OpenStore indexes the files in directory, which may not exist yet. It logs and skips an unreadable
// file, since the region's other servers hold copies.
func OpenStore(directory string, logger *slog.Logger) *Store {
	store := &Store{directory: directory, headers: map[PartID]Header{}, removedPeriods: map[Period]bool{}}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("report directory is unreadable", "error", err)
	}
	for _, entry := range entries {
		if name := entry.Name(); filepath.Ext(name) != fileExtension || strings.HasPrefix(name, ".") {
			continue
		}
		if part, err := store.readFile(entry.Name(), false); err != nil {
			logger.Error("report file is unreadable", "error", err)
		} else {
			store.headers[part.PartID] = part.Header
		}
	}
	return store
}

func getFileName(id PartID) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q", id))
	return fmt.Sprintf("%s+%x%s", filepath.Base(id.Meeting), hash[:12], fileExtension)
}

func (store *Store) readFile(name string, needsBody bool) (*Part, error) {
	file, err := os.Open(filepath.Join(store.directory, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	part, err := decodePart(file, needsBody)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return part, nil
}

func decodePart(input io.Reader, needsBody bool) (*Part, error) {
	decoder, part := json.NewDecoder(input), &Part{}
	if err := decoder.Decode(&part.Header); err != nil {
		return nil, err
	}
	if err := part.Validate(); err != nil || !needsBody {
		return part, err
	}
	return part, decoder.Decode(&part.Body)
}

// Validate returns an error for a Part of another format version.
func (header *Header) Validate() error {
	if header.Version != FormatVersion {
		return fmt.Errorf("report format version is %d, expected %d", header.Version, FormatVersion)
	}
	return nil
}

// GetHeaders returns the stored Parts' headers in no particular order.
func (store *Store) GetHeaders() []Header {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return slices.Collect(maps.Values(store.headers))
}

// IsNewer reports whether header is a later version of its Part than the stored one.
func (store *Store) IsNewer(header Header) bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return header.Sequence > store.headers[header.PartID].Sequence
}

// LoadPart reads a stored Part. After a failure the Part counts as missing, so that a copy replaces it.
func (store *Store) LoadPart(id PartID, projection Projection) (*Part, error) {
	part, err := store.readFile(getFileName(id), true)
	if err != nil {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		delete(store.headers, id)
		return nil, err
	}
	return part.applyProjection(projection), nil
}

// SavePart atomically replaces the file of part, unless that holds the same or a later version.
func (store *Store) SavePart(part *Part) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	if store.removedPeriods[part.Period] || !store.IsNewer(part.Header) {
		return nil
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	if err := errors.Join(encoder.Encode(part.Header), encoder.Encode(part.Body)); err != nil {
		return err
	}
	if err := transport.ReplaceFile(store.directory, getFileName(part.PartID), encoded.Bytes()); err != nil {
		return fmt.Errorf("save report: %w", err)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.headers[part.PartID] = part.Header
	return nil
}

// RemovePeriod deletes the Parts of period, and ignores later ones.
func (store *Store) RemovePeriod(period Period) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	store.removedPeriods[period] = true
	for _, header := range store.GetHeaders() {
		if header.Period != period {
			continue
		}
		if err := os.Remove(filepath.Join(store.directory, getFileName(header.PartID))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("delete report: %w", err)
		}
		store.mutex.Lock()
		delete(store.headers, header.PartID)
		store.mutex.Unlock()
	}
	return nil
}
