package config_test

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/testutil"
)

var testHosts = config.HostList{
	Meeting: "q1", CellCount: 2, UDPPort: 7400,
	Regions: []string{"europe=a.example@203.0.113.1, b.example@203.0.113.2", "lab=127.0.0.1;127.0.0.1"},
}

func newCluster(tb testing.TB) *config.Cluster {
	tb.Helper()
	cluster, err := config.NewClusterForHosts(tb.Context(), testHosts)
	testutil.CheckNoError(tb, err)
	return cluster
}

func writeCluster(t *testing.T, cluster *config.Cluster) (directory string) {
	t.Helper()
	directory = t.TempDir()
	testutil.CheckNoError(t, cluster.Write(directory))
	return directory
}

func readText(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	testutil.CheckNoError(t, err)
	return string(data)
}

// editFile replaces the first match of pattern, and returns the line on which it starts.
func editFile(t *testing.T, path, pattern, replacement string) (line int) {
	t.Helper()
	text := readText(t, path)
	match := regexp.MustCompile(pattern).FindStringIndex(text)
	if match == nil {
		t.Fatalf("%s has no match of %q", path, pattern)
	}
	testutil.CheckNoError(t, os.WriteFile(path, []byte(text[:match[0]]+replacement+text[match[1]:]), 0o600))
	return strings.Count(text[:match[0]], "\n") + 1
}

func checkEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func TestWrittenClusterLoadsUnchanged(t *testing.T) {
	cluster := newCluster(t)
	cluster.Deployment.Settings.Playout.Delay = 333 * time.Millisecond
	cluster.Agent.UploadLimit = 1_500_000
	directory := writeCluster(t, cluster)
	for _, server := range cluster.Servers {
		loaded, err := config.LoadServer(config.GetServerConfigPath(directory, server.Name))
		testutil.CheckNoError(t, err)
		checkEqual(t, "deployment", loaded.Deployment, cluster.Deployment)
		checkEqual(t, "ID and secrets", []any{loaded.ID, loaded.Secrets}, []any{server.ID, server.Secrets})
		checkEqual(t, "data directory", loaded.DataDirectory, filepath.Join(directory, "servers", server.Name, "data"))
	}
	authorityKey, err := config.LoadAuthorityKey(filepath.Join(directory, config.AuthorityKeyFileName))
	testutil.CheckNoError(t, err)
	checkEqual(t, "authority key", authorityKey, cluster.AuthorityKey)
	agent, err := config.LoadAgent(filepath.Join(directory, config.AgentFileName))
	testutil.CheckNoError(t, err)
	checkEqual(t, "agent", agent, cluster.Agent)
	testutil.CheckError(t, newCluster(t).Write(directory), "deployment.yaml exists")
}

func TestCommentedDefaultsEqualBuiltInDefaults(t *testing.T) {
	cluster := newCluster(t)
	directory := writeCluster(t, cluster)
	path := filepath.Join(directory, config.DeploymentFileName)
	head, section, hasSection := strings.Cut(readText(t, path), "\n#settings:")
	if !hasSection || !strings.Contains(section, "delay: ") {
		t.Fatalf("commented settings are %q, expected playout.delay among them", section)
	}
	testutil.CheckNoError(t, os.WriteFile(path, []byte(head+"\nsettings:"+strings.ReplaceAll(section, "\n#", "\n")), 0o600))
	written, err := config.LoadServer(config.GetServerConfigPath(directory, "lab-1"))
	testutil.CheckNoError(t, err)
	checkEqual(t, "settings", written.Deployment.Settings, settings.GetDefaults())

	// A file of only the keys without a default must load like the one that lists every key.
	minimalPath := filepath.Join(directory, "servers", "lab-1", "minimal.yaml")
	testutil.CheckNoError(t, os.WriteFile(minimalPath, []byte("version: 1\nname: lab-1\nlisten: {metrics: 127.0.0.1:9740}\n"), 0o600))
	minimal, err := config.LoadServer(minimalPath)
	testutil.CheckNoError(t, err)
	checkEqual(t, "minimal server configuration", fmt.Sprint(minimal.Server), fmt.Sprint(written.Server))
}

