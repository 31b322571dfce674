package replay

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	manifestFileName = archive.ReplayManifestName
	// counterFileName holds storedReplay.sentBytes in decimal.
	counterFileName = "sent-bytes"
)

// manifest describes the files of a replay. Its digest is control.ReplayState.Digest.
type manifest struct {
	Chapters           []export.Chapter `json:"chapters"`
	AutomaticLanguages []string         `json:"automatic_languages,omitempty"`
	// Languages each have a file with export.GetLanguageFileName.
	Languages []media.Language `json:"languages,omitempty"`
	// Problems are those of the export.
	Problems []string `json:"problems"`
	// Digests has the SHA-256 of each other file, by name.
	Digests map[string]string `json:"digests"`
}

// storedReplay is a directory whose files match their digests.
type storedReplay struct {
	manifest
	directory string
	// fileInfos has each file's size and modification time at verifiedTime, by name.
	fileInfos    map[string]os.FileInfo
	verifiedTime time.Time
	// duration is that of the video, or 0 if its header is unreadable.
	duration time.Duration
	// sentBytes counts what viewers got from this server. savedBytes is its value on disk, and belongs to Library.reconcile.
	sentBytes  atomic.Uint64
	savedBytes uint64
}

// getCaptionLanguage returns the language tag in the name of an export's caption file.
func getCaptionLanguage(fileName string) (language string, isCaption bool) {
	rest, hasPrefix := strings.CutPrefix(fileName, "captions.")
	language, hasSuffix := strings.CutSuffix(rest, ".vtt")
	return language, hasPrefix && hasSuffix
}

// readerFunc is an io.Reader.
type readerFunc func(buffer []byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func hashFile(ctx context.Context, path string) (digest string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }() // It was only read.
	hash := sha256.New()
	_, err = io.Copy(hash, readerFunc(func(buffer []byte) (int, error) {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		return file.Read(buffer)
	}))
	return hex.EncodeToString(hash.Sum(nil)), err
}

// verifyFiles checks that directory has the manifest with digest, and the files of that. It first calls prepareFile with each name.
func verifyFiles(ctx context.Context, directory, digest string, prepareFile func(name string) error) (contents manifest, err error) {
	verifyFile := func(name, expected string) error {
		if err := prepareFile(name); err != nil {
			return err
		}
		actual, err := hashFile(ctx, filepath.Join(directory, name))
		if err == nil && actual != expected {
			err = fmt.Errorf("the SHA-256 of %s is %s, expected %s", name, actual, expected)
		}
		return err
	}
	if err := verifyFile(manifestFileName, digest); err != nil {
		return contents, err
	}
	data, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if err != nil {
		return contents, err
	}
	if err := json.Unmarshal(data, &contents); err != nil {
		return contents, fmt.Errorf("parse %s: %w", manifestFileName, err)
	}
	for name, expected := range contents.Digests {
		if !filepath.IsLocal(name) {
			return contents, fmt.Errorf("%s lists %q, expected a file of its directory", manifestFileName, name)
		}
		if err := verifyFile(name, expected); err != nil {
			return contents, err
		}
	}
	return contents, nil
}

func newStoredReplay(directory string, contents manifest) *storedReplay {
	stored := &storedReplay{manifest: contents, directory: directory, fileInfos: map[string]os.FileInfo{}, verifiedTime: time.Now()}
	for _, name := range append(slices.Collect(maps.Keys(contents.Digests)), manifestFileName) {
		stored.fileInfos[name], _ = os.Stat(filepath.Join(directory, name)) // isUnchanged reports a missing file.
	}
	stored.duration = readDuration(filepath.Join(directory, export.MixedFileName))
	data, _ := os.ReadFile(filepath.Join(directory, counterFileName)) // A new replay has none.
	stored.savedBytes, _ = strconv.ParseUint(string(data), 10, 64)
	stored.sentBytes.Store(stored.savedBytes)
	return stored
}

func (stored *storedReplay) isUnchanged() bool {
	for name, expected := range stored.fileInfos {
		actual, err := os.Stat(filepath.Join(stored.directory, name))
		if err != nil || expected == nil || actual.Size() != expected.Size() || !actual.ModTime().Equal(expected.ModTime()) {
			return false
		}
	}
	return true
}

// saveCounter does not sync, since the counter is a statistic. The next call repeats a failed write.
func (stored *storedReplay) saveCounter() {
	sentBytes, path := stored.sentBytes.Load(), filepath.Join(stored.directory, counterFileName)
	if sentBytes != stored.savedBytes && os.WriteFile(path+".new", strconv.AppendUint(nil, sentBytes, 10), 0o600) == nil && os.Rename(path+".new", path) == nil {
		stored.savedBytes = sentBytes
	}
}
