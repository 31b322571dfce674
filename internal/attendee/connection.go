package attendee

import (
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/clocksync"
	"example.com/meshrelay/internal/mesh"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/peerlink"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/tokenbucket"
	"example.com/meshrelay/internal/wire"
)

const (
	serverDialTimeout = 1500 * time.Millisecond
	streamDialTimeout = 4 * time.Second
	redialDelay       = 500 * time.Millisecond
	// backupPingInterval keeps the backup's session and NAT mapping alive.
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
	// defaultRoundTrip applies before the first clock sample.
	defaultRoundTrip = 80 * time.Millisecond
)

// serverLink is the session to one server's cell.
type serverLink struct {
	index   int
	session *session.Session
	// supplier is nil until the session is established.
	supplier      *mesh.Supplier
	establishTime clock.Instant
	lastPing      clock.Instant
	isDraining    bool
}

// connection is the primary server, which tracks this attendee, and the backup.
type connection struct {
	discovery       discovery
	primary, backup *serverLink
	isStream        bool
	// backupIndex is the last server dialed as the backup, and nextDial when to dial another.
	backupIndex  int
	nextDial     clock.Instant
	suspectSince clock.Instant
	lastContact  clock.Instant

	clock       clocksync.Estimator
	clockID     uint16
	sampleCount int
	// lastRoundTrip is the previous sample. A queue is standing only if two samples show it.
	lastRoundTrip    time.Duration
	nextAddressCheck clock.Instant
	streamLimiter    tokenbucket.Limiter
	// refusedServers is the set of servers that have rejected the token.
	refusedServers uint8
}

func (link *serverLink) isEstablished() bool { return link != nil && link.supplier != nil }

func (connection *connection) canDialStream(now clock.Instant) bool {
	return connection.streamLimiter.HasTokens(now, streamDialBurst)
}

func (attendee *Attendee) dialCell() {
	connection := &attendee.connection
	connection.backupIndex = int(connection.discovery.cellHash % uint64(attendee.config.Deployment.Regions[attendee.config.Region].GetPrimaryServerCount()))
	connection.primary, connection.suspectSince, connection.lastContact = attendee.dialServer(connection.backupIndex), 0, attendee.now
	if connection.nextDial = attendee.now.Add(backupDialDelay); connection.isStream {
		connection.nextDial = attendee.now.Add(streamBackupDialDelay)
	}
}

// dialBackup dials the server after the previous backup, so that a whole cell fails over to one server.
func (attendee *Attendee) dialBackup() {
	connection, serverCount := &attendee.connection, len(attendee.getServers())
	if serverCount == 1 && connection.primary != nil {
		return
	}
	connection.backupIndex = (connection.backupIndex + 1) % serverCount
	if connection.primary != nil && connection.backupIndex == connection.primary.index {
		connection.backupIndex = (connection.backupIndex + 1) % serverCount
	}
	connection.backup = attendee.dialServer(connection.backupIndex)
}

func (attendee *Attendee) dialServer(index int) *serverLink {
	connection, servers := &attendee.connection, attendee.getServers()
	shard := connection.discovery.cellHash / uint64(len(servers)) % uint64(len(servers[index].CellAddresses))
	link, timeout := &serverLink{index: index}, serverDialTimeout
	if connection.isStream {
		timeout = streamDialTimeout
	}
	link.session = attendee.table.Dial(attendee.now, session.DialRequest{
		RemoteKey: servers[index].StaticKey, Endpoints: []node.Endpoint{{Address: servers[index].CellAddresses[shard], IsStream: connection.isStream}},
		Credential: []byte(attendee.config.Token), Timeout: timeout, Owner: link,
	})
	return link
}