func TestManualListsEverySettingWithItsDefault(t *testing.T) {
	encoded, err := newCluster(t).Deployment.Encode()
	testutil.CheckNoError(t, err)
	_, defaults, _ := strings.Cut(string(encoded), "\n#settings:\n")
	manual, section := readText(t, "../../../docs/reference/configuration.md"), ""
	for line := range strings.SplitSeq(strings.TrimSpace(defaults), "\n") {
		name, value, _ := strings.Cut(strings.TrimLeft(line, "# "), ":")
		if value == "" {
			section = name
		} else if row := fmt.Sprintf("| `%s.%s` |%s |", section, name, value); !strings.Contains(manual, row) {
			t.Errorf("docs/reference/configuration.md has no row that starts with %q", row)
		}
	}
	if section == "" {
		t.Errorf("commented settings are %q, expected sections", defaults)
	}
}

func TestListenAddressesFollowTheAdvertisedOnes(t *testing.T) {
	directory := writeCluster(t, newCluster(t))
	for name, expected := range map[string]string{
		"europe-2": "https://b.example :443 0.0.0.0:7400 [0.0.0.0:7401 0.0.0.0:7402]",
		"lab-2":    "http://127.0.0.1:7481 127.0.0.1:7481 127.0.0.1:7403 [127.0.0.1:7404 127.0.0.1:7405]",
	} {
		loaded, err := config.LoadServer(config.GetServerConfigPath(directory, name))
		testutil.CheckNoError(t, err)
		checkEqual(t, "addresses of "+name, fmt.Sprintf("%s %s %v %v", loaded.Deployment.GetServer(loaded.ID).URL, loaded.Listen.HTTP, loaded.Listen.Ingest, loaded.Listen.Cells), expected)
	}
}

func TestServerAddressesChangeOnlyTheServersOwnView(t *testing.T) {
	cluster, override := newCluster(t), netip.MustParseAddrPort("198.51.100.1:9")
	cluster.Servers[0].ServerAddresses = map[string]netip.AddrPort{"lab-1": override}
	loaded, err := config.LoadServer(config.GetServerConfigPath(writeCluster(t, cluster), "europe-1"))
	testutil.CheckNoError(t, err)
	checkEqual(t, "address in the view", loaded.GetDeploymentView().GetServer(cluster.Servers[2].ID).IngestAddress, override)
	checkEqual(t, "published deployment", loaded.Deployment, cluster.Deployment)
}

