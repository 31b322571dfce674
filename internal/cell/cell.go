package cell

import (
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/peerlink"
	"example.com/meshrelay/internal/rescue"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/store"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/subnet"
	"example.com/meshrelay/internal/tokenbucket"
	"example.com/meshrelay/internal/tracker"
)

const (
	tickInterval = rescue.SlotDuration
	// ticksPerSummary keeps the other cells' view of this one's surplus under half a second old.
	ticksPerSummary = 4
	// refusalNoticeInterval is short enough for the other cells' block to last 100 ms after every refusal.
	refusalNoticeInterval = 30 * time.Millisecond
	ticksPerSecond        = int(time.Second / tickInterval)
	// Attendees replace a server that is frozen for minFreezeDuration. Packets that it reads within
	// socketDrainTime afterwards may be that old.
	minFreezeDuration = 750 * time.Millisecond
	socketDrainTime   = 30 * time.Millisecond
)

// Config identifies a cell.
type Config struct {
	Deployment *deployment.Deployment
	Server     deployment.ServerID
	Shard      int
	Secrets    deployment.ServerSecrets
	Settings   settings.Settings
	// Subnets may be nil.
	Subnets *subnet.Map
	// CertificateBytes is the length of the certificate chain in the TLS handshake of the TCP fallback.
	CertificateBytes int
	// PublishSummary sends summary to HandleSummary of every other cell of the region.
	PublishSummary func(now clock.Instant, summary []byte)
	// PublishAudioRefusal calls HandleAudioRefusal of the server's cells. It may be nil.
	PublishAudioRefusal func()
	// PublishUsage calls HandleCellUsage of the server's ingest machine. It may be nil.
	PublishUsage func(usage rescue.Usage, publishedRate float64)
}

// Cell is one attendee shard of a server.
type Cell struct {
	env    node.Environment
	config Config
	now    clock.Instant
	// resumeTime is socketDrainTime after the end of the last freeze. A client that has sent nothing since may have
	// moved to its backup, and is not fed.
	resumeTime clock.Instant

	table   *session.Table
	sender  *peerlink.Sender
	store   store.Store
	tracker *tracker.Tracker
	budget  *rescue.Budget
	ledger  rescue.Ledger
	meter   stripe.Meter
	// efficiency is reported delivery over what the members' levels would deliver without loss.
	efficiency                       float64
	deliveredRate, peakDeliveredRate float64
	reportCount                      int
	// controlRate is the mean egress that is not media, and controlBytes its total at the last update.
	controlRate  float64
	controlBytes uint64
	// lastSeedDrop is when the budget last failed to pay for a seed's video.
	lastSeedDrop clock.Instant
	// lastFundingDrop is the same for the thumbnails of the seeds that fund the budget.
	lastFundingDrop clock.Instant
	sessionless     sessionlessLimiters
	// unpaidHandshakeTicks has, from the oldest, the tick of each TCP handshake with installments left.
	unpaidHandshakeTicks []int
	// lastFirstJoin is when a client last sent its first Join.
	lastFirstJoin clock.Instant
	// joinLimiter holds the guaranteed rate of joins.
	joinLimiter tokenbucket.Limiter
	// publishedRefusal is the last refusal of audio that the other cells were told of.
	publishedRefusal clock.Instant

	region     clock.Region
	control    *control.Snapshot
	isDraining bool

	clients     []*client
	clientByKey map[[32]byte]*client
	// clientsBySubject lists each person's sessions from the oldest.
	clientsBySubject map[string][]*client
	subscribers      []*client
	// unacknowledged holds the clients with directives in flight, and unsent those with new ones.
	unacknowledged, unsent []*client
	// unmeasured holds the members that wait for their turn to measure their uplink.
	unmeasured   []*client
	takeover     takeover
	waitingCount int
	sweepIndex   int
	items        []batchItem
	viewers      viewerSet

	nextTick  clock.Instant
	tickCount int
	counters  Counters
	sites     map[string]*SiteStatistics
}

// New returns a cell without clients.
func New(now clock.Instant, env node.Environment, config Config) *Cell {
	cell := &Cell{
		env: env, config: config, now: now, efficiency: 1, nextTick: now.Add(tickInterval),
		clientByKey: map[[32]byte]*client{}, clientsBySubject: map[string][]*client{}, sites: map[string]*SiteStatistics{},
	}
	cellIndex, cellCount := cell.getCellIndex(config.Server, config.Shard)
	cell.budget = rescue.NewBudget(now, config.Settings.Egress.Cap, cellIndex, cellCount)
	cell.tracker = tracker.New(config.Settings.Mesh, env.Random, directiveOutbox{cell})
	cell.tracker.HandleTick(now, cell.budget.GetRate())
	cell.store.Reset(cell.tracker.GetLayout(), 0)
	env.Network = meteredNetwork{Network: env.Network, cell: cell}
	cell.table = session.NewTable(env, session.Config{Keypair: session.DeriveKeypair(env.Suite, config.Secrets.StaticKey), Handler: sessionHandler{cell}, IsServer: true})
	cell.sender = peerlink.NewSender(cell.table)
	return cell
}

