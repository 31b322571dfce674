// Package server composes one ingest machine and its cell machines into a server.
package server

import (
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/server/owed"
	"example.com/meshrelay/internal/server/subnet"
)

// HandshakeRetryInterval is how long a driver waits before it repeats a refused ReserveHandshake.
const HandshakeRetryInterval = 50 * time.Millisecond

// HandshakeTimeout is how long a driver lets a handshake wait. It is the longest dial timeout of an attendee.
const HandshakeTimeout = egress.HandshakeTimeout

// HandshakeTicket is one connection's position in the queue of handshakes.
type HandshakeTicket struct {
	// pool has the queue. It is nil until the first ReserveHandshake.
	pool     *egress.Pool
	position egress.HandshakeTicket
}

// NewHandshakeTicket returns the ticket of a connection from source.
func NewHandshakeTicket(source netip.Addr) HandshakeTicket {
	return HandshakeTicket{position: egress.HandshakeTicket{Source: source.Unmap()}}
}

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
	// StartPolicy selects what the server waits for before it admits anybody.
	StartPolicy control.StartPolicy
	// Selection and Handover are those of control.Config.
	Selection control.Selection
	Handover  *control.Handover
	// Restore is that of the data directory.
	Restore control.RestoreRecord
	// HasNewDirectory is store.Config.HasNewDirectory.
	HasNewDirectory bool
	// CoreCount is assignment.Config.CoreCount.
	CoreCount int
	// FindGuestSigner is that of ingest.Config.
	FindGuestSigner auth.GuestSignerLookup
	// RewindDisk is that of ingest.Config.
	RewindDisk node.Disk
}

var healthByAvailability = [...]wire.Health{ingest.Available: wire.Healthy, ingest.Isolated: wire.Isolated, ingest.Standby: wire.Congested, ingest.Unavailable: wire.CutOff}

// Server holds the machines of one server. The driver runs each on its own port.
type Server struct {
	Ingest *ingest.Machine
	Cells  []*cell.Cell

	ingestMailbox node.Mailbox
	// groups has the cells of the server's own region, and then those of each guest region.
	groups []*cellGroup
	// handshakePool is the account that paces new TLS handshakes. A handshake does not tell its region, so it is that of the
	// group that has last accepted a session on TCP, or has opened since. The cell that accepts the session pays for it.
	handshakePool  atomic.Pointer[egress.Pool]
	handshakeBytes int
	control        atomic.Pointer[control.Snapshot]
}

// New returns a server with one cell for each element of cellEnvs.
func New(now clock.Instant, config Config, ingestEnv node.Environment, cellEnvs []node.Environment) *Server {
	server := &Server{ingestMailbox: ingestEnv.Mailbox, handshakeBytes: cell.GetHandshakeBytes(config.CertificateBytes)}
	own := server.addCellGroup(now, config, int(config.ID.Region), ingestEnv, cellEnvs)
	own.isOpen.Store(true)
	own.takeOverHandshakes()
	var guests []ingest.GuestConfig
	for _, region := range config.Deployment.ListGuestRegions(int(config.ID.Region)) {
		group := server.addCellGroup(now, config, region, ingestEnv, cellEnvs)
		guests = append(guests, ingest.GuestConfig{Region: uint8(region), Pool: group.pool, PublishAssignments: group.publishAssignments})
		group.publishHealth(group.health)
	}
	server.Ingest = ingest.New(now, ingestEnv, ingest.Config{
		Deployment: config.Deployment, ID: config.ID, Secrets: config.Secrets, Settings: config.Settings,
		Meeting: config.Meeting, StartLive: config.StartLive, StartPolicy: config.StartPolicy, Selection: config.Selection, Handover: config.Handover, Restore: config.Restore,
		Cells: (*cellPublisher)(server), CoreCount: config.CoreCount, Pool: own.pool, Guests: guests, FindGuestSigner: config.FindGuestSigner,
		HasNewDirectory: config.HasNewDirectory, RewindDisk: config.RewindDisk,
		PublishAvailability: func(availability ingest.Availability) {
			for _, group := range server.groups {
				group.publishHealth(healthByAvailability[availability])
			}
		},
		PublishUninformedServers: func(servers []deployment.ServerID) {
			server.postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleUninformedServers(now, servers) })
		},
		PublishSources: func(sources owed.Sources) {
			server.postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleSources(now, sources) })
		},
	})
	for _, target := range server.Cells {
		target.SetRewindCatalog(server.Ingest.GetRewindCatalog())
	}
	return server
}

// Drain asks speakers, attendees and other regions to move to the region's other servers. It only
// posts to mailboxes, so any goroutine may call it.
func (server *Server) Drain() {
	server.ingestMailbox.Post(server.Ingest.Drain)
	server.postToCells((*cell.Cell).Drain)
}

// ReserveHandshake reports whether the driver may answer the TLS handshake of ticket now. Any goroutine may call it.
func (server *Server) ReserveHandshake(now clock.Instant, ticket *HandshakeTicket) bool {
	if ticket.pool == nil {
		ticket.pool = server.handshakePool.Load()
	}
	return ticket.pool.ReserveHandshake(now, &ticket.position, server.handshakeBytes)
}

// GetControl returns the meeting's state in effect, or nil until the server is ready. Any goroutine may call it.
func (server *Server) GetControl() *control.Snapshot { return server.control.Load() }

// ReserveResponse debits an HTTP response of byteCount to an attendee, and with isTLS a handshake, or returns false if the
// budget has no room for it. Any goroutine may call it.
func (server *Server) ReserveResponse(now clock.Instant, byteCount int, isTLS bool) bool {
	if isTLS {
		byteCount += server.handshakeBytes
	}
	return server.groups[0].pool.ReserveSpareBytes(now, byteCount)
}

// admissionResponseBytes is the answer to an admission check, with the headers of HTTP, TLS and TCP and its acknowledgments.
const admissionResponseBytes = 400

// DebitAdmissionCheck debits the answer to attendee.Config.CheckServer of the authenticated subject. Any goroutine may call it.
func (server *Server) DebitAdmissionCheck(now clock.Instant, subject string) {
	server.handshakePool.Load().DebitAdmissionCheck(now, subject, admissionResponseBytes, server.handshakeBytes)
}

// SetSubnets replaces the subnet map, which may be nil. Any goroutine may call it.
func (server *Server) SetSubnets(subnets *subnet.Map) {
	server.postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleSubnets(now, subnets) })
}

func (server *Server) postToCells(task func(target *cell.Cell, now clock.Instant)) {
	for _, group := range server.groups {
		group.postToCells(task)
	}
}

// cellPublisher is the server as an ingest.Cells.
type cellPublisher Server

func (publisher *cellPublisher) PublishRegionClock(region clock.Region) {
	(*Server)(publisher).postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleRegionClock(now, region) })
}

func (publisher *cellPublisher) PublishControl(snapshot *control.Snapshot) {
	publisher.control.Store(snapshot)
	(*Server)(publisher).postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleControl(now, snapshot) })
}

func (publisher *cellPublisher) PublishBatch(batch *manifest.Batch) {
	(*Server)(publisher).postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleBatch(now, batch) })
}

func (publisher *cellPublisher) PublishAssignments(table *assignment.Table) {
	publisher.groups[0].publishAssignments(table, false)
}

func (publisher *cellPublisher) PublishMeetingLimit(ratePerAttendee float64) {
	(*Server)(publisher).postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleMeetingLimit(now, ratePerAttendee) })
}
