package browsertest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// nginxConfig takes the address, the certificate, its key, the server's address and further directives. Apart from
// its paths, it changes no default that the WebSocket fallback does not need.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	server {
		listen %s ssl; ssl_certificate %s; ssl_certificate_key %s;
		location / { proxy_pass http://%s; %s }
		location /stream/ {
			proxy_pass http://%[4]s;
			proxy_http_version 1.1;
			proxy_set_header Upgrade $http_upgrade;
			proxy_set_header Connection upgrade;
		}
	}
}`

// startProxiedCluster returns one server whose URL is that of nginx with TLS.
func startProxiedCluster(t *testing.T, directives string) *localcluster.Cluster {
	t.Helper()
	certificateFile, keyFile, _ := testutil.WriteCertificate(t)
	return startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: func(files *config.Cluster) {
		server := &files.Deployment.Regions[0].Servers[0]
		address, directory := strings.TrimPrefix(server.URL, "http://"), t.TempDir()
		upstream := strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)
		configPath := filepath.Join(directory, "nginx.conf")
		testutil.CheckNoError(t, os.WriteFile(configPath, fmt.Appendf(nil, nginxConfig, address, certificateFile, keyFile, upstream, directives), 0o600))
		nginx := exec.CommandContext(t.Context(), testutil.FindProgram(t, "nginx"), "-p", directory, "-c", configPath)
		nginx.Stderr = t.Output()
		testutil.CheckNoError(t, nginx.Start())
		t.Cleanup(func() { _ = nginx.Wait() })
		testutil.WaitUntil(t, "nginx listens", func() bool {
			connection, err := net.Dial("tcp", address)
			return err == nil && connection.Close() == nil
		})
		files.Servers[0].Listen.HTTP, server.URL = upstream, "https://"+address
		files.Agent.Servers, files.Agent.CAFile = []string{server.URL}, certificateFile
	}})
}

func checkDoctorReport(t *testing.T, cluster *localcluster.Cluster, pattern string) {
	t.Helper()
	report, _ := exec.Command(getProgram(t), "doctor", "--ca-file", cluster.Agent.CAFile, cluster.Agent.Servers[0]).CombinedOutput()
	if !regexp.MustCompile(pattern).Match(report) {
		t.Errorf("doctor's report does not match %q:\n%s", pattern, report)
	}
}

func TestPagesWorkThroughNginx(t *testing.T) {
	runInParallel(t)
	cluster := startProxiedCluster(t, "")
	speakerPicture := startClipSpeaker(t, cluster)
	browser := startBrowser(t, chromedp.Flag("ignore-certificate-errors", true))
	console := browser.openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	console.waitForText("#speakers", "Speaker A")
	viewer := browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "viewer", Role: auth.Attendee}))
	viewer.click("#join")
	viewer.waitForPicture("#stage", speakerPicture)
	console.submitText("banner-text", "Back in five minutes")
	viewer.waitForText("#banner", "Back in five minutes")
	checkDoctorReport(t, cluster, `(?s)ok +events.*ok +fallback`)
}

func TestDoctorFindsAProxyThatBuffersEventStreams(t *testing.T) {
	t.Parallel()
	checkDoctorReport(t, startProxiedCluster(t, "proxy_ignore_headers X-Accel-Buffering;"), `FAIL +events`)
}
