package archive

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
)

// PathPrefix is the pattern under which a server mounts NewHandler.
const PathPrefix = "/api/recordings/"

// readErrorHeader accompanies a segment whose unreadable blocks are sent as zeros.
const readErrorHeader = "Meshrelay-Read-Error"

// HandlerConfig connects the HTTP API to a running server.
type HandlerConfig struct {
	Deployment *deployment.Deployment
	// Identity is that of the data directory.
	Identity segment.Identity
	// Client reaches the other servers.
	Client *http.Client
	// GetControl returns the current meeting's state, or nil while the server starts or drains.
	GetControl func() *control.Snapshot
	// GetControlFile returns the current meeting's log. It is called only in tasks posted to Mailbox, and may be nil.
	GetControlFile func() control.File
	// Files is the directory behind the store's disk.
	Files fs.FS
	// Store is used only in tasks posted to Mailbox.
	Store   *store.Store
	Mailbox node.Mailbox
	// ListReportKeys returns this server's part of store.Deletion.ReportKeys.
	ListReportKeys func(meeting string) []string
	// IsTextStale is textlog.Store.IsStale. It may be nil.
	IsTextStale func(meeting string) bool
	// RecordEnd adds the end of meeting to the installation's log, so that a deleted meeting cannot run again.
	RecordEnd func(actor, meeting string) error
	// IsRehearsing is true if GetControl and Store describe a rehearsal.
	IsRehearsing bool
	// DeleteReports is called once a meeting has its tombstone.
	DeleteReports func() error
	Logger        *slog.Logger
}

type handler struct{ HandlerConfig }

// NewHandler returns the HTTP API that lists, reads and deletes recordings. A request needs an operator's
// bearer token, or a producer's for the server's current meeting: only that meeting's revocations are known.
func NewHandler(config HandlerConfig) http.Handler {
	api := handler{config}
	mux := http.NewServeMux()
	mux.Handle("GET "+PathPrefix+"{meeting}"+textPath, api.requireReadAccess(api.serveText))
	mux.Handle("GET "+PathPrefix+"{meeting}", api.requireReadAccess(api.serveListing))
	mux.Handle("GET "+PathPrefix+"{meeting}/{name}", api.requireReadAccess(api.serveSegment))
	mux.Handle("GET "+PathPrefix+"{meeting}"+deletionPath, api.requireDeletionAccess(api.prepareDeletion))
	mux.Handle("PUT "+PathPrefix+"{meeting}"+deletionPath, api.requireDeletionAccess(api.commitDeletion))
	mux.Handle("DELETE "+PathPrefix+"{meeting}", api.newDeletionHandler(segment.WholeMeeting))
	mux.Handle("DELETE "+PathPrefix+"{meeting}"+soundCheckPath, api.newDeletionHandler(segment.ListedChunks))
	return mux
}

func (api handler) requireAccess(next func(http.ResponseWriter, *http.Request, auth.Claims) error) httpapi.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		claims, err := httpapi.Authenticate(request, api.Deployment.GetTokenKeys(), auth.Producer, auth.Operator)
		if err == nil && claims.Role == auth.Producer {
			err = api.checkProducer(claims, request.PathValue("meeting"))
		} else if err == nil {
			err = httpapi.CheckRevocation(claims, api.GetControl())
		}
		if err != nil {
			return err
		}
		return next(writer, request, claims)
	}
}

func (api handler) checkProducer(claims auth.Claims, meeting string) error {
	snapshot := api.GetControl()
	if snapshot != nil && (claims.Meeting != meeting || snapshot.Meeting != meeting) {
		return httpapi.NewProblem(http.StatusForbidden,
			"the producer's token is for meeting %q and the server runs %q, expected both to be %q or an operator's token",
			claims.Meeting, snapshot.Meeting, meeting)
	}
	return httpapi.CheckRevocation(claims, snapshot)
}

// awaitTask posts task, and waits for the one result that it sends.
func awaitTask[T any](ctx context.Context, mailbox node.Mailbox, task func(now clock.Instant, results chan<- T)) (result T, err error) {
	results := make(chan T, 1)
	mailbox.Post(func(now clock.Instant) { task(now, results) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, fmt.Errorf("wait for the recording store: %w", ctx.Err())
	}
}

func (api handler) serveListing(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	meeting := request.PathValue("meeting")
	// The store's state is read first, so the files hold at least the chunks that it lists.
	live, err := awaitTask(request.Context(), api.Mailbox, func(now clock.Instant, results chan<- Listing) {
		results <- Listing{IsReconciled: !api.Store.GetStatus(now).IsStale, Inventory: api.Store.GetInventory(meeting)}
	})
	if err != nil {
		return err
	}
	isTextStale := api.IsTextStale != nil && api.IsTextStale(meeting)
	listing, err := listSegments(api.Files, meeting)
	if err != nil {
		return err
	}
	listing.Identity, listing.IsReconciled, listing.Inventory, listing.HasLedger = api.Identity, live.IsReconciled, live.Inventory, true
	listing.IsRunning, listing.IsTextStale = true, isTextStale
	if err := api.addControlInMemory(request.Context(), meeting, &listing); err != nil {
		return err
	}
	api.Logger.Info("recording listed", "meeting", meeting, "subject", claims.Subject)
	httpapi.WriteJSON(writer, listing)
	return nil
}

func (api handler) serveSegment(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	name, isValid := segment.ParseFileName(request.PathValue("name"))
	if !isValid || name.Type != segment.SegmentFile || name.Meeting != segment.GetMeetingID(request.PathValue("meeting")) {
		return httpapi.NewProblem(http.StatusNotFound, "name is %q, expected one of the meeting's segments", request.PathValue("name"))
	}
	data, err := DirectorySource{Files: api.Files}.ReadSegment(request.Context(), "", name.String())
	if data == nil {
		return httpapi.NewProblem(http.StatusInternalServerError, "the server cannot read its segment: %v", err)
	}
	if err != nil {
		writer.Header().Set(readErrorHeader, err.Error())
	}
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(data))
	return nil
}
