package mesh

import (
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/manifest"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/peerlink"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/store"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

// joinBackfill is how much recent audio a new attendee requests, so that it can play at once.
const joinBackfill = 300 * time.Millisecond

// Listener is the mesh's view of the attendee that owns it.
type Listener interface {
	// NoteAudio reports an audio chunk that has entered the store.
	NoteAudio(stream media.StreamID, counter uint32, entry *store.Entry)
	// NoteOverdueVideo reports a video chunk that has arrived after its release time.
	NoteOverdueVideo()
	// ReportFault asks the tracker for another supplier.
	ReportFault(fault wire.Fault)
	// IsChangingPicture reports whether the player still shows the picture of the previous level.
	IsChangingPicture() bool
	// HandleControl processes a message from a server that is not the mesh's.
	HandleControl(server *Supplier, messageType wire.Type, body []byte) error
}

// Config is what a Mesh shares with its owner.
type Config struct {
	Settings settings.Mesh
	// Servers are the signers of manifests.
	Servers  []deployment.Server
	Table    *session.Table
	Sender   *peerlink.Sender
	Store    *store.Store
	Listener Listener
}

// Counters holds totals since the start. Bytes are those of chunks and manifests that were new.
type Counters struct {
	BytesFromPeers, BytesFromServers, UploadedBytes int64
	// LateChunks counts needed video chunks that were announced in time and not received in time.
	LateChunks int64
	// CongestedSeconds counts the seconds in which this attendee's own downlink lost or queued packets.
	CongestedSeconds                 int64
	CorruptChunks, MalformedMessages int64
}

// Mesh is one attendee's links and requests.
type Mesh struct {
	now, regionNow clock.Instant
	region         clock.Region
	store          *store.Store
	sender         *peerlink.Sender
	// lastReceive is the time of the last packet from any supplier.
	lastReceive clock.Instant
	// quietUntil suspends the blame of suppliers just after this attendee's own link has stalled.
	quietUntil   clock.Instant
	playoutDelay time.Duration
	counters     Counters
	tickCount    uint8

	// trackedStripes are those whose missing chunks are repaired.
	trackedStripes stripe.Mask
	stripes        [stripe.MaxCount]stripeState
	server         *Supplier
	suppliers      []*Supplier
	repair         repairState
	downlink       downlinkState
	early          []earlyChunk
	upload         uploader
	meter          stripe.Meter

	// activeSince is when manifests last changed from idle to active, and 0 while they are idle.
	activeSince clock.Instant
	parsed      manifest.Manifest
	nextSecond  clock.Instant
	env         node.Environment
	config      Config
}

// New returns a mesh without links.
func New(env node.Environment, config Config) *Mesh {
	return &Mesh{env: env, config: config, store: config.Store, sender: config.Sender}
}

func (mesh *Mesh) isDisabled(defence string) bool {
	return mesh.config.Settings.DisabledDefence == defence
}

// BeginEvent sets the time of the following calls.
func (mesh *Mesh) BeginEvent(now clock.Instant) {
	mesh.now, mesh.regionNow = now, mesh.region.ToRegionTime(now)
	mesh.sender.BeginEvent(now)
}

// FinishEvent sends what the pacer allows, and the open packet.
func (mesh *Mesh) FinishEvent() {
	if mesh.upload.queuedCount > 0 {
		mesh.drainQueues()
	}
	mesh.sender.Flush()
	mesh.chargePacer(mesh.getPacingRate())
}

// GetNextDeadline returns when the pacer lets queued media go.
func (mesh *Mesh) GetNextDeadline() clock.Instant {
	if mesh.upload.queuedCount == 0 {
		return clock.Never
	}
	return mesh.upload.pacer.GetWakeTime()
}

// SetClock sets the translation to region time, the stripe layout and the playout delay. A new timeline
// or layout discards all media.
func (mesh *Mesh) SetClock(region clock.Region, layout stripe.Layout, playoutDelay time.Duration) {
	isNewTimeline := region.ID != mesh.region.ID || layout != mesh.store.Layout || (region.Offset-mesh.region.Offset).Abs() > store.Retention
	mesh.region, mesh.regionNow, mesh.playoutDelay = region, region.ToRegionTime(mesh.now), playoutDelay
	if !isNewTimeline {
		return
	}
	mesh.store.Reset(layout, mesh.regionNow.Add(-joinBackfill))
	mesh.repair, mesh.early = repairState{roundTrip: mesh.repair.roundTrip, manifestInterval: manifest.ActiveInterval, transitTime: defaultTransitTime}, nil
	for index := range mesh.stripes {
		mesh.stripes[index].waitingSince, mesh.stripes[index].newestAnnounce = 0, 0
	}
	mesh.sendDemands() // Directives may have come before the first clock sample.
}

// HandleTick runs the timers of suppliers, repairs and consumers.
func (mesh *Mesh) HandleTick() {
	if mesh.region.ID == 0 {
		return
	}
	// What tolerates more delay takes turns, because a tick's cost is the memory that it touches.
	switch mesh.tickCount++; mesh.tickCount % 4 {
	case 1:
		mesh.store.ExpireMedia(mesh.regionNow)
	case 3:
		mesh.superviseSuppliers()
	default:
		mesh.superviseStripes()
	}
	mesh.repairManifests()
	mesh.repairChunks()
	mesh.promoteDelayedChunks()
	mesh.superviseConsumers()
	if mesh.now >= mesh.nextSecond {
		mesh.nextSecond = mesh.now.Add(time.Second)
		mesh.meter.CloseSecond()
		mesh.checkDownlink()
		mesh.reportSlowSuppliers()
		mesh.shedConsumers()
		mesh.expireEarlyChunks()
	}
}

// ApplyDirective follows a directive about a supplier or consumer.
func (mesh *Mesh) ApplyDirective(directive *wire.Directive) {
	switch directive.Action {
	case wire.PullAction:
		mesh.assignStripes(directive)
	case wire.ServeAction:
		mesh.addTicket(directive)
	case wire.DisconnectAction:
		mesh.disconnectConsumer(directive.Key)
		if supplier := mesh.findSupplier(directive.Peer); supplier != nil {
			mesh.dropSupplier(supplier, wire.ShedFault)
		}
	case wire.MeasureAction:
		mesh.upload.prober.Start(mesh.now)
	case wire.SetLevelAction:
	}
}

// Reset says goodbye to every neighbor and forgets all assignments, as after a change of network.
func (mesh *Mesh) Reset() {
	for len(mesh.suppliers) > 0 {
		mesh.closeSupplier(mesh.suppliers[0])
	}
	for len(mesh.upload.consumers) > 0 {
		mesh.closeConsumer(mesh.upload.consumers[0])
	}
	for index := range mesh.stripes {
		state := &mesh.stripes[index]
		*state = stripeState{newestAnnounce: state.newestAnnounce, isLeased: mesh.trackedStripes.Contains(index) && index != stripe.SecondBase, assignTime: mesh.now}
	}
	mesh.upload.tickets = nil
	mesh.sendDemands()
}

// ReleaseStripes stops receiving everything until the tracker assigns it again. It follows Reset.
func (mesh *Mesh) ReleaseStripes() {
	mesh.stripes, mesh.trackedStripes = [stripe.MaxCount]stripeState{}, 0
}

// GetCounters returns the totals.
func (mesh *Mesh) GetCounters() Counters { return mesh.counters }

// GetConsumerCount returns the number of neighbors that this attendee supplies.
func (mesh *Mesh) GetConsumerCount() int { return len(mesh.upload.consumers) }

// GetHopCount returns the largest number of attendees between the server and this one on stripes.
func (mesh *Mesh) GetHopCount(stripes stripe.Mask) int {
	hopCount := 0
	for index := range stripes.IterateIndices() {
		if supplier := mesh.stripes[index].supplier; supplier != nil {
			hopCount = max(hopCount, int(supplier.hopCount))
		}
	}
	return hopCount
}
