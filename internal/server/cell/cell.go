package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/link/stun"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/owed"
	"example.com/meshrelay/internal/server/subnet"
	"example.com/meshrelay/internal/server/tracker"
)

const (
	tickInterval   = egress.SlotDuration
	ticksPerSecond = int(time.Second / tickInterval)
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
	// PublishCensus calls HandleCellCensus of the server's ingest machine. It may be nil.
	PublishCensus func(census assignment.Census)
	// PublishEndedEpoch calls HandleEndedEpoch of the server's ingest machine. It may be nil.
	PublishEndedEpoch func(stream media.StreamID)
	// Pool is the egress account of the server.
	Pool *egress.Pool
	// PublishUsage calls HandleCellUsage of the server's ingest machine. It may be nil.
	PublishUsage func(usage egress.Usage, published egress.PublishedRates)
}

// Cell is one attendee shard of a server.
type Cell struct {
	env    node.Environment
	config Config
	now    clock.Instant
	// resumeTime is socketDrainTime after the end of the last freeze. A client that has sent nothing since may have
	// moved to its backup, and is not fed.
	resumeTime clock.Instant

	table    *session.Table
	sender   *peerlink.Sender
	store    store.Store
	tracker  *tracker.Tracker
	budget   *egress.Budget
	ledger   egress.Ledger
	meter    stripe.Meter
	excerpts excerpts
	// efficiency is reported delivery over what the members' levels would deliver without loss.
	efficiency                       float64
	deliveredRate, peakDeliveredRate float64
	reportCount                      int
	// controlRate is the mean egress that is not media, and controlBytes its total at the last update.
	controlRate  float64
	controlBytes uint64
	overload     overload
	sessionless  sessionlessLimiters
	// isSendingEssential gives the packet being sent egress.EssentialPriority.
	isSendingEssential bool
	// repeatingClient is the sender of the current packet if a repeated request for audio in it was not served.
	repeatingClient *client
	// arrivalCount counts the attendees that have entered the region since the last tick.
	arrivalCount int
	// streamCount is the number of members on TCP at the last tick.
	streamCount int
	// serverFedCount is the number of clients on TCP that only servers can supply, the standby clients included.
	serverFedCount int
	// releaseLimiter paces the end of wire.Status.IsConserving.
	releaseLimiter ratelimit.Limiter

	region      clock.Region
	control     *control.Snapshot
	isDraining  bool
	keyNotice   wire.KeyNotice
	assignments assignmentState

	clients     []*client
	clientByKey map[[32]byte]*client
	// clientsBySubject lists each person's sessions from the oldest.
	clientsBySubject map[string][]*client
	subscribers      []*client
	refusedLeases    []refusedLease
	// unacknowledged holds the clients with directives in flight, and unsent those with new ones.
	unacknowledged, unsent []*client
	sweepIndex             int
	items                  []batchItem
	viewers                viewerSet

	nextTick  clock.Instant
	tickCount int
	counters  Counters
	sites     map[string]*SiteStatistics
	owed      owed.Meter
}

// New returns a cell without clients.
func New(now clock.Instant, env node.Environment, config Config) *Cell {
	cell := &Cell{
		env: env, config: config, now: now, efficiency: 1, nextTick: now.Add(tickInterval),
		clientByKey: map[[32]byte]*client{}, clientsBySubject: map[string][]*client{}, sites: map[string]*SiteStatistics{},
	}
	cell.budget = egress.NewBudget(config.Pool, config.Shard)
	cell.tracker = tracker.New(config.Settings.Mesh, env.Random, directiveOutbox{cell})
	cell.tracker.HandleTick(now, cell.budget.GetRate())
	cell.store.Reset(cell.tracker.GetLayout(), 0)
	env.Network = meteredNetwork{Network: env.Network, cell: cell}
	cell.table = session.NewTable(env, session.Config{
		Keypair: session.DeriveKeypair(env.Suite, config.Secrets.StaticKey), Handler: sessionHandler{cell}, IsServer: true, GetProbeHint: cell.getProbeHint,
	})
	cell.sender = peerlink.NewSender()
	return cell
}

func (cell *Cell) beginEvent(now clock.Instant) {
	if now.Sub(cell.now) > minFreezeDuration {
		cell.resumeTime = now.Add(socketDrainTime)
	}
	cell.now = now
	cell.sender.BeginEvent(now)
}

func (cell *Cell) finishEvent() {
	cell.refuseRepeatedAudio()
	cell.sendNewDirectives()
	cell.sender.Flush()
}

// HandlePacket implements node.Machine.
func (cell *Cell) HandlePacket(now clock.Instant, source node.Endpoint, packet []byte) {
	cell.beginEvent(now)
	if stun.IsRequest(packet) && !source.IsStream {
		cell.answerSTUN(source, packet)
	} else {
		cell.table.HandlePacket(now, source, packet)
	}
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
	cell.deliveredRate, cell.reportCount = cell.ledger.AdvanceSlot(cell.now)
	cell.publishUsage()
	if cell.tickCount%ticksPerSecond == 0 {
		cell.updateForecast()
		cell.updateExcerptSavings()
		cell.logState()
	}
	cell.sweepClients()
	cell.publishCensus()
	if !cell.isDraining {
		cell.tracker.SetLimits(tracker.Limits{
			AdmissionRate: cell.getAdmissionLimit(), FloorRate: cell.budget.GetFloorRate(), Backoff: cell.overload.backoff,
			FeedRate: cell.getFeedLimit(), SeedOnlyRate: cell.getSeedOnlyRate(), AudioBackoff: cell.overload.audioBackoff,
			Efficiency: cell.efficiency, IsOverloaded: cell.overload.backoff == maxBackoff,
		})
		cell.superviseLoad()
		cell.tracker.HandleTick(cell.now, cell.planViewers(cell.getForecastAllowance()))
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

// SetKeyNotice adds notice to the answers to pings, unless it is 0.
func (cell *Cell) SetKeyNotice(notice wire.KeyNotice) { cell.keyNotice = notice }

// Drain tells every client to move to another server. The cell serves each one until it has moved.
func (cell *Cell) Drain(now clock.Instant) {
	cell.beginEvent(now)
	cell.isDraining = true
	cell.enforceViewerPolicy()
	cell.finishEvent()
}
