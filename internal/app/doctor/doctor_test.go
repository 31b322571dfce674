package doctor_test

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/doctor"
	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/app/probe"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/testbed/testutil"
)

// faults describes the path between the doctor and the test's server.
type faults struct {
	// maxUDPBytes drops longer datagrams, unless it is 0.
	maxUDPBytes int
	// mappedPorts has the source port that each of the two server machines observes, unless it is 0.
	mappedPorts        [2]uint16
	clockOffset        time.Duration
	isWebSocketDenied  bool
	isResponseBuffered bool
	isWebRTCBlocked    bool
	isLinkDown         bool
	// certificate replaces that of package httptest, unless it is nil.
	certificate *tls.Certificate
	// serverName replaces the name of the configuration that the server runs, unless it is empty.
	serverName string
	// options replaces the body of /api/options, unless it is empty.
	options string
	// meetingStatus, unless it is 0, and meetingBody are the response of /api/meeting.
	meetingStatus int
	meetingBody   string
	// consoleStatus, unless it is 0, is the status of /api/console/session.
	consoleStatus int
}

// probeResponder is a server machine behind faults.
type probeResponder struct {
	*session.Table
	node.Network
	maxUDPBytes int
	mappedPort  uint16
	source      node.Endpoint
}

func (responder *probeResponder) HandlePacket(now clock.Instant, source node.Endpoint, packet []byte) {
	if responder.source = source; responder.mappedPort != 0 {
		source.Address = netip.AddrPortFrom(source.Address.Addr(), responder.mappedPort)
	}
	if source.IsStream || responder.maxUDPBytes == 0 || len(packet) <= responder.maxUDPBytes {
		responder.Table.HandlePacket(now, source, packet)
	}
}

func (responder *probeResponder) SendPacket(_ node.Endpoint, packet []byte) {
	responder.Network.SendPacket(responder.source, packet)
}

// startServer returns a one-server cluster on loopback, and a configuration that checks it.
func startServer(t *testing.T, path faults) (*config.Cluster, doctor.Config) {
	t.Helper()
	mux := http.NewServeMux()
	var addresses []netip.AddrPort
	for index, streamPath := range []string{streamwire.IngestStreamPath, streamwire.GetCellStreamPath(0)} {
		host, err := native.OpenHost(native.HostConfig{ListenAddress: netip.MustParseAddrPort("127.0.0.1:0")})
		testutil.CheckNoError(t, err)
		t.Cleanup(host.Close)
		env, responder := host.GetEnvironment(), &probeResponder{Network: host, maxUDPBytes: path.maxUDPBytes, mappedPort: path.mappedPorts[index]}
		env.Network = responder
		responder.Table = session.NewTable(env, session.Config{IsServer: true})
		host.Start(responder)
		if addresses = append(addresses, host.Socket.GetAddress()); !path.isWebSocketDenied {
			mux.Handle(streamPath, host.Streams)
		}
	}
	server := httptest.NewUnstartedServer(mux)
	cluster, err := config.NewCluster(config.ClusterSpec{Meeting: "all-hands", Regions: []config.RegionSpec{{Name: "europe", Servers: []config.ServerSpec{{
		URL: "https://" + server.Listener.Addr().String(), IngestAddress: addresses[0], CellAddresses: addresses[1:],
	}}}}})
	testutil.CheckNoError(t, err)
	published, err := cluster.Deployment.Encode()
	testutil.CheckNoError(t, err)
	mux.HandleFunc(config.DeploymentPath, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(published) })
	mux.Handle(monitor.DescriptionPath, newMonitor(t, cluster.Deployment, path))
	mux.HandleFunc(daemon.ReadinessPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Date", time.Now().Add(path.clockOffset).UTC().Format(http.TimeFormat))
	})
	mux.HandleFunc(httpapi.EventProbePath, func(writer http.ResponseWriter, request *http.Request) {
		if path.isResponseBuffered {
			writer = httptest.NewRecorder()
		}
		httpapi.EventProbeHandler.ServeHTTP(writer, request)
	})
	mux.HandleFunc("/api/options", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, cmp.Or(path.options, fmt.Sprintf(`{"protocol_version": %d}`, session.ProtocolVersion)))
	})
	mux.HandleFunc("/api/meeting", func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(cmp.Or(path.meetingStatus, http.StatusNotFound))
		_, _ = fmt.Fprint(writer, path.meetingBody)
	})
	mux.HandleFunc("POST /api/rehearsal/join", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(writer, "{}") })
	mux.HandleFunc("/api/console/session", func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(cmp.Or(path.consoleStatus, http.StatusNotFound))
		_, _ = fmt.Fprint(writer, `{"detail": "console response"}`)
	})
	if path.certificate != nil {
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*path.certificate}}
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	return cluster, doctor.Config{Deployment: cluster.Deployment, HTTPClient: server.Client(), Timeout: 5 * time.Second, MeasureDisk: measureDisk}
}

