package attendee

import (
	"time"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/clocksync"
	"example.com/meshrelay/internal/link/fallback"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	serverDialTimeout = 1500 * time.Millisecond
	streamDialTimeout = 4 * time.Second
	redialDelay       = 500 * time.Millisecond
	// handshakeRoundTripCount covers TCP, TLS, WebSocket and the session.
	handshakeRoundTripCount = 4
	// backupPingInterval keeps the backup's session and NAT mapping alive. A primary that is conserving is asked as often.
	backupPingInterval = 3 * time.Second
	// urgentPingInterval applies while an answer is overdue, and for the first clock samples.
	urgentPingInterval = 100 * time.Millisecond
	initialSampleCount = 4
	// A server is suspect after answerSlack more than its round trip without an answer, or after
	// flowSilence without a packet while it supplies stripes. Rescues then go to the backup.
	answerSlack = 110 * time.Millisecond
	flowSilence = 150 * time.Millisecond
	// failoverDelay is how long the primary is suspect before the backup replaces it.
	failoverDelay = 500 * time.Millisecond
	// The backup is dialed backupDialDelay after the primary, unless that has deferred the join by then. It replaces
	// a primary whose handshake has not ended firstJoinDelay after its own.
	backupDialDelay, streamBackupDialDelay = 200 * time.Millisecond, 500 * time.Millisecond
	firstJoinDelay                         = 200 * time.Millisecond
	// busyJoinDelay applies instead if the primary has answered a probe. It is then only short of budget, and
	// a site whose attendees join two servers receives two copies.
	busyJoinDelay = time.Second
	// streamStallTimeout is the silence of both servers after which TCP requests no media. It would only
	// wait in queues and arrive late.
	streamStallTimeout = 1500 * time.Millisecond
	// backupTimeout is how long an unanswered backup is kept.
	backupTimeout = 1500 * time.Millisecond
	// contactTimeout is the silence of all servers after which discovery starts again.
	contactTimeout       = 2500 * time.Millisecond
	streamContactTimeout = 5 * time.Second
	addressCheckInterval = 100 * time.Millisecond
	// A server's part of a TCP and TLS handshake is an attendee's part of the floor for about streamDialCost.
	// The limit starts anew with each delivery, which pays for many.
	streamDialCost  = 8 * time.Second
	streamDialBurst = 3 * streamDialCost
	// lanAllowance extends the timeouts of a server whose media arrives over the LAN, and nothing is repeated early. The retries
	// and failovers of a whole office would keep its link congested.
	lanAllowance = 4 * time.Second
	// defaultRoundTrip applies before the first clock sample.
	defaultRoundTrip = 80 * time.Millisecond
)

// serverLink is the session to one server's cell.
type serverLink struct {
	cell    wire.CellID
	session serverSession
	// supplier is nil until the session is established.
	supplier                *mesh.Supplier
	dialTime, establishTime clock.Instant
	lastPing, lastStatus    clock.Instant
	// isShort and isGrowing are from the last wire.Status.
	isShort, isGrowing bool
	isDraining         bool
	health             wire.Health
	path               pathLoss
	// keyNotice is 0 until the server sends one.
	keyNotice wire.KeyNotice
}

// connection is the primary server, which tracks this attendee, and the backup.
type connection struct {
	discovery       discovery
	primary, backup *serverLink
	isStream        bool
	transport       fallback.Selector
	cells           cellSelector
	// nextDial is when a missing backup may be dialed.
	nextDial     clock.Instant
	suspectSince clock.Instant
	lastContact  clock.Instant

	clock       clocksync.Estimator
	clockID     uint16
	sampleCount int
	// lastRoundTrip is the previous sample. A queue is standing only if two samples show it.
	lastRoundTrip    time.Duration
	nextAddressCheck clock.Instant
	streamLimiter    ratelimit.Limiter
	// isConserving and redialSpread are from the primary's last wire.Status.
	isConserving bool
	redialSpread time.Duration
	// refusedServers is the set of servers that have rejected the token.
	refusedServers uint8
}

