package daemon_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

const monitoringDirectory = "../../../packaging/monitoring/"

func readText(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	testutil.CheckNoError(t, err)
	return string(data)
}

func findAll(t *testing.T, pattern, text string) [][]string {
	t.Helper()
	matches := regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1)
	if len(matches) == 0 {
		t.Fatalf("match count of %q is 0, expected at least 1", pattern)
	}
	return matches
}

func TestPromtoolAcceptsTheRulesAndTheDashboardQueries(t *testing.T) {
	t.Parallel()
	var rules []map[string]string
	for _, query := range testutil.ReadDashboardQueries(t) {
		rules = append(rules, map[string]string{"record": "panel", "expr": query})
	}
	encoded, err := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": rules}}})
	path := filepath.Join(t.TempDir(), "dashboard.yaml")
	testutil.CheckNoError(t, errors.Join(err, os.WriteFile(path, encoded, 0o600)))
	for _, arguments := range [][]string{
		{"check", "config", monitoringDirectory + "prometheus.yaml"}, {"test", "rules", monitoringDirectory + "alerts_test.yaml"}, {"check", "rules", path},
	} {
		if output, err := exec.Command(testutil.FindProgram(t, "promtool"), arguments...).CombinedOutput(); err != nil {
			t.Errorf("promtool %q failed with %v, expected success:\n%s", arguments, err, output)
		}
	}
}

func TestEveryProblemHasAnAlertAndEveryAlertARunbookAndATest(t *testing.T) {
	t.Parallel()
	rules, runbooks := readText(t, monitoringDirectory+"alerts.yaml"), readText(t, "../../../docs/operations/runbooks.md")
	kinds := findAll(t, `Kind = ("\w+")`, readText(t, "../monitor/monitor.go"))
	for _, kind := range kinds {
		if !strings.Contains(rules, "meshrelay_problem{kind="+kind[1]+"}") {
			t.Errorf("no alert selects the kind %s", kind[1])
		}
	}
	if count := strings.Count(rules, "meshrelay_problem{"); count != len(kinds) {
		t.Errorf("%d alerts select a kind, expected %d", count, len(kinds))
	}
	for _, alert := range findAll(t, `- alert: (\w+)`, rules) {
		if !strings.Contains(runbooks, "### "+alert[1]+"\n") || !strings.Contains(rules, "runbooks.md#"+strings.ToLower(alert[1])+"\n") {
			t.Errorf("alert %s has no section in docs/operations/runbooks.md, or no link to it", alert[1])
		}
		if !strings.Contains(readText(t, monitoringDirectory+"alerts_test.yaml"), "alertname: "+alert[1]+"\n") {
			t.Errorf("alerts_test.yaml omits %s", alert[1])
		}
	}
}

// writeExpiredCertificate returns valid with a certificate that expired an hour ago.
func writeExpiredCertificate(t *testing.T, valid config.TLS) config.TLS {
	t.Helper()
	pair, err := tls.LoadX509KeyPair(valid.CertificateFile, valid.KeyFile)
	testutil.CheckNoError(t, err)
	pair.Leaf.NotBefore, pair.Leaf.NotAfter = time.Now().Add(-2*time.Hour), time.Now().Add(-time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	testutil.CheckNoError(t, err)
	expired := config.TLS{CertificateFile: filepath.Join(t.TempDir(), "expired.pem"), KeyFile: valid.KeyFile, CAFile: valid.CertificateFile}
	testutil.CheckNoError(t, os.WriteFile(expired.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	return expired
}

func TestAnExpiredCertificateIsNamedAndEveryQueriedMetricIsExported(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, func(cluster *testCluster) {
		cluster.Servers[1].TLS = writeExpiredCertificate(t, cluster.Servers[1].TLS)
	}, "europe")
	cluster.client.Transport.(*http.Transport).TLSClientConfig.InsecureSkipVerify = true // It waits for the readiness of both servers.
	cluster.startServers(t)
	for index, fragment := range []string{`kind="url_failing",region="europe",server="europe-1",subject="europe-2"`, `kind="certificate_expiry",region="europe",server="europe-2"`} {
		testutil.WaitUntil(t, "the metrics contain "+fragment, func() bool { return strings.Contains(cluster.fetchMetrics(t, index), fragment) })
	}
	exposition := cluster.fetchMetrics(t, 1)
	queries := strings.Join(testutil.ReadDashboardQueries(t), "\n") + readText(t, monitoringDirectory+"alerts.yaml")
	for _, selector := range findAll(t, `\b((?:meshrelay|process)_\w+)(?:\{(.*?)\})?`, queries) {
		patterns := []string{`[{ ]`}
		for _, matcher := range regexp.MustCompile(`(\w+)=~?"(.*?)"`).FindAllStringSubmatch(selector[2], -1) {
			for value := range strings.SplitSeq(matcher[2], "|") {
				if selector[1] != "meshrelay_problem" { // Its kinds are exported only during their faults.
					patterns = append(patterns, `\{.*\b`+matcher[1]+`="`+value+`"`)
				}
			}
		}
		for _, pattern := range patterns {
			if !regexp.MustCompile(`(?m)^` + selector[1] + pattern).MatchString(exposition) {
				t.Errorf("no exported sample matches %s", selector[0])
			}
		}
	}
	manual := readText(t, "../../../docs/operations/monitoring.md")
	for _, match := range findAll(t, `(?m)^# TYPE meshrelay_(\w+)`, exposition) {
		if !strings.Contains(manual, "`"+match[1]+"`") {
			t.Errorf("docs/operations/monitoring.md omits the metric %s", match[1])
		}
	}
}
