package cloudinit_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/cloudinit"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

// writeDirectory writes a deployment of 18 servers with the defaults of init. Nothing contacts its addresses.
func writeDirectory(t *testing.T, edit func(server *config.Server)) string {
	t.Helper()
	hosts := config.HostList{Meeting: "q1", CellCount: 16, UDPPort: 7400, ACME: config.ACME{DirectoryURL: "https://acme.example.com/directory"}}
	for _, region := range []string{"1", "2", "3", "4", "5", "6"} {
		hosts.Regions = append(hosts.Regions, strings.ReplaceAll("r#=a#.example.com@192.0.2.#1,b#.example.com@192.0.2.#2,c#.example.com@192.0.2.#3", "#", region))
	}
	cluster, err := config.NewClusterForHosts(t.Context(), hosts)
	testutil.CheckNoError(t, err)
	edit(&cluster.Servers[0].Server)
	directory := t.TempDir()
	testutil.CheckNoError(t, cluster.Write(directory))
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, "speakers.csv"), nil, 0o600))
	return directory
}

func TestUserDataHasOnlyTheFilesThatItsServerReads(t *testing.T) {
	common := []string{"/etc/sysctl.d/60-meshrelay.conf", "/etc/meshrelay/deployment.yaml", "/etc/meshrelay/servers/r1-1/server.key", "/etc/meshrelay/servers/r1-1/server.yaml"}
	for name, test := range map[string]struct {
		edit          func(server *config.Server)
		otherPaths    []string
		errorFragment string
	}{
		"defaults":      {edit: func(*config.Server) {}},
		"absolute path": {edit: func(server *config.Server) { server.TLS.CAFile = "/etc/ssl/private-ca.pem" }},
		"sign-in": {
			edit:       func(server *config.Server) { server.SignIn.Issuer = "https://login.example.com" },
			otherPaths: []string{"/etc/meshrelay/authority.key", "/etc/meshrelay/speakers.csv"},
		},
		"absent file":  {edit: func(server *config.Server) { server.TLS.CertificateFile = "tls.crt" }, errorFragment: "tls.crt"},
		"outside file": {edit: func(server *config.Server) { server.SubnetMapFile = "../../../subnets.csv" }, errorFragment: "expected a file within"},
	} {
		t.Run(name, func(t *testing.T) {
			path, err := cloudinit.WriteFile(writeDirectory(t, test.edit), "r1-1", cloudinit.Package{URL: "https://example.com/m.deb", SHA256: strings.Repeat("a", 64)})
			if test.errorFragment != "" {
				if err == nil || !strings.Contains(err.Error(), test.errorFragment) {
					t.Errorf("error is %v, expected one with %q", err, test.errorFragment)
				}
				return
			}
			testutil.CheckNoError(t, err)
			data, err := os.ReadFile(path)
			if testutil.CheckNoError(t, err); !strings.HasPrefix(string(data), "#cloud-config\n") || len(data) > 16<<10 {
				t.Errorf("the user data has %d bytes and starts with %.20q, expected at most 16 KiB and #cloud-config", len(data), data)
			}
			var paths []string
			for _, match := range regexp.MustCompile(`path: (\S+)`).FindAllStringSubmatch(string(data), -1) {
				paths = append(paths, match[1])
			}
			expected := slices.Sorted(slices.Values(slices.Concat(common, test.otherPaths)))
			if slices.Sort(paths); !slices.Equal(paths, expected) {
				t.Errorf("the user data writes %q, expected %q", paths, expected)
			}
		})
	}
}

func TestPackageNeedsAURLAndADigest(t *testing.T) {
	digest := strings.Repeat("A", 64)
	for source, isValid := range map[cloudinit.Package]bool{
		{}: true, {URL: "https://example.com/m.deb", SHA256: digest}: true,
		{URL: "https://example.com/m.deb"}: false, {SHA256: digest}: false, {URL: "dist/m.deb", SHA256: digest}: false,
	} {
		if err := source.Validate(); (err == nil) != isValid {
			t.Errorf("the validation of %+v returned %v, expected success: %t", source, err, isValid)
		}
	}
}
