// Package server composes one ingest machine and its cell machines into a server.
package server

import (
	"example.com/meshrelay/internal/cell"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/ingest"
	"example.com/meshrelay/internal/manifest"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/rescue"
	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/subnet"
)

// Config is the input of New.
type Config struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	Secrets    deployment.ServerSecrets
	Settings   settings.Settings
	Meeting    string
	// Subnets may be nil.
	Subnets *subnet.Map
	// CertificateBytes is cell.Config.CertificateBytes.
	CertificateBytes int
	// StartLive begins the meeting live with every speaker on stage, so that it needs no producer.
	StartLive bool
}

// Server holds the machines of one server. The driver runs each on its own port.
type Server struct {
	Ingest *ingest.Machine
	Cells  []*cell.Cell

	ingestMailbox node.Mailbox
	cellMailboxes []node.Mailbox
}

// New returns a server with one cell for each element of cellEnvs.
func New(now clock.Instant, config Config, ingestEnv node.Environment, cellEnvs []node.Environment) *Server {
	server := &Server{ingestMailbox: ingestEnv.Mailbox}
	for shard, env := range cellEnvs {
		server.cellMailboxes = append(server.cellMailboxes, env.Mailbox)
		server.Cells = append(server.Cells, cell.New(now, env, cell.Config{
			Deployment: config.Deployment, Server: config.ID, Shard: shard, Secrets: config.Secrets, Settings: config.Settings, Subnets: config.Subnets,
			CertificateBytes:    config.CertificateBytes,
			PublishAudioRefusal: func() { server.postToCells((*cell.Cell).HandleAudioRefusal) },
			PublishUsage: func(usage rescue.Usage, publishedRate float64) {
				server.ingestMailbox.Post(func(now clock.Instant) { server.Ingest.HandleCellUsage(now, shard, usage, publishedRate) })
			},
			PublishSummary: func(_ clock.Instant, summary []byte) {
				server.ingestMailbox.Post(func(clock.Instant) { server.Ingest.BroadcastSummary(shard, summary) })
				(*cellPublisher)(server).PublishSummary(config.ID, shard, summary)
			},
		}))
	}
	server.Ingest = ingest.New(now, ingestEnv, ingest.Config{
		Deployment: config.Deployment, ID: config.ID, Secrets: config.Secrets, Settings: config.Settings,
		Meeting: config.Meeting, StartLive: config.StartLive, Cells: (*cellPublisher)(server),
	})
	return server
}

// Drain asks speakers, attendees and other regions to move to the region's other servers. It only
// posts to mailboxes, so any goroutine may call it.
func (server *Server) Drain() {
	server.ingestMailbox.Post(server.Ingest.Drain)
	server.postToCells((*cell.Cell).Drain)
}

func (server *Server) postToCells(task func(target *cell.Cell, now clock.Instant)) {
	for shard, mailbox := range server.cellMailboxes {
		mailbox.Post(func(now clock.Instant) { task(server.Cells[shard], now) })
	}
}

// cellPublisher is the server as an ingest.Cells.
type cellPublisher Server

func (publisher *cellPublisher) PublishRegionClock(region clock.Region) {
	(*Server)(publisher).postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleRegionClock(now, region) })
}

func (publisher *cellPublisher) PublishControl(snapshot *control.Snapshot) {
	(*Server)(publisher).postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleControl(now, snapshot) })
}

func (publisher *cellPublisher) PublishBatch(batch *manifest.Batch) {
	(*Server)(publisher).postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleBatch(now, batch) })
}

func (publisher *cellPublisher) PublishMeetingLimit(ratePerAttendee float64) {
	(*Server)(publisher).postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleMeetingLimit(now, ratePerAttendee) })
}

func (publisher *cellPublisher) PublishSummary(id deployment.ServerID, shard int, summary []byte) {
	(*Server)(publisher).postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleSummary(now, id, shard, summary) })
}