func measureDisk(_ context.Context, directory string) (probe.Disk, error) {
	return probe.MeasureDisk(directory, doctor.SyncSampleCount)
}

// newMonitor describes a server with source and a WebRTC port.
func newMonitor(t *testing.T, source *config.Deployment, path faults) *monitor.Monitor {
	t.Helper()
	webRTC, err := gateway.Open(gateway.Config{ListenAddress: netip.MustParseAddrPort("127.0.0.1:0")})
	testutil.CheckNoError(t, err)
	t.Cleanup(webRTC.Close)
	if path.isWebRTCBlocked {
		webRTC.Close()
	}
	configuration := monitor.DescribeConfiguration(source, nil)
	loaded := &config.LoadedServer{Deployment: &config.Deployment{}}
	loaded.Name, loaded.Deployment.Regions = cmp.Or(path.serverName, "europe-1"), []deployment.Region{{Servers: []deployment.Server{{Name: "asia-1"}}}}
	return monitor.New(monitor.Config{
		Server: loaded, WebRTCPort: webRTC.GetSharedPort(), GetConfiguration: func() map[string]string { return configuration },
		GetIngestStatus: func() ingest.Status {
			return ingest.Status{Peers: []ingest.PeerStatus{{IsReachable: !path.isLinkDown}}}
		},
	})
}

// assertReport matches the report against each regular expression in patterns.
func assertReport(t *testing.T, checkConfig doctor.Config, patterns ...string) {
	t.Helper()
	findings, err := doctor.RunChecks(t.Context(), checkConfig)
	testutil.CheckNoError(t, err)
	var report strings.Builder
	if err := doctor.WriteReport(&report, findings); (err != nil) != strings.Contains(report.String(), "FAIL") {
		t.Errorf("error is %v, expected one exactly if a check failed:\n%s", err, &report)
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(report.String()) {
			t.Errorf("report does not match %q:\n%s", pattern, &report)
		}
	}
}

func TestRunChecksNamesNetworkFault(t *testing.T) {
	for name, testCase := range map[string]struct {
		path     faults
		expected []string
	}{
		"none":            {faults{}, []string{`\A(ok .*\n){9}\z`, `nat +none`}},
		"UDP blocked":     {faults{maxUDPBytes: 1}, []string{`WARN +udp +europe-1: no reply`, `ok +fallback`, `\[1\] .*allow UDP`}},
		"all blocked":     {faults{maxUDPBytes: 1, isWebSocketDenied: true}, []string{`FAIL +udp`, `WARN +fallback`, `pass WebSocket upgrades`}},
		"buffering proxy": {faults{isResponseBuffered: true}, []string{`FAIL +events +europe-1`, `buffering off`}},
		"older server":    {faults{options: `{}`}, []string{fmt.Sprintf(`FAIL +version .* is 2, and this program's is %d`, session.ProtocolVersion)}},
		"version 3":       {faults{options: `{"protocol_version": 3}`}, []string{`FAIL +version .* is 3, and this program's is`}},
		"newer server":    {faults{options: `{"protocol_version": 200}`}, []string{`FAIL +version .* is 200,`, `same release`}},
		"WebRTC blocked":  {faults{isWebRTCBlocked: true}, []string{`FAIL +webrtc +europe-1: no reply .* on UDP and TCP`}},
		"no link":         {faults{isLinkDown: true}, []string{`FAIL +links +europe-1: it has no link to asia-1`, `replaced host`}},
		"swapped hosts":   {faults{serverName: "europe-2"}, []string{`FAIL +deployment +europe-1: its host runs the configuration of europe-2`}},
		"small MTU":       {faults{maxUDPBytes: 1200}, []string{`FAIL +udp .*1232 bytes`, `Raise the MTU`}},
		"cone NAT":        {faults{mappedPorts: [2]uint16{7, 7}}, []string{`ok +nat +probably cone`}},
		"symmetric NAT":   {faults{mappedPorts: [2]uint16{7, 8}}, []string{`WARN +nat +symmetric`, `endpoint-independent`}},
		"wrong clock":     {faults{clockOffset: -90 * time.Minute}, []string{`WARN +clock .* is -1h(30|29)m`, `NTP`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, checkConfig := startServer(t, testCase.path)
			assertReport(t, checkConfig, testCase.expected...)
		})
	}
}

