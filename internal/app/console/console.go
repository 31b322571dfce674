// Package console serves the producer's console, the reports and the rehearsal API of one server.
//
// Every server records its own statistics, and copies those of its region's other servers. The server
// that a producer asks collects the rest over HTTP, signed with its key, and names the servers that do
// not answer. docs/reference/api.md lists the endpoints and their roles.
//
// The owner calls New, Mount, and Run and RunSchedule while the server's machines run.
package console

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/branding"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/server/subnet"
)

// saveInterval is the most that a crash removes from a report.
const saveInterval = 5 * time.Second

// Server is the server that a Console belongs to. Its methods are safe for concurrent use.
type Server interface {
	// GetAudience returns the statistics of each cell for the attendees of region, and the present attendees of those cells.
	// region is the server's own, or one whose fallback region that is.
	GetAudience(region int) ([]cell.Statistics, []cell.Attendee)
	GetIngestStatus() ingest.Status
	GetHoldings() store.Holdings
	// IsReopening reports whether the server drains, or is about to after a reload.
	IsReopening() bool
	GetSpeakerClaims() []auth.Claims
	// DeliverCue reports whether a speaker program of subject has confirmed cue.
	DeliverCue(subject string, cue speakerwire.Cue) bool
	GetProblems() []monitor.Problem
	// RedactControlLogs returns nil once no stored log has a removal that names an erased person.
	RedactControlLogs(erasures control.Erasures) error
	// ListDevices returns the present devices of each of subjects.
	ListDevices(subjects []string) [][]cell.Device
	GetAuditLog() []control.Entry
	// GetEarlierLogDigests is archive.GetEarlierLogDigests of the data directory.
	GetEarlierLogDigests() map[string]control.EntryID
	GetSubnets() *subnet.Map
	SubmitAction(actor string, action control.Action) (control.EntryID, error)
	// SubmitRequest, GetQueuedDuration and IsResuming are those of ingest.Machine. The process read the request at arrivalTime.
	SubmitRequest(actor string, request control.Request, arrivalTime time.Time) (control.EntryID, error)
	GetQueuedDuration(arrivalTime time.Time) time.Duration
	IsResuming() bool
	// GetOutcomes omits the commands that the server does not have.
	GetOutcomes(ids ...control.EntryID) []control.Outcome
}

// Config is the input of New.
type Config struct {
	// Deployment names the meeting and its authority key, also during a rehearsal.
	Deployment *config.Deployment
	ID         deployment.ServerID
	SigningKey ed25519.PrivateKey
	Server     Server
	// Directory holds the reports.
	Directory string
	// HTTPClient reaches the other servers' URLs.
	HTTPClient *http.Client
	// Rehearsal is what Server runs instead of the meeting, or nil. MeetingControl is then the meeting's last state.
	Rehearsal      *Rehearsal
	MeetingControl *control.Snapshot
	// ProcessState is shared by all consoles of the process. The owner replaces the server when its rehearsal differs from Rehearsal.
	ProcessState *ProcessState
	// StopServer asks the owner to drain the server and exit. It must not block.
	StopServer func(shouldRestart bool)
	// IsMeetingDeleted reports whether this server knows of the final deletion of a meeting.
	IsMeetingDeleted func(meeting string) bool
	// HasControlLog reports whether this server has ever run a meeting, also under an earlier deployment file.
	HasControlLog func(meeting string) bool
	// TextStore receives the other servers' captions, questions and votes.
	TextStore *textlog.Store
	Branding  *branding.Service
	// ListOtherSubjects returns the subjects that one person has besides subject, as an attendee and as a guest. It may be nil.
	ListOtherSubjects func(subject string) []string
	// Choices is copied between all servers. It may be nil.
	Choices ChoiceStore
	// MoveData is that of archive.Refiller, and HasNotedParkedRegions that of store.Store.
	MoveData              func(ctx context.Context, source deployment.Server) (archive.MoveResult, error)
	HasNotedParkedRegions func() bool
	// GetReplayCopy is replay.Library.GetStatus.
	GetReplayCopy func(state control.ReplayState) replay.CopyStatus
	// FindReplayFiles is replay.Library.FindFiles.
	FindReplayFiles func(state control.ReplayState) (files replay.Files, isStored bool)
	Logger          *slog.Logger
}

// Console is one server's console.
type Console struct {
	Config
	period   statistics.Period
	self     *peer
	peers    []*peer
	recorder *statistics.Recorder
	// guestRecorders has a recorder for the index of each region whose fallback region is this server's.
	guestRecorders map[int]*statistics.Recorder
	replayViewers  *statistics.ViewerLog
	store          *statistics.Store
	// latest is nil before the first sample.
	latest  atomic.Pointer[localState]
	live    liveCache
	pages   pageSet
	cues    cueLimit
	erasure erasureState
	// stopRequestCount is the number of running requests that stop the rehearsal.
	stopRequestCount atomic.Int32
	// startReservations has the end of each startReservation by its key. The mutex of ProcessState guards it.
	startReservations map[string]time.Time
	// sampledControl is the state whose actions the recorder has. Only the sampler uses it.
	sampledControl *control.Snapshot
}

// localState is the result of one sample.
type localState struct {
	status    serverStatus
	attendees []cell.Attendee
}