func (link *serverLink) isEstablished() bool { return link != nil && link.supplier != nil }

// isUnwell reports whether the attendee should leave link if it has a better server.
func (link *serverLink) isUnwell() bool {
	return link != nil && (link.isDraining || link.health != wire.Healthy)
}

func (connection *connection) canDialStream(now clock.Instant) bool {
	return connection.streamLimiter.HasTokens(now, streamDialBurst)
}

// dialCell dials the assigned primary, or the region's first cell without an assignment.
func (attendee *Attendee) dialCell() {
	connection := &attendee.connection
	connection.primary = attendee.dialServer(connection.cells.assignment.Primary)
	connection.suspectSince, connection.lastContact, connection.nextDial = 0, attendee.now, attendee.now.Add(backupDialDelay)
	if connection.isStream {
		connection.nextDial = attendee.now.Add(streamBackupDialDelay)
	}
}

func (attendee *Attendee) dialBackup() {
	connection := &attendee.connection
	cell, isFound := connection.cells.getAssignedSecondCell(attendee.now, connection.primary)
	if !isFound {
		cell, isFound = connection.cells.getNextCell(connection.primary)
	}
	if isFound && connection.isStream {
		cell = connection.cells.skipUnansweredServers(cell)
	}
	if isFound {
		connection.backup = attendee.dialServer(cell)
	}
}

func (attendee *Attendee) dialServer(cell wire.CellID) *serverLink {
	connection, server := &attendee.connection, &attendee.getServers()[cell.Server]
	link, timeout := &serverLink{cell: cell, dialTime: attendee.now}, serverDialTimeout
	if connection.isStream && !connection.discovery.expectsUDP {
		timeout = streamDialTimeout
	}
	connection.cells.lastServer = cell.Server
	if connection.isStream && !connection.primary.isEstablished() {
		connection.cells.unansweredServers |= 1 << cell.Server
	}
	link.session.attendee = attendee
	link.session.Session = attendee.table.Dial(attendee.now, session.DialRequest{
		RemoteKey: server.StaticKey, Endpoints: []node.Endpoint{{Address: server.CellAddresses[cell.Shard], IsStream: connection.isStream}},
		Credential: []byte(attendee.config.Token), Timeout: timeout, Owner: link,
	})
	return link
}

func (attendee *Attendee) handleServerEstablished(link *serverLink) {
	link.supplier, link.establishTime = mesh.NewServerSupplier(attendee.now, &link.session, int(link.cell.Server)), attendee.now
	attendee.connection.lastContact, attendee.connection.cells.unansweredServers = attendee.now, 0
	attendee.connection.cells.holds[link.cell.Server].isUnreached = false
	if attendee.connection.isStream {
		attendee.connection.discovery.expectsUDP = false
		attendee.connection.streamLimiter.DebitTokens(attendee.now, streamDialCost)
	}
	if link == attendee.connection.primary {
		attendee.selectServer(link)
		attendee.startJoin()
	}
}

// handleServerRefusal is final once two servers agree, because one server's wall clock can be wrong.
func (attendee *Attendee) handleServerRefusal(link *serverLink, reason string) {
	connection := &attendee.connection
	connection.refusedServers |= 1 << link.cell.Server
	attendee.refusal = reason
	attendee.dropFailedServer(link)
	if hasTwo := connection.refusedServers&(connection.refusedServers-1) != 0; (hasTwo || connection.cells.region.CountServers() == 1) && !connection.primary.isEstablished() {
		attendee.stopWithRefusal(reason)
	}
}

func (attendee *Attendee) dropFailedServer(link *serverLink) {
	if link != nil {
		attendee.connection.cells.noteFailure(attendee.now, link.cell.Server)
		attendee.dropServer(link)
	}
}

