package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/recording/segment"
)

const textPath = "/text"

// ReadText implements Source.
func (source DirectorySource) ReadText(_ context.Context, meeting string) ([]byte, error) {
	data, err := record.ReadFile(source.Files, textlog.GetFilePath(meeting), textlog.MaxFileBytes)
	if data != nil {
		return data, nil // An unreadable block is damage, like a changed one.
	}
	return nil, err
}

// ReadText implements Source.
func (source ServerSource) ReadText(ctx context.Context, meeting string) (data []byte, err error) {
	err = source.sendRequest(ctx, segmentTimeout, http.MethodGet, PathPrefix+url.PathEscape(meeting)+textPath, nil, func(response *http.Response) (readError error) {
		data, readError = io.ReadAll(http.MaxBytesReader(nil, response.Body, textlog.MaxFileBytes))
		return readError
	})
	return data, err
}

// redactText omits the vote keys and the computable IDs of voters, with which a producer could test how a person has voted.
func redactText(data []byte) ([]byte, error) {
	var mask board.VoterMask
	return textlog.RedactFile(data, func(name [12]byte, payload []byte) []byte {
		return mask.MaskRecord(name, board.RedactRecord(payload, nil, true))
	})
}

func (api handler) serveText(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	data, err := DirectorySource{Files: api.Files}.ReadText(request.Context(), request.PathValue("meeting"))
	if err == nil {
		data, err = redactText(data)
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
	var read []*Listing
	fileCount, hasIntactFile := 0, false
	for _, state := range archive.sources {
		if state.listing.HasText {
			data, err := state.source.ReadText(ctx, archive.meeting)
			if err == nil {
				data, err = textlog.RedactFile(data, board.AddRecordName) // Another source can have masked the same vote.
			}
			if union.Damage = nil; err == nil {
				err = union.AddFile(data, visit)
			}
			if err != nil {
				failures = append(failures, err)
				continue
			}
			if fileCount++; union.Damage != nil {
				continue
			}
			hasIntactFile = true
		}
		if state.listError == nil && (state.listing.HasText || !state.listing.SealsText) {
			read = append(read, &state.listing)
		}
	}
	if count := union.CountMissingRecords(""); count > 0 {
		verdict.AddProblem(Incomplete, "%d captions, questions or votes are damaged or absent on every server that was read", count)
	}
	isProved := true
	for index, region := range archive.GetRegions() {
		switch {
		case union.HasSeal(region.Name, archive.seal.Generation), archive.WasParked(region):
		case !archive.seal.HasRegion(region.Name) || !archive.isTextSealExpected(index): // The former has its own problem.
			isProved = false
		case !hasAllButOneServer(read, index, region):
			verdict.AddProblem(Unverified, "region %s has not sealed the captions, questions and votes in any source; "+
				"expected its seal, or the text from after the meeting of all its directories or all running servers but one", region.Name)
		case archive.wasTextSealed(index):
			verdict.AddProblem(Unverified, "region %s has sealed the captions, questions and votes, and no source has that seal; "+
				"expected a server or backup whose text is intact", region.Name)
		}
	}
	switch { // A saved record is on two servers.
	case isProved:
	case len(failures) > min(fileCount, 1):
		verdict.AddProblem(Unverified, "the captions, questions and votes of %d servers were not read: %v", len(failures), failures[0])
	case fileCount > 0 && !hasIntactFile:
		verdict.AddProblem(Unverified, "the file of the captions, questions and votes is damaged on every server that was read")
	}
}

// wasTextSealed reports whether a source of the region at index had its final seal of the text.
func (archive *Archive) wasTextSealed(index int) bool {
	return slices.ContainsFunc(archive.sources, func(state *sourceState) bool {
		return state.listing.WasTextSealed && state.listing.Identity.Region == index
	})
}

// isTextSealExpected is false if the sources of the region at index, or all sources if it has none, are of a release without
// seals of text.
func (archive *Archive) isTextSealExpected(index int) bool {
	sources := slices.DeleteFunc(slices.Clone(archive.sources), func(state *sourceState) bool {
		return state.listError != nil || state.listing.Identity.Region != index
	})
	if len(sources) == 0 {
		sources = archive.sources
	}
	return slices.ContainsFunc(sources, func(state *sourceState) bool { return state.listing.SealsText })
}

// hasAllButOneServer reports whether listings has that many servers of the region at index, and at least one, from a time at which
// they took no more submissions. One of them then has each record that the region has confirmed. A directory does not record whether
// its text was stale, so it counts only if all servers were read.
func hasAllButOneServer(listings []*Listing, index int, region segment.RegionNames) bool {
	serverCount, readCount, runningCount := 0, 0, 0
	for server, name := range region.Servers {
		isRead, isRunning := false, false
		for _, listing := range listings {
			isOver := listing.IsOver || listing.Control.hasEnded() || listing.Seal.HasRegion(region.Name)
			isUnproved := listing.IsTextStale || listing.IsRestored && isFinalSeal(listing.Seal, region.Name)
			if !isUnproved && listing.Identity.Region == index && listing.Identity.Server == server && isOver && listing.IsReconciled == listing.IsRunning {
				isRead, isRunning = true, isRunning || listing.IsRunning
			}
		}
		if isRead || name != segment.VacantName {
			serverCount++
		}
		if isRead {
			readCount++
		}
		if isRunning {
			runningCount++
		}
	}
	return readCount > 0 && (readCount == serverCount || runningCount == serverCount-1)
}