func (attendee *Attendee) handleServerEstablished(link *serverLink) {
	link.supplier, link.establishTime = mesh.NewServerSupplier(attendee.now, link.session, link.index), attendee.now
	attendee.connection.lastContact = attendee.now
	if attendee.connection.isStream {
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
	connection.refusedServers |= 1 << link.index
	attendee.refusal = reason
	attendee.dropServer(link)
	if hasTwo := connection.refusedServers&(connection.refusedServers-1) != 0; (hasTwo || len(attendee.getServers()) == 1) && !connection.primary.isEstablished() {
		attendee.stopWithRefusal(reason)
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
	attendee.table.Close(link.session)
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
func (attendee *Attendee) reconnect() {
	if attendee.leaveTime == 0 {
		if estimator := &attendee.connection.clock; attendee.connection.sampleCount > 0 {
			// The clock may have drifted during a suspend, so audio starts early instead of moving later on.
			offset, _ := estimator.GetOffset(attendee.now)
			attendee.playout.SetClock(clock.Region{ID: attendee.connection.clockID, Offset: offset}, estimator.GetErrorBound(attendee.now))
		}
		attendee.resetLinks()
		attendee.startDiscovery()
	}
}

// reconnectAfterOutage leases nothing. Its media has stopped anyway, and after an outage of many
// attendees their requests would spend the budget that the cells need to admit them.
func (attendee *Attendee) reconnectAfterOutage() {
	if attendee.reconnect(); attendee.leaveTime == 0 {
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
	link.lastPing = attendee.now
	link.supplier.NoteRequest(attendee.now)
	peerlink.Send(attendee.sender, &link.supplier.Link, wire.Ping{SendTime: attendee.now})
}

func (attendee *Attendee) superviseConnection() {
	connection := &attendee.connection
	if attendee.now >= connection.nextAddressCheck {
		connection.nextAddressCheck = attendee.now.Add(addressCheckInterval)
		if address, _ := attendee.env.Network.GetLocalAddress(); address != connection.discovery.localAddress {
			attendee.reconnect()
		}
	}
	attendee.superviseDiscovery()
	for _, link := range [...]*serverLink{connection.primary, connection.backup} {
		if link.isEstablished() {
			connection.lastContact = max(connection.lastContact, link.supplier.Link.LastReceive)
		}
	}
	if silence := attendee.now.Sub(connection.lastContact); silence > streamContactTimeout || silence > contactTimeout && !connection.isStream {
		attendee.reconnectAfterOutage()
	}
	attendee.supervisePrimary()
	attendee.superviseBackup()
}

// getOverdueTime returns by how much an answer or the flow from link is overdue. It is negative if neither is.
func (attendee *Attendee) getOverdueTime(link *serverLink) time.Duration {
	var recoveryTime time.Duration
	if attendee.connection.isStream {
		recoveryTime = 2 * attendee.getRoundTrip() // A lost segment holds up the connection.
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
		if primary != nil && connection.discovery.observed[primary.index].IsValid() {
			delay = busyJoinDelay
		}
		if hasBackup && (primary == nil || attendee.now.Sub(backup.establishTime) >= delay) {
			attendee.promoteBackup()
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
	isBackupAlive := hasBackup && attendee.now.Sub(backup.supplier.Link.LastReceive) < failoverDelay/2
	if isBackupAlive && (primary.isDraining || isSuspect && attendee.now.Sub(connection.suspectSince) >= failoverDelay) {
		attendee.promoteBackup()
		return
	}
	if (isSuspect || connection.sampleCount < initialSampleCount) && attendee.now.Sub(primary.lastPing) >= urgentPingInterval && attendee.state == Joined {
		attendee.sendPing(primary)
	}
	attendee.superviseMembership()
}

func (attendee *Attendee) superviseBackup() {
	connection := &attendee.connection
	switch backup := connection.backup; {
	case backup == nil:
		if attendee.now >= connection.nextDial && (connection.discovery.hasReply || connection.isStream && connection.canDialStream(attendee.now)) && !attendee.isWaitingForAdmission() {
			attendee.dialBackup()
		}
	case !backup.isEstablished():
	case backup.isDraining || backup.supplier.AwaitingSince != 0 && attendee.now.Sub(backup.supplier.AwaitingSince) > backupTimeout:
		attendee.dropServer(backup)
	default:
		interval := backupPingInterval
		isNeeded := connection.suspectSince != 0 && attendee.now.Sub(connection.suspectSince) > failoverDelay/2 || connection.primary != nil && connection.primary.isDraining
		if isNeeded || attendee.getOverdueTime(backup) >= 0 {
			interval = 2 * urgentPingInterval
		}
		if attendee.now.Sub(max(backup.lastPing, backup.establishTime)) >= interval {
			attendee.sendPing(backup)
		}
	}
}

func (attendee *Attendee) promoteBackup() {
	connection := &attendee.connection
	previous := connection.primary
	attendee.env.Logger.Debug("backup server promoted", "server_index", connection.backup.index, "state", attendee.state)
	connection.primary, connection.backup, connection.suspectSince = connection.backup, previous, 0
	if previous.isEstablished() {
		peerlink.Send(attendee.sender, &previous.supplier.Link, wire.Goodbye{})
	}
	attendee.selectServer(connection.primary)
	attendee.dropServer(previous)
	attendee.membership.nextReport = 0 // The new primary has no budget for this attendee before a report.
	attendee.startJoin()
}