func (attendee *Attendee) dropServer(link *serverLink) {
	connection := &attendee.connection
	if link == nil {
		return
	}
	if link == connection.primary {
		connection.primary, attendee.state = nil, Connecting
	} else {
		connection.backup, connection.nextDial = nil, attendee.now.Add(redialDelay)
	}
	attendee.selectServer(connection.primary)
	attendee.sender.Flush()
	link.supplier = nil
	attendee.table.Close(link.session.Session)
	if endpoint := link.session.GetEndpoint(); endpoint.IsStream {
		attendee.env.Network.CloseStream(endpoint)
	}
}

func (attendee *Attendee) closeServers() {
	attendee.dropServer(attendee.connection.backup)
	attendee.dropServer(attendee.connection.primary)
}

func (attendee *Attendee) resetLinks() {
	attendee.closeServers()
	attendee.mesh.Reset()
}

// reconnect starts again as a new attendee would, but keeps its media and leases what it was receiving.
// It dials TCP no sooner than after streamDelay.
func (attendee *Attendee) reconnect(streamDelay time.Duration) {
	if attendee.leaveTime == 0 {
		if estimator := &attendee.connection.clock; attendee.connection.sampleCount > 0 {
			// The clock may have drifted during a suspend, so audio starts early instead of moving later on.
			offset, _ := estimator.GetOffset(attendee.now)
			attendee.playout.SetClock(clock.Region{ID: attendee.connection.clockID, Offset: offset}, estimator.GetErrorBound(attendee.now))
		}
		attendee.resetLinks()
		attendee.startDiscovery(streamDelay)
	}
}

// reconnectAfterOutage leases nothing. Its media has stopped anyway, and after an outage of many
// attendees their requests would spend the budget that the cells need to admit them.
func (attendee *Attendee) reconnectAfterOutage() {
	var streamDelay time.Duration
	if spread := attendee.connection.redialSpread; spread > 0 && attendee.connection.isStream {
		streamDelay = time.Duration(attendee.env.Random.Int64N(int64(spread)))
	}
	attendee.reconnect(streamDelay)
	if attendee.leaveTime == 0 {
		attendee.mesh.ReleaseStripes()
	}
}

func (attendee *Attendee) getRoundTrip() time.Duration {
	if estimator := &attendee.connection.clock; attendee.connection.sampleCount > 0 {
		return min(estimator.GetSmoothedRoundTrip(), estimator.GetMinRoundTrip()+50*time.Millisecond)
	}
	return defaultRoundTrip
}

// selectServer makes link the server for rescues, leases and planned stripes.
func (attendee *Attendee) selectServer(link *serverLink) {
	if link.isEstablished() {
		attendee.mesh.SetServer(link.supplier, attendee.getRoundTrip())
	} else {
		attendee.mesh.SetServer(nil, attendee.getRoundTrip())
	}
}

func (attendee *Attendee) sendToPrimary(message wire.Message) {
	if primary := attendee.connection.primary; primary.isEstablished() {
		peerlink.Send(attendee.sender, &primary.supplier.Link, message)
	}
}

func (attendee *Attendee) sendPing(link *serverLink) {
	connection := &attendee.connection
	ping := wire.Ping{SendTime: attendee.now, IsToPrimary: link == connection.primary, Assignment: connection.cells.assignment}
	ping.IsServerFed = attendee.membership.join.Reachability == wire.Blocked
	ping.PrefersBackup = ping.IsToPrimary && attendee.prefersBackup()
	ping.IsOptional = ping.IsToPrimary && (link.isGrowing || attendee.isConserving() && connection.sampleCount >= initialSampleCount) &&
		attendee.state == Joined && connection.suspectSince == 0 && attendee.now.Sub(link.lastStatus) < backupPingInterval-reportInterval/2
	link.lastPing = attendee.now
	link.path.addPing(ping)
	if ping.IsOptional {
		attendee.membership.isReportPending = false
	} else {
		link.supplier.NoteRequest(attendee.now)
	}
	peerlink.Send(attendee.sender, &link.supplier.Link, ping)
}

