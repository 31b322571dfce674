package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/suite"
)

// PathPrefix is the pattern under which a server mounts NewHandler.
const PathPrefix = "/api/recordings/"

// HandlerConfig connects the HTTP API to a running server.
type HandlerConfig struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	Suite      suite.Suite
	// Files is the directory behind the store's disk.
	Files fs.FS
	// Store is used only in tasks posted to Mailbox.
	Store   *store.Store
	Mailbox node.Mailbox
	Logger  *slog.Logger
}

type handler struct{ HandlerConfig }

// NewHandler returns the HTTP API that lists, reads and deletes recordings. A request needs the bearer
// token of an operator, or of a producer of that meeting.
func NewHandler(config HandlerConfig) http.Handler {
	api := handler{config}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+PathPrefix+"{meeting}", api.requireAccess(api.serveListing))
	mux.HandleFunc("GET "+PathPrefix+"{meeting}/{name}", api.requireAccess(api.serveSegment))
	mux.HandleFunc("DELETE "+PathPrefix+"{meeting}", api.requireAccess(api.deleteMeeting))
	return mux
}

func (api handler) requireAccess(next func(http.ResponseWriter, *http.Request, auth.Claims)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		token := strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
		claims, err := auth.VerifyToken(api.Suite, api.Deployment.AuthorityKey, token, time.Now())
		switch meeting := request.PathValue("meeting"); {
		case err != nil:
			writer.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(writer, err.Error(), http.StatusUnauthorized)
		case claims.Role == auth.Operator, claims.Role == auth.Producer && claims.Meeting == meeting:
			next(writer, request, claims)
		default:
			http.Error(writer, fmt.Sprintf("token has role %v in meeting %q, expected operator, or producer in meeting %q", claims.Role, claims.Meeting, meeting), http.StatusForbidden)
		}
	}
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

func (api handler) serveListing(writer http.ResponseWriter, request *http.Request, claims auth.Claims) {
	meeting := request.PathValue("meeting")
	// The store's state is read first, so the files hold at least the chunks that it lists.
	live, liveError := awaitTask(request.Context(), api.Mailbox, func(now clock.Instant, results chan<- Listing) {
		results <- Listing{
			IsReconciled: !api.Store.GetStatus(now).IsStale,
			DurableIndex: segment.EncodeIndex(segment.Index{Chunks: api.Store.GetDurableChunks(meeting)}),
		}
	})
	listing, err := listSegments(api.Files, meeting)
	if err = errors.Join(liveError, err); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	listing.Identity, listing.IsReconciled, listing.DurableIndex = segment.NewIdentity(api.Deployment, api.ID), live.IsReconciled, live.DurableIndex
	api.Logger.Info("recording listed", "meeting", meeting, "subject", claims.Subject)
	writer.Header().Set("Content-Type", "application/json")
	if err := json.NewEncoder(writer).Encode(listing); err != nil {
		api.Logger.Debug("recording listing not delivered", "error", err)
	}
}

func (api handler) serveSegment(writer http.ResponseWriter, request *http.Request, _ auth.Claims) {
	name, isValid := segment.ParseFileName(request.PathValue("name"))
	if !isValid || name.Type != segment.SegmentFile || name.Meeting != segment.GetMeetingID(request.PathValue("meeting")) {
		http.Error(writer, "expected the name of one of the meeting's segments", http.StatusNotFound)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeFileFS(writer, request, api.Files, name.String())
}

func (api handler) deleteMeeting(writer http.ResponseWriter, request *http.Request, claims auth.Claims) {
	meeting := request.PathValue("meeting")
	deleteError, waitError := awaitTask(request.Context(), api.Mailbox, func(now clock.Instant, results chan<- error) {
		api.Store.DeleteMeeting(now, meeting, func(err error) { results <- err })
	})
	switch err := errors.Join(deleteError, waitError); {
	case errors.Is(err, store.ErrMeetingActive):
		http.Error(writer, err.Error(), http.StatusConflict)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	default:
		api.Logger.Info("recording deleted", "meeting", meeting, "subject", claims.Subject)
		writer.WriteHeader(http.StatusNoContent)
	}
}
