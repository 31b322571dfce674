// Package server composes one ingest machine and its cell machines into a server.
package server

import (
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/ingest"
	"example.com/meshrelay/internal/manifest"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/settings"
)

// Config is the input of New.
type Config struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	Secrets    deployment.ServerSecrets
	Settings   settings.Settings
	Meeting    string
	// StartLive begins the meeting live with every speaker on stage, so that it needs no producer.
	StartLive bool
}

// Server holds the machines of one server. The driver runs each on its own port.
type Server struct {
	Ingest *ingest.Machine
	Cells  []*idleCell

	ingestMailbox node.Mailbox
	cellMailboxes []node.Mailbox
}

// New returns a server with one cell for each element of cellEnvs.
func New(now clock.Instant, config Config, ingestEnv node.Environment, cellEnvs []node.Environment) *Server {
	server := &Server{ingestMailbox: ingestEnv.Mailbox}
	for _, env := range cellEnvs {
		server.cellMailboxes = append(server.cellMailboxes, env.Mailbox)
		server.Cells = append(server.Cells, &idleCell{})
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
	server.postToCells((*idleCell).Drain)
}

func (server *Server) postToCells(task func(target *idleCell, now clock.Instant)) {
	for shard, mailbox := range server.cellMailboxes {
		mailbox.Post(func(now clock.Instant) { task(server.Cells[shard], now) })
	}
}

// cellPublisher is the server as an ingest.Cells.
type cellPublisher Server

func (publisher *cellPublisher) PublishRegionClock(region clock.Region) {
	(*Server)(publisher).postToCells(func(target *idleCell, now clock.Instant) { target.HandleRegionClock(now, region) })
}

func (publisher *cellPublisher) PublishControl(snapshot *control.Snapshot) {
	(*Server)(publisher).postToCells(func(target *idleCell, now clock.Instant) { target.HandleControl(now, snapshot) })
}

func (publisher *cellPublisher) PublishBatch(batch *manifest.Batch) {
	(*Server)(publisher).postToCells(func(target *idleCell, now clock.Instant) { target.HandleBatch(now, batch) })
}

func (publisher *cellPublisher) PublishSummary(id deployment.ServerID, shard int, summary []byte) {
	(*Server)(publisher).postToCells(func(target *idleCell, now clock.Instant) { target.HandleSummary(now, id, shard, summary) })
}