// isConserving reports whether the attendee defers all egress that it can; see wire.Status.IsConserving.
func (attendee *Attendee) isConserving() bool {
	return attendee.connection.isStream && attendee.connection.isConserving
}

func (attendee *Attendee) superviseConnection() {
	connection := &attendee.connection
	if attendee.now >= connection.nextAddressCheck {
		connection.nextAddressCheck = attendee.now.Add(addressCheckInterval)
		if address, _ := attendee.env.Network.GetLocalAddress(); address != connection.discovery.localAddress {
			connection.transport = fallback.Selector{}
			attendee.quality.resetLevel()
			attendee.reconnect(0)
		}
	}
	attendee.superviseTransport()
	attendee.superviseDiscovery()
	for _, link := range [...]*serverLink{connection.primary, connection.backup} {
		if link.isEstablished() {
			connection.lastContact = max(connection.lastContact, link.supplier.Link.LastReceive)
			link.session.sendDueBatch()
		}
	}
	silence := attendee.now.Sub(connection.lastContact)
	if attendee.isHeardOnLAN(connection.primary) {
		silence, attendee.membership.isReportPending = silence-lanAllowance, false
	}
	if connection.primary != nil && connection.primary.isGrowing && !connection.isStream {
		silence -= backupPingInterval - reportInterval
	}
	if silence > streamContactTimeout || silence > contactTimeout && !connection.isStream {
		attendee.reconnectAfterOutage()
	}
	attendee.supervisePrimary()
	attendee.superviseBackupTrial()
	attendee.superviseBackup()
}

func (attendee *Attendee) isHeardOnLAN(link *serverLink) bool {
	return link.isEstablished() && attendee.mesh.IsHeardOnLAN(link.supplier)
}

// getOverdueTime returns by how much an answer or the flow from link is overdue. It is negative if neither is.
func (attendee *Attendee) getOverdueTime(link *serverLink) time.Duration {
	var recoveryTime time.Duration
	if attendee.connection.isStream {
		recoveryTime = 2 * attendee.getRoundTrip() // A lost segment holds up the connection.
	}
	if link.isShort {
		recoveryTime += wire.ShortStatusInterval
	}
	if attendee.isHeardOnLAN(link) {
		recoveryTime += lanAllowance
	}
	overdue := attendee.mesh.GetSilence(link.supplier) - flowSilence
	if since := link.supplier.AwaitingSince; since != 0 {
		overdue = max(overdue, attendee.now.Sub(since)-attendee.getRoundTrip()-answerSlack)
	}
	return overdue - recoveryTime
}

