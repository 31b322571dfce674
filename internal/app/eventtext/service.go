// Package eventtext serves the HTTP API of captions, questions and polls on one server.
//
// A submission becomes a record of package textlog, and is confirmed once that is saved. Package board derives the state from the
// records, and the server publishes the attendees' part of it through package livetext.
package eventtext

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livetext"
)

// saveTimeout exceeds a TLS handshake and two pushes on the longest link.
const saveTimeout = 4 * time.Second

var errPaused = &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: "the server was paused; send this again", RetryAfter: time.Second}

// Config is the input of New. Its functions are safe for concurrent use.
type Config struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	// SigningKey signs the tokens of guests.
	SigningKey ed25519.PrivateKey
	Meeting    string
	Store      *textlog.Store
	// IsRewindEnabled is the setting rewind.enabled.
	IsRewindEnabled bool
	// GetControl returns the state of Meeting, or nil while the server starts or rehearses. It must be cheap.
	GetControl func() *control.Snapshot
	// IsResuming is the argument of httpapi.DelayRequest. It must be cheap.
	IsResuming func() bool
	// HasJustResumed is true while a new request can have waited in a socket during a pause that its sender may not have waited out.
	// It must be cheap.
	HasJustResumed func() bool
	// GetQueuedDuration returns the time since the start of a pause of any length that a request, read age ago, can have waited out, or 0.
	GetQueuedDuration func(age time.Duration) time.Duration
	// ReserveResponse debits the egress budget, or returns false.
	ReserveResponse func(byteCount int, isTLS bool) bool
	// RunAction adds a command of actor to the control log.
	RunAction func(ctx context.Context, actor string, action control.Action) error
	// PublishItems replaces what the server's attendees receive.
	PublishItems func(items []livetext.Item)
	// PublishSpeakerItems replaces what the server's speakers receive.
	PublishSpeakerItems func(items []livetext.Item)
}

// Service is one server's API. The owner calls Mount and Run.
type Service struct {
	config Config
	// queue runs the audience's requests behind the media.
	queue  *httpapi.WorkQueue
	limits rateLimits

	mutex  sync.Mutex
	board  *board.Board
	cursor textlog.Cursor
	// captionControl is the state by which board judges the captions.
	captionControl *control.Snapshot
	// captionLists is a cache for rewinding attendees, by language.
	captionLists map[string]captionList
	// guestSigners holds the board.GuestSigners of board.
	guestSigners atomic.Value
}

// New returns a service that has read nothing yet.
func New(config Config) *Service { return &Service{config: config, queue: httpapi.NewWorkQueue()} }

// call is an authorized request.
type call struct {
	writer  http.ResponseWriter
	request *http.Request
	claims  auth.Claims
	control *control.Snapshot
	// readTime precedes the wait for the commands that the server missed in a pause.
	readTime time.Time
	// queuedDuration and hasJustResumed are the results of Config from before that wait, which can outlast them. Without a wait they are zero.
	queuedDuration time.Duration
	hasJustResumed bool
}

func (current call) readBody(target any) error {
	return httpapi.ReadJSON(current.writer, current.request, target)
}

// endpoint returns the body of its response.
type endpoint func(current call) (any, error)

// Mount adds the endpoints. docs/reference/api.md lists them.
func (service *Service) Mount(mux *http.ServeMux) {
	mux.Handle("OPTIONS /api/captions", httpapi.NoContentHandler)
	mux.Handle("POST /api/captions", service.newHandler(service.postCaption, auth.Captioner, auth.Producer))
	mux.Handle("POST /api/captions/sources", service.newHandler(service.postSourceReport, auth.Captioner, auth.Producer))
	mux.Handle("OPTIONS /api/audience/", httpapi.NoContentHandler)
	for pattern, handle := range map[string]endpoint{
		"POST /api/audience/questions": service.admitAttendee(questionLimit, service.postQuestion),
		"POST /api/audience/votes":     service.admitAttendee(voteLimit, service.postVote),
		"POST /api/audience/replies":   service.admitAttendee(replyLimit, service.replyToInvitation),
		"POST /api/audience/rewind":    service.readRewindText,
	} {
		handler := service.newHandler(handle, auth.Attendee, auth.Captioner, auth.Producer)
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			service.queue.ServeRequest(handler, writer, request)
		})
	}
	for pattern, handle := range map[string]endpoint{
		"GET /api/console/audience":            service.getOverview,
		"POST /api/console/audience":           service.postSettings,
		"PATCH /api/console/questions":         service.patchQuestion,
		"PATCH /api/console/speaker-questions": service.patchSpeakerQuestion,
		"POST /api/console/polls":              service.postPoll,
		"PATCH /api/console/polls":             service.patchPoll,
	} {
		mux.Handle(pattern, service.newHandler(handle, auth.Producer, auth.Moderator))
	}
	for pattern, handle := range map[string]endpoint{
		"POST /api/console/file-speaker": service.postFileSpeaker,
		"POST /api/console/invitations":  service.postInvitation,
		"PATCH /api/console/invitations": service.endInvitation,
	} {
		mux.Handle(pattern, service.newHandler(handle, auth.Producer))
	}
}

