package consoletest

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/server/owed"
	"example.com/meshrelay/internal/server/subnet"
)

// What each attendee adds to its site in each sample. Every tenth attendee has no agent.
const (
	DeliveredBytes = 230_000
	EgressBytes    = 13_800
	audioChunks    = 50
)

// audienceSpec gives a server the attendees from firstIndex to endIndex-1.
type audienceSpec struct {
	region                          string
	siteCount, firstIndex, endIndex int
}

// Server is a console.Server whose counters grow by one second of a meeting with each GetAudience.
type Server struct {
	// EarlierLogDigest is that of its one earlier control log.
	EarlierLogDigest atomic.Uint64
	Subnets          atomic.Pointer[subnet.Map]

	deployment *Deployment

	mutex     sync.Mutex
	attendees []cell.Attendee
	// siteIndexes has the index in statistics.Sites of each of attendees.
	siteIndexes []int
	statistics  cell.Statistics
	health      recording.Health
	problems    []monitor.Problem
	erasures    control.Erasures
	holdings    store.Holdings
	// unreadyReason is empty while the server is ready.
	unreadyReason string
}

func newServer(deployment *Deployment, spec audienceSpec) *Server {
	server := &Server{deployment: deployment, health: recording.Healthy}
	for index := range spec.siteCount {
		server.statistics.Sites = append(server.statistics.Sites, cell.SiteStatistics{Name: fmt.Sprintf("%s office %03d", spec.region, index)})
	}
	for index := spec.firstIndex; index < spec.endIndex; index++ {
		siteIndex := index / 10 % spec.siteCount
		attendee := cell.Attendee{Subject: fmt.Sprintf("person-%05d@example.com", index), Name: fmt.Sprint("Person ", index), Site: server.statistics.Sites[siteIndex].Name, IsSupplying: index%10 > 3}
		if index%10 == 0 {
			attendee.Sharing = cell.NoAgent
		}
		server.attendees, server.siteIndexes = append(server.attendees, attendee), append(server.siteIndexes, siteIndex)
	}
	return server
}

// RemoveAttendees makes every attendee leave, and returns the bytes delivered in this run.
func (server *Server) RemoveAttendees() (deliveredBytes uint64) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.attendees = nil
	for _, site := range server.statistics.Sites {
		deliveredBytes += site.DeliveredBytes
	}
	return deliveredBytes
}

// SetHealth changes the state of the recording.
func (server *Server) SetHealth(health recording.Health) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.health = health
}

// SetUnreadyReason changes ingest.Status.UnreadyReason.
func (server *Server) SetUnreadyReason(reason string) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.unreadyReason = reason
}

// GetAudience implements console.Server.
func (server *Server) GetAudience(int) ([]cell.Statistics, []cell.Attendee) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	sites := slices.Clone(server.statistics.Sites)
	for index := range server.attendees {
		site := &sites[server.siteIndexes[index]]
		site.DeliveredBytes, site.EgressBytes, server.statistics.EgressBytes = site.DeliveredBytes+DeliveredBytes, site.EgressBytes+EgressBytes, server.statistics.EgressBytes+EgressBytes
		site.Playout.Add(owed.Counts{
			AudioOwedChunks: audioChunks, AudioOnTimeChunks: audioChunks,
			PictureOwedMilliseconds: 1000, PictureOnTimeMilliseconds: 995, MainOnTimeMilliseconds: 995,
		})
	}
	server.statistics.Sites = sites
	return []cell.Statistics{server.statistics}, slices.Clone(server.attendees)
}

