// Package deployment describes the servers of a meeting. It holds only public information.
package deployment

import (
	"crypto/ed25519"
	"iter"
	"net/netip"
	"slices"
)

// MaxServersPerRegion bounds the servers of a region, so that an index fits the five bits that a manifest has for its signer.
const MaxServersPerRegion = 32

// ServerID locates a server in a Deployment.
type ServerID struct {
	// Region is an index of Deployment.Regions, and Index is an index of Region.Servers. A server keeps both for its life.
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
	// IsVacant marks the index of a retired server. No other field is set.
	IsVacant bool
}

// Region is one cluster of servers.
type Region struct {
	Name string
	// Servers is indexed by ServerID.Index. Its last element is not vacant.
	Servers []Server
	// FallbackRegion names the region whose servers are used while none of Servers answers. It may be empty.
	FallbackRegion string
}

// IsParked reports whether the region has no servers, since another holds its data. It keeps its index.
func (region *Region) IsParked() bool { return len(region.Servers) == 0 }

// IterateServers yields the index and the value of each server that is not vacant.
func (region *Region) IterateServers() iter.Seq2[int, *Server] {
	return func(yield func(int, *Server) bool) {
		for index := range region.Servers {
			if !region.Servers[index].IsVacant && !yield(index, &region.Servers[index]) {
				return
			}
		}
	}
}

// ListServers returns a copy of the servers that are not vacant.
func (region *Region) ListServers() []Server {
	return slices.DeleteFunc(slices.Clone(region.Servers), func(server Server) bool { return server.IsVacant })
}

// CountServers returns the number of servers that are not vacant.
func (region *Region) CountServers() (count int) {
	for range region.IterateServers() {
		count++
	}
	return count
}

// HasCell reports whether the server at serverIndex exists and has a cell at shard.
func (region *Region) HasCell(serverIndex, shard uint8) bool {
	return int(serverIndex) < len(region.Servers) && int(shard) < len(region.Servers[serverIndex].CellAddresses)
}

// Deployment lists every region. All nodes of a meeting list the regions in the same order.
type Deployment struct {
	// AuthorityKey is the first key that signed tokens. It identifies the deployment, also after a rotation.
	AuthorityKey ed25519.PublicKey
	// TokenKeys is empty until the first rotation. See GetTokenKeys.
	TokenKeys []ed25519.PublicKey
	// DeferredTokenKeys is set in a rehearsal. It verifies the meeting's tokens, whose holders get no answer and so keep dialing.
	DeferredTokenKeys []ed25519.PublicKey
	Regions           []Region
	// ResumedRegions has the indexes of the regions whose disks can all be newer than a complete command. Only a server's own view sets it.
	ResumedRegions []int
}

// GetTokenKeys returns the keys that verify tokens, the latest first.
func (deployment *Deployment) GetTokenKeys() []ed25519.PublicKey {
	if len(deployment.TokenKeys) == 0 {
		return []ed25519.PublicKey{deployment.AuthorityKey}
	}
	return deployment.TokenKeys
}

// HasRetiredTokenKey reports whether a key that once signed tokens is refused now. Every retirement includes the first key.
func (deployment *Deployment) HasRetiredTokenKey() bool {
	return len(deployment.TokenKeys) > 0 &&
		!slices.ContainsFunc(deployment.TokenKeys, func(key ed25519.PublicKey) bool { return slices.Equal(key, deployment.AuthorityKey) })
}

// AcceptsSigner reports whether the deployment accepts the tokens that signer signs.
func (deployment *Deployment) AcceptsSigner(signer ed25519.PrivateKey) bool {
	return slices.ContainsFunc(deployment.GetTokenKeys(), func(key ed25519.PublicKey) bool { return key.Equal(signer.Public()) })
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
