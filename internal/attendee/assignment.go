package attendee

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

// A server that has failed this attendee is not preferred to another for minServerHold, and twice as long after each
// further failure that follows within maxServerHold.
const minServerHold, maxServerHold = 3 * time.Second, time.Minute

// An attendee follows one change of its group in groupChangeInterval, after a burst of groupChangeBurst. Splits and merges do not count.
const groupChangeInterval, groupChangeBurst = time.Minute, 2

// serverHold is an expiring verdict on one server.
type serverHold struct {
	end      clock.Instant
	duration time.Duration
	// isUnreached is true from a failure until the next session.
	isUnreached bool
	// wasLossy is true if its path was lossy at the last failover from it.
	wasLossy bool
}

// cellSelector chooses the cells to dial. It follows the servers' assignment, unless a server there has failed.
type cellSelector struct {
	region *deployment.Region
	// fallbackDigest is that of region.
	fallbackDigest uint16
	assignment     wire.Assignment
	holds          []serverHold
	// lastServer is the index of the last server dialed.
	lastServer uint8
	// unansweredServers is the set of servers dialed on TCP since the attendee last had a session.
	unansweredServers  deployment.ServerSet
	groupChangeLimiter ratelimit.Limiter
	// latest differs from assignment if it names a cell that region lacks.
	latest  wire.Assignment
	refresh refreshState
	trial   backupTrial
}

// newCellSelector has no valid assignment, and until then the region's first cell as its primary.
func newCellSelector(region *deployment.Region) cellSelector {
	first := slices.IndexFunc(region.Servers, func(server deployment.Server) bool { return !server.IsVacant })
	return cellSelector{
		region: region, fallbackDigest: region.ComputeFallbackDigest(), holds: make([]serverHold, len(region.Servers)),
		assignment: wire.Assignment{Primary: wire.CellID{Server: uint8(first)}},
	}
}

func (selector *cellSelector) setAssignment(assignment wire.Assignment) {
	primary, backup := assignment.Primary, assignment.Backup
	if !assignment.IsValid() {
		return
	}
	selector.latest = assignment
	if selector.region.HasCell(primary.Server, primary.Shard) && selector.region.HasCell(backup.Server, backup.Shard) {
		selector.assignment = assignment
	}
}

// applyCorrection takes the assignment that the primary has sent. Servers whose subnet maps differ compute different groups, and
// each may name the other as the primary.
func (selector *cellSelector) applyCorrection(now clock.Instant, assignment wire.Assignment) {
	isGroupChange := assignment.GroupCount == selector.latest.GroupCount && assignment.Group != selector.latest.Group
	if !isGroupChange || selector.groupChangeLimiter.ConsumeTokens(now, groupChangeInterval, groupChangeBurst*groupChangeInterval) {
		selector.setAssignment(assignment)
	}
}

// setHint takes the assignment of a probe reply. If the region has fewer groups than it had, it has probably
// restarted, and its attendees would overload one cell. A hint that names the other region, which has not answered, gives only the group.
func (selector *cellSelector) setHint(hint wire.Assignment) {
	wasInFallbackRegion := selector.isInFallbackRegion()
	if hint.GroupCount >= selector.assignment.GroupCount {
		selector.setAssignment(hint)
	}
	if selector.isInFallbackRegion() != wasInFallbackRegion {
		selector.switchRegion()
	}
}

func (selector *cellSelector) noteFailure(now clock.Instant, server uint8) {
	hold := &selector.holds[server]
	hold.isUnreached = true
	switch {
	case now < hold.end:
		return
	case hold.end == 0 || now.Sub(hold.end) > maxServerHold:
		hold.duration = minServerHold
	default:
		hold.duration = min(2*hold.duration, maxServerHold)
	}
	hold.end = now.Add(hold.duration)
}

// isAssignedPrimary reports whether the attendee should move to cell.
func (selector *cellSelector) isAssignedPrimary(now clock.Instant, cell wire.CellID) bool {
	return selector.assignment.IsValid() && cell == selector.assignment.Primary && now >= selector.holds[cell.Server].end
}

// getAssignedSecondCell returns the assigned cell that belongs beside primary, which may be nil: the assigned
// primary if the attendee is not there yet, and otherwise the backup.
func (selector *cellSelector) getAssignedSecondCell(now clock.Instant, primary *serverLink) (cell wire.CellID, isFound bool) {
	assignment := &selector.assignment
	if selector.isAssignedPrimary(now, assignment.Primary) && (primary == nil || primary.cell != assignment.Primary) {
		return assignment.Primary, true
	}
	isOtherServer := primary == nil || primary.cell.Server != assignment.Backup.Server
	return assignment.Backup, assignment.IsValid() && isOtherServer && now >= selector.holds[assignment.Backup.Server].end
}

// getNextCell returns a cell of the server after the last one dialed, so that the attendees of a cell choose alike.
func (selector *cellSelector) getNextCell(primary *serverLink) (cell wire.CellID, isFound bool) {
	var excludedServers deployment.ServerSet
	if primary != nil {
		excludedServers.Add(primary.cell.Server)
	}
	return selector.findNextCell(selector.lastServer, excludedServers)
}

// skipUnansweredServers returns preferred, or another cell if the server of preferred has not answered and one has not been dialed yet.
func (selector *cellSelector) skipUnansweredServers(preferred wire.CellID) wire.CellID {
	if !selector.unansweredServers.Contains(preferred.Server) {
		return preferred
	}
	if cell, isFound := selector.findNextCell(selector.lastServer, selector.unansweredServers); isFound {
		return cell
	}
	selector.unansweredServers = 0
	return preferred
}

func (selector *cellSelector) findNextCell(previousServer uint8, excludedServers deployment.ServerSet) (cell wire.CellID, isFound bool) {
	serverCount := len(selector.region.Servers)
	for offset := 1; offset <= serverCount; offset++ {
		server := uint8((int(previousServer) + offset) % serverCount)
		if selector.isCandidate(server) && !excludedServers.Contains(server) {
			return selector.getCellOnServer(server), true
		}
	}
	return wire.CellID{}, false
}

// getCellOnServer returns the cell of server that the attendees of the assigned primary use without an assignment to it.
func (selector *cellSelector) getCellOnServer(server uint8) wire.CellID {
	return wire.CellID{Server: server, Shard: uint8(int(selector.assignment.Primary.Shard) % len(selector.region.Servers[server].CellAddresses))}
}
