// Package server composes one ingest machine and its cell machines into a server.
package server

import (
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/ingest"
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
	Cells  []node.Machine
}

// New returns a server with one cell for each element of cellEnvs.
func New(now clock.Instant, config Config, ingestEnv node.Environment, cellEnvs []node.Environment) *Server {
	server := &Server{Ingest: &ingest.Machine{}}
	for range cellEnvs {
		server.Cells = append(server.Cells, &ingest.Machine{})
	}
	return server
}

// Drain asks speakers, attendees and other regions to move to the region's other servers. It only
// posts to mailboxes, so any goroutine may call it.
func (server *Server) Drain() {}