func (attendee *Attendee) supervisePrimary() {
	connection := &attendee.connection
	primary, backup := connection.primary, connection.backup
	hasBackup := backup.isEstablished() && !backup.isDraining
	switch {
	case !primary.isEstablished():
		delay := firstJoinDelay
		if attendee.isPrimaryBusy() {
			delay = busyJoinDelay
		}
		if hasBackup && (primary == nil || attendee.now.Sub(backup.establishTime) >= delay) {
			attendee.dropFailedServer(attendee.promoteBackup())
		}
		return
	case attendee.getOverdueTime(primary) < 0 && (connection.suspectSince == 0 || primary.supplier.Link.LastReceive >= connection.suspectSince):
		connection.suspectSince = 0
		attendee.selectServer(primary)
	case connection.suspectSince == 0:
		connection.suspectSince = attendee.now
	}
	isSuspect := connection.suspectSince != 0
	if connection.isStream && attendee.now.Sub(connection.lastContact) > streamStallTimeout && isSuspect {
		attendee.selectServer(nil)
	} else if isSuspect && hasBackup {
		attendee.selectServer(backup)
	}
	hasFailed := isSuspect && attendee.now.Sub(connection.suspectSince) >= failoverDelay
	isBackupAlive := hasBackup && attendee.now.Sub(backup.supplier.Link.LastReceive) < failoverDelay/2
	if isBackupAlive && (primary.isDraining || backup.health < primary.health || hasFailed) {
		if backup.health < primary.health {
			attendee.mesh.DistrustRecentManifests()
		}
		if hasFailed {
			attendee.saveLossVerdict()
		}
		attendee.dropFailedServer(attendee.promoteBackup())
		return
	}
	if isBackupAlive && backup.health <= primary.health && connection.cells.isAssignedPrimary(attendee.now, backup.cell) {
		attendee.restoreLossVerdict()
		attendee.promoteBackup() // superviseBackup keeps the previous primary if it is the assigned backup.
		return
	}
	pingInterval := urgentPingInterval
	if attendee.isConserving() {
		pingInterval = reportInterval
	}
	if (isSuspect || connection.sampleCount < initialSampleCount && !attendee.isDeferringRequests()) && attendee.now.Sub(primary.lastPing) >= pingInterval && attendee.state == Joined {
		attendee.sendPing(primary)
	}
	attendee.samplePrimaryAnswers()
	attendee.superviseMembership()
}

func (attendee *Attendee) superviseBackup() {
	connection := &attendee.connection
	backup := connection.backup
	switch {
	case backup == nil:
		if attendee.now >= connection.nextDial && attendee.canDialBackup() {
			attendee.dialBackup()
		}
	case attendee.isBackupMisplaced() && attendee.canDialBackup():
		attendee.dropServer(backup)
		attendee.dialBackup()
	case attendee.isConserving() && attendee.isBackupMisplaced():
		attendee.dropServer(backup)
	case !backup.isEstablished():
		if attendee.isRedialOverdue() && attendee.canDialBackup() {
			attendee.dropFailedServer(backup)
			attendee.dialBackup()
		}
	case backup.isDraining || backup.health == wire.CutOff || backup.supplier.AwaitingSince != 0 && attendee.now.Sub(backup.supplier.AwaitingSince) > backupTimeout:
		attendee.dropFailedServer(backup)
	case backup.health == wire.Congested && connection.primary != nil && (connection.primary.health == wire.Isolated || connection.primary.health == wire.Congested):
		attendee.dropFailedServer(backup) // A third server may be better than both.
	default:
		interval := backupPingInterval
		if attendee.isBackupNeeded() || attendee.isComparingPaths() || attendee.getOverdueTime(backup) >= 0 {
			interval = 2 * urgentPingInterval
		}
		if attendee.now.Sub(max(backup.lastPing, backup.establishTime)) >= interval {
			attendee.sendPing(backup)
		}
	}
}

// isRedialOverdue reports whether the primary is suspect, and the pending backup is a server that has failed before and is
// not assigned. Its dial then yields to the next server's, with a timeout that grows with the suspicion.
func (attendee *Attendee) isRedialOverdue() bool {
	connection := &attendee.connection
	backup, cells := connection.backup, &connection.cells
	server := backup.cell.Server
	isProbablyDown := cells.holds[server].isUnreached && server != cells.assignment.Primary.Server && server != cells.assignment.Backup.Server
	timeout := max(handshakeRoundTripCount*attendee.getRoundTrip()+answerSlack, backup.dialTime.Sub(connection.suspectSince))
	return connection.suspectSince != 0 && isProbablyDown && cells.region.CountServers() > 2 && attendee.now.Sub(backup.dialTime) > timeout
}