func TestRunChecksNamesConfigurationFault(t *testing.T) {
	t.Parallel()
	cluster, checkConfig := startServer(t, faults{})
	var err error
	checkConfig.Token, err = auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, auth.Claims{Meeting: "all-hands", Role: auth.Attendee, Expiry: time.Now().Add(-time.Hour)})
	testutil.CheckNoError(t, err)
	cluster.Deployment.Meeting = "next"
	assertReport(t, checkConfig, `FAIL +deployment +europe-1: meeting is "all-hands" there, and "next" here`, `FAIL +token +token has expired`)

	checkConfig.HTTPClient = &http.Client{}
	cluster.Deployment.Meeting = "all-hands"
	assertReport(t, checkConfig, `WARN +token .*servers' clocks, which are unknown`)
	_, findings := doctor.FetchDeployment(t.Context(), &checkConfig, cluster.Agent.Servers)
	if len(findings) != 1 || !strings.Contains(findings[0].Remedy, "root certificate") {
		t.Errorf("findings for an untrusted certificate are %+v, expected one about the root certificate", findings)
	}
}

func TestRunChecksRefusesALinkOfARenamedRegion(t *testing.T) {
	t.Parallel()
	cluster, checkConfig := startServer(t, faults{})
	claims := auth.Claims{Meeting: "all-hands", Role: auth.Attendee, Region: "emea", Expiry: time.Now().Add(time.Hour)}
	var err error
	checkConfig.Token, err = auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims)
	testutil.CheckNoError(t, err)
	assertReport(t, checkConfig, `FAIL +token .*"emea".*europe`)
}

func TestRunChecksNamesAnExpiringIntermediate(t *testing.T) {
	t.Parallel()
	root := testutil.IssueCertificate(t, "Root", nil, 1000*time.Hour)
	leaf := testutil.IssueCertificate(t, "Leaf", testutil.IssueCertificate(t, "Intermediate", root, 24*time.Hour), 1000*time.Hour)
	cluster, checkConfig := startServer(t, faults{certificate: leaf})
	directory := t.TempDir()
	cluster.Servers[0].TLS = config.TLS{CertificateFile: "tls.crt", KeyFile: "tls.key"}
	testutil.CheckNoError(t, cluster.Write(directory))
	var err error
	checkConfig.Server, err = config.LoadServer(config.GetServerConfigPath(directory, "europe-1"))
	testutil.CheckNoError(t, err)
	files := checkConfig.Server.TLS
	testutil.WriteKeyPair(t, root, files.CertificateFile, files.KeyFile)
	checkConfig.HTTPClient, err = httpapi.NewClient(files.CertificateFile)
	testutil.CheckNoError(t, err)
	testutil.WriteKeyPair(t, leaf, files.CertificateFile, files.KeyFile)
	assertReport(t, checkConfig, `WARN +certificate .*tls.crt: .*CN=Intermediate`, `WARN +certificate +europe-1: .*CN=Intermediate`)
}

func TestRunChecksExaminesServerHost(t *testing.T) {
	t.Parallel()
	cluster, checkConfig := startServer(t, faults{})
	directory := t.TempDir()
	cluster.Servers[0].TLS = config.TLS{CertificateFile: "tls.pem", KeyFile: "tls.pem"}
	testutil.CheckNoError(t, cluster.Write(directory))
	loaded, err := config.LoadServer(config.GetServerConfigPath(directory, "europe-1"))
	testutil.CheckNoError(t, err)
	checkConfig.Server = loaded
	assertReport(t, checkConfig, `disk .*GiB free`, `disk .*synchronized writes`, `FAIL +certificate .*tls.pem`, `WARN +deployment +region europe has 1 server`)

	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testutil.CheckNoError(t, err)
	encodedKey, err := x509.MarshalECPrivateKey(key)
	testutil.CheckNoError(t, err)
	loopback := []net.IP{net.IPv4(127, 0, 0, 1)}
	clientTransport, _ := checkConfig.HTTPClient.Transport.(*http.Transport)
	for expected, template := range map[string]*x509.Certificate{
		`Renew the certificate before`: {IPAddresses: loopback, NotAfter: time.Now().Add(time.Hour)},
		`Check this machine's date`:    {IPAddresses: loopback, NotAfter: time.Now().Add(-time.Hour)},
		`certificate for the host`:     {DNSNames: []string{"other.example"}, NotAfter: time.Now().AddDate(1, 0, 0)},
	} {
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		testutil.CheckNoError(t, err)
		text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encodedKey})...)
		testutil.CheckNoError(t, os.WriteFile(loaded.TLS.CertificateFile, text, 0o600))
		clientTransport.TLSClientConfig.RootCAs.AppendCertsFromPEM(text)
		assertReport(t, checkConfig, expected)
	}

	loaded.DataDirectory = filepath.Join(loaded.TLS.CertificateFile, "data")
	assertReport(t, checkConfig, `FAIL +disk`)
}
