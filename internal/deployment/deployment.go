// Package deployment describes the servers of a meeting. It holds only public information.
package deployment

import (
	"crypto/ed25519"
	"net/netip"
)

// MaxServersPerRegion bounds the servers of a region, so that a set of them fits one byte.
const MaxServersPerRegion = 8

// ServerID locates a server in a Deployment.
type ServerID struct {
	// Region is an index of Deployment.Regions, and Index is an index of Region.Servers.
	Region, Index uint8
}

// Server is how other nodes reach and authenticate one server.
type Server struct {
	Name string
	// IngestAddress is the UDP address for speakers and other servers.
	IngestAddress netip.AddrPort
	// CellAddresses has the UDP address of each attendee shard. Each shard tracks one cell.
	CellAddresses []netip.AddrPort
	// URL is the base of the server's pages, HTTP API and TCP fallback.
	URL string
	// StaticKey is the public Noise key of all the server's machines.
	StaticKey [32]byte
	// SigningKey verifies the server's manifests.
	SigningKey ed25519.PublicKey
}

// Region is one cluster of servers.
type Region struct {
	Name    string
	Servers []Server
	// ExpectedAttendeeCount is the operator's estimate, or 0.
	ExpectedAttendeeCount int
}

// attendeesPerPrimary is the audience from which another server is worth the copy of every stripe that
// its cell has to seed. See journal/floor-lending.md.
const attendeesPerPrimary = 700

// GetPrimaryServerCount returns how many of the first servers track attendees while all are up. The
// others are backups.
func (region *Region) GetPrimaryServerCount() int {
	if region.ExpectedAttendeeCount <= 0 {
		return len(region.Servers)
	}
	return min((region.ExpectedAttendeeCount-1)/attendeesPerPrimary+1, len(region.Servers))
}

// Deployment lists every region. All nodes of a meeting list regions and servers in the same order.
type Deployment struct {
	// AuthorityKey verifies tokens.
	AuthorityKey ed25519.PublicKey
	Regions      []Region
}

// GetServer returns the server that id locates.
func (deployment *Deployment) GetServer(id ServerID) *Server {
	return &deployment.Regions[id.Region].Servers[id.Index]
}

// ServerSecrets holds the private halves of a Server's keys.
type ServerSecrets struct {
	StaticKey  [32]byte
	SigningKey ed25519.PrivateKey
}
