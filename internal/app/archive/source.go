package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
)

// Listing describes one server's files of one meeting. It is also the body of an HTTP reply.
type Listing struct {
	Identity segment.Identity `json:"identity"`
	// IsRunning is false for a directory. IsReconciled is true if the server is running and not stale.
	IsRunning    bool `json:"is_running"`
	IsReconciled bool `json:"is_reconciled"`
	// IsDeleted is true if the meeting's tombstone is final, and HasTombstone if it has one of any scope.
	IsDeleted    bool `json:"is_deleted"`
	HasTombstone bool `json:"has_tombstone"`
	// Inventory is that of a running server, or what a directory's ledger and tombstone say.
	store.Inventory
	// HasLedger is false for a directory without a valid ledger, whose segments alone tell what it should hold.
	HasLedger bool            `json:"has_ledger"`
	Segments  []ListedSegment `json:"segments"`
	Control   ListedControl   `json:"control"`
	// HasText is true if the meeting has a text log. SealsText is true if that log is to get a seal, even if it is empty.
	HasText   bool `json:"has_text,omitempty"`
	SealsText bool `json:"seals_text,omitempty"`
	// WasTextSealed is textlog.HasSealMarker.
	WasTextSealed bool `json:"was_text_sealed,omitempty"`
	// IsTextStale is textlog.Store.IsStale of a running server.
	IsTextStale bool `json:"is_text_stale,omitempty"`
	// RecordedEnds has only the meeting's RecordEnd entries of the installation's log.
	RecordedEnds ListedControl `json:"recorded_ends"`
	// AcceptedLosses likewise has its AcceptLoss entries.
	AcceptedLosses ListedControl `json:"accepted_losses"`
	// LaterRemovals has the pseudonyms of the meeting's speakers who were removed from a later meeting.
	LaterRemovals []string `json:"later_removals,omitempty"`
}

// ListedSegment is one segment of a Listing.
type ListedSegment struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
	// Index is the contents of the segment's index file, if it has one.
	Index []byte `json:"index,omitempty"`
}

// Source is one server's copy of the recordings. Its methods may be called concurrently.
type Source interface {
	fmt.Stringer
	// ListFiles describes the files of meeting.
	ListFiles(ctx context.Context, meeting string) (Listing, error)
	// ReadSegment returns the contents of a listed segment. With an error, it may return them with zeros for the unreadable blocks.
	ReadSegment(ctx context.Context, meeting, name string) ([]byte, error)
	// ReadText returns the file of package textlog, if the listing has text.
	ReadText(ctx context.Context, meeting string) ([]byte, error)
}

// DirectorySource is a server's data directory, or a copy of it.
type DirectorySource struct {
	// Name labels the directory in messages.
	Name  string
	Files fs.FS
}

func (source DirectorySource) String() string { return source.Name }

// ListFiles implements Source.
func (source DirectorySource) ListFiles(_ context.Context, meeting string) (Listing, error) {
	// The ledger is read first, so that it lists nothing that a running server writes after the listing.
	data, _ := fs.ReadFile(source.Files, getFileName(meeting, segment.LedgerFile)) // HasLedger reports a failure.
	ledger, ledgerError := segment.ParseLedger(data)
	listing, err := listSegments(source.Files, meeting)
	if err != nil {
		return Listing{}, err
	}
	listing.Acknowledged.AddSet(ledger.Held.GetUnion(ledger.Missing))
	listing.HasLedger, listing.Seal, listing.IsRestored = ledgerError == nil, ledger.Seal, ledger.IsRestored
	listing.Identity, err = ReadIdentity(source.Files)
	if err != nil {
		return Listing{}, fmt.Errorf("expected a server's data directory: %w", err)
	}
	if _, isListed := listing.Identity.BackupFiles[textlog.MarkerPath]; isListed { // A partial transfer can lack the marker and the text.
		listing.SealsText = listing.HasText || !listing.Control.predatesText()
	}
	return listing, nil
}

