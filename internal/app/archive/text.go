package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/url"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/auth"
)

const (
	textPath = "/text"
	// maxTextBytes is above the size of textlog.MaxRecordCount votes and the questions.
	maxTextBytes = 1 << 30
)

// ReadText implements Source.
func (source DirectorySource) ReadText(_ context.Context, meeting string) ([]byte, error) {
	return fs.ReadFile(source.Files, textlog.GetFilePath(meeting))
}

// ReadText implements Source.
func (source ServerSource) ReadText(ctx context.Context, meeting string) (data []byte, err error) {
	err = source.sendRequest(ctx, segmentTimeout, http.MethodGet, PathPrefix+url.PathEscape(meeting)+textPath, nil, func(response *http.Response) (readError error) {
		data, readError = io.ReadAll(http.MaxBytesReader(nil, response.Body, maxTextBytes))
		return readError
	})
	return data, err
}

// serveText omits the vote keys, with which a producer could test how a person has voted.
func (api handler) serveText(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	data, err := DirectorySource{Files: api.Files}.ReadText(request.Context(), request.PathValue("meeting"))
	if err == nil {
		data, err = textlog.RedactFile(data, func(payload []byte) []byte { return board.RedactRecord(payload, nil, true) })
	}
	if err != nil {
		return err
	}
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(data) // A client that has gone needs no report.
	return nil
}

func hasTextLog(files fs.FS, meeting string) bool {
	_, err := fs.Stat(files, textlog.GetFilePath(meeting))
	return !errors.Is(err, fs.ErrNotExist)
}

// ReadTextRecords calls visit for the records of the meeting's captions, questions and votes on all sources. It adds what it
// cannot read to verdict.
func (archive *Archive) ReadTextRecords(ctx context.Context, verdict *Verdict, visit func(payload []byte)) {
	var union textlog.Union
	var failures []error
	readCount := 0
	for _, state := range archive.sources {
		if !state.listing.HasText {
			continue
		}
		data, err := state.source.ReadText(ctx, archive.meeting)
		if err == nil {
			err = union.AddFile(data, visit)
		}
		if err != nil {
			failures = append(failures, err)
		} else {
			readCount++
		}
	}
	// A saved record is on two servers.
	if len(failures) > min(readCount, 1) {
		verdict.AddProblem(Unverified, "the captions, questions and votes of %d servers were not read: %v", len(failures), failures[0])
	}
	if count := union.CountMissingRecords(); count > 0 {
		verdict.AddProblem(Incomplete, "%d captions, questions or votes are damaged on every server that was read", count)
	}
}
