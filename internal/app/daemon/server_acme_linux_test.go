package daemon_test

import (
	"context"
	"crypto/tls"
	"net/http"
	"os"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/testbed/acmetest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestServersOrderTheirCertificatesAndAddAReloadedSharedName(t *testing.T) {
	if !testutil.EnterNetworkNamespace(t) {
		return
	}
	hosts := []string{"10.1.0.1", "10.1.0.2"}
	testutil.RunIPCommands(t, "address add "+hosts[0]+" dev lo", "address add "+hosts[1]+" dev lo")
	authority, directory := acmetest.StartAuthority(t, time.Hour), t.TempDir()
	cluster, err := config.NewClusterForHosts(t.Context(), config.HostList{
		Meeting: "q1", Regions: []string{"europe=" + hosts[0] + "," + hosts[1]}, CellCount: 1, UDPPort: 7400, ACME: config.ACME{DirectoryURL: authority.DirectoryURL},
	})
	testutil.CheckNoError(t, err)
	for index, host := range hosts {
		server := &cluster.Servers[index]
		server.TLS.CAFile, server.Listen = authority.CAFile, config.Listen{HTTP: host + ":443", ACME: host + ":80"}
	}
	testutil.CheckNoError(t, cluster.Write(directory))
	loadServer := func(index int) *config.LoadedServer {
		loaded, err := config.LoadServer(config.GetServerConfigPath(directory, cluster.Servers[index].Name))
		testutil.CheckNoError(t, err)
		return loaded
	}
	var reloads []chan *config.LoadedServer
	for index := range hosts {
		reloads = append(reloads, make(chan *config.LoadedServer, 1))
		loaded, options := loadServer(index), daemon.ServerOptions{DrainTimeout: 100 * time.Millisecond, Reloads: reloads[index]}
		ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
		result := make(chan error)
		go func() { result <- daemon.RunServer(ctx, loaded, options, discardLogger) }()
		t.Cleanup(func() {
			cancel()
			testutil.CheckNoError(t, <-result)
		})
	}
	client, err := httpapi.NewClient(authority.CAFile)
	testutil.CheckNoError(t, err)
	for _, host := range hosts {
		testutil.WaitUntil(t, host+" is ready under a trusted certificate", func() bool {
			response, err := httpapi.SendRequest(t.Context(), client, http.MethodGet, "https://"+host+"/readyz", "", nil)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}

	// The first server's address is the shared name, so it must relay the second's challenge.
	for index := range hosts {
		reloaded := loadServer(index)
		reloaded.Deployment.LinkURL = "https://" + hosts[0]
		reloads[index] <- reloaded
	}
	path := loadServer(1).GetCertificateFiles().CertificateFile
	testutil.WaitUntil(t, "the second server has a certificate for the shared name", func() bool {
		pair, err := tls.LoadX509KeyPair(path, path)
		return err == nil && pair.Leaf.VerifyHostname(hosts[0]) == nil && pair.Leaf.VerifyHostname(hosts[1]) == nil
	})
	info, err := os.Stat(path)
	testutil.CheckNoError(t, err)
	if mode := info.Mode().Perm(); mode != 0o600 {
		t.Errorf("mode of the key's file is %v, expected 0600", mode)
	}
}
