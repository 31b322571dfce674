package cell

import (
	"net/netip"
	"time"

	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

// signalInterval and signalBurst bound the egress that a member's signals cause. The burst lets a strong relay answer
// all of its consumers at once.
const (
	signalInterval = 100 * time.Millisecond
	signalBurst    = 200
	// An office relay answers the dials of hundreds of pages.
	relaySignalFactor = 20
)

// relaySignal passes signal between two members. The recipient ignores it unless the tracker has introduced the sender.
func (members *memberRegistry) relaySignal(sender *client, signal wire.Signal) {
	recipient, senderID := members.tracker.FindMember(signal.Peer), wire.GetPeerID(sender.link.Session.GetRemoteKey())
	if recipient == nil {
		recipient, senderID = members.tracker.FindMember(signal.Peer.GetRewindAlias()), senderID.GetRewindAlias()
	}
	interval := signalInterval
	if sender.isOfficeRelay {
		interval /= relaySignalFactor
	}
	if sender.member == nil || recipient == nil || !sender.signalLimiter.ConsumeTokens(members.now, interval, signalBurst*signalInterval) {
		return
	}
	sender.observed.restrictSignal(&signal, &members.clients.stunSources)
	signal.Peer = senderID
	members.directives.sendSignal(recipient.Owner.(*client), signal)
}

// describePage corrects the profile of a page, and returns whether its UDP works. Its neighbors will send to the address
// of its TCP connection, which a proxy hides, or to observedIP if that is valid. It has no LAN address to hand out, so the pages behind one public address
// are presumed to be a site until their dials fail.
func describePage(profile *tracker.Profile, join *wire.Join, observedIP netip.Addr, siteName string) (hasUDP bool) {
	if observedIP.IsValid() {
		profile.PublicAddress = netip.AddrPortFrom(observedIP, profile.PublicAddress.Port())
	}
	publicIP := profile.PublicAddress.Addr()
	profile.IsPage, profile.LocalAddress, profile.Site = true, profile.PublicAddress, siteName
	if siteName == "" {
		profile.Site = publicIP.String()
	}
	return join.ObservedIP == publicIP
}
