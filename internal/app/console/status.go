package console

import (
	"context"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/server/cell"
)

// serverStatus is what one server tells the others about its last seconds.
type serverStatus struct {
	Period     statistics.Period `json:"period"`
	IsReady    bool              `json:"is_ready"`
	IsDraining bool              `json:"is_draining"`
	Recording  recordingStatus   `json:"recording"`
	// UnreadyReason is ingest.Status.UnreadyReason.
	UnreadyReason string `json:"unready_reason"`
	// CapWaitingCount is the sum of cell.Statistics.CapWaitingCount.
	CapWaitingCount int                `json:"cap_waiting_count"`
	Windows         statistics.Windows `json:"windows"`
	// GuestWindows has, by the name of their region, the attendees who use the server's as their fallback region. Windows omits them.
	GuestWindows map[string]statistics.Windows `json:"guest_windows,omitempty"`
	// ListenerCounts includes those attendees.
	ListenerCounts cell.ListenerCounts `json:"listener_counts,omitempty"`
	Problems       []monitor.Problem   `json:"problems"`
}

type recordingStatus struct {
	// Health is the name of a recording.Health.
	Health      string `json:"health"`
	IsStale     bool   `json:"is_stale"`
	StoredBytes int64  `json:"stored_bytes"`
	DiskError   string `json:"disk_error"`
}

var statusProcedure = procedure[struct{}, serverStatus]{"status", queryTimeout, func(console *Console, _ struct{}) (serverStatus, error) {
	return console.getLocalStatus(), nil
}}

func (console *Console) getLocalStatus() serverStatus {
	if latest := console.latest.Load(); latest != nil {
		return latest.status
	}
	return serverStatus{Period: console.period}
}

// pollResult is the outcome of the last poll of a server, which ended at time.
type pollResult struct {
	status serverStatus
	err    error
	time   time.Time
}

// pollStatus fetches other's status once for each wakeup, so a silent server delays no other, and an
// unopened console causes no traffic.
func (console *Console) pollStatus(ctx context.Context, other *peer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-other.wakeup:
		}
		status, err := statusProcedure.call(ctx, console, other, struct{}{})
		other.mutex.Lock()
		other.poll = pollResult{status: status, err: err, time: time.Now()}
		other.mutex.Unlock()
	}
}

// takePoll returns the last result, and requests the next.
func (console *Console) takePoll(server *peer) pollResult {
	if server == console.self {
		return pollResult{status: console.getLocalStatus(), time: time.Now()}
	}
	select {
	case server.wakeup <- struct{}{}:
	default:
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return server.poll
}

// getResponsivePeers omits the servers whose poll has just failed, so that a search does not wait for them.
func (console *Console) getResponsivePeers() []*peer {
	return slices.DeleteFunc(slices.Clone(console.peers), func(server *peer) bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		return server.poll.err != nil && time.Since(server.poll.time) <= statusLifetime
	})
}
