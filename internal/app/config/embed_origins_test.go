package config_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestEmbedOriginsAreOnlyHostsWithAScheme(t *testing.T) {
	cluster, err := config.NewClusterForHosts(t.Context(), config.HostList{Meeting: "q3", Regions: []string{"europe=127.0.0.1"}, CellCount: 1, UDPPort: 7400})
	testutil.CheckNoError(t, err)
	path := filepath.Join(t.TempDir(), config.DeploymentFileName)
	for origin, isValid := range map[string]bool{
		"https://intranet.example.com": true, "HTTPS://Intranet.example.com:8443/": true, "https://*.example.com": true, "http://intranet": true,
		"*": false, "https:": false, "https://*": false, "https://*.com": false, "intranet.example.com": false, "https://example.com/events": false,
		"https://example.com; script-src *": false, "https://example.com https://example.org": false, "": false,
	} {
		cluster.Deployment.EmbedOrigins = []string{origin}
		encoded, err := cluster.Deployment.Encode()
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, os.WriteFile(path, encoded, 0o600))
		loaded, err := config.LoadDeployment(path)
		if isValid && (err != nil || !slices.Equal(loaded.EmbedOrigins, []string{origin})) || !isValid && (err == nil || !strings.Contains(err.Error(), "embed_origins")) {
			t.Errorf("%q: the error is %v, expected it to be valid: %t", origin, err, isValid)
		}
	}
}
