package daemon_test

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

var discardLogger = slog.New(slog.DiscardHandler)

// testCluster runs the servers of a deployment in this process, with TLS.
type testCluster struct {
	*localcluster.Cluster
	directory string
	client    *http.Client
}

// writeCluster writes the files of regions with two servers each. editCluster may be nil.
func writeCluster(t *testing.T, editCluster func(*testCluster), regionNames ...string) *testCluster {
	t.Helper()
	return writeClusterWithFallback(t, editCluster, nil, regionNames...)
}

// writeClusterWithFallback is writeCluster with localcluster.Config.FallbackRegions.
func writeClusterWithFallback(t *testing.T, editCluster func(*testCluster), fallbackRegions []string, regionNames ...string) *testCluster {
	t.Helper()
	spec, err := localcluster.BuildSpec(localcluster.Config{Meeting: "q1", RegionNames: regionNames, ServersPerRegion: 2, FallbackRegions: fallbackRegions})
	testutil.CheckNoError(t, err)
	files, err := config.NewCluster(spec)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, files.Deployment.SetFallbackRegions(fallbackRegions))
	cluster := &testCluster{Cluster: &localcluster.Cluster{Cluster: files}, directory: t.TempDir()}
	var certificate config.TLS
	certificate.CertificateFile, certificate.KeyFile, _ = testutil.WriteCertificate(t)
	cluster.Agent.CAFile, cluster.Agent.Servers = certificate.CertificateFile, nil
	for index := range cluster.Servers {
		server := &cluster.Servers[index]
		advertised := cluster.Deployment.GetServer(server.ID)
		advertised.URL = strings.Replace(advertised.URL, "http:", "https:", 1)
		server.TLS, server.StartLive, server.Listen.Metrics = certificate, true, advertised.CellAddresses[0].String()
		server.Listen.WebRTC = netip.MustParseAddrPort("127.0.0.1:0")
	}
	if editCluster != nil {
		editCluster(cluster)
	}
	testutil.CheckNoError(t, cluster.Write(cluster.directory))
	cluster.client, err = httpapi.NewClient(certificate.CertificateFile)
	testutil.CheckNoError(t, err)
	return cluster
}

func (cluster *testCluster) openServer(t *testing.T, index int) (*daemon.Server, error) {
	t.Helper()
	loaded, err := config.LoadServer(config.GetServerConfigPath(cluster.directory, cluster.Servers[index].Name))
	testutil.CheckNoError(t, err)
	return daemon.OpenServer(t.Context(), loaded, discardLogger)
}

// startServers starts the servers of the first region and waits until they are ready.
func (cluster *testCluster) startServers(t *testing.T) (servers []*daemon.Server) {
	t.Helper()
	for index := range cluster.Deployment.Regions[0].Servers {
		server, err := cluster.openServer(t, index)
		testutil.CheckNoError(t, err)
		ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context())) // Servers outlive the speaker.
		servers = append(servers, server)
		result := make(chan error)
		go func() { result <- server.Serve(ctx, 0) }()
		t.Cleanup(func() {
			cancel()
			testutil.CheckNoError(t, <-result)
			server.Close()
		})
	}
	for index := range cluster.Deployment.Regions[0].Servers {
		testutil.WaitUntil(t, "the server is ready", func() bool { return cluster.fetchText(t, cluster.getURL(index)+daemon.ReadinessPath) == "ready\n" })
	}
	return servers
}

func (cluster *testCluster) getURL(index int) string {
	return cluster.Deployment.GetServer(cluster.Servers[index].ID).URL
}

func (cluster *testCluster) fetchText(t *testing.T, url string) string {
	t.Helper()
	response, err := cluster.client.Get(url)
	testutil.CheckNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.CheckNoError(t, err)
	return string(body)
}

func (cluster *testCluster) fetchMetrics(t *testing.T, index int) string {
	t.Helper()
	return cluster.fetchText(t, "http://"+cluster.Servers[index].Listen.Metrics+"/metrics")
}

// issueLink returns a link to the first server. A zero Meeting or Expiry gets a valid value.
func (cluster *testCluster) issueLink(t *testing.T, claims auth.Claims) string {
	t.Helper()
	claims.Meeting, claims.Expiry = cmp.Or(claims.Meeting, cluster.Deployment.Meeting), cmp.Or(claims.Expiry, time.Now().Add(time.Hour))
	token, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims)
	testutil.CheckNoError(t, err)
	return config.FormatLink(cluster.getURL(0), token)
}

func (cluster *testCluster) resolveParticipant(t *testing.T, claims auth.Claims) *daemon.Participant {
	t.Helper()
	participant, err := daemon.ResolveParticipant(t.Context(), cluster.GetAgentConfig(), cluster.issueLink(t, claims))
	testutil.CheckNoError(t, err)
	return participant
}

// startSpeaker publishes synthetic media until the test ends.
func (cluster *testCluster) startSpeaker(t *testing.T) {
	t.Helper()
	participant, directory, result := cluster.resolveParticipant(t, speakerClaims), t.TempDir(), make(chan error)
	go func() { result <- daemon.RunSyntheticSpeaker(t.Context(), participant, directory, discardLogger) }()
	t.Cleanup(func() { testutil.CheckNoError(t, <-result) })
}
