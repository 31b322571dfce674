package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"example.com/meshrelay/internal/recording/segment"
)

// Listing describes one server's files of one meeting. It is also the body of an HTTP reply.
type Listing struct {
	Identity segment.Identity `json:"identity"`
	// IsReconciled is true if the server is running and not stale. A directory alone cannot show that.
	IsReconciled bool `json:"is_reconciled"`
	IsDeleted    bool `json:"is_deleted"`
	// DurableIndex is a segment.Index of all the chunks that a running server holds.
	DurableIndex []byte          `json:"durable_index,omitempty"`
	Segments     []ListedSegment `json:"segments"`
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
	// ReadSegment returns the contents of a listed segment.
	ReadSegment(ctx context.Context, meeting, name string) ([]byte, error)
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
	listing, err := listSegments(source.Files, meeting)
	if err != nil {
		return Listing{}, err
	}
	data, err := fs.ReadFile(source.Files, segment.IdentityFileName)
	if err != nil {
		return Listing{}, fmt.Errorf("expected a server's data directory: %w", err)
	}
	listing.Identity, err = segment.ParseIdentity(data)
	return listing, err
}

// listSegments fills the fields of a Listing that come from the meeting's own files.
func listSegments(files fs.FS, meeting string) (Listing, error) {
	entries, err := fs.ReadDir(files, ".")
	if err != nil {
		return Listing{}, fmt.Errorf("list recording files: %w", err)
	}
	var listing Listing
	meetingID := segment.GetMeetingID(meeting)
	for _, entry := range entries {
		name, isValid := segment.ParseFileName(entry.Name())
		if !isValid || name.Meeting != meetingID || name.Type == segment.IndexFile {
			continue
		}
		if name.Type == segment.TombstoneFile {
			return Listing{IsDeleted: true}, nil
		}
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue // A running server removes a segment whose first write failed.
		}
		if err != nil {
			return Listing{}, fmt.Errorf("list recording files: %w", err)
		}
		index, _ := fs.ReadFile(files, name.GetIndexName().String()) // Without its index a segment is scanned.
		listing.Segments = append(listing.Segments, ListedSegment{Name: entry.Name(), SizeBytes: info.Size(), Index: index})
	}
	return listing, nil
}

// ReadSegment implements Source.
func (source DirectorySource) ReadSegment(_ context.Context, _, name string) ([]byte, error) {
	file, err := source.Files.Open(name)
	if err != nil {
		return nil, fmt.Errorf("read segment: %w", err)
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("read segment: %w", err)
	}
	return readSegmentData(file, name, info.Size())
}

func readSegmentData(reader io.Reader, name string, sizeBytes int64) ([]byte, error) {
	if sizeBytes < 0 || sizeBytes > segment.MaxFileBytes {
		return nil, fmt.Errorf("read segment %s: size is %d bytes, expected 0 to %d", name, sizeBytes, segment.MaxFileBytes)
	}
	data := make([]byte, sizeBytes)
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, fmt.Errorf("read segment %s: %w", name, err)
	}
	return data, nil
}

// IsMeetingDeleted reports whether files, a server's data directory, has the tombstone of meeting.
func IsMeetingDeleted(files fs.FS, meeting string) bool {
	_, err := fs.Stat(files, segment.FileName{Meeting: segment.GetMeetingID(meeting), Type: segment.TombstoneFile}.String())
	return err == nil
}
