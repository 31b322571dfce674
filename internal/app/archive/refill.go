package archive

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
)

const (
	// RefillPath takes a store.RefillTask from a sibling. The response is segments, each after its size in 4 bytes.
	RefillPath = "/api/refill"
	// refillAudience is the meeting claim of a sibling's token, which it signs with its own key.
	refillAudience = "(refill)"
	// refillTokenLifetime tolerates a difference between the servers' clocks.
	refillTokenLifetime = time.Hour
	// refillSegmentCount is the number of segments in one response. After each the most urgent task is selected again.
	refillSegmentCount = 64
	// maxImportCount keeps the disk busy, and bounds what a live chunk's write waits for.
	maxImportCount     = 2
	refillPollInterval = 100 * time.Millisecond
	// refillIdleTimeout ends a request that makes no progress, and refillRetryDelay is the pause after a failed one.
	refillIdleTimeout = 5 * time.Second
	refillRetryDelay  = 5 * time.Second
	// maxRequestBytes holds a set of about a million ranges.
	maxRequestBytes = 8 << 20
)

var errNoRequestedChunks = errors.New("the response has none of the requested chunks")

// Refiller copies a large backlog from the siblings' segments over HTTP, at the speed of the disks. The store's own
// repair by datagrams shares one thread with live media, and reaches about 13 MB/s. It remains the fallback.
type Refiller struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	SigningKey ed25519.PrivateKey
	Client     *http.Client
	// Files is the directory behind the store's disk. Store is used only in tasks posted to Mailbox.
	Files   fs.FS
	Store   *store.Store
	Mailbox node.Mailbox
	Logger  *slog.Logger
	// Meeting is the current one. StoreControlLog atomically writes the log of another to Files.
	Meeting         string
	StoreControlLog func(name string, file control.File) error
	// GetTextSubmissions is textlog.Store.GetSubmissions. It may be nil.
	GetTextSubmissions func() textlog.Holdings
	// MeetingFiles is the data directory, which differs from Files during a rehearsal. With nil it is Files.
	MeetingFiles fs.FS
	// SaveReport writes this server's latest figures to MeetingFiles. It may be nil.
	SaveReport func()
	// OpenLocalDirectory returns the data directory of the sibling named server if that is on this host, and otherwise nil. It may be nil.
	OpenLocalDirectory func(server string) fs.FS
	// DamagedLogCount counts the logs of earlier meetings that were found damaged or removed. It may be nil.
	DamagedLogCount *atomic.Uint64
	// HomeRegion names the region of the last parking, and ParkingRegion that of a parking in progress. Each may be empty.
	HomeRegion, ParkingRegion string
	// isLogWhole has, by file name, the result of the previous pass of RefillControlLogs.
	isLogWhole map[string]bool
}

func (refiller *Refiller) issueToken() (string, error) {
	return auth.IssueToken(suite.Standard{}, refiller.SigningKey, auth.Claims{
		Meeting: refillAudience, Subject: refiller.Deployment.GetServer(refiller.ID).Name, Role: auth.Operator,
		Expiry: time.Now().Add(refillTokenLifetime),
	})
}

func (refiller *Refiller) getRegionServers() []deployment.Server {
	return refiller.Deployment.Regions[refiller.ID.Region].Servers
}

// Run carries out the store's refill tasks until ctx ends.
func (refiller *Refiller) Run(ctx context.Context) {
	var retryTimes [deployment.MaxServersPerRegion]time.Time
	var isFailing [deployment.MaxServersPerRegion]bool
	for ctx.Err() == nil {
		task, err := awaitTask(ctx, refiller.Mailbox, func(now clock.Instant, results chan<- store.RefillTask) {
			task, _ := refiller.Store.SelectRefillTask(now, func(sibling int) bool { return time.Now().After(retryTimes[sibling]) })
			results <- task
		})
		if err != nil || len(task.Chunks) == 0 {
			timeutil.SleepUnlessDone(ctx, refillPollInterval)
			continue
		}
		err = refiller.copySegments(ctx, refiller.getRegionServers()[task.Sibling].URL, task)
		if err != nil {
			retryTimes[task.Sibling] = time.Now().Add(refillRetryDelay)
		}
		if err != nil && !isFailing[task.Sibling] && ctx.Err() == nil {
			refiller.Logger.Warn("segments cannot be copied from a sibling; the recording refills slowly",
				"peer", refiller.getRegionServers()[task.Sibling].Name, "error", err)
		}
		isFailing[task.Sibling] = err != nil
	}
}

// copySegments requests one batch of task's segments from serverURL, and returns once their chunks are durable.
func (refiller *Refiller) copySegments(ctx context.Context, serverURL string, task store.RefillTask) error {
	token, err := refiller.issueToken()
	if err != nil {
		return err
	}
	writer := &importWriter{refiller: refiller, meeting: task.Meeting, results: make(chan error, maxImportCount)}
	requestCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(refillIdleTimeout, cancel)
	defer idleTimer.Stop()
	source := ServerSource{URL: serverURL, Token: token, Client: refiller.Client}
	err = source.sendRequest(requestCtx, refillSegmentCount*refillIdleTimeout, http.MethodPost, RefillPath, task,
		func(response *http.Response) error {
			var buffer []byte
			for writer.err == nil {
				var readError error
				buffer, readError = readSizedSegment(response.Body, buffer)
				if readError != nil || len(buffer) == 0 {
					return readError
				}
				idleTimer.Stop()
				contents, _ := segment.ScanFile(buffer) // The sibling's own scrub reports what is unusable.
				for _, chunk := range contents.Chunks {
					if task.Chunks.HasCounter(chunk.Stream, chunk.Counter) {
						writer.addChunk(ctx, chunk)
					}
				}
				idleTimer.Reset(refillIdleTimeout)
			}
			return nil
		})
	writer.finishImports(ctx)
	if err == nil && !writer.hasChunks {
		return errNoRequestedChunks
	}
	return errors.Join(err, writer.err)
}

