package cell

import (
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// stunSourceLifetime exceeds the 10 s after which a browser repeats the STUN request of an association.
	stunSourceLifetime = 15 * time.Second
	// maxSTUNSourceCount bounds one generation of stunSources, at about 6 MB.
	maxSTUNSourceCount = 100_000
)

// observedAddress is the UDP address of a page whose WebSocket uses the other IP family, as in a home with IPv4 and IPv6. Only the
// page reports it, so no neighbor sends there until the cell has seen a STUN request from it. See journal/decisions/real-networks.md.
type observedAddress struct {
	// ip is invalid for any other client.
	ip          netip.Addr
	isConfirmed bool
}

// getObservedIP returns the observedAddress.ip of a client whose session has sessionIP.
func getObservedIP(join *wire.Join, sessionIP netip.Addr) netip.Addr {
	if ip := join.ObservedIP.Unmap(); join.IsPage && ip.IsValid() && ip.Is4() != sessionIP.Is4() {
		return ip
	}
	return netip.Addr{}
}

// restrictSignal removes the candidates at the observed address from signal, unless its public port confirms that address.
func (observed *observedAddress) restrictSignal(signal *wire.Signal, sources *stunSources) {
	description := &signal.Description
	observed.isConfirmed = observed.isConfirmed || sources.hasSource(netip.AddrPortFrom(observed.ip, description.PublicPort))
	if !observed.ip.IsValid() || observed.isConfirmed {
		return
	}
	description.PublicPort = 0
	for index, host := range description.Hosts {
		if host.IP == observed.ip {
			description.Hosts[index] = wire.HostCandidate{}
		}
	}
}

// stunSources holds each source of a STUN request for one to two stunSourceLifetime. The zero value is ready.
type stunSources struct {
	current, previous map[netip.AddrPort]bool
	rotationTime      clock.Instant
}

func (sources *stunSources) addSource(now clock.Instant, source netip.AddrPort) {
	if now >= sources.rotationTime || len(sources.current) >= maxSTUNSourceCount {
		*sources = stunSources{current: map[netip.AddrPort]bool{}, previous: sources.current, rotationTime: now.Add(stunSourceLifetime)}
	}
	sources.current[source] = true
}

func (sources *stunSources) hasSource(source netip.AddrPort) bool {
	return sources.current[source] || sources.previous[source]
}
