package doctor

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/transport"
)

// probeInterval is above any intercontinental round trip, so a reply belongs to the latest probe.
const probeInterval = 500 * time.Millisecond

// probeReply is a server port's first answer.
type probeReply struct {
	observed  netip.AddrPort
	roundTrip time.Duration
}

// prober is one socket's probes of every server port. It refuses all sessions.
type prober struct {
	session.Handler
	isStream, isPadded bool
	localAddress       netip.AddrPort
	replies            map[netip.AddrPort]probeReply
	err                error
}

// AcceptSession implements session.Handler. Its other methods need a session, and are never called.
func (*prober) AcceptSession(clock.Instant, node.Endpoint, [32]byte, []byte) (any, error) {
	return nil, session.ErrIgnore
}

// pathResults holds the replies to short UDP probes, full-size UDP probes and probes over TCP.
type pathResults struct{ udp, mtu, stream prober }

func listAddresses(server *deployment.Server) []netip.AddrPort {
	return append([]netip.AddrPort{server.IngestAddress}, server.CellAddresses...)
}

func probePaths(ctx context.Context, checkConfig *Config, servers []deployment.Server) (*pathResults, error) {
	var targets []netip.AddrPort
	for index := range servers {
		targets = append(targets, listAddresses(&servers[index])...)
	}
	results := &pathResults{mtu: prober{isPadded: true}, stream: prober{isStream: true}}
	probers := []*prober{&results.udp, &results.mtu, &results.stream}
	var workers sync.WaitGroup
	for _, entry := range probers {
		workers.Go(func() { entry.err = entry.probeTargets(ctx, checkConfig, slices.Clone(targets)) })
	}
	workers.Wait()
	for _, entry := range probers {
		if entry.err != nil {
			return nil, entry.err
		}
	}
	return results, nil
}

// probeTargets repeats its probes until every one of pending has answered or ctx ends.
func (entry *prober) probeTargets(ctx context.Context, checkConfig *Config, pending []netip.AddrPort) error {
	host, err := transport.OpenHost(transport.HostConfig{
		RouteTarget: pending[0], HTTPClient: checkConfig.HTTPClient,
		GetStreamURL: func(address netip.AddrPort) (string, bool) {
			return transport.GetStreamURL(checkConfig.getDeploymentView(), address)
		},
	})
	if err != nil {
		return err
	}
	defer host.Close()
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	entry.localAddress, _ = host.GetLocalAddress()
	entry.replies = map[netip.AddrPort]probeReply{}
	var sendTime clock.Instant
	env := host.GetEnvironment()
	table := session.NewTable(env, session.Config{
		Keypair: session.GenerateKeypair(env.Suite, env.Entropy), Handler: entry,
		HandleProbeReply: func(now clock.Instant, server node.Endpoint, observed netip.AddrPort) {
			if index := slices.Index(pending, server.Address); index >= 0 {
				entry.replies[server.Address] = probeReply{observed: observed, roundTrip: now.Sub(sendTime)}
				if pending = slices.Delete(pending, index, index+1); len(pending) == 0 {
					finish()
				}
			}
		},
	})
	sendProbe := table.SendProbe
	if entry.isPadded {
		sendProbe = table.SendMTUProbe
	}
	host.Start(table)
	for ctx.Err() == nil {
		host.Call(func(now clock.Instant) {
			sendTime = now
			for _, address := range pending {
				sendProbe(node.Endpoint{Address: address, IsStream: entry.isStream})
			}
		})
		select {
		case <-ctx.Done():
		case <-time.After(probeInterval):
		}
	}
	return nil
}

// listSilent returns those of addresses that did not answer.
func (entry *prober) listSilent(addresses []netip.AddrPort) []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(addresses), func(address netip.AddrPort) bool { return entry.replies[address].observed.IsValid() })
}
