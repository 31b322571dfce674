package ingest

import (
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/server/backbone"
	"example.com/meshrelay/internal/server/egress"
)

// GuestConfig describes the cells for the attendees of a region whose fallback region is this server's.
type GuestConfig struct {
	Region uint8
	// Pool is their own account, since their bytes are egress of Region.
	Pool *egress.Pool
	// PublishAssignments receives each table of the assignment.GuestKeeper.
	PublishAssignments func(table *assignment.Table, isStandby bool)
}

type guestRegion struct {
	GuestConfig
	assignments *assignment.GuestKeeper
}

func (machine *Machine) newGuestRegion(now clock.Instant, guest GuestConfig) guestRegion {
	config := &machine.config
	home := &config.Deployment.Regions[guest.Region]
	broadcast := func(peers []*backbone.Peer, message []byte) {
		machine.buffer = append(append(machine.buffer[:0], guestType, guest.Region, assignmentType), message...)
		machine.links.BroadcastMessage(peers, machine.buffer)
	}
	return guestRegion{GuestConfig: guest, assignments: assignment.NewGuestKeeper(now, assignment.Config{
		Region:      &deployment.Region{Servers: config.Deployment.GetAttendeeRegion(int(guest.Region)).Servers[deployment.FirstFallbackIndex:]},
		ServerIndex: int(config.ID.Index), CoreCount: config.CoreCount, Settings: config.Settings.Cells,
		Logger:                machine.env.Logger.With("guest_region", home.Name),
		BroadcastAnnouncement: func(message []byte) { broadcast(machine.links.GetSiblings(), message) },
		SendToPartner:         func(message []byte) { broadcast(machine.links.GetRegionPeers(guest.Region), message) },
	}, home, guest.PublishAssignments)}
}

// sendToFallbackRegion passes an announcement of this region's coordinator to the servers of its fallback region, if it has one.
func (machine *Machine) sendToFallbackRegion(message []byte) {
	if fallback, isFound := machine.config.Deployment.FindFallbackRegion(int(machine.config.ID.Region)); isFound {
		machine.buffer = append(append(machine.buffer[:0], guestType, machine.config.ID.Region, assignmentType), message...)
		machine.links.BroadcastMessage(machine.links.GetRegionPeers(uint8(fallback)), machine.buffer)
	}
}

func (machine *Machine) findGuestRegion(region uint8) *guestRegion {
	if index := slices.IndexFunc(machine.guests, func(guest guestRegion) bool { return guest.Region == region }); index >= 0 {
		return &machine.guests[index]
	}
	return nil
}

func (machine *Machine) handleGuestMessage(now clock.Instant, peer *backbone.Peer, reader *binenc.Reader) error {
	region, messageType, index := reader.ReadUint8(), reader.ReadUint8(), int(peer.ID.Index)
	switch guest := machine.findGuestRegion(region); {
	case messageType == assignmentType && region == machine.config.ID.Region && !peer.IsSibling:
		return machine.assignments.HandleFallbackAnnouncement(now, &machine.config.Deployment.Regions[peer.ID.Region], index, reader.ReadRest())
	case guest != nil && messageType == assignmentType && peer.ID.Region == region:
		return guest.assignments.HandlePartnerAnnouncement(now, index, reader.ReadRest())
	case guest != nil && messageType == assignmentType && peer.IsSibling:
		return guest.assignments.HandleAnnouncement(now, index, reader.ReadRest())
	case guest != nil && messageType == transferType && peer.IsSibling:
		return guest.Pool.HandleTransfer(now, index, reader.ReadRest())
	default:
		return fmt.Errorf("message for guest region %d from region %d has type %d, expected the same fallback_region on both servers", region, peer.ID.Region, messageType)
	}
}

// isDistant reports whether a round trip to region takes over a third of the playout delay. The paths of speakers and attendees to
// their servers, and the hops between attendees, need the rest.
func (machine *Machine) isDistant(region uint8) bool {
	var shortest time.Duration
	for _, peer := range machine.links.GetRegionPeers(region) {
		if roundTrip := peer.Clock.GetMinRoundTrip(); roundTrip > 0 && (shortest == 0 || roundTrip < shortest) {
			shortest = roundTrip
		}
	}
	return shortest > machine.config.Settings.Playout.Delay/3
}

// listServedGuestRegions returns the names of the guest regions that have no available server.
func (machine *Machine) listServedGuestRegions() (names []string) {
	for _, guest := range machine.guests {
		if guest.assignments.IsServing() {
			names = append(names, machine.config.Deployment.Regions[guest.Region].Name)
		}
	}
	return names
}

// ListHostedGuestRegions returns Status.HostedGuestRegions.
func (machine *Machine) ListHostedGuestRegions() (regions []uint8) {
	for _, guest := range machine.guests {
		if guest.assignments.IsHosting() {
			regions = append(regions, guest.Region)
		}
	}
	return regions
}