// readSizedSegment reads the next segment of a response into buffer. The result is empty at the end.
func readSizedSegment(reader io.Reader, buffer []byte) ([]byte, error) {
	var sizeBytes uint32
	switch err := binary.Read(reader, binary.BigEndian, &sizeBytes); {
	case errors.Is(err, io.EOF):
		return nil, nil
	case err != nil:
		return nil, err
	case sizeBytes > segment.MaxFileBytes:
		return nil, fmt.Errorf("segment has %d bytes, expected at most %d", sizeBytes, segment.MaxFileBytes)
	}
	buffer = slices.Grow(buffer[:0], int(sizeBytes))[:sizeBytes]
	_, err := io.ReadFull(reader, buffer)
	return buffer, err
}

// importWriter packs chunks into new segments, and passes them to the store.
type importWriter struct {
	refiller *Refiller
	meeting  segment.MeetingID
	// data, salt and chunks are the segment that is being filled.
	data   []byte
	salt   segment.Salt
	chunks ranges.Set
	// results receives the outcome of each of the importCount imports in flight. err is the first failure.
	results     chan error
	importCount int
	err         error
	hasChunks   bool
}

func (writer *importWriter) addChunk(ctx context.Context, chunk media.Chunk) {
	if writer.data == nil {
		writer.salt = segment.Salt(rand.Uint32())
		writer.data = segment.AppendHeader(make([]byte, 0, segment.TargetFileBytes+segment.RecordOverheadBytes+media.MaxBodyBytes), writer.salt)
	}
	writer.data, writer.hasChunks = segment.AppendRecord(writer.data, writer.salt, chunk), true
	writer.chunks.AddCounter(chunk.Stream, chunk.Counter)
	if len(writer.data) >= segment.TargetFileBytes {
		writer.startImport(ctx)
	}
}

func (writer *importWriter) startImport(ctx context.Context) {
	imported := store.ImportedSegment{Meeting: writer.meeting, Data: writer.data, Chunks: writer.chunks,
		Checksum: node.UpdateChecksum(0, writer.data)}
	writer.data, writer.chunks = nil, nil
	writer.waitForImports(ctx, maxImportCount-1)
	if writer.err == nil {
		writer.importCount++
		writer.refiller.Mailbox.Post(func(clock.Instant) {
			writer.refiller.Store.ImportSegment(imported, func(err error) { writer.results <- err })
		})
	}
}

func (writer *importWriter) waitForImports(ctx context.Context, remainingCount int) {
	for ; writer.importCount > remainingCount && writer.err == nil; writer.importCount-- {
		select {
		case writer.err = <-writer.results:
		case <-ctx.Done():
			writer.err = ctx.Err()
		}
	}
}

func (writer *importWriter) finishImports(ctx context.Context) {
	if writer.data != nil {
		writer.startImport(ctx)
	}
	writer.waitForImports(ctx, 0)
}

// hasRefillToken reports whether one of servers has issued the token of request.
func hasRefillToken(request *http.Request, servers []deployment.Server) bool {
	return slices.ContainsFunc(servers, func(server deployment.Server) bool {
		claims, err := httpapi.Authenticate(request, []ed25519.PublicKey{server.SigningKey}, auth.Operator)
		return err == nil && claims.Meeting == refillAudience
	})
}

func (refiller *Refiller) authenticateSibling(request *http.Request) error {
	if !hasRefillToken(request, refiller.getRegionServers()) {
		return httpapi.NewProblem(http.StatusUnauthorized,
			"the request has no valid token, expected one that a server of this region has signed")
	}
	return nil
}

// ServeSegments is the handler of RefillPath. It admits only the servers of this region and of ParkingRegion.
func (refiller *Refiller) ServeSegments(writer http.ResponseWriter, request *http.Request) error {
	if err := refiller.authenticateSibling(request); err != nil && !refiller.isFromParkingRegion(request) {
		return err
	}
	var task store.RefillTask
	if err := readLargeJSON(writer, request, &task); err != nil {
		return err
	}
	files, err := awaitTask(request.Context(), refiller.Mailbox, func(_ clock.Instant, results chan<- []node.FileInfo) {
		results <- refiller.Store.FindSegments(task, refillSegmentCount)
	})
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	refiller.writeSegments(writer, files)
	return nil
}

// writeSegments stops when the sibling has gone. It skips what it cannot read, which the scrub reports.
func (refiller *Refiller) writeSegments(writer io.Writer, files []node.FileInfo) {
	var buffer []byte
	for _, info := range files {
		file, err := refiller.Files.Open(info.Name)
		if err != nil {
			continue
		}
		buffer = slices.Grow(buffer[:0], 4+int(info.SizeBytes))[:4+info.SizeBytes]
		readBytes, _ := io.ReadFull(file, buffer[4:]) // A part of a segment is still valid.
		_ = file.Close()
		if readBytes > 0 {
			binary.BigEndian.PutUint32(buffer, uint32(readBytes))
			if _, err := writer.Write(buffer[:4+readBytes]); err != nil {
				return
			}
		}
	}
}
