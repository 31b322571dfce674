package config_test

import (
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

const directoryURL = "https://acme.example.com/directory"

func TestUnusableACMEConfigurationIsRefused(t *testing.T) {
	t.Parallel()
	for fragment, hosts := range map[string]config.HostList{
		"expected an https URL":      {Regions: []string{"a=192.0.2.1"}, ACME: config.ACME{DirectoryURL: "http://acme.example.com"}},
		`directory_url is ""`:        {Regions: []string{"a=192.0.2.1"}, ACME: config.ACME{Email: "ops@example.com"}},
		"expected an address":        {Regions: []string{"a=192.0.2.1"}, ACME: config.ACME{DirectoryURL: directoryURL, Email: "ops"}},
		"URL http://127.0.0.1:7480":  {Regions: []string{"a=127.0.0.1"}, ACME: config.ACME{DirectoryURL: directoryURL}},
		"URL https://192.0.2.1:444,": {Regions: []string{"a=192.0.2.1,192.0.2.1"}, ACME: config.ACME{DirectoryURL: directoryURL}},
	} {
		hosts.Meeting, hosts.CellCount, hosts.UDPPort = "q1", 1, 7400
		_, err := config.NewClusterForHosts(t.Context(), hosts)
		testutil.CheckError(t, err, fragment)
	}
}

func TestChangeBetweenCertificateFilesAndACMENeedsARestart(t *testing.T) {
	t.Parallel()
	cluster, err := config.NewClusterForHosts(t.Context(), config.HostList{Meeting: "q1", Regions: []string{"a=192.0.2.1"}, CellCount: 1, UDPPort: 7400})
	testutil.CheckNoError(t, err)
	loadServer := func() (*config.LoadedServer, error) {
		directory := t.TempDir()
		testutil.CheckNoError(t, cluster.Write(directory))
		return config.LoadServer(config.GetServerConfigPath(directory, "a-1"))
	}
	withFiles, err := loadServer()
	testutil.CheckNoError(t, err)
	cluster.Servers[0].TLS.ACME.DirectoryURL = directoryURL
	_, err = loadServer()
	testutil.CheckError(t, err, "has both certificate_file and acme.directory_url")
	cluster.Servers[0].TLS = config.TLS{ACME: config.ACME{DirectoryURL: directoryURL}}
	withACME, err := loadServer()
	testutil.CheckNoError(t, err)
	merged, deferredKeys, err := withFiles.MergeReload(withACME)
	testutil.CheckNoError(t, err)
	if merged.TLS != withFiles.TLS || withACME.Listen.ACME != ":80" || len(deferredKeys) == 0 {
		t.Errorf("merged tls is %+v, listen.acme %q and the deferred keys %q, expected the running files, :80 and tls.acme", merged.TLS, withACME.Listen.ACME, deferredKeys)
	}
}
