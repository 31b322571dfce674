package consoletest

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/cell"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/ingest"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/stripe"
)

// What each attendee adds to its site in each sample. Every tenth attendee has no agent.
const (
	DeliveredBytes = 230_000
	EgressBytes    = 13_800
	audioChunks    = 50
	videoChunks    = 200
)

// audienceSpec gives a server the attendees from firstIndex to endIndex-1.
type audienceSpec struct {
	region                          string
	siteCount, firstIndex, endIndex int
}

// Server is a console.Server whose counters grow by one second of a meeting with each GetAudience.
type Server struct {
	deployment *Deployment

	mutex     sync.Mutex
	attendees []cell.Attendee
	// siteIndexes has the index in statistics.Sites of each of attendees.
	siteIndexes []int
	statistics  cell.Statistics
	health      recording.Health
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

// GetAudience implements console.Server.
func (server *Server) GetAudience() ([]cell.Statistics, []cell.Attendee) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	sites := slices.Clone(server.statistics.Sites)
	for index := range sites {
		sites[index].AttendeeCounts, sites[index].LevelCounts = [cell.SharingCount]int{}, [stripe.LevelCount]int{}
	}
	for index, attendee := range server.attendees {
		site := &sites[server.siteIndexes[index]]
		site.AttendeeCounts[attendee.Sharing]++
		site.LevelCounts[stripe.FullLevel]++
		site.DeliveredBytes, site.EgressBytes, server.statistics.EgressBytes = site.DeliveredBytes+DeliveredBytes, site.EgressBytes+EgressBytes, server.statistics.EgressBytes+EgressBytes
		site.AudioDueCount, site.AudioOnTimeCount = site.AudioDueCount+audioChunks, site.AudioOnTimeCount+audioChunks
		site.VideoDueCount, site.VideoOnTimeCount = site.VideoDueCount+videoChunks, site.VideoOnTimeCount+videoChunks-1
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
	return ingest.Status{IsReady: true, Control: control.NewSnapshot(Meeting, false, actions...), Recording: store.Status{Health: server.health}}
}

// GetSpeakerClaims implements console.Server.
func (server *Server) GetSpeakerClaims() []auth.Claims { return nil }

// GetAuditLog implements console.Server.
func (server *Server) GetAuditLog() []control.Entry {
	server.deployment.mutex.Lock()
	defer server.deployment.mutex.Unlock()
	return slices.Clone(server.deployment.log)
}

// ApplyAction implements console.Server.
func (server *Server) ApplyAction(actor string, action control.Action) error {
	if err := action.Validate(); err != nil {
		return err
	}
	server.deployment.mutex.Lock()
	defer server.deployment.mutex.Unlock()
	server.deployment.log = append(server.deployment.log, control.Entry{Action: action, Actor: actor, Time: time.Now()})
	return nil
}
