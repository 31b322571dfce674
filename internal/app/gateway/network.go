package gateway

import (
	"context"
	"net"
	"net/netip"
	"slices"

	piontransport "github.com/pion/transport/v5"
	"github.com/pion/transport/v5/stdnet"

	"github.com/pion/ice/v4"
	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/driver/connlimit"
	"example.com/meshrelay/internal/driver/native"
)

// sessionNetwork opens the sockets of a session that does not use the gateway's shared ones.
type sessionNetwork struct {
	*stdnet.Net
	session *session
}

// ListenUDP enlarges the receive buffer. Linux's default holds about 90 packets, and an encoder that
// does not pace sends a 300 kB frame as one burst of 250.
func (network sessionNetwork) ListenUDP(protocol string, address *net.UDPAddr) (piontransport.UDPConn, error) {
	socket, err := net.ListenUDP(protocol, address)
	if err != nil {
		return nil, err
	}
	_ = socket.SetReadBuffer(socketBufferBytes) // Retransmissions make up for a smaller one.
	batching := batchingSocket{UDPConn: socket, writer: native.NewPacketWriter(socket), tracks: &network.session.gateway.tracks}
	if network.session.isPublisher && enableTimestamps(socket) {
		return timestampingSocket{batching, network.session}, nil
	}
	return batching, nil
}

// batchingSocket sends the packets of a frame with one system call.
type batchingSocket struct {
	piontransport.UDPConn
	writer *native.PacketWriter
	tracks *trackRegistry
}

func (socket batchingSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	deadline := socket.tracks.notePacket(packet, nil)
	for range getExtraCopyCount(packet) {
		_, _ = socket.writer.WriteBefore(packet, destination, deadline) // The next call reports an error.
	}
	return socket.writer.WriteBefore(packet, destination, deadline)
}

func (socket batchingSocket) Close() error {
	socket.writer.StopWriting()
	return socket.UDPConn.Close()
}

func (gateway *Gateway) openSharedSockets(logger logging.LeveledLogger) error {
	address, settings := gateway.config.ListenAddress, &gateway.settings
	public := gateway.config.PublicAddress
	if address.Addr().IsUnspecified() {
		// Connecting a UDP socket selects a route and sends nothing.
		probe, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(public, max(address.Port(), 1))))
		if err != nil {
			return err
		}
		defer probe.Close()
		address = netip.AddrPortFrom(netip.MustParseAddrPort(probe.LocalAddr().String()).Addr(), address.Port())
	}
	isSelected := func(ip net.IP) bool { return ip.Equal(address.Addr().AsSlice()) }
	tcpListener, err := connlimit.GetProcessLimiter().Listen(context.Background(), gateway.config.ListenAddress.String())
	if err != nil {
		return err
	}
	gateway.sharedPort = netip.MustParseAddrPort(tcpListener.Addr().String()).Port()
	const tcpReadBufferPacketCount = 16
	tcpMux := ice.NewTCPMuxDefault(ice.TCPMuxParams{
		Listener: sharedListener{Listener: tcpListener, candidateIP: address.Addr(), tracks: &gateway.tracks}, Logger: logger,
		ReadBufferSize:       tcpReadBufferPacketCount,
		FirstStunBindTimeout: connectTimeout, AliveDurationForConnFromStun: connectTimeout,
	})
	gateway.listeners = append(gateway.listeners, tcpMux)
	socket, err := native.ListenPacketConn(netip.AddrPortFrom(gateway.config.ListenAddress.Addr(), gateway.sharedPort))
	if err != nil {
		return err
	}
	udpMux := ice.NewUDPMuxDefault(ice.UDPMuxParams{UDPConn: sharedPacketConn{PacketConn: socket, candidateIP: address.Addr(), gateway: gateway}, Logger: logger})
	gateway.listeners = append(gateway.listeners, udpMux)
	settings.SetIPFilter(isSelected)
	settings.SetICETCPMux(tcpMux)
	settings.SetICEUDPMux(udpMux)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeUDP6, webrtc.NetworkTypeTCP4, webrtc.NetworkTypeTCP6})
	if public.IsValid() && public != address.Addr() {
		return settings.SetICEAddressRewriteRules(webrtc.ICEAddressRewriteRule{
			External: []string{public.String()}, AsCandidateType: webrtc.ICECandidateTypeHost, Mode: webrtc.ICEAddressRewriteReplace,
		})
	}
	return nil
}

// isLocalIP reports whether ip belongs to this machine. Browsers send from their LAN address even to
// a local program.
func isLocalIP(ip net.IP) bool {
	addresses, _ := net.InterfaceAddrs() // After an error, only loopback is local.
	return ip.IsLoopback() || slices.ContainsFunc(addresses, func(address net.Addr) bool {
		network, isIP := address.(*net.IPNet)
		return isIP && network.IP.Equal(ip)
	})
}
