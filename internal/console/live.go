package console

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/cell"
	"example.com/meshrelay/internal/console/statistics"
)

const (
	// liveInterval is the lifetime of a LiveState, which all open consoles share.
	liveInterval = time.Second
	// statusLifetime is the age above which a server's status leaves the totals.
	statusLifetime = queryTimeout + 2*liveInterval
)

// serverStatus is what one server tells the others about its last seconds.
type serverStatus struct {
	Period     statistics.Period  `json:"period"`
	IsReady    bool               `json:"is_ready"`
	IsDraining bool               `json:"is_draining"`
	Recording  recordingStatus    `json:"recording"`
	Windows    statistics.Windows `json:"windows"`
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

// ServerState describes one server in a LiveState.
type ServerState struct {
	Name string `json:"name"`
	// State is connecting, unreachable, starting, draining or running; or, if the server runs something
	// other than this one does, rehearsing or elsewhere.
	State         string          `json:"state"`
	Error         string          `json:"error,omitempty"`
	AttendeeCount int             `json:"attendee_count"`
	Recording     recordingStatus `json:"recording"`
}

// ScopeState is the last statistics.WindowSeconds of a region, a site or all regions. Its AttendeeCount
// is the present audience.
type ScopeState struct {
	Name string `json:"name"`
	statistics.Figures
	// SharingCounts is the present audience by cell.Sharing.
	SharingCounts [cell.SharingCount]int `json:"sharing_counts"`
}

// RegionState is a region with its servers, and its sites in the order of their names.
type RegionState struct {
	ScopeState
	Servers []ServerState `json:"servers"`
	Sites   []ScopeState  `json:"sites"`
}

// LiveState is the deployment as the servers that answer describe it.
type LiveState struct {
	// Time is a Unix time.
	Time int64 `json:"time"`
	// Rehearsal is the ID of the running rehearsal, or empty for the meeting.
	Rehearsal string        `json:"rehearsal"`
	Total     ScopeState    `json:"total"`
	Regions   []RegionState `json:"regions"`
}

func newScopeState(name string, window statistics.Window, figures statistics.Figures) ScopeState {
	figures.AttendeeCount = float64(window.GetAttendeeCount())
	return ScopeState{Name: name, Figures: figures, SharingCounts: window.AttendeeCounts}
}

// describeServer also returns the windows that count toward the totals.
func (console *Console) describeServer(server *peer) (ServerState, statistics.Windows) {
	poll, state := console.takePoll(server), ServerState{Name: server.Name}
	switch status := poll.status; {
	case time.Since(poll.time) > statusLifetime:
		state.State = "connecting"
	case poll.err != nil:
		state.State, state.Error = "unreachable", poll.err.Error()
	case status.Period != console.period && status.Period.Rehearsal != "":
		state.State = "rehearsing"
	case status.Period != console.period:
		state.State, state.Error = "elsewhere", "runs the meeting "+status.Period.Meeting
	case !status.IsReady:
		state.State = "starting"
	default:
		state.State, state.AttendeeCount, state.Recording = "running", status.Windows.Total.GetAttendeeCount(), status.Recording
		if status.IsDraining {
			state.State = "draining"
		}
		return state, status.Windows
	}
	return state, statistics.Windows{}
}

func (console *Console) buildLiveState() LiveState {
	state, capShare := LiveState{Time: time.Now().Unix(), Rehearsal: console.period.Rehearsal}, console.Deployment.Settings.Egress.Cap
	var total statistics.Window
	var regionCounts []statistics.Counts
	for index, region := range console.Deployment.Regions {
		entry := RegionState{Sites: []ScopeState{}}
		var sum statistics.Windows
		for _, server := range console.peers {
			if int(server.id.Region) == index {
				description, windows := console.describeServer(server)
				entry.Servers = append(entry.Servers, description)
				sum.Add(windows)
			}
		}
		entry.ScopeState = newScopeState(region.Name, sum.Total, statistics.SumRegions(capShare, statistics.WindowSeconds, sum.Total.Counts))
		for _, name := range slices.Sorted(maps.Keys(sum.Sites)) {
			window := sum.Sites[name]
			entry.Sites = append(entry.Sites, newScopeState(name, window, window.Counts.GetFigures(statistics.WindowSeconds)))
		}
		total.Add(sum.Total)
		state.Regions, regionCounts = append(state.Regions, entry), append(regionCounts, sum.Total.Counts)
	}
	state.Total = newScopeState("", total, statistics.SumRegions(capShare, statistics.WindowSeconds, regionCounts...))
	return state
}

type liveCache struct {
	mutex     sync.Mutex
	encoded   json.RawMessage
	buildTime time.Time
}

// getLiveState returns an encoded LiveState that is at most liveInterval old.
func (console *Console) getLiveState() (_ json.RawMessage, err error) {
	cache := &console.live
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	// The margin keeps a stream that polls at liveInterval from missing every other state.
	if time.Since(cache.buildTime) >= liveInterval*9/10 {
		cache.encoded, err = json.Marshal(console.buildLiveState())
		cache.buildTime = time.Now()
	}
	return cache.encoded, err
}

// getResponsivePeers omits the servers whose poll has just failed, so that a search does not wait for them.
func (console *Console) getResponsivePeers() []*peer {
	return slices.DeleteFunc(slices.Clone(console.peers), func(server *peer) bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		return server.poll.err != nil && time.Since(server.poll.time) <= statusLifetime
	})
}
