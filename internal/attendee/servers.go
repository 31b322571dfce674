package attendee

import (
	"reflect"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

// An attendee that cannot follow its assignment asks for the deployment after 1 to 2 times minRefreshDelay, which outlasts the
// reassignment after a crash. The delay doubles up to maxRefreshDelay while that lasts.
const minRefreshDelay, maxRefreshDelay = 1500 * time.Millisecond, time.Minute

// refreshState paces the requests for the deployment.
type refreshState struct {
	// dueTime is 0 while the attendee follows its assignment.
	dueTime clock.Instant
	delay   time.Duration
}

// TakeDeploymentRequest reports whether the owner should fetch the deployment and call SetDeployment, since servers may have
// been added or changed, and check for the loss of the region. The owner calls it a few times a second.
func (attendee *Attendee) TakeDeploymentRequest(now clock.Instant) bool {
	cells := &attendee.connection.cells
	if attendee.isStopped() || attendee.isFollowingAssignment() && !attendee.hasOutdatedFallbackRegion() && !attendee.hasOnlyIsolatedServer() {
		cells.refresh = refreshState{}
		return false
	}
	isDue := cells.refresh.dueTime != 0 && now >= cells.refresh.dueTime
	if isDue || cells.refresh.dueTime == 0 {
		delay := min(max(2*cells.refresh.delay, minRefreshDelay), maxRefreshDelay)
		cells.refresh = refreshState{dueTime: now.Add(delay + time.Duration(attendee.connection.allowance.rank*float64(delay))), delay: delay}
	}
	return isDue
}

// hasOutdatedFallbackRegion reports whether the primary has another fallback region. Once that is needed, no server can name it.
func (attendee *Attendee) hasOutdatedFallbackRegion() bool {
	primary := attendee.connection.primary
	return primary.isEstablished() && primary.lastStatus != 0 && primary.fallbackDigest != attendee.connection.cells.fallbackDigest
}

// hasOnlyIsolatedServer reports whether the attendee's only session is to a server that reaches no other region. It may be retired,
// which only those regions can tell.
func (attendee *Attendee) hasOnlyIsolatedServer() bool {
	connection := &attendee.connection
	return len(attendee.config.Deployment.Regions) > 1 && connection.primary.isEstablished() && connection.primary.health == wire.Isolated &&
		!connection.backup.isEstablished()
}

// isFollowingAssignment reports whether the attendee knows its assigned servers, and has the sessions that it should have.
func (attendee *Attendee) isFollowingAssignment() bool {
	connection := &attendee.connection
	// A healthy primary assigns only servers that it hears. An isolated one is then a retired server, whose index another has now.
	isPrimaryHealthy := connection.primary.isEstablished() && connection.primary.health == wire.Healthy
	hasSession := func(server uint8) bool {
		return slices.ContainsFunc([]*serverLink{connection.primary, connection.backup}, func(link *serverLink) bool {
			return link.isEstablished() && link.cell.Server == server && (link.health != wire.Isolated || !isPrimaryHealthy)
		})
	}
	assignment := connection.cells.latest
	if backup := connection.backup; assignment.IsValid() && assignment.Backup.Server == assignment.Primary.Server && backup.isEstablished() && backup.health == wire.Healthy {
		return false // The primary does not hear that server, so it may be retired itself.
	}
	hasSessions := hasSession(assignment.Primary.Server) && (hasSession(assignment.Backup.Server) || attendee.isBackupDeferred())
	return attendee.state == Joined && (!assignment.IsValid() || assignment == connection.cells.assignment && (hasSessions || attendee.isWaitingForAdmission()))
}

// SetDeployment replaces Config.Deployment by one with the same regions. Sessions to unchanged servers go on.
func (attendee *Attendee) SetDeployment(now clock.Instant, servers *deployment.Deployment) {
	connection, region := &attendee.connection, servers.GetAttendeeRegion(attendee.config.Region)
	previous := connection.cells
	if attendee.isStopped() || reflect.DeepEqual(region, previous.region) {
		return
	}
	attendee.beginEvent(now)
	hasChanged := func(link *serverLink) bool {
		return link != nil && (int(link.cell.Server) >= len(region.Servers) || !reflect.DeepEqual(region.Servers[link.cell.Server], previous.region.Servers[link.cell.Server]))
	}
	hasLostPrimary := hasChanged(connection.primary)
	if hasChanged(connection.backup) {
		attendee.dropServer(connection.backup)
	}
	if hasLostPrimary {
		attendee.dropServer(connection.primary)
	}
	attendee.endSearch()
	attendee.config.Deployment, connection.cells = servers, newCellSelector(region)
	connection.cells.setAssignment(previous.latest)
	attendee.mesh.SetServers(region.Servers)
	if !connection.primary.isEstablished() && !connection.backup.isEstablished() {
		attendee.reconnect(0)
	}
	attendee.finishEvent()
}
