package console

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/server/cell"
)

const (
	// liveInterval is the lifetime of a LiveState, which all open consoles share.
	liveInterval = time.Second
	// statusLifetime is the age above which a server's status leaves the totals.
	statusLifetime = queryTimeout + 2*liveInterval
)

// ServerState describes one server in a LiveState.
type ServerState struct {
	Name string `json:"name"`
	// State is connecting, unreachable, starting, cut off, congested, reconnected, draining or running; or, if the server
	// runs something other than this one does, rehearsing or elsewhere.
	State         string `json:"state"`
	Error         string `json:"error,omitempty"`
	AttendeeCount int    `json:"attendee_count"`
	// CapWaitingCount is the attendees that receive nothing because of the egress cap.
	CapWaitingCount int               `json:"cap_waiting_count"`
	Recording       recordingStatus   `json:"recording"`
	Problems        []monitor.Problem `json:"problems,omitempty"`
}

// ScopeState is the last statistics.WindowSeconds of a region, a site or all regions. Its AttendeeCount
// is the present people.
type ScopeState struct {
	Name string `json:"name"`
	statistics.Figures
	// SharingCounts is the present audience by cell.Sharing.
	SharingCounts [cell.SharingCount]int `json:"sharing_counts"`
}

// RegionState is a region with its servers, and its sites in the order of their names.
type RegionState struct {
	ScopeState
	// FallbackAttendeeCount is how many of its attendees use its fallback region's servers.
	FallbackAttendeeCount int           `json:"fallback_attendee_count"`
	Servers               []ServerState `json:"servers"`
	Sites                 []ScopeState  `json:"sites"`
}

// LiveState is the deployment as the servers that answer describe it.
type LiveState struct {
	// Time is a Unix time.
	Time int64 `json:"time"`
	// Rehearsal is the ID of the running rehearsal, or empty for the meeting.
	Rehearsal string `json:"rehearsal"`
	// CapShare is the egress cap in effect. The figures are compared with the configured one.
	CapShare float64       `json:"cap_share"`
	Total    ScopeState    `json:"total"`
	Regions  []RegionState `json:"regions"`
	// ListenerCounts counts devices, by the language's tag.
	ListenerCounts cell.ListenerCounts `json:"listener_counts,omitempty"`
}

func countPeople(people statistics.People) (total int, bySharing [cell.SharingCount]int) {
	bySharing = people.CountBySharing()
	for _, count := range bySharing {
		total += count
	}
	return total, bySharing
}

func newScopeState(name string, people statistics.People, figures statistics.Figures) ScopeState {
	total, bySharing := countPeople(people)
	figures.AttendeeCount = float64(total)
	return ScopeState{Name: name, Figures: figures, SharingCounts: bySharing}
}

// describeServer also returns the status whose windows count toward the totals.
func (console *Console) describeServer(server *peer) (ServerState, serverStatus) {
	poll, state := console.takePoll(server), ServerState{Name: server.Name}
	if time.Since(poll.time) <= statusLifetime {
		state.Problems = poll.status.Problems
	}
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
		cause, detail, _ := strings.Cut(status.UnreadyReason, ": ")
		state.State, state.Error, state.Recording = cmp.Or(cause, "starting"), detail, status.Recording
	default:
		state.State, state.Recording, state.CapWaitingCount = "running", status.Recording, status.CapWaitingCount
		people := status.Windows.GetPeople()
		for _, windows := range status.GuestWindows {
			people = append(people, windows.GetPeople()...)
		}
		state.AttendeeCount, _ = countPeople(people)
		if status.IsDraining {
			state.State = "draining"
		}
		return state, status
	}
	return state, serverStatus{}
}

func (console *Console) buildLiveState() LiveState {
	state, capShare := LiveState{Time: time.Now().Unix(), Rehearsal: console.period.Rehearsal}, console.Deployment.Settings.Egress.Cap
	if snapshot := console.Server.GetIngestStatus().Control; snapshot != nil {
		state.CapShare = snapshot.GetEgressCap(capShare)
	}
	var everyone statistics.People
	var regionCounts []statistics.Counts
	descriptions, statuses := make([]ServerState, len(console.peers)), make([]serverStatus, len(console.peers))
	for index, server := range console.peers {
		descriptions[index], statuses[index] = console.describeServer(server)
		state.ListenerCounts.Add(statuses[index].ListenerCounts)
	}
	for _, region := range console.Deployment.Regions {
		if region.IsParked() {
			continue
		}
		entry := RegionState{Sites: []ScopeState{}}
		var sum, guests statistics.Windows
		for index, server := range console.peers {
			if guests.Add(statuses[index].GuestWindows[region.Name]); server.region == region.Name {
				entry.Servers = append(entry.Servers, descriptions[index])
				sum.Add(statuses[index].Windows)
			}
		}
		sum.Add(guests)
		entry.FallbackAttendeeCount, _ = countPeople(guests.GetPeople())
		people := sum.GetPeople()
		entry.ScopeState = newScopeState(region.Name, people, statistics.SumRegions(capShare, statistics.WindowSeconds, sum.Total.Counts))
		for _, name := range slices.Sorted(maps.Keys(sum.Sites)) {
			window := sum.Sites[name]
			entry.Sites = append(entry.Sites, newScopeState(name, window.People, window.Counts.GetFigures(statistics.WindowSeconds)))
		}
		everyone = append(everyone, people...)
		state.Regions, regionCounts = append(state.Regions, entry), append(regionCounts, sum.Total.Counts)
	}
	state.Total = newScopeState("", everyone, statistics.SumRegions(capShare, statistics.WindowSeconds, regionCounts...))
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
