// Package probe tests servers' ports and a data directory. The doctor and a running server's monitor share it.
package probe

import (
	"context"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/deployment"
)

// probeInterval is above any intercontinental round trip, so a reply belongs to the latest probe.
const probeInterval = 500 * time.Millisecond

// Reply is a server port's first answer.
type Reply struct {
	// Observed is the prober's address as the server sees it.
	Observed  netip.AddrPort
	RoundTrip time.Duration
}

// Prober is one socket's probes of ingest and cell ports.
type Prober struct {
	// IsStream probes over the TCP fallback, and IsPadded with packets of the largest size.
	IsStream, IsPadded bool
	// ProbeServers sets LocalAddress and Replies.
	LocalAddress netip.AddrPort
	Replies      map[netip.AddrPort]Reply
}

// refusingHandler refuses all sessions, so the other methods of session.Handler are never called.
type refusingHandler struct{ session.Handler }

func (refusingHandler) AcceptSession(clock.Instant, node.Endpoint, [32]byte, []byte) (any, error) {
	return nil, session.ErrIgnore
}

// ListAddresses returns the ingest and cell addresses of server.
func ListAddresses(server *deployment.Server) []netip.AddrPort {
	return append([]netip.AddrPort{server.IngestAddress}, server.CellAddresses...)
}

// ProbeServers repeats its probes until every port of servers has answered or ctx ends. client makes the fallback's connections.
func (prober *Prober) ProbeServers(ctx context.Context, servers []deployment.Server, client *http.Client) error {
	var pending []netip.AddrPort
	for index := range servers {
		pending = append(pending, ListAddresses(&servers[index])...)
	}
	host, err := native.OpenHost(native.HostConfig{
		RouteTarget: pending[0], HTTPClient: client,
		GetStreamURL: func(address netip.AddrPort) (string, bool) {
			return streamwire.GetStreamURL(&deployment.Deployment{Regions: []deployment.Region{{Servers: servers}}}, address)
		},
	})
	if err != nil {
		return err
	}
	defer host.Close()
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	prober.LocalAddress, _ = host.GetLocalAddress()
	prober.Replies = map[netip.AddrPort]Reply{}
	var sendTime clock.Instant
	env := host.GetEnvironment()
	table := session.NewTable(env, session.Config{
		Keypair: suite.GenerateKeypair(env.Suite, env.Entropy), Handler: refusingHandler{},
		HandleProbeReply: func(now clock.Instant, server node.Endpoint, observed netip.AddrPort, _ session.ProbeHint) {
			if index := slices.Index(pending, server.Address); index >= 0 {
				prober.Replies[server.Address] = Reply{Observed: observed, RoundTrip: now.Sub(sendTime)}
				if pending = slices.Delete(pending, index, index+1); len(pending) == 0 {
					finish()
				}
			}
		},
	})
	sendProbe := table.SendProbe
	if prober.IsPadded {
		sendProbe = table.SendMTUProbe
	}
	host.Start(table)
	for ctx.Err() == nil {
		host.Call(func(now clock.Instant) {
			sendTime = now
			for _, address := range pending {
				sendProbe(node.Endpoint{Address: address, IsStream: prober.IsStream})
			}
		})
		select {
		case <-ctx.Done():
		case <-time.After(probeInterval):
		}
	}
	return nil
}

// ListSilent returns those of addresses that did not answer.
func (prober *Prober) ListSilent(addresses []netip.AddrPort) []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(addresses), func(address netip.AddrPort) bool { return prober.Replies[address].Observed.IsValid() })
}