// getCellIndex numbers the cells of the region. index is -1 for a cell that the region does not have.
func (cell *Cell) getCellIndex(id deployment.ServerID, shard int) (index, cellCount int) {
	index = -1
	for serverIndex, server := range cell.config.Deployment.Regions[cell.config.Server.Region].Servers {
		if id.Region == cell.config.Server.Region && serverIndex == int(id.Index) && shard >= 0 && shard < len(server.CellAddresses) {
			index = cellCount + shard
		}
		cellCount += len(server.CellAddresses)
	}
	return index, cellCount
}

func (cell *Cell) beginEvent(now clock.Instant) {
	if now.Sub(cell.now) > minFreezeDuration {
		cell.resumeTime = now.Add(socketDrainTime)
	}
	cell.now = now
	cell.sender.BeginEvent(now)
}

func (cell *Cell) finishEvent() {
	cell.sendNewDirectives()
	cell.sender.Flush()
	if cell.budget.IsSummaryDue() {
		cell.publishSummary()
	}
	if refusal := cell.budget.GetLastAudioRefusal(); refusal.Sub(cell.publishedRefusal) >= refusalNoticeInterval && cell.config.PublishAudioRefusal != nil {
		cell.publishedRefusal = refusal
		cell.config.PublishAudioRefusal()
	}
}

// HandleAudioRefusal stops video rescues because a cell of this server cannot pay for audio. The budgets
// are separate, but audio comes before video in the whole server.
func (cell *Cell) HandleAudioRefusal(now clock.Instant) { cell.budget.BlockVideo(now) }

// HandlePacket implements node.Machine.
func (cell *Cell) HandlePacket(now clock.Instant, source node.Endpoint, packet []byte) {
	cell.beginEvent(now)
	cell.table.HandlePacket(now, source, packet)
	cell.finishEvent()
}

// GetNextDeadline implements node.Machine.
func (cell *Cell) GetNextDeadline() clock.Instant {
	return min(cell.nextTick, cell.table.GetNextDeadline(), cell.viewers.getNextDeadline())
}

// HandleTimeout implements node.Machine.
func (cell *Cell) HandleTimeout(now clock.Instant) {
	cell.beginEvent(now)
	cell.table.HandleTimeout(now)
	cell.advanceViewers()
	if now >= cell.nextTick {
		cell.nextTick = now.Add(tickInterval - time.Duration(now)%tickInterval)
		cell.runTick()
	}
	cell.finishEvent()
}

func (cell *Cell) runTick() {
	cell.tickCount++
	cell.store.ExpireMedia(cell.region.ToRegionTime(cell.now))
	deliveredRate, reportCount := cell.ledger.AdvanceSlot(cell.now)
	cell.deliveredRate, cell.reportCount = deliveredRate, reportCount
	cell.budget.SetDelivery(cell.now, deliveredRate, reportCount+cell.waitingCount)
	cell.chargeInstallments()
	cell.publishUsage()
	if cell.tickCount%ticksPerSecond == 0 {
		cell.updateForecast()
		cell.logState()
	}
	if cell.tickCount%ticksPerSummary == 0 {
		cell.publishSummary()
	}
	cell.sweepClients()
	if !cell.isDraining {
		cell.tracker.SetAdmissionLimit(cell.getAdmissionLimit())
		cell.tracker.HandleTick(cell.now, cell.getTakeoverAllowance(cell.planViewers(cell.getForecastAllowance())))
		cell.startMeasurements()
		cell.resendDirectives()
	}
}

// HandleRegionClock sets the translation to region time.
func (cell *Cell) HandleRegionClock(now clock.Instant, region clock.Region) {
	if region.ID != cell.region.ID {
		cell.store.Reset(cell.tracker.GetLayout(), region.ToRegionTime(now))
	}
	cell.region = region
}

// HandleControl applies the meeting's state: it expels removed participants and applies site policies.
func (cell *Cell) HandleControl(now clock.Instant, snapshot *control.Snapshot) {
	cell.beginEvent(now)
	cell.control = snapshot
	for _, attendee := range cell.clients {
		cell.enforcePolicy(attendee)
	}
	cell.enforceViewerPolicy()
	cell.finishEvent()
}

// HandleSummary takes what another cell of the region has published.
func (cell *Cell) HandleSummary(now clock.Instant, server deployment.ServerID, shard int, summary []byte) {
	if index, _ := cell.getCellIndex(server, shard); index >= 0 {
		cell.beginEvent(now)
		cell.budget.HandleSummary(now, index, summary)
		cell.finishEvent()
	}
}

// Drain tells every client to move to another server. The cell serves each one until it has moved.
func (cell *Cell) Drain(now clock.Instant) {
	cell.beginEvent(now)
	cell.isDraining = true
	cell.enforceViewerPolicy()
	cell.finishEvent()
}
