package cell

import (
	"net/netip"
	"slices"
)

// clientSet indexes the clients of a cell.
type clientSet struct {
	list  []*client
	byKey map[[32]byte]*client
	// bySubject lists each person's sessions from the oldest.
	bySubject map[string][]*client
	// countByIP counts the clients by the address of their handshake.
	countByIP map[netip.Addr]int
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

// removeClient gives the index of attendee to the last client.
func (clients *clientSet) removeClient(attendee *client) {
	last := clients.list[len(clients.list)-1]
	clients.list[attendee.index], last.index = last, attendee.index
	clients.list[len(clients.list)-1] = nil
	clients.list = clients.list[:len(clients.list)-1]
	if clients.countByIP[attendee.firstIP]--; clients.countByIP[attendee.firstIP] == 0 {
		delete(clients.countByIP, attendee.firstIP)
	}
	delete(clients.byKey, attendee.key)
	if sessions := slices.DeleteFunc(clients.bySubject[attendee.subject], func(other *client) bool { return other == attendee }); len(sessions) > 0 {
		clients.bySubject[attendee.subject] = sessions
	} else {
		delete(clients.bySubject, attendee.subject)
	}
}
