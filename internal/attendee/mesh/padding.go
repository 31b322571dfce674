package mesh

import (
	"math"

	"example.com/meshrelay/internal/link/pathrate"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// siteProbeCopyCount copies must pass a probe of the site's link. A link that carries only one at its mean rate still loses key frames.
const siteProbeCopyCount = 2

// paddingProbe is a test of the downlink with padding from one supplier.
type paddingProbe struct {
	pathrate.Ramp
	source *Supplier
	// needsServer is true if a neighbor's uplink may have been the limit of the last test.
	needsServer bool
	// isForSiteLink is true from a wire.ProbeSiteLinkAction until its verdict. The padding then comes from outside the site.
	isForSiteLink bool
}

func (probe *paddingProbe) handlePadding(from *Supplier, padding wire.Padding, queue *pathrate.Queue) {
	switch {
	case from != probe.source:
	case padding.Count == 0:
		probe.AddArrival(padding.TrainID, from.path.GetLastDelay(), queue.GetDelay())
	default:
		probe.AddRefusal(padding.TrainID, int(padding.Count))
	}
}

// selectPaddingSource returns a random neighbor that supplies this attendee, since its padding is no egress, or the server, or nil.
func (suppliers *supplierSet) selectPaddingSource() *Supplier {
	canAskServer := !suppliers.isServerUnavailable()
	if count := len(suppliers.neighbors); count > 0 && (!suppliers.downlink.probe.needsServer || !canAskServer || !suppliers.hasSpareBudget) {
		firstIndex := suppliers.env.Random.IntN(count)
		for offset := range count {
			if neighbor := suppliers.neighbors[(firstIndex+offset)%count]; neighbor.granted != 0 && (!suppliers.downlink.probe.isForSiteLink || !neighbor.isLocal) {
				return neighbor
			}
		}
	}
	if !canAskServer {
		return nil
	}
	return suppliers.server
}

// ProbeDownlink starts or continues a test of whether the downlink carries targetRate, in bytes per second. It is called at
// every tick until it returns a verdict. LimitDownlink ends the test.
func (mesh *Mesh) ProbeDownlink(targetRate int) pathrate.Verdict {
	downlink, probe := &mesh.downlink, &mesh.downlink.probe
	if !probe.IsRunning() || probe.source.isClosed || probe.source.isServer && probe.source != mesh.suppliers.server {
		probe.Stop()
		// Excerpts do not tell the cost of higher levels, and mean that the cell could not pay for one.
		if probe.source = mesh.suppliers.selectPaddingSource(); probe.source == nil || downlink.costs.hasExcerpts || downlink.IsSuspected(mesh.now) {
			return pathrate.NoVerdict
		}
		mediaRate := min(downlink.costs.getRate(mesh.table.tracked), targetRate)
		probe.Start(mesh.now, pathrate.RampConfig{
			TargetRate: targetRate, MediaRate: mediaRate, Capacity: max(downlink.GetCapacity(), mediaRate), LossPercent: downlink.lossPercent,
			BaseDelay: probe.source.path.GetStandingDelay(), RoundTrip: 2 * mesh.serverRoundTrip, RequiresLastTrain: probe.isForSiteLink,
		})
	}
	verdict := probe.TakeVerdict(mesh.now)
	if verdict != pathrate.NoVerdict {
		probe.needsServer = verdict == pathrate.Refused && !probe.source.isServer
	} else if trainID, packetCount := probe.TakeDuePackets(mesh.now); packetCount > 0 {
		peerlink.Send(mesh.sender, &probe.source.Link, wire.Padding{TrainID: trainID, Count: uint8(min(packetCount, math.MaxUint8))})
	}
	return verdict
}

// StartSiteLinkProbe replaces a running test of the downlink with one of the site's link.
func (mesh *Mesh) StartSiteLinkProbe() {
	if probe := &mesh.downlink.probe; !probe.isForSiteLink {
		probe.Stop()
		probe.isForSiteLink = true
	}
}

// IsProbingSiteLink reports whether the owner must call ProbeSiteLink instead of ProbeDownlink.
func (mesh *Mesh) IsProbingSiteLink() bool { return mesh.downlink.probe.isForSiteLink }

// ProbeSiteLink continues the test of the site's link. TakeReachedPeer returns wire.ServerSupplier once it has passed.
func (mesh *Mesh) ProbeSiteLink() {
	verdict := mesh.ProbeDownlink(siteProbeCopyCount * mesh.GetLevelCost(stripe.FullLevel))
	if mesh.downlink.probe.isForSiteLink = verdict == pathrate.NoVerdict; verdict == pathrate.Fits {
		mesh.suppliers.reachedPeer = wire.ServerSupplier
	}
}

// sendPadding answers a consumer's test of its downlink with what the uplink has room for beside the media.
func (upload *uploader) sendPadding(consumer *Consumer, request wire.Padding) {
	refusal := upload.sender.SendPadding(&consumer.link, request, func() bool {
		upload.uplink.chargeConsumer(consumer)
		return consumer.granted != 0 && upload.queuedCount == 0 && upload.uplink.pacers[upload.uplink.selectPath(consumer)].CanSend(upload.now)
	})
	if refusal.Count > 0 {
		peerlink.Send(upload.sender, &consumer.link, refusal)
	}
}
