// Package eventtext serves the HTTP API of captions, questions and polls on one server.
//
// A submission becomes a record of package textlog, and is confirmed once that is saved. Package board derives the state from the
// records, and the server publishes the attendees' part of it through package livetext.
package eventtext

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livetext"
)

const (
	// publishInterval is what a server adds to a caption's delay at most. It is a tenth of the playout delay.
	publishInterval = 50 * time.Millisecond
	// saveTimeout exceeds a TLS handshake and two pushes on the longest link.
	saveTimeout = 4 * time.Second
)

// Config is the input of New. Its functions are safe for concurrent use.
type Config struct {
	Deployment *deployment.Deployment
	Meeting    string
	Store      *textlog.Store
	// GetControl returns the state of Meeting, or nil while the server starts or rehearses. It must be cheap.
	GetControl func() *control.Snapshot
	// IsResuming is the argument of httpapi.DelayRequest. It must be cheap.
	IsResuming func() bool
	// PublishItems replaces what the server's attendees receive.
	PublishItems func(items []livetext.Item)
}

// Service is one server's API. The owner calls Mount and Run.
type Service struct {
	config Config

	mutex  sync.Mutex
	board  *board.Board
	cursor textlog.Cursor
	limits rateLimits
}

// New returns a service that has read nothing yet.
func New(config Config) *Service { return &Service{config: config} }

// call is an authorized request.
type call struct {
	writer  http.ResponseWriter
	request *http.Request
	claims  auth.Claims
	control *control.Snapshot
}

func (current call) readBody(target any) error {
	return httpapi.ReadJSON(current.writer, current.request, target)
}

// endpoint returns the body of its response.
type endpoint func(current call) (any, error)

// Mount adds the endpoints. docs/reference/api.md lists them.
func (service *Service) Mount(mux *http.ServeMux) {
	mux.Handle("OPTIONS /api/captions", httpapi.NoContentHandler)
	service.mountEndpoint(mux, "POST /api/captions", service.postCaption, auth.Captioner, auth.Producer)
}

func (service *Service) mountEndpoint(mux *http.ServeMux, pattern string, handle endpoint, roles ...auth.Role) {
	mux.Handle(pattern, httpapi.AllowCrossOrigin(httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		current := call{writer: writer, request: request}
		if err := service.authorizeCall(&current, roles); err != nil {
			return err
		}
		body, err := handle(current)
		if err == nil {
			httpapi.WriteJSON(writer, body)
		}
		return err
	})))
}

func (service *Service) authorizeCall(current *call, roles []auth.Role) (err error) {
	if current.claims, err = httpapi.Authenticate(current.request, service.config.Deployment.GetTokenKeys(), roles...); err != nil {
		return err
	}
	if err := httpapi.CheckMeeting(current.claims, service.config.Meeting); err != nil {
		return err
	}
	if err := httpapi.DelayRequest(current.request, service.config.IsResuming); err != nil {
		return err
	}
	current.control = service.config.GetControl()
	return httpapi.CheckRevocation(current.claims, current.control)
}

// useBoard calls use with the present state and the mutex.
func (service *Service) useBoard(use func(state *board.Board) error) error {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	err := service.config.Store.GetCurrentLog().ReadRecords(&service.cursor, func() { service.board = board.New() }, func(payload []byte) {
		service.board.ApplyRecord(payload)
	})
	if err != nil {
		return httpapi.NewProblem(http.StatusServiceUnavailable, "%v", err)
	}
	return use(service.board)
}

// saveRecord appends the result of prepare, and returns once it is saved. An error of prepare that is no *httpapi.Problem has the status 400.
func (service *Service) saveRecord(ctx context.Context, prepare func(state *board.Board) ([]byte, error)) error {
	log, index := service.config.Store.GetCurrentLog(), 0
	err := service.useBoard(func(state *board.Board) error {
		record, err := prepare(state)
		if err == nil {
			index, err = log.AppendRecord(record)
		}
		return err
	})
	if err != nil {
		return convertToProblem(err)
	}
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	if log.WaitUntilSaved(ctx, index) != nil {
		return httpapi.NewProblem(http.StatusServiceUnavailable, "two servers did not save this within %v; it is safe to send it again", saveTimeout)
	}
	return nil
}

func convertToProblem(err error) *httpapi.Problem {
	if problem, isProblem := errors.AsType[*httpapi.Problem](err); isProblem {
		return problem
	}
	if errors.Is(err, textlog.ErrFull) || errors.Is(err, textlog.ErrDeleted) {
		return httpapi.NewProblem(http.StatusConflict, "%v", err)
	}
	return httpapi.NewProblem(http.StatusBadRequest, "%v", err)
}

// Run publishes the attendees' part of the state until ctx ends.
func (service *Service) Run(ctx context.Context) {
	store := service.config.Store
	for timeutil.SleepUnlessDone(ctx, publishInterval) {
		if !store.HasCurrentLog() || !store.GetCurrentLog().IsCaughtUp() || service.config.GetControl() == nil {
			continue
		}
		var items []livetext.Item
		_ = service.useBoard(func(state *board.Board) error { // The store reports an unreadable log.
			items = state.ListCaptionItems(time.Now(), native.ReadClock())
			return nil
		})
		service.config.PublishItems(items)
	}
}
