// Package replay stores the published recordings on every server, and serves them to the meetings' participants.
//
// The installation's log says which replays exist. One server exports the recording and logs the digest of the files, the others
// copy them, and each removes what the log no longer names. Only that removal runs during a live meeting.
package replay

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	// reconcileInterval is how long a job can outlast the start of a live meeting.
	reconcileInterval = 250 * time.Millisecond
	// scanInterval is the time between two readings of a stored replay, which find changed bytes.
	scanInterval = 24 * time.Hour
	// serverActor is the actor of the entries that a Library issues.
	serverActor = "replay"
)

// Config is the input of NewLibrary. Its functions are safe for concurrent use.
type Config struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	SigningKey ed25519.PrivateKey
	// Directory belongs to the library, which creates it when needed.
	Directory string
	// Client reaches the other servers.
	Client *http.Client
	// IsRehearsing has the effect of a live meeting.
	IsRehearsing bool
	// GetControl returns the current meeting's state, or nil while the server starts or drains. It must be cheap, and may be
	// slightly outdated. GetLatestControl includes every earlier SubmitAction.
	GetControl, GetLatestControl func() *control.Snapshot
	// IsResuming is the argument of httpapi.DelayRequest. It must be cheap.
	IsResuming func() bool
	// IsReachable reports whether heartbeats pass between this server and another.
	IsReachable  func(id deployment.ServerID) bool
	SubmitAction func(actor string, action control.Action) (control.EntryID, error)
	// IsMeetingDeleted reports whether this server knows of the final deletion of a meeting. It may read the disk.
	IsMeetingDeleted func(meeting string) bool
	// ReadEarlierLog returns the intact entries of the stored log of a meeting that the server does not run.
	ReadEarlierLog func(meeting string) []control.Entry
	GetTitle       func(meeting control.MeetingState) string
	// NoteViewing records that the holder of claims has played spans, as in Viewing. It must be cheap.
	NoteViewing func(claims auth.Claims, spans [][2]int64)
	Logger      *slog.Logger
}

// Library is one server's replays.
type Library struct {
	config Config
	// viewerBytes and copyBytes count the bodies sent to viewers and to other servers.
	viewerBytes, copyBytes atomic.Uint64
	// damagedCount counts the replays whose files were found removed or changed.
	damagedCount atomic.Uint64
	// stored maps the result of getDirectoryName to a *storedReplay.
	stored sync.Map
	// deletedMeetings has the names for which Config.IsMeetingDeleted was true.
	deletedMeetings sync.Map
	// progress maps the control.EntryID of a request to the Progress of its build. That of a successful build stays, since
	// other servers ask for it until they learn the result.
	progress sync.Map
	// requestsLackingSources has the IDs, as text, of the requests that this server took and exported without enough sources.
	requestsLackingSources sync.Map
	// verificationMutex makes a starting server read one replay at a time.
	verificationMutex sync.Mutex

	// mutex serializes reconcile, and guards the fields below.
	mutex sync.Mutex
	jobs  map[control.EntryID]*job
	// hasAppliedEarlierLog is true for a meeting once the removals in its stored log are recorded.
	hasAppliedEarlierLog map[string]bool
}

// job obtains the files of one request. It is cancelled when their directory's name changes, or canBuild becomes false.
type job struct {
	replay   control.ReplayState
	canBuild bool
	cancel   context.CancelFunc
	isDone   atomic.Bool
}

// CopyStatus is one server's part in a replay.
type CopyStatus struct {
	IsStored  bool     `json:"is_stored"`
	SentBytes uint64   `json:"sent_bytes"`
	Progress  Progress `json:"progress,omitzero"`
	// CanBuild is true if the server builds the files, or would after the others have failed.
	CanBuild bool `json:"can_build"`
	// Problems are those of an export that is not proven complete, or has an accepted loss.
	Problems []string `json:"problems,omitempty"`
}