// GetIngestStatus implements console.Server.
func (server *Server) GetIngestStatus() ingest.Status {
	actions := []control.Action{{Kind: control.GoLive}}
	for _, entry := range server.GetAuditLog() {
		actions = append(actions, entry.Action)
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	snapshot := control.NewSnapshot(Meeting, false, actions...)
	snapshot.Erasures = server.erasures
	status := ingest.Status{IsReady: server.unreadyReason == "", UnreadyReason: server.unreadyReason, Control: snapshot, Recording: store.Status{Health: server.health}}
	for _, speaker := range snapshot.GetSpeakers() {
		if speaker.Language != media.OriginalLanguage {
			status.Speakers = append(status.Speakers, ingest.SpeakerStatus{SpeakerState: speaker})
		}
	}
	return status
}

// SetErasures sets the erasures of this server alone.
func (server *Server) SetErasures(erasures control.Erasures) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.erasures = erasures
}

// GetHoldings implements console.Server.
func (server *Server) GetHoldings() store.Holdings {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return server.holdings
}

// SetHoldings changes the result of GetHoldings.
func (server *Server) SetHoldings(holdings store.Holdings) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.holdings = holdings
}

// IsReopening implements console.Server.
func (*Server) IsReopening() bool { return false }

// GetSpeakerClaims implements console.Server.
func (server *Server) GetSpeakerClaims() []auth.Claims { return nil }

// GetProblems implements console.Server.
func (server *Server) GetProblems() []monitor.Problem {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return server.problems
}

// RedactControlLogs implements console.Server. The shared log has no file.
func (*Server) RedactControlLogs(control.Erasures) error { return nil }

// SetProblems changes the result of GetProblems.
func (server *Server) SetProblems(problems ...monitor.Problem) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.problems = problems
}

// ListDevices implements console.Server. Everybody has one device, on a slow link.
func (server *Server) ListDevices(subjects []string) [][]cell.Device {
	return slices.Repeat([][]cell.Device{{{Level: stripe.ThumbnailLevel, MaxLevel: stripe.ThumbnailLevel, IsServerFed: true}}}, len(subjects))
}

// GetEarlierLogDigests implements console.Server.
func (server *Server) GetEarlierLogDigests() map[string]control.EntryID {
	return map[string]control.EntryID{control.GetFileName("earlier"): control.EntryID(server.EarlierLogDigest.Load())}
}

// GetSubnets implements console.Server.
func (server *Server) GetSubnets() *subnet.Map { return server.Subnets.Load() }

// GetAuditLog implements console.Server.
func (server *Server) GetAuditLog() []control.Entry {
	server.deployment.mutex.Lock()
	defer server.deployment.mutex.Unlock()
	return slices.Clone(server.deployment.log)
}

// SubmitAction implements console.Server.
func (server *Server) SubmitAction(actor string, action control.Action) (control.EntryID, error) {
	if err := action.Validate(); err != nil {
		return 0, err
	}
	server.deployment.mutex.Lock()
	defer server.deployment.mutex.Unlock()
	id := control.EntryID(len(server.deployment.log) + 1)
	server.deployment.log = append(server.deployment.log, control.Entry{Action: action, ID: id, Actor: actor, Time: time.Now()})
	return id, nil
}

// SubmitRequest implements console.Server. It checks no precondition.
func (server *Server) SubmitRequest(actor string, request control.Request, _ time.Time) (control.EntryID, error) {
	return server.SubmitAction(actor, request.Action)
}

// GetQueuedDuration implements console.Server.
func (*Server) GetQueuedDuration(time.Time) time.Duration { return 0 }

// IsResuming implements console.Server.
func (*Server) IsResuming() bool { return false }

// GetOutcomes implements console.Server. The servers share one log, so every command is complete.
func (server *Server) GetOutcomes(ids ...control.EntryID) (outcomes []control.Outcome) {
	for _, entry := range server.GetAuditLog() {
		if slices.Contains(ids, entry.ID) {
			outcomes = append(outcomes, control.Outcome{Entry: entry, IsInEffect: true})
		}
	}
	return outcomes
}

// DeliverCue implements console.Server. No speaker program is connected.
func (*Server) DeliverCue(string, speakerwire.Cue) bool { return false }
