package cell

import (
	"net/netip"
	"slices"

	"example.com/meshrelay/internal/base/clock"
)

// clientSet indexes the clients of a cell.
type clientSet struct {
	list  []*client
	byKey map[[32]byte]*client
	// bySubject lists each person's sessions from the oldest.
	bySubject map[string][]*client
	// countByIP counts the clients by the address of their handshake, and by their observedAddress.
	countByIP map[netip.Addr]int
	// stunSources is filled once some client has had an observedAddress.
	stunSources        stunSources
	hasObservedAddress bool
}

func newClientSet() clientSet {
	return clientSet{byKey: map[[32]byte]*client{}, bySubject: map[string][]*client{}, countByIP: map[netip.Addr]int{}}
}

func (clients *clientSet) addClient(attendee *client) {
	clients.countByIP[attendee.firstIP]++
	attendee.index = len(clients.list)
	clients.list, clients.byKey[attendee.key] = append(clients.list, attendee), attendee
	clients.bySubject[attendee.subject] = append(clients.bySubject[attendee.subject], attendee)
}

func (clients *clientSet) releaseIP(ip netip.Addr) {
	if clients.countByIP[ip]--; clients.countByIP[ip] == 0 {
		delete(clients.countByIP, ip)
	}
}

// setObservedIP replaces the observedAddress of attendee. ip may be invalid.
func (clients *clientSet) setObservedIP(attendee *client, ip netip.Addr) {
	if ip == attendee.observed.ip {
		return
	}
	if attendee.observed.ip.IsValid() {
		clients.releaseIP(attendee.observed.ip)
	}
	if attendee.observed = (observedAddress{ip: ip}); ip.IsValid() {
		clients.countByIP[ip]++
		clients.hasObservedAddress = true
	}
}

func (clients *clientSet) noteSTUNRequest(now clock.Instant, source netip.AddrPort) {
	if clients.hasObservedAddress && clients.countByIP[source.Addr()] > 0 {
		clients.stunSources.addSource(now, source)
	}
}

// removeClient gives the index of attendee to the last client.
func (clients *clientSet) removeClient(attendee *client) {
	last := clients.list[len(clients.list)-1]
	clients.list[attendee.index], last.index = last, attendee.index
	clients.list[len(clients.list)-1] = nil
	clients.list = clients.list[:len(clients.list)-1]
	clients.releaseIP(attendee.firstIP)
	clients.setObservedIP(attendee, netip.Addr{})
	delete(clients.byKey, attendee.key)
	if sessions := slices.DeleteFunc(clients.bySubject[attendee.subject], func(other *client) bool { return other == attendee }); len(sessions) > 0 {
		clients.bySubject[attendee.subject] = sessions
	} else {
		delete(clients.bySubject, attendee.subject)
	}
}
