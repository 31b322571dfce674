package gateway

import (
	"net"
	"net/netip"
	"time"

	"github.com/pion/webrtc/v4"
)

// closeSessionAtEncoderExit ends session once an encoder on this machine has closed its UDP socket, and its packets are read.
// A killed encoder sends no DELETE, and its silence is that of a stalled one, whose backlog an export must wait for.
// It blocks until the session has ended.
func (ingest *Ingest) closeSessionAtEncoderExit(session *session) {
	// Only an address that had a socket counts, since address translation gives a running encoder one without.
	var boundAddress netip.AddrPort
	hasEncoder := func() bool {
		address := session.getRemoteUDPAddress()
		if address.IsValid() && !isLocalUDPAddressFree(address) {
			boundAddress = address
			return true
		}
		return !address.IsValid() || address != boundAddress
	}
	for !isChannelClosed(session.closed) {
		ingest.closeSilentSession(session, hasEncoder)
		time.Sleep(abandonedCheckInterval)
	}
}

// getRemoteUDPAddress returns the zero value unless the selected candidate pair uses UDP.
func (session *session) getRemoteUDPAddress() netip.AddrPort {
	pair, err := session.connection.SCTP().Transport().ICETransport().GetSelectedCandidatePair()
	if err != nil || pair == nil || pair.Remote.Protocol != webrtc.ICEProtocolUDP {
		return netip.AddrPort{}
	}
	ip, _ := netip.ParseAddr(pair.Remote.Address) // The zero value makes the result invalid.
	return netip.AddrPortFrom(ip, pair.Remote.Port)
}

// isLocalUDPAddressFree reports whether address belongs to this machine, and no socket is bound to it.
func isLocalUDPAddressFree(address netip.AddrPort) bool {
	canBind := func(ip net.IP) bool {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: ip, Port: int(address.Port())})
		return err == nil && socket.Close() == nil
	}
	// Windows binds a specific address although a socket has the port on all addresses.
	ip := address.Addr().AsSlice()
	return canBind(ip) && canBind(nil) && isLocalIP(ip)
}
