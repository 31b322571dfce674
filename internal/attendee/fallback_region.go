package attendee

import (
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

// After the return from the fallback region, the associations that send STUN keepalives to it are replaced. That starts once the
// neighbors have moved too, and at a random part of linkRenewalSpread. The links that are left after linkRenewalTimeout are closed.
const linkRenewalDelay, linkRenewalSpread, linkRenewalTimeout = 3 * time.Second, 4 * time.Second, 11 * time.Second

// linkRenewal bounds the replacement of associations. startTime is clock.Never in the fallback region, and 0 after the replacement.
type linkRenewal struct{ startTime, endTime clock.Instant }

func (selector *cellSelector) hasFallbackRegion() bool {
	return len(selector.region.Servers) > deployment.FirstFallbackIndex
}

// isInFallbackRegion reports whether the assigned primary is a server of the fallback region.
func (selector *cellSelector) isInFallbackRegion() bool {
	return deployment.IsFallbackServer(selector.assignment.Primary.Server)
}

// isCandidate reports whether server exists, and is in the region of the assigned primary.
func (selector *cellSelector) isCandidate(server uint8) bool {
	return !selector.region.Servers[server].IsVacant && deployment.IsFallbackServer(server) == selector.isInFallbackRegion()
}

func (selector *cellSelector) listCandidates() []uint8 {
	return selector.listServers(selector.isInFallbackRegion())
}

// listServers returns the servers of the fallback region if isFallback is true, and otherwise those of the attendee's own.
func (selector *cellSelector) listServers(isFallback bool) (servers []uint8) {
	for index, server := range selector.region.Servers {
		if !server.IsVacant && deployment.IsFallbackServer(uint8(index)) == isFallback {
			servers = append(servers, uint8(index))
		}
	}
	return servers
}

// switchRegion assigns cells of the other region. They depend only on the group, so that neighbors meet in one cell.
func (selector *cellSelector) switchRegion() {
	assignment := &selector.assignment
	assignment.Primary.Server ^= deployment.FirstFallbackIndex
	servers := selector.listCandidates()
	for offset, cell := range [...]*wire.CellID{&assignment.Primary, &assignment.Backup} {
		cell.Server = servers[(int(assignment.Group)+offset)%len(servers)]
		cell.Shard = uint8(int(assignment.Group) / len(servers) % len(selector.region.Servers[cell.Server].CellAddresses))
	}
	selector.latest, selector.unansweredServers = *assignment, 0
	clear(selector.holds)
}

// HandleRegionLoss takes what Config.IsRegionLost says, after a request for the deployment. An attendee without a session and without
// neighbors has no other way to tell a lost region from a queue of TLS handshakes.
func (attendee *Attendee) HandleRegionLoss(now clock.Instant) {
	connection := &attendee.connection
	// A server that has failed right after the handshake has given no Status.
	hasNoServer := !connection.primary.isEstablished() && !connection.backup.isEstablished() || connection.sampleCount == 0 && attendee.areServersUnheard()
	isAlone := hasNoServer && !attendee.outage.isActive()
	if isAlone && !attendee.isStopped() && attendee.leaveTime == 0 && connection.cells.hasFallbackRegion() && !connection.cells.isInFallbackRegion() {
		attendee.beginEvent(now)
		attendee.switchRegion()
		attendee.finishEvent()
	}
}

func (attendee *Attendee) switchRegion() {
	connection := &attendee.connection
	attendee.closeServers()
	attendee.endSearch()
	connection.search.nextScan = 0
	connection.cells.switchRegion()
	attendee.env.Logger.Debug("region changed", "cell", connection.cells.assignment.Primary)
	connection.search.contactTime, connection.search.hasSwitched = attendee.now, true
	attendee.handleLossOfServers()
}

func (attendee *Attendee) renewLinks() {
	renewal, primary := &attendee.connection.renewal, attendee.connection.primary
	isFallbackCell := func(address netip.AddrPort) bool {
		return slices.ContainsFunc(attendee.getServers()[deployment.FirstFallbackIndex:], func(server deployment.Server) bool {
			return slices.Contains(server.CellAddresses, address)
		})
	}
	switch {
	case attendee.state != Joined || primary == nil:
	case deployment.IsFallbackServer(primary.cell.Server):
		renewal.startTime = clock.Never
	case renewal.startTime == clock.Never:
		renewal.startTime = attendee.now.Add(linkRenewalDelay + attendee.getRandomDuration(linkRenewalSpread))
		renewal.endTime = attendee.now.Add(linkRenewalTimeout)
		if attendee.config.IsPage && attendee.membership.join.Reachability == wire.Blocked {
			attendee.startPageDiscovery() // The unanswered one repeats its STUN requests to the fallback region.
		}
	case renewal.startTime == 0 || attendee.now < renewal.startTime || attendee.channels == nil:
	case attendee.now < renewal.endTime:
		attendee.channels.ReplaceAssociations(isFallbackCell)
	default:
		renewal.startTime = 0
		attendee.channels.CloseLinks(isFallbackCell)
	}
}