// NewLibrary returns a library that serves nothing before Run.
func NewLibrary(config Config) *Library {
	return &Library{config: config, jobs: map[control.EntryID]*job{}, hasAppliedEarlierLog: map[string]bool{}}
}

// GetSentBytes returns the bodies that viewers and other servers got since NewLibrary.
func (library *Library) GetSentBytes() (viewerBytes, copyBytes uint64) {
	return library.viewerBytes.Load(), library.copyBytes.Load()
}

// GetDamagedCount returns how often a replay's files were found removed or changed since NewLibrary.
func (library *Library) GetDamagedCount() uint64 { return library.damagedCount.Load() }

// GetStatus returns this server's part in replay.
func (library *Library) GetStatus(replay control.ReplayState) (status CopyStatus) {
	if stored := library.findStored(replay); stored != nil {
		return CopyStatus{IsStored: true, SentBytes: stored.sentBytes.Load(), Problems: stored.Problems}
	}
	value, _ := library.progress.Load(replay.RequestID)
	status.Progress, _ = value.(Progress)
	status.CanBuild = library.canBuild(replay)
	return status
}

func getDirectoryName(replay control.ReplayState) string { return archive.GetReplayName(replay) }

func (library *Library) findStored(replay control.ReplayState) *storedReplay {
	value, _ := library.stored.Load(getDirectoryName(replay))
	stored, _ := value.(*storedReplay)
	return stored
}

// findUnchanged is findStored for files that look as they did when they were verified. It leaves others to the next job, which verifies them.
func (library *Library) findUnchanged(replay control.ReplayState) *storedReplay {
	stored := library.findStored(replay)
	if stored == nil || stored.isUnchanged() {
		return stored
	}
	if library.stored.CompareAndDelete(getDirectoryName(replay), stored) {
		if _, err := os.Stat(stored.directory); err != nil { // loadFiles counts the others.
			library.damagedCount.Add(1)
		}
	}
	return nil
}

func (library *Library) isDeleted(meeting control.MeetingState) bool {
	_, isDeleted := library.deletedMeetings.Load(meeting.Name)
	return isDeleted
}

func (library *Library) isPaused(snapshot *control.Snapshot) bool {
	return library.config.IsRehearsing || snapshot.Phase == control.Live && !snapshot.IsRebroadcast()
}

// Run builds, copies and removes replays until ctx ends.
func (library *Library) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	startJob := func(meeting control.MeetingState) *job {
		jobCtx, cancel := context.WithCancel(ctx)
		started := &job{replay: meeting.Replay, canBuild: library.canBuild(meeting.Replay), cancel: cancel}
		jobs.Go(func() {
			defer started.isDone.Store(true)
			defer cancel()
			library.obtainFiles(jobCtx, meeting, started.canBuild)
		})
		return started
	}
	for hasFailed := false; timeutil.SleepUnlessDone(ctx, reconcileInterval); {
		err := library.reconcile(startJob)
		if err != nil && !hasFailed {
			library.config.Logger.Error("replays were not updated", "error", err)
		}
		hasFailed = err != nil
	}
}

// RemoveDeleted removes the replays of deleted meetings at once.
func (library *Library) RemoveDeleted() error { return library.reconcile(nil) }

