// Package consoletest runs real consoles on loopback over simulated servers, whose audience can be of any size.
package consoletest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// Meeting is the name of every Deployment's meeting.
const Meeting = "all-hands"

// Spec is the input of Start.
type Spec struct {
	RegionNames                      []string
	ServersPerRegion, SitesPerRegion int
	// AttendeeCount is divided among all servers. Each has attendees in every site of its region.
	AttendeeCount int
}

// Deployment is a set of consoles with one control log.
type Deployment struct {
	*config.Cluster
	// Nodes is in the order of Servers.
	Nodes []*Node
	tb    testing.TB

	mutex sync.Mutex
	log   []control.Entry
}

// Node is one server's listener, which outlives the restarts of its console.
type Node struct {
	URL string
	// Directory holds the reports. A test may replace it before Start.
	Directory string
	// Server is the simulated server of the current run, and Console its console.
	Server  *Server
	Console *console.Console
	// TextStore is that of the current run. It replicates nothing by itself.
	TextStore *textlog.Store
	// StopRequestCount counts the drains that the console has asked for.
	StopRequestCount atomic.Int64
	// HasTombstone makes this server alone treat every meeting as deleted.
	HasTombstone atomic.Bool

	deployment *Deployment
	index      int
	audience   audienceSpec
	handler    atomic.Pointer[http.HandlerFunc]
	stopRun    func()
}

// Start runs the consoles until the test ends. The meeting is live.
func Start(tb testing.TB, spec Spec) *Deployment {
	tb.Helper()
	deployment, clusterSpec := &Deployment{tb: tb}, config.ClusterSpec{Meeting: Meeting}
	serverCount := len(spec.RegionNames) * spec.ServersPerRegion
	for _, name := range spec.RegionNames {
		region := config.RegionSpec{Name: name}
		for range spec.ServersPerRegion {
			index := len(deployment.Nodes)
			node := &Node{Directory: tb.TempDir(), deployment: deployment, index: index, stopRun: func() {}, audience: audienceSpec{
				region: name, siteCount: spec.SitesPerRegion, firstIndex: index * spec.AttendeeCount / serverCount, endIndex: (index + 1) * spec.AttendeeCount / serverCount,
			}}
			node.Stop()
			listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { (*node.handler.Load())(writer, request) }))
			tb.Cleanup(func() {
				node.Stop()
				listener.CloseClientConnections()
				listener.Close()
			})
			node.URL, deployment.Nodes = listener.URL, append(deployment.Nodes, node)
			unusedAddress := func(offset int) netip.AddrPort {
				return netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", 1+2*index+offset))
			}
			region.Servers = append(region.Servers, config.ServerSpec{URL: node.URL, IngestAddress: unusedAddress(0), CellAddresses: []netip.AddrPort{unusedAddress(1)}})
		}
		clusterSpec.Regions = append(clusterSpec.Regions, region)
	}
	var err error
	deployment.Cluster, err = config.NewCluster(clusterSpec)
	testutil.CheckNoError(tb, err)
	for _, node := range deployment.Nodes {
		node.Start()
	}
	return deployment
}

// Start begins a new run, whose counters start at 0.
func (node *Node) Start() {
	deployment, server := node.deployment, node.deployment.Servers[node.index]
	node.Server = newServer(deployment, node.audience)
	client := &http.Client{Transport: &http.Transport{}}
	node.TextStore = textlog.NewStore(textlog.Config{
		DataDirectory: deployment.tb.TempDir(), Meeting: deployment.Deployment.Meeting, GetPolicies: func() func(string) textlog.Policy { return nil },
	})
	state := &console.ProcessState{}
	running := console.New(console.Config{
		Deployment: deployment.Deployment, ID: server.ID, SigningKey: server.Secrets.SigningKey, Server: node.Server, Directory: node.Directory,
		HTTPClient: client, ProcessState: state, Logger: slog.New(slog.DiscardHandler),
		StopServer: func(bool) { node.StopRequestCount.Add(1) }, IsMeetingDeleted: func(string) bool { return node.HasTombstone.Load() },
		HasControlLog: func(string) bool { return false }, TextStore: node.TextStore,
	})
	node.Console = running
	mux := http.NewServeMux()
	running.Mount(mux)
	web.MountAssets(mux)
	ctx, cancel := context.WithCancel(context.Background())
	var run sync.WaitGroup
	run.Go(func() { running.Run(ctx) })
	node.stopRun = func() {
		cancel()
		run.Wait()
		client.CloseIdleConnections()
		if state.GetRehearsal() != nil && node.audience.endIndex > node.audience.firstIndex {
			deployment.tb.Error("a server with attendees was asked to switch")
		}
	}
	node.handler.Store(new(http.HandlerFunc(mux.ServeHTTP)))
}

// StartNextMeeting restarts all servers for the meeting with name, whose control log is empty.
func (deployment *Deployment) StartNextMeeting(name string) {
	for _, node := range deployment.Nodes {
		node.Stop()
	}
	next := *deployment.Deployment
	next.Meeting = name
	deployment.mutex.Lock()
	deployment.Deployment, deployment.log = &next, nil
	deployment.mutex.Unlock()
	for _, node := range deployment.Nodes {
		node.Start()
	}
}

// Stop ends the run, and drops every later request.
func (node *Node) Stop() {
	node.handler.Store(new(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })))
	node.stopRun()
}

// Freeze ends the run, stalls the open streams and leaves every later request unanswered, as a paused host does.
func (node *Node) Freeze() {
	node.Stop()
	node.Server.mutex.Lock()
	node.deployment.tb.Cleanup(node.Server.mutex.Unlock)
	node.handler.Store(new(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The context ends only after the body is read.
		<-request.Context().Done()
	})))
}

// IssueToken signs claims. An empty Meeting and a zero Expiry get valid values.
func (deployment *Deployment) IssueToken(claims auth.Claims) string {
	claims.Meeting, claims.Expiry = cmp.Or(claims.Meeting, Meeting), cmp.Or(claims.Expiry, time.Now().Add(time.Hour))
	token, err := auth.IssueToken(suite.Standard{}, deployment.AuthorityKey, claims)
	testutil.CheckNoError(deployment.tb, err)
	return token
}

// GetClient returns a client of the server at index, with a token of claims.
func (deployment *Deployment) GetClient(index int, claims auth.Claims) console.Client {
	return console.Client{HTTPClient: http.DefaultClient, ServerURL: deployment.Nodes[index].URL, Token: deployment.IssueToken(claims)}
}
