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
	// isRequested is true while the test is the tracker's. Its padding comes from udpSource if that is set, and tests a policed
	// page's UDP. Otherwise it comes from outside the site, and tests the site's link.
	isRequested bool
	udpSource   *Supplier
}

// startRequest replaces the running test with one for the tracker. udpSource may be nil.
func (probe *paddingProbe) startRequest(udpSource *Supplier) {
	if probe.isRequested && udpSource != nil {
		udpSource.isProbe = false
	} else if !probe.isRequested {
		probe.Stop()
		probe.isRequested, probe.udpSource = true, udpSource
	}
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
	if source := suppliers.downlink.probe.udpSource; source != nil {
		return source
	}
	canAskServer := !suppliers.isServerUnavailable()
	if count := len(suppliers.neighbors); count > 0 && (!suppliers.downlink.probe.needsServer || !canAskServer || !suppliers.hasSpareBudget) {
		firstIndex := suppliers.env.Random.IntN(count)
		for offset := range count {
			if neighbor := suppliers.neighbors[(firstIndex+offset)%count]; neighbor.granted != 0 && (!suppliers.downlink.probe.isRequested || !neighbor.isLocal) {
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
		capacity := max(downlink.GetCapacity(), mediaRate)
		if probe.udpSource != nil {
			mediaRate, capacity = 0, targetRate/2 // The media passes TCP.
		}
		probe.Start(mesh.now, pathrate.RampConfig{
			TargetRate: targetRate, MediaRate: mediaRate, Capacity: capacity, LossPercent: downlink.lossPercent,
			BaseDelay: probe.source.path.GetStandingDelay(), RoundTrip: 2 * mesh.serverRoundTrip, RequiresLastTrain: probe.isRequested,
		})
	}
	verdict := probe.TakeVerdict(mesh.now)
	if verdict != pathrate.NoVerdict {
		mayBePolicedSource := verdict == pathrate.TooNarrow && downlink.isLANPathPoliced && downlink.level < stripe.FullLevel
		probe.needsServer = (verdict == pathrate.Refused || mayBePolicedSource) && !probe.source.isServer
	} else if trainID, packetCount := probe.TakeDuePackets(mesh.now); packetCount > 0 {
		peerlink.Send(mesh.sender, &probe.source.Link, wire.Padding{TrainID: trainID, Count: uint8(min(packetCount, math.MaxUint8))})
	}
	return verdict
}

// StartSiteLinkProbe replaces a running test of the downlink with one of the site's link.
func (mesh *Mesh) StartSiteLinkProbe() { mesh.downlink.probe.startRequest(nil) }

// HasRequestedProbe reports whether the owner must call RunRequestedProbe instead of ProbeDownlink.
func (mesh *Mesh) HasRequestedProbe() bool { return mesh.downlink.probe.isRequested }

// RunRequestedProbe continues the test that the tracker has asked for. Once that has passed, TakeReachedPeer returns the neighbor
// whose UDP was tested, or wire.ServerSupplier for the site's link.
func (mesh *Mesh) RunRequestedProbe() {
	probe := &mesh.downlink.probe
	if probe.udpSource != nil {
		mesh.probeUDP(probe.udpSource)
		return
	}
	verdict := mesh.ProbeDownlink(siteProbeCopyCount * mesh.GetLevelCost(stripe.FullLevel))
	if probe.isRequested = verdict == pathrate.NoVerdict; verdict == pathrate.Fits {
		mesh.suppliers.reachedPeer = wire.ServerSupplier
	}
}

func (mesh *Mesh) probeUDP(source *Supplier) {
	probe, verdict := &mesh.downlink.probe, pathrate.Refused
	if !source.isClosed {
		verdict = mesh.ProbeDownlink(pathrate.AddHeadroom(mesh.downlink.costs.getRate(mesh.table.tracked)))
	}
	if verdict == pathrate.NoVerdict && probe.IsRunning() {
		return
	}
	probe.Stop()
	probe.isRequested, probe.udpSource, source.isProbe = false, nil, false
	if verdict == pathrate.Fits {
		mesh.suppliers.policer.isPoliced, mesh.suppliers.reachedPeer = false, source.id
	}
	mesh.suppliers.sendDemands()
}

// sendPadding answers a consumer's test of its downlink with what the uplink has room for beside the media.
func (upload *uploader) sendPadding(consumer *Consumer, request wire.Padding) {
	refusal := upload.sender.SendPadding(&consumer.link, request, func() bool {
		upload.uplink.chargeConsumer(consumer)
		return upload.uplink.limit >= 0 && upload.queuedCount == 0 && upload.uplink.pacers[upload.uplink.selectPath(consumer)].CanSend(upload.now)
	})
	if refusal.Count > 0 {
		peerlink.Send(upload.sender, &consumer.link, refusal)
	}
}