// ReadIdentity returns the first valid copy of a directory's identity, or the error of the first copy.
func ReadIdentity(files fs.FS) (identity segment.Identity, firstError error) {
	for _, name := range segment.IdentityFileNames {
		data, err := fs.ReadFile(files, name)
		if err == nil {
			identity, err = segment.ParseIdentity(data)
		}
		if err == nil {
			return identity, nil
		}
		firstError = cmp.Or(firstError, err)
	}
	return segment.Identity{}, firstError
}

// listSegments fills the fields of a Listing that come from the meeting's own files.
func listSegments(files fs.FS, meeting string) (Listing, error) {
	entries, err := fs.ReadDir(files, ".")
	if err != nil {
		return Listing{}, fmt.Errorf("list recording files: %w", err)
	}
	tombstone := readTombstone(files, meeting)
	listing := Listing{Control: readControlFile(files, meeting), IsDeleted: tombstone.Scope == segment.WholeMeeting,
		HasTombstone: tombstone.Scope != segment.NoDeletion, Inventory: store.Inventory{Deleted: tombstone.Chunks}, HasText: hasTextLog(files, meeting)}
	listing.RecordedEnds, listing.AcceptedLosses = readMeetingEntries(files, meeting)
	listing.SealsText = textlog.IsSealingDirectory(files) && (listing.HasText || !listing.Control.predatesText())
	listing.WasTextSealed = textlog.HasSealMarker(files, meeting)
	listing.LaterRemovals = findLaterRemovals(listing.Control.getEntries(), readRemovalEntries(files, meeting))
	meetingID := segment.GetMeetingID(meeting)
	var indexName segment.FileName
	var indexData []byte
	for _, entry := range entries {
		name, isValid := segment.ParseFileName(entry.Name())
		if !isValid || name.Meeting != meetingID {
			continue
		}
		if name.Type == segment.IndexFile { // It precedes its segment, and counts also if that is gone.
			indexData, _ = fs.ReadFile(files, entry.Name()) // Without its index a segment is scanned.
			index, _ := segment.ParseIndex(indexData)
			listing.Acknowledged.AddSet(index.Chunks)
			indexName = name
		}
		if name.Type != segment.SegmentFile {
			continue
		}
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue // A running server removes a segment whose first write failed.
		}
		listed := ListedSegment{Name: entry.Name()}
		if err == nil { // Otherwise the read reports the error.
			listed.SizeBytes = info.Size()
		}
		if indexName == name.GetIndexName() {
			listed.Index = indexData
		}
		listing.Segments = append(listing.Segments, listed)
	}
	return listing, nil
}

// ReadSegment implements Source.
func (source DirectorySource) ReadSegment(_ context.Context, _, name string) ([]byte, error) {
	data, err := record.ReadFile(source.Files, name, segment.MaxFileBytes)
	if err != nil {
		return data, fmt.Errorf("read segment %s: %w", name, err)
	}
	return data, nil
}

func readSegmentData(reader io.Reader, name string, sizeBytes int64) ([]byte, error) {
	data, err := record.ReadBytes(reader, sizeBytes, segment.MaxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("read segment %s: %w", name, err)
	}
	return data, nil
}

func getFileName(meeting string, fileType segment.FileType) string {
	return segment.FileName{Meeting: segment.GetMeetingID(meeting), Type: fileType}.String()
}

// readTombstone returns the zero value for a missing or damaged tombstone, which deletes nothing.
func readTombstone(files fs.FS, meeting string) segment.Tombstone {
	data, _ := fs.ReadFile(files, getFileName(meeting, segment.TombstoneFile))
	tombstone, _ := segment.ParseTombstone(data)
	return tombstone
}

// IsMeetingDeleted reports whether the data directory files has a final tombstone of meeting.
func IsMeetingDeleted(files fs.FS, meeting string) bool {
	return readTombstone(files, meeting).Scope == segment.WholeMeeting
}