// New returns a console that has indexed the stored reports.
func New(consoleConfig Config) *Console {
	console := &Console{Config: consoleConfig, period: statistics.Period{Meeting: consoleConfig.Deployment.Meeting}}
	if console.Rehearsal != nil {
		console.period.Rehearsal = console.Rehearsal.ID
	}
	for regionIndex, region := range console.Deployment.Regions {
		for index, server := range region.IterateServers() {
			entry := &peer{Server: *server, id: deployment.ServerID{Region: uint8(regionIndex), Index: uint8(index)}, region: region.Name, wakeup: make(chan struct{}, 1)}
			if console.peers = append(console.peers, entry); entry.id == console.ID {
				console.self = entry
			}
		}
	}
	console.recorder = statistics.NewRecorder(console.period, console.Deployment.GetRegionNames(), console.self.region, console.self.Name)
	console.guestRecorders = map[int]*statistics.Recorder{}
	for _, region := range console.Deployment.ListGuestRegions(int(console.ID.Region)) {
		console.guestRecorders[region] = console.recorder.NewGuestRecorder(console.Deployment.Regions[region].Name)
	}
	console.replayViewers = statistics.NewViewerLog(console.self.region, console.self.Name)
	console.store = statistics.OpenStore(console.Directory, console.Logger)
	return console
}

// Run samples, saves and copies statistics until ctx ends, and then saves once more.
func (console *Console) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { console.runSampler(ctx) })
	tasks.Go(func() { console.runSaver(ctx) })
	tasks.Go(func() { console.runPartHandover(ctx) })
	for _, other := range console.getPeersExceptSelf() {
		tasks.Go(func() { console.runChoiceReplication(ctx, other) })
	}
	tasks.Go(func() { console.guardRehearsal(ctx) })
	for _, other := range console.peers {
		if other == console.self {
			continue
		}
		tasks.Go(func() { console.pollStatus(ctx, other) })
		if other.id.Region == console.ID.Region {
			tasks.Go(func() { console.runReplication(ctx, other) })
		}
	}
	tasks.Wait()
	if err := console.saveOwnPart(); err != nil {
		console.Logger.Error("report was not saved", "error", err)
	}
}

// runSampler samples once a second on the monotonic clock. It starts at a whole second of calendar time, so that the
// servers' timelines align.
func (console *Console) runSampler(ctx context.Context) {
	now := time.Now()
	origin := now.Add(-now.Sub(now.Truncate(time.Second)))
	for tick := int64(1); timeutil.SleepUnlessDone(ctx, time.Until(origin.Add(time.Duration(tick)*time.Second))); tick++ {
		tick = max(tick, int64(time.Since(origin)/time.Second))
		console.takeSample(time.Now().Round(time.Second).Unix(), tick)
	}
}

func (console *Console) takeSample(second, tick int64) {
	status := console.Server.GetIngestStatus()
	sample := statistics.Sample{Second: second, Tick: tick, Pages: console.pages.listPages(), Recording: status.Recording.Health}
	sample.IsLive = status.Control != nil && status.Control.Phase == control.Live
	if console.Rehearsal != nil && status.IsDraining {
		sample.IsLive = false // All servers end a rehearsal at once, which is no fault of the network.
	}
	guestCells, guests := console.takeGuestSamples(sample)
	sample.Cells, sample.Attendees = console.Server.GetAudience(int(console.ID.Region))
	sample.Pages = excludeSubjects(sample.Pages, guests)
	console.recorder.AddSample(sample)
	if status.Control != nil && status.Control != console.sampledControl {
		console.sampledControl = status.Control
		console.recorder.SetActions(console.getActions(status.Control))
	}
	capWaitingCount := 0
	for _, statistics := range slices.Concat(sample.Cells, guestCells) {
		capWaitingCount += statistics.CapWaitingCount
	}
	console.latest.Store(&localState{attendees: slices.Concat(sample.Attendees, guests, sample.Pages), status: serverStatus{
		CapWaitingCount: capWaitingCount, Problems: console.Server.GetProblems(), UnreadyReason: status.UnreadyReason,
		Period: console.period, IsReady: status.IsReady, IsDraining: status.IsDraining, Windows: console.recorder.GetWindows(),
		GuestWindows: console.getGuestWindows(), ListenerCounts: sumListeners(slices.Concat(sample.Cells, guestCells)),
		Recording: recordingStatus{Health: status.Recording.Health.String(), IsStale: status.Recording.IsStale, StoredBytes: status.Recording.StoredBytes, DiskError: status.Recording.DiskError},
	}})
}

func (console *Console) getActions(snapshot *control.Snapshot) statistics.Actions {
	actions := statistics.Actions{Log: console.Server.GetAuditLog(), Speakers: snapshot.GetSpeakers()}
	actions.RedactSubjects(snapshot.Erasures)
	return actions
}

// saveOwnPart also applies the deletions that this server has learned from another.
func (console *Console) saveOwnPart() error {
	if err := console.RemoveDeletedReports(); err != nil {
		return err
	}
	err := console.saveReplayViewers()
	for _, recorder := range console.listRecorders() {
		if console.store.IsNewer(recorder.GetHeader()) {
			err = cmp.Or(err, console.store.SavePart(recorder.GetPart(statistics.Projection{})))
		}
	}
	return err
}

// SaveReport writes the figures that this server has sampled until now.
func (console *Console) SaveReport() {
	_ = console.saveOwnPart() // runSaver repeats and reports a failed write.
}

func (console *Console) runSaver(ctx context.Context) {
	for hasFailed := false; timeutil.SleepUnlessDone(ctx, saveInterval); {
		console.store.VerifyNextFile()
		err := errors.Join(console.applyErasures(console.getMeetingControl()), console.saveOwnPart())
		if err != nil && !hasFailed {
			console.Logger.Error("report was not saved", "error", err)
		}
		hasFailed = err != nil
	}
}
