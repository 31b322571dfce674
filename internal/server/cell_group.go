package server

import (
	"sync/atomic"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/egress"
)

// cellGroup is the cells of a server that track the attendees of one region, and their egress account.
type cellGroup struct {
	regionName string
	// firstShard is the index of its first cell in Server.Cells.
	firstShard int
	// handshakePool is that of the Server.
	handshakePool *atomic.Pointer[egress.Pool]
	cells         []*cell.Cell
	mailboxes     []node.Mailbox
	pool          *egress.Pool
	// health is the server's. It belongs to the ingest machine's context.
	health wire.Health
	// isOpen is false for a guest region that has a coordinator. Its cells are then on standby: they admit the attendees who come, and
	// report wire.Congested, so that each leaves as soon as a server of its own region answers.
	isOpen atomic.Bool
}

// addCellGroup creates the cells for the attendees of region.
func (server *Server) addCellGroup(now clock.Instant, config Config, region int, ingestEnv node.Environment, cellEnvs []node.Environment) *cellGroup {
	firstShard, endShard := config.Deployment.GetShardRange(config.ID, region)
	id, poolConfig := config.ID, egress.PoolConfig{
		CapShare: config.Settings.Egress.Cap, ServerIndex: int(config.ID.Index), ServerCount: len(config.Deployment.Regions[config.ID.Region].Servers),
		CellCount: endShard - firstShard, ProcessID: ingestEnv.Random.Uint32() | 1,
	}
	if region != int(id.Region) {
		id, poolConfig.HostPool = deployment.ServerID{Region: uint8(region), Index: deployment.FirstFallbackIndex + id.Index}, server.groups[0].pool
	}
	group := &cellGroup{regionName: config.Deployment.Regions[region].Name, firstShard: firstShard, handshakePool: &server.handshakePool, pool: egress.NewPool(now, poolConfig)}
	for shard, env := range cellEnvs[firstShard:endShard] {
		group.mailboxes = append(group.mailboxes, env.Mailbox)
		group.cells = append(group.cells, cell.New(now, env, cell.Config{
			Deployment: config.Deployment, Server: id, Shard: shard, Secrets: config.Secrets, Settings: config.Settings, Subnets: config.Subnets,
			PublishCensus: func(census assignment.Census) {
				server.ingestMailbox.Post(func(clock.Instant) { server.Ingest.HandleCellCensus(id.Region, shard, census) })
			},
			PublishEndedEpoch: func(stream media.StreamID) {
				server.ingestMailbox.Post(func(now clock.Instant) { server.Ingest.HandleEndedEpoch(now, stream) })
			},
			RequestKeyFrame: func(stream media.StreamID) {
				server.ingestMailbox.Post(func(now clock.Instant) { server.Ingest.RequestKeyFrameForCell(now, stream) })
			},
			CertificateBytes: config.CertificateBytes, Pool: group.pool, NoteStreamSession: group.takeOverHandshakes,
			HasInputBacklog: func() bool { return hasInputBacklog(cellEnvs) },
			PublishUsage: func(usage egress.Usage, published egress.PublishedRates) {
				server.ingestMailbox.Post(func(now clock.Instant) { server.Ingest.HandleCellUsage(now, firstShard+shard, usage, published) })
			},
		}))
	}
	server.groups, server.Cells = append(server.groups, group), append(server.Cells, group.cells...)
	return group
}

// GetViewerShards returns the indices in Cells, from first up to end, that feed a direct viewer whose token names region. Those are the
// cells of that region while this server stands in for it, and otherwise the server's own. Any goroutine may call it.
func (server *Server) GetViewerShards(region string) (first, end int) {
	selected := server.groups[0]
	for _, group := range server.groups[1:] {
		if group.regionName == region && group.isOpen.Load() {
			selected = group
		}
	}
	return selected.firstShard, selected.firstShard + len(selected.cells)
}

func (group *cellGroup) takeOverHandshakes() { group.handshakePool.Store(group.pool) }

func (group *cellGroup) postToCells(task func(target *cell.Cell, now clock.Instant)) {
	for shard, mailbox := range group.mailboxes {
		mailbox.Post(func(now clock.Instant) { task(group.cells[shard], now) })
	}
}

func (group *cellGroup) publishHealth(health wire.Health) {
	if group.health = health; !group.isOpen.Load() {
		health = max(health, wire.Congested)
	}
	group.postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleHealth(now, health) })
}

func (group *cellGroup) publishAssignments(table *assignment.Table, isStandby bool) {
	group.postToCells(func(target *cell.Cell, now clock.Instant) { target.HandleAssignments(now, table) })
	if isOpen := !isStandby; group.isOpen.Swap(isOpen) != isOpen {
		if isOpen {
			group.takeOverHandshakes()
		}
		group.publishHealth(group.health)
	}
}

// hasInputBacklog reports whether node.Environment.HasInputBacklog is true for any of cellEnvs.
func hasInputBacklog(cellEnvs []node.Environment) bool {
	for index := range cellEnvs {
		if hasBacklog := cellEnvs[index].HasInputBacklog; hasBacklog != nil && hasBacklog() {
			return true
		}
	}
	return false
}