func TestErrorsNameTheFileTheLineAndTheCause(t *testing.T) {
	const serverFile, keyFile = "servers/europe-1/server.yaml", "servers/europe-1/server.key"
	for _, testCase := range []struct{ file, pattern, replacement, expected string }{
		{"deployment.yaml", `version: 1`, "version: 2\nfuture_key: 1", "version is 2, expected 1"},
		{"deployment.yaml", `meeting: q1`, "meeting: ../q1", `meeting is "../q1", expected 1 to 63 letters`},
		{"deployment.yaml", `authority_key: .*`, "authority_key: abc", "authority_key: key of 3 characters is invalid"},
		{"deployment.yaml", `name: lab-1`, "name: EUROPE-1", `regions.1.servers.0.name is "EUROPE-1" like regions.0.servers.0.name`},
		{"deployment.yaml", `url: .*`, "url: a.example", `regions.0.servers.0.url is "a.example", expected https://HOST[:PORT]`},
		{"deployment.yaml", `ingest_address: .*`, "ingest_address: 203.0.113.1", `regions.0.servers.0.ingest_address: address is "203.0.113.1", expected IP:PORT`},
		{"deployment.yaml", `ingest_address: .*`, "ingest_address: 0.0.0.0:1", `regions.0.servers.0.ingest_address is "0.0.0.0:1"`},
		{"deployment.yaml", `cell_addresses: .*`, "cell_addresses: []", "regions.0.servers.0.cell_addresses has 0 entries, expected 1 to 64"},
		{"deployment.yaml", `cell_addresses: .*`, "cell_addresses: ['203.0.113.1:7400']", `regions.0.servers.0.cell_addresses.0 is "203.0.113.1:7400" like`},
		{"deployment.yaml", `#settings:`, "settings: {playout: {delay: 9s}}", "settings.playout.delay is 9s, expected"},
		{"deployment.yaml", `#settings:`, "settings: {playout: {dealy: 1s}}", `settings.playout: unknown key "dealy"`},
		{serverFile, `name: .*`, "name: asia-1", `name is "asia-1", expected the name of a server`},
		{serverFile, `deployment_file: .*`, "deployment_file: missing.yaml", "deployment_file is unusable: open "},
		{serverFile, `http: ""`, "http: 443", `listen.http is "443", expected [HOST]:PORT`},
		{serverFile, `cells: .*`, "cells: ['0.0.0.0:1']", "listen.cells has 1 entries, expected none or 2"},
		{serverFile, `tls:\n.*`, "tls:", "tls has only one of certificate_file and key_file"},
		{serverFile, `server_addresses: .*`, "server_addresses: {asia-1: '203.0.113.9:1'}", "server_addresses.asia-1 is invalid"},
		{keyFile, `static_private_key: .*`, "static_private_key: " + strings.Repeat("B", 42) + "A=", "static_private_key does not belong to the public key"},
		{keyFile, `signing_private_key: .*`, "signing_private_key: " + strings.Repeat("B", 42) + "A=", "signing_private_key does not belong to the public key"},
		{"agent.yaml", `listen_http: .*`, "listen_http: 0.0.0.0:80", `listen_http is "0.0.0.0:80", expected a loopback address`},
		{"agent.yaml", `upload_limit: .*`, "upload_limit: 2MBps", `upload_limit: upload limit is "2MBps", expected unlimited, off, or a rate`},
	} {
		directory := writeCluster(t, newCluster(t))
		path := filepath.Join(directory, testCase.file)
		line := editFile(t, path, testCase.pattern, testCase.replacement)
		_, serverErr := config.LoadServer(filepath.Join(directory, serverFile))
		_, agentErr := config.LoadAgent(filepath.Join(directory, config.AgentFileName))
		testutil.CheckError(t, cmp.Or(serverErr, agentErr), fmt.Sprintf("%s:%d: %s", path, line, testCase.expected))
	}
}

func TestKeyFilesArePrivate(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no permission bits")
	}
	directory := writeCluster(t, newCluster(t))
	path := filepath.Join(directory, config.AuthorityKeyFileName)
	for _, keyPath := range []string{path, filepath.Join(directory, "servers", "lab-1", "server.key")} {
		info, err := os.Stat(keyPath)
		testutil.CheckNoError(t, err)
		checkEqual(t, "mode of "+keyPath, info.Mode(), os.FileMode(0o600))
	}
	testutil.CheckNoError(t, os.Chmod(path, 0o644))
	_, err := config.LoadAuthorityKey(path)
	testutil.CheckError(t, err, "mode is 0644", "chmod 600")
}

func TestHostListErrorsNameTheEntry(t *testing.T) {
	for entry, expected := range map[string]string{
		"europe":                     `region is "europe", expected REGION=HOST`,
		"europe=":                    "regions.0.servers has 0 entries",
		"north america=203.0.113.1":  `regions.0.name is "north america"`,
		"europe=https://a.example":   "without a scheme or port",
		"europe=a.example@b.example": "expected NAME, IP or NAME@IP",
		"europe=" + strings.Repeat("203.0.113.1,", 33): "has 33 entries, expected 1 to 32",
	} {
		hosts := testHosts
		hosts.Regions = []string{entry}
		_, err := config.NewClusterForHosts(t.Context(), hosts)
		testutil.CheckError(t, err, expected)
	}
}

