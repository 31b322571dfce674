package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"os"

	"github.com/pion/ice/v4"
	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/driver/connlimit"
)

// LoopbackQuery is the query of a WHIP URL that selects TCP on the loopback address. A browser sends UDP from its LAN address
// even to a local program, so that session ends when the network does, or when the address changes. One over TCP goes on.
const LoopbackQuery = "transport=loopback"

// loopbackBufferPacketCount holds a key frame of a shared screen.
const loopbackBufferPacketCount = 512

// loopbackListener accepts connections that keep what a page sends during a stall of this process.
type loopbackListener struct{ net.Listener }

func (listener loopbackListener) Accept() (net.Conn, error) {
	accepted, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := connlimit.Find(accepted)
	_ = connection.SetReadBuffer(socketBufferBytes) // A smaller one holds less of a stall.
	return loopbackConn{connection}, nil
}

type loopbackConn struct{ *connlimit.Conn }

func (connection loopbackConn) NetConn() net.Conn { return connection.Conn }

// Write ignores that the page has closed the connection, since an error would close it before its backlog is read.
func (connection loopbackConn) Write(data []byte) (int, error) {
	if count, err := connection.Conn.Write(data); errors.Is(err, os.ErrDeadlineExceeded) {
		return count, err
	}
	return len(data), nil
}

func (gateway *Gateway) openLoopbackListener(logger logging.LeveledLogger) error {
	address := netip.MustParseAddrPort("127.0.0.1:0")
	listener, err := connlimit.GetProcessLimiter().Listen(context.Background(), address.String())
	if err != nil {
		return err
	}
	gateway.loopbackMux = ice.NewTCPMuxDefault(ice.TCPMuxParams{
		Listener: sharedListener{Listener: loopbackListener{listener}, candidateIP: address.Addr(), tracks: &gateway.tracks},
		Logger:   logger, ReadBufferSize: loopbackBufferPacketCount,
		FirstStunBindTimeout: connectTimeout, AliveDurationForConnFromStun: connectTimeout,
	})
	gateway.listeners = append(gateway.listeners, gateway.loopbackMux)
	return nil
}

// getSessionSettings returns the settings of the session that request creates.
func (gateway *Gateway) getSessionSettings(request *http.Request) webrtc.SettingEngine {
	settings := gateway.settings
	if gateway.loopbackMux != nil && request.URL.RawQuery == LoopbackQuery {
		settings.SetIPFilter(net.IP.IsLoopback)
		settings.DisableCloseByDTLS(true) // That would discard unread packets. A page also sends DELETE.
		settings.SetICEUDPMux(nil)
		settings.SetICETCPMux(gateway.loopbackMux)
		settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeTCP4})
	}
	return settings
}