// canDialBackup is false while the attendee waits for admission, unless a cheap handshake takes it to its assigned cell.
func (attendee *Attendee) canDialBackup() bool {
	connection := &attendee.connection
	isWaiting := attendee.isDeferringRequests() && !connection.primary.isUnwell()
	cell, _ := connection.cells.getAssignedSecondCell(attendee.now, connection.primary)
	isMoving := connection.cells.isAssignedPrimary(attendee.now, cell)
	if connection.isStream {
		hasFailedAttempt := connection.discovery.expectsUDP && attendee.now.Sub(connection.discovery.fallbackTime) > serverDialTimeout
		primary := connection.primary
		// A cell that is short of budget may answer late, and only its answer tells whether to conserve.
		awaitsStatus := primary.isEstablished() && primary.lastStatus == 0 && attendee.now.Sub(primary.establishTime) < 2*wire.ShortStatusInterval
		isDeferred := isWaiting || awaitsStatus || attendee.isConserving() && primary.isEstablished() && !primary.isUnwell()
		// A move after the admission would repeat the signalling with its neighbors.
		isUrgent := isMoving && (!isWaiting || attendee.membership.join.Reachability != wire.Blocked)
		return connection.canDialStream(attendee.now) && !hasFailedAttempt && (!isDeferred || isUrgent)
	}
	return connection.discovery.hasReply && (!isWaiting || isMoving)
}

// isDeferringRequests reports whether the primary needs its budget for admissions, or is too busy to answer this attendee's.
func (attendee *Attendee) isDeferringRequests() bool {
	connection := &attendee.connection
	primary := connection.primary
	if primary.isEstablished() && attendee.state == Joined {
		return primary.isGrowing || attendee.isWaitingForAdmission()
	}
	return attendee.isPrimaryBusy() && attendee.now.Sub(primary.dialTime) < busyJoinDelay
}

// isPrimaryBusy reports whether a primary that has not answered is probably only short of budget: it has answered a probe, or
// the whole region is returning from an outage.
func (attendee *Attendee) isPrimaryBusy() bool {
	primary, found := attendee.connection.primary, &attendee.connection.discovery
	return primary != nil && (found.observed[primary.cell.Server].IsValid() || found.hasReply && found.isRepeated)
}

// isBackupMisplaced reports whether another cell should replace the backup. None does while the primary is in doubt.
func (attendee *Attendee) isBackupMisplaced() bool {
	connection := &attendee.connection
	if primary := connection.primary; !primary.isEstablished() || primary.isUnwell() || connection.suspectSince != 0 {
		return false
	}
	cell, isFound := connection.cells.getAssignedSecondCell(attendee.now, connection.primary)
	if isFound {
		return connection.backup.cell != cell && (cell == connection.cells.assignment.Primary || !attendee.hasTrialBackup())
	}
	return connection.backup.cell.Server == connection.primary.cell.Server
}

// isBackupNeeded reports whether the backup is about to become the primary, and has to show that it is alive.
func (attendee *Attendee) isBackupNeeded() bool {
	connection := &attendee.connection
	isFailingOver := connection.suspectSince != 0 && attendee.now.Sub(connection.suspectSince) > failoverDelay/2
	return isFailingOver || connection.primary.isUnwell() || connection.cells.isAssignedPrimary(attendee.now, connection.backup.cell)
}

// promoteBackup swaps the two servers, and returns the previous primary, which may be nil. The attendee joins the
// new one with the suppliers that it has. Failover, drain, failback, splits and merges all move an attendee this way.
func (attendee *Attendee) promoteBackup() (previous *serverLink) {
	connection := &attendee.connection
	previous = connection.primary
	attendee.env.Logger.Debug("backup server promoted", "cell", connection.backup.cell, "state", attendee.state)
	connection.primary, connection.backup, connection.suspectSince = connection.backup, previous, 0
	if previous.isEstablished() {
		peerlink.Send(attendee.sender, &previous.supplier.Link, wire.Goodbye{})
	}
	attendee.selectServer(connection.primary)
	attendee.membership.nextReport = 0 // The new primary has no budget for this attendee before a report.
	attendee.startJoin()
	return previous
}