func TestHostListLeavesRoomForTheWebRTCPort(t *testing.T) {
	hosts := testHosts
	hosts.UDPPort = 65000
	_, err := config.NewClusterForHosts(t.Context(), hosts)
	testutil.CheckError(t, err, "needs port 66000, expected at most 65535")
}

func TestReleasedEstimateOfTheAudienceIsDropped(t *testing.T) {
	cluster, err := config.NewClusterForHosts(t.Context(), testHosts)
	testutil.CheckNoError(t, err)
	path := filepath.Join(writeCluster(t, cluster), config.DeploymentFileName)
	expected, err := config.LoadDeployment(path)
	testutil.CheckNoError(t, err)
	current := readText(t, path)
	released := strings.Replace(current, "- name: lab\n", "- name: lab\n    expected_attendees: 120\n", 1)
	if strings.Contains(current, "expected_attendees") || released == current {
		t.Fatalf("the written file is %s, expected the region lab without expected_attendees", current)
	}
	testutil.CheckNoError(t, os.WriteFile(path, []byte(released), 0o600))
	actual, err := config.LoadDeployment(path)
	testutil.CheckNoError(t, err)
	checkEqual(t, "the deployment", actual, expected)
}

func TestUploadLimitForms(t *testing.T) {
	for text, expected := range map[string]config.UploadLimit{"Unlimited": 0, "OFF": -1, "0Mbps": -1, "2 mbps": 2_000_000} {
		actual := config.UploadLimit(7)
		testutil.CheckNoError(t, actual.UnmarshalText([]byte(text)))
		checkEqual(t, "limit for "+text, actual, expected)
	}
}

func TestFetchDeploymentReadsAServerOrAFile(t *testing.T) {
	cluster := newCluster(t)
	directory := writeCluster(t, cluster)
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer server.Close()
	path := filepath.Join(directory, config.DeploymentFileName)
	for _, source := range []string{server.URL, server.URL + "/any/page", path} {
		fetched, err := config.FetchDeployment(t.Context(), nil, source)
		testutil.CheckNoError(t, err)
		checkEqual(t, "deployment from "+source, fetched, cluster.Deployment)
	}
	testutil.CheckNoError(t, os.Remove(path))
	_, err := config.FetchDeployment(t.Context(), nil, server.URL)
	testutil.CheckError(t, err, "404", "expected 200 from a meshrelay server")
}

func TestParseLinkAcceptsLinksAsPeoplePasteThem(t *testing.T) {
	expected := config.Link{ServerURL: "https://a.example:8443", Token: "mr1_a-b"}
	formatted := config.FormatLink(expected.ServerURL+"/", expected.Token)
	for _, text := range []string{formatted, formatted + ").", strings.Replace(formatted, "mr1_", "mr1\r\n_", 1), " <" + formatted + ">\r\n", "HTTPS://a.example:8443/speaker?x=1&token=mr1_a-b", "https://a.example:8443#x=1&token=mr1%5Fa-b"} {
		actual, err := config.ParseLink(text)
		testutil.CheckNoError(t, err)
		checkEqual(t, "link for "+text, actual, expected)
	}
	for text, expected := range map[string]string{"a.example/#token=x": "not an http or https URL", "https://a.example/": "link has no token"} {
		_, err := config.ParseLink(text)
		testutil.CheckError(t, err, expected)
	}
}

func FuzzDeploymentRoundTrip(f *testing.F) {
	encoded, err := newCluster(f).Deployment.Encode()
	testutil.CheckNoError(f, err)
	f.Add(regexp.MustCompile(`(?m)^ *#.*\n`).ReplaceAll(encoded, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), config.DeploymentFileName)
		testutil.CheckNoError(t, os.WriteFile(path, data, 0o600))
		first, err := config.LoadDeployment(path)
		if err != nil {
			return
		}
		encoded, err := first.Encode()
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, os.WriteFile(path, encoded, 0o600))
		second, err := config.LoadDeployment(path)
		testutil.CheckNoError(t, err)
		checkEqual(t, "deployment after a round trip", second, first)
	})
}
