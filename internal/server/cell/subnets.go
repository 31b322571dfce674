package cell

import (
	"net/netip"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/subnet"
)

// HandleSubnets replaces the subnet map, which may be nil. A member whose peering policy changes joins again. The others
// keep their site until their next join, so that renamed sites do not dissolve the mesh.
func (cell *Cell) HandleSubnets(now clock.Instant, subnets *subnet.Map) {
	cell.beginEvent(now)
	cell.subnets.Map = subnets
	for _, attendee := range cell.clients.list {
		if cell.subnets.findMemberSubnet(attendee.localIP, attendee.publicAddress.Addr(), attendee.observed.ip, attendee.isPage).Peering != attendee.peering {
			cell.members.removeMember(attendee)
		}
	}
	cell.finishEvent()
}

// subnetResolver finds an attendee's site and peering policy. Map may be nil.
type subnetResolver struct{ *subnet.Map }

// findMemberSubnet is findSubnet with the policy of a page whose address is hidden. observed is an observedAddress.ip, and counts like
// public, since a map can name an office in only one IP family.
func (subnets subnetResolver) findMemberSubnet(local, public, observed netip.Addr, isPage bool) subnet.Entry {
	if observed.IsValid() && !subnets.isMapped(public) {
		public = observed
	}
	entry := subnets.findSubnet(local, public)
	if isPage {
		entry.Peering = subnets.getHiddenPolicy(entry, local, public)
	}
	return entry
}

func (subnets subnetResolver) isMapped(address netip.Addr) bool {
	_, isFound := subnets.Lookup(address)
	return isFound
}

// findSubnet prefers the site of the public address, which the attendee cannot forge. The stricter
// peering policy of the two addresses applies.
func (subnets subnetResolver) findSubnet(local, public netip.Addr) subnet.Entry {
	localEntry, _ := subnets.Lookup(local)
	entry, isFound := subnets.Lookup(public)
	if !isFound {
		return localEntry
	}
	if entry.Peering == subnet.PeeringOn || localEntry.Peering == subnet.PeeringOff {
		entry.Peering = localEntry.Peering
	}
	return entry
}

// getHiddenPolicy returns the policy of a page whose local address is hidden. Unless its public address has a row, any
// private range of the map may hold it.
func (subnets subnetResolver) getHiddenPolicy(entry subnet.Entry, local, public netip.Addr) subnet.Peering {
	if local.IsValid() || subnets.isMapped(public) {
		return entry.Peering
	}
	return subnets.GetStrictestPrivatePolicy()
}