func (service *Service) newHandler(handle endpoint, roles ...auth.Role) http.Handler {
	return httpapi.AllowCrossOrigin(httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		current := call{writer: writer, request: request, readTime: time.Now()}
		if err := service.authorizeCall(&current, roles); err != nil {
			return err
		}
		body, err := handle(current)
		if receipt, isPoll := body.(PollReceipt); err == nil && isPoll && len(receipt.PendingServers) > 0 {
			httpapi.WriteJSONStatus(writer, http.StatusAccepted, body)
		} else if err == nil {
			httpapi.WriteJSON(writer, body)
		}
		return err
	}))
}

func (service *Service) authorizeCall(current *call, roles []auth.Role) (err error) {
	if current.claims, err = httpapi.Authenticate(current.request, service.config.Deployment.GetTokenKeys(), roles...); err != nil {
		return err
	}
	if err := httpapi.CheckMeeting(current.claims, service.config.Meeting); err != nil && !service.config.GetControl().IsSourceTeam(&current.claims) {
		return err
	}
	if service.config.IsResuming() {
		current.queuedDuration, current.hasJustResumed = service.config.GetQueuedDuration(time.Since(current.readTime)), service.config.HasJustResumed()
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
	service.config.Store.GetCurrentLog().ReadRecords(&service.cursor, service.resetBoard, func(payload []byte) {
		service.board.ApplyRecord(payload)
	})
	service.guestSigners.Store(service.board.GetGuestSigners())
	return use(service.board)
}

func (service *Service) resetBoard() {
	service.board, service.captionControl, service.captionLists = board.New(), nil, map[string]captionList{}
	for _, region := range service.config.Deployment.Regions {
		for _, server := range region.IterateServers() {
			service.board.Servers = append(service.board.Servers, server.Name)
		}
	}
}

// readRequestTime returns the Unix milliseconds that order a request among those on other servers. It refuses a request that may
// have waited out a pause, since its sender can have given up and sent a later one.
func (service *Service) readRequestTime(current call) (int64, error) {
	now := time.Now()
	if current.hasJustResumed || service.config.HasJustResumed() {
		return 0, errPaused
	}
	return now.UnixMilli(), nil
}

// saveRecord appends the result of prepare, and returns once it is saved. An error of prepare that is no *httpapi.Problem has the status 400.
func (service *Service) saveRecord(ctx context.Context, prepare func(state *board.Board) ([]byte, error)) error {
	log, index, isAmendment := service.config.Store.GetCurrentLog(), 0, false
	err := service.useBoard(func(state *board.Board) error {
		record, err := prepare(state)
		if err == nil {
			index, err = log.AppendRecord(record, selectUrgency(record))
			isAmendment = !board.RequiresRunningMeeting(record) && service.hasEnded()
		}
		return err
	})
	if err != nil {
		return convertToProblem(err)
	}
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	waitUntilSaved := log.WaitUntilSaved
	if isAmendment {
		waitUntilSaved = log.WaitUntilAmended
	}
	if waitUntilSaved(ctx, index) != nil {
		return httpapi.NewProblem(http.StatusServiceUnavailable, "two servers of one region did not save this within %v; it is safe to send it again", saveTimeout)
	}
	return nil
}

func (service *Service) hasEnded() bool {
	snapshot := service.config.GetControl()
	return snapshot != nil && snapshot.Phase == control.Ended
}

func selectUrgency(record []byte) textlog.Urgency {
	if board.IsAudienceRecord(record) {
		return textlog.Bulk
	}
	return textlog.Immediate
}

func convertToProblem(err error) *httpapi.Problem {
	if problem, isProblem := errors.AsType[*httpapi.Problem](err); isProblem {
		return problem
	}
	if stale, isStale := errors.AsType[board.StaleVoteError](err); isStale {
		return &httpapi.Problem{Status: http.StatusConflict, Detail: err.Error(), Extensions: map[string]any{"revision": stale.Revision}}
	}
	if errors.Is(err, board.ErrUnknown) {
		return &httpapi.Problem{Status: http.StatusNotFound, Detail: err.Error(), RetryAfter: time.Second}
	}
	if errors.Is(err, board.ErrConflict) || errors.Is(err, textlog.ErrFull) || errors.Is(err, textlog.ErrDeleted) {
		return httpapi.NewProblem(http.StatusConflict, "%v", err)
	}
	return httpapi.NewProblem(http.StatusBadRequest, "%v", err)
}
