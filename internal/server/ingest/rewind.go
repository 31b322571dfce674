package ingest

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/rewindstore"
)

// rewindState connects the machine to its rewindstore.Store, which is nil unless rewinding is enabled.
type rewindState struct {
	store *rewindstore.Store
	// gapTime is when the server last missed media that its siblings may have.
	gapTime clock.Instant
}

func (machine *Machine) openRewindStore() {
	if config := &machine.config; config.Settings.Rewind.Enabled && config.RewindDisk != nil {
		machine.rewind.store = rewindstore.New(machine.env, rewindstore.Config{
			Meeting: config.Meeting, SigningKey: config.Secrets.SigningKey, Disk: config.RewindDisk, Host: (*rewindHost)(machine),
		})
	}
}

// GetRewindCatalog returns nil unless rewinding is enabled. Any goroutine may call it.
func (machine *Machine) GetRewindCatalog() *rewindstore.Catalog {
	if machine.rewind.store == nil {
		return nil
	}
	return machine.rewind.store.GetCatalog()
}

// keepForRewind takes a chunk that has entered the manifests. captureTime is on the local clock.
func (machine *Machine) keepForRewind(chunk *livechunk.Chunk, channels media.ChannelSet, captureTime clock.Instant) {
	if machine.rewind.store != nil {
		machine.rewind.store.AddChunk(chunk, channels, machine.region.ToRegionTime(captureTime))
	}
}

func (machine *Machine) updateRewind(now clock.Instant) {
	state := &machine.rewind
	if state.store == nil || !machine.isReady() {
		return
	}
	hasCommands := machine.availability.value != Unavailable
	if !hasCommands {
		state.gapTime = now
	}
	state.store.HandleTick(now, rewindstore.Conditions{Snapshot: machine.snapshot, Region: machine.region, HasCommands: hasCommands, CompleteSince: state.gapTime})
}

// rewindHost is the machine as a rewindstore.Host.
type rewindHost Machine

func (host *rewindHost) ListSiblings(now clock.Instant) (indexes []uint8) {
	for _, sibling := range host.links.GetSiblings() {
		if sibling.IsReachable(now) {
			indexes = append(indexes, sibling.ID.Index)
		}
	}
	return indexes
}

func (host *rewindHost) SendToSibling(index uint8, message []byte) {
	for _, sibling := range host.links.GetSiblings() {
		if sibling.ID.Index == index {
			host.links.SendMessage(sibling, (*Machine)(host).buildMessage(rewindType, message))
		}
	}
}

func (host *rewindHost) DateCommand(now clock.Instant, stamp control.IssueStamp) (localTime clock.Instant, errorBound time.Duration, isDated bool) {
	if stamp.Incarnation == host.links.GetIncarnation() {
		return stamp.Time, 0, true
	}
	for _, peer := range host.links.GetPeers() {
		if offset, isKnown := peer.Clock.GetOffset(now); isKnown && peer.GetIncarnation() == stamp.Incarnation {
			return stamp.Time.Add(-offset), peer.Clock.GetErrorBound(now), true
		}
	}
	return 0, 0, false
}
