package config

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCommandsFindTheDataDirectoryOfThePackagedUnit(t *testing.T) {
	const unitServer, unitData = "etc/meshrelay/servers/eu-1", "var/lib/meshrelay/eu-1"
	for _, test := range []struct {
		name, server, configured, expected string
		existing                           []string
	}{
		{name: "the unit has run", server: unitServer, existing: []string{unitPath, unitData}, expected: unitData},
		{name: "a new host", server: unitServer, existing: []string{unitPath}, expected: unitData},
		{name: "the unit has replaced a path", server: unitServer, configured: "srv/data", existing: []string{unitPath, unitData}, expected: unitData},
		{name: "one path for both", server: unitServer, configured: unitData, existing: []string{unitPath, unitData}, expected: unitData},
		{name: "no package", server: unitServer, expected: unitServer + "/data"},
		{name: "run without the unit", server: unitServer, existing: []string{unitPath, unitServer + "/data"}, expected: unitServer + "/data"},
		{name: "a new path without the unit", server: unitServer, configured: "srv/data", existing: []string{unitPath}, expected: "srv/data"},
		{name: "another file", server: "home/servers/eu-1", existing: []string{unitPath, unitData}, expected: "home/servers/eu-1/data"},
		{name: "both exist", server: unitServer, existing: []string{unitPath, unitData, unitServer + "/data"}},
	} {
		root := t.TempDir()
		for _, path := range test.existing {
			if err := os.MkdirAll(filepath.Join(root, path), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		configured := filepath.Join(root, cmp.Or(test.configured, test.server+"/data"))
		actual, err := findDataDirectory(root, filepath.Join(root, test.server, "server.yaml"), configured)
		if (err != nil) != (test.expected == "") || err == nil && actual != filepath.Join(root, test.expected) {
			t.Errorf("%s: the directory is %q with the error %v, expected %q", test.name, actual, err, test.expected)
		}
	}
}

func TestUnitPathsAreThoseOfThePackage(t *testing.T) {
	for file, paths := range map[string][]string{
		"linux/meshrelay-server@.service": {"--config /" + unitConfigDirectory + "/servers/%i/server.yaml", "MESHRELAY_DATA_DIRECTORY=/" + unitStateDirectory + "/%i "},
		"nfpm.yaml":                       {"dst: /" + unitPath},
	} {
		text, err := os.ReadFile("../../../packaging/" + file)
		for _, path := range paths {
			if !strings.Contains(string(text), path) {
				t.Errorf("%s was read with the error %v, expected it to contain %q", file, err, path)
			}
		}
	}
}