// reconcile makes the jobs and the directory match the log. It starts no job if startJob is nil.
func (library *Library) reconcile(startJob func(control.MeetingState) *job) (err error) {
	library.mutex.Lock()
	defer library.mutex.Unlock()
	// This precedes the snapshot, which therefore names the files of every build that is no longer in jobs.
	maps.DeleteFunc(library.jobs, func(_ control.EntryID, running *job) bool { return running.isDone.Load() })
	snapshot := library.config.GetLatestControl()
	if snapshot == nil {
		return nil
	}
	meetings := slices.DeleteFunc(slices.Clone(snapshot.Schedule.Meetings), func(meeting control.MeetingState) bool {
		if meeting.Replay.IsRequested() && !library.isDeleted(meeting) && library.config.IsMeetingDeleted(meeting.Name) {
			library.deletedMeetings.Store(meeting.Name, true)
		}
		return !meeting.Replay.IsRequested() || library.isDeleted(meeting)
	})
	for _, running := range library.jobs {
		isCurrent := slices.ContainsFunc(meetings, func(meeting control.MeetingState) bool {
			return getDirectoryName(meeting.Replay) == getDirectoryName(running.replay)
		})
		if !isCurrent || library.isPaused(snapshot) || running.canBuild && !library.canBuild(running.replay) {
			running.cancel()
		}
	}
	err = library.updateDirectory(meetings) // A new job would protect what an earlier one has left.
	if startJob == nil || library.config.IsRehearsing {
		return err
	}
	for _, meeting := range meetings {
		if meeting.Name != snapshot.Meeting && !library.hasAppliedEarlierLog[meeting.Name] {
			// The switch of meetings can follow a removal at once. The files are loaded in a later call, when GetControl has these entries.
			recordError := library.recordRemovals(meeting, listRemovals(library.config.ReadEarlierLog(meeting.Name)))
			library.hasAppliedEarlierLog[meeting.Name], err = recordError == nil, errors.Join(err, recordError)
			continue
		}
		stored := library.findStored(meeting.Replay)
		if !library.isPaused(snapshot) && library.jobs[meeting.Replay.RequestID] == nil && (stored == nil || time.Since(stored.verifiedTime) >= scanInterval) {
			library.jobs[meeting.Replay.RequestID] = startJob(meeting)
		}
		if meeting.Name == snapshot.Meeting && meeting.Replay.IsPublished() {
			err = errors.Join(err, library.recordRemovals(meeting, snapshot.GetRevokedSubjects()))
		}
	}
	return err
}

// updateDirectory saves the counters of the replays of meetings, and removes all other files that no job uses.
func (library *Library) updateDirectory(meetings []control.MeetingState) (err error) {
	isUsed := map[string]bool{}
	for _, meeting := range meetings {
		isUsed[getDirectoryName(meeting.Replay)] = true
		if stored := library.findUnchanged(meeting.Replay); stored != nil {
			stored.saveCounter()
		}
	}
	hasJob := map[string]bool{}
	for id, running := range library.jobs {
		// A job that has stored its files no longer writes.
		hasJob[id.String()] = library.findStored(running.replay) == nil
	}
	entries, _ := os.ReadDir(library.config.Directory) // It does not exist before the first replay.
	for _, entry := range entries {
		if id, _, _ := strings.Cut(entry.Name(), "-"); !isUsed[entry.Name()] && !hasJob[id] {
			library.stored.Delete(entry.Name())
			err = errors.Join(err, os.RemoveAll(filepath.Join(library.config.Directory, entry.Name())))
		}
	}
	return err
}

// recordRemovals copies removals from a meeting's log to the installation's, which servers still have during later meetings.
func (library *Library) recordRemovals(meeting control.MeetingState, subjects []string) error {
	for _, subject := range slices.DeleteFunc(subjects, meeting.IsViewerRemoved) {
		action := control.Action{Kind: control.RemoveViewer, Meeting: meeting.Name, Text: control.GetPseudonym(subject)}
		if _, err := library.config.SubmitAction(serverActor, action); err != nil {
			return fmt.Errorf("apply a removal to the replay of %q: %w", meeting.Name, err)
		}
	}
	return nil
}

// listServers returns the servers of the deployment in its order.
func (library *Library) listServers() (ids []deployment.ServerID) {
	for regionIndex, region := range library.config.Deployment.Regions {
		for index := range region.IterateServers() {
			ids = append(ids, deployment.ServerID{Region: uint8(regionIndex), Index: uint8(index)})
		}
	}
	return ids
}
