package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/url"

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

func (api handler) serveText(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeFileFS(writer, request, api.Files, textlog.GetFilePath(request.PathValue("meeting")))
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
