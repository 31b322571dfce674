package deployment

import (
	"crypto/ed25519"
	"fmt"
	"hash/crc32"
	"slices"
)

// FirstFallbackIndex is the index of the fallback region's first server in the result of GetAttendeeRegion.
const FirstFallbackIndex = MaxServersPerRegion

// IsFallbackServer reports whether an index in the result of GetAttendeeRegion is that of a server of the fallback region.
func IsFallbackServer(index uint8) bool { return index >= FirstFallbackIndex }

// FindFallbackRegion returns the index of the fallback region of region. A parked region neither has nor is one.
func (deployment *Deployment) FindFallbackRegion(region int) (fallback int, isFound bool) {
	if deployment.Regions[region].IsParked() {
		return -1, false
	}
	name := deployment.Regions[region].FallbackRegion
	fallback = slices.IndexFunc(deployment.Regions, func(other Region) bool { return name != "" && other.Name == name && !other.IsParked() })
	return fallback, fallback >= 0
}

// ListGuestRegions returns the indices of the regions whose fallback region is host.
func (deployment *Deployment) ListGuestRegions(host int) (guests []int) {
	for region := range deployment.Regions {
		if fallback, _ := deployment.FindFallbackRegion(region); fallback == host {
			guests = append(guests, region)
		}
	}
	return guests
}

// SharesClock reports whether a chain of fallback regions connects two regions. Such regions keep one region clock, so that
// attendees move between them as between siblings.
func (deployment *Deployment) SharesClock(first, second int) bool {
	return deployment.findChainEnd(first) == deployment.findChainEnd(second)
}

// findChainEnd follows the fallback regions from region. It returns the one that has none, or the lowest index of their cycle.
func (deployment *Deployment) findChainEnd(region int) int {
	regionCount := len(deployment.Regions)
	lowest := regionCount
	for step := range 2 * regionCount {
		fallback, isFound := deployment.FindFallbackRegion(region)
		if !isFound {
			return region
		}
		if region = fallback; step >= regionCount {
			lowest = min(lowest, region)
		}
	}
	return lowest
}

// GetShardRange returns the shards from first up to end at which the server id tracks the attendees of region, which is its own
// or a guest region. Each has an equal part of the cells, so that attendees of two regions never become neighbors.
func (deployment *Deployment) GetShardRange(id ServerID, region int) (first, end int) {
	guests, cellCount := deployment.ListGuestRegions(int(id.Region)), len(deployment.GetServer(id).CellAddresses)
	part, partCount := slices.Index(guests, region)+1, len(guests)+1
	return (part*cellCount + partCount - 1) / partCount, ((part+1)*cellCount + partCount - 1) / partCount
}

// GetAttendeeRegion returns region with only the cells that track its attendees. The servers of its fallback region
// follow its own from FirstFallbackIndex on.
func (deployment *Deployment) GetAttendeeRegion(region int) *Region {
	fallback, hasFallback := deployment.FindFallbackRegion(region)
	if !hasFallback && len(deployment.ListGuestRegions(region)) == 0 {
		return &deployment.Regions[region]
	}
	view := deployment.Regions[region]
	view.Servers = deployment.selectCells(region, region)
	if hasFallback {
		vacancies := slices.Repeat([]Server{{IsVacant: true}}, FirstFallbackIndex-len(view.Servers))
		view.Servers = slices.Concat(view.Servers, vacancies, deployment.selectCells(fallback, region))
	}
	return &view
}

// FindAttendeeServerIndex returns the index of server in the result of GetAttendeeRegion for region.
func (deployment *Deployment) FindAttendeeServerIndex(region int, server ServerID) (index uint8, isFound bool) {
	if fallback, hasFallback := deployment.FindFallbackRegion(region); hasFallback && fallback == int(server.Region) {
		return FirstFallbackIndex + server.Index, true
	}
	return server.Index, int(server.Region) == region
}

// ComputeFallbackDigest identifies the cells of the fallback region in a result of GetAttendeeRegion. It is 0 only without one.
func (region *Region) ComputeFallbackDigest() uint16 {
	if len(region.Servers) <= FirstFallbackIndex {
		return 0
	}
	var addresses []byte
	for _, server := range region.Servers[FirstFallbackIndex:] {
		addresses = fmt.Append(addresses, server.CellAddresses)
	}
	return max(uint16(crc32.ChecksumIEEE(addresses)), 1)
}

// selectCells returns the servers of host with only the cells for the attendees of region.
func (deployment *Deployment) selectCells(host, region int) []Server {
	servers := slices.Clone(deployment.Regions[host].Servers)
	for index := range servers {
		first, end := deployment.GetShardRange(ServerID{Region: uint8(host), Index: uint8(index)}, region)
		servers[index].CellAddresses = servers[index].CellAddresses[first:end]
	}
	return servers
}

// FindSigner returns the index of the server that has signed message, among the servers of GetAttendeeRegion. A manifest names
// its signer's index and not its region, so FindSigner tries likelyIndex and then the same server of the other region.
func FindSigner(verify func(key ed25519.PublicKey, message, signature []byte) bool, servers []Server, likelyIndex uint8, message, signature []byte) (index uint8, isFound bool) {
	for _, index := range [...]uint8{likelyIndex, likelyIndex ^ FirstFallbackIndex} {
		if int(index) < len(servers) && !servers[index].IsVacant && verify(servers[index].SigningKey, message, signature) {
			return index, true
		}
	}
	return 0, false
}
