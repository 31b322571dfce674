package doctor

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/transport"
)

const (
	// One hour of 12 speakers at 1.4 Mbit/s is 7 GiB. expectedFreeBytes holds three.
	expectedFreeBytes = 21 << 30
	minFreeBytes      = 1 << 30
	// A chunk must be saved within 2 s, which includes two synchronizations in the worst case.
	maxSyncDuration = 250 * time.Millisecond
	syncSampleCount = 8
	syncSampleBytes = 64 << 10
)

func checkServerHost(loaded *config.LoadedServer, client *http.Client) []Finding {
	findings := append(checkDisk(loaded.DataDirectory), checkSocketBuffers()...)
	if loaded.TLS.CertificateFile != "" {
		findings = append(findings, checkCertificateFile(loaded, client))
	}
	if region := loaded.Deployment.Regions[loaded.ID.Region]; len(region.Servers) < 2 {
		findings = append(findings, newFinding(Warning, "deployment", "Add servers to the region: two to save chunks, three to keep saving while one is down.",
			"region %s has 1 server, so no chunk counts as saved", region.Name))
	}
	return findings
}

// checkDisk examines directory or, if the server has not created it yet, its nearest existing parent.
func checkDisk(directory string) []Finding {
	for filepath.Dir(directory) != directory {
		if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		directory = filepath.Dir(directory)
	}
	slowest, syncErr := measureSync(directory)
	freeBytes, spaceErr := getFreeBytes(directory)
	if err := cmp.Or(syncErr, spaceErr); err != nil {
		return []Finding{newFinding(Failed, "disk", "Set data_directory to a directory that the server's user can write, and run this check as that user.", "%v", err)}
	}
	space := newFinding(Passed, "disk", "", "%s has %.1f GiB free", directory, float64(freeBytes)/(1<<30))
	if freeBytes < expectedFreeBytes {
		space.Severity, space.Remedy = Warning, "Free space, or set data_directory to a larger disk. Each speaker of the region needs 0.6 GiB an hour."
	}
	if freeBytes < minFreeBytes {
		space.Severity = Failed
	}
	speed := newFinding(Passed, "disk", "", "the slowest of %d synchronized writes took %v", syncSampleCount, slowest.Round(100*time.Microsecond))
	if slowest > maxSyncDuration {
		speed.Severity, speed.Remedy = Warning, "Set data_directory to a local SSD. Live media does not wait for the disk, but \"saved\" does."
	}
	return []Finding{space, speed}
}

func measureSync(directory string) (slowest time.Duration, err error) {
	file, err := os.CreateTemp(directory, "doctor-*.tmp")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	for range syncSampleCount {
		start := time.Now()
		_, err := file.Write(make([]byte, syncSampleBytes))
		if err = cmp.Or(err, file.Sync()); err != nil {
			return 0, err
		}
		slowest = max(slowest, time.Since(start))
	}
	return slowest, nil
}

// checkSocketBuffers reads Linux's limits. Other systems have no such files, and get no finding.
func checkSocketBuffers() (findings []Finding) {
	for _, name := range []string{"rmem_max", "wmem_max"} {
		text, _ := os.ReadFile("/proc/sys/net/core/" + name)
		if limit, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && limit < transport.SocketBufferBytes {
			findings = append(findings, newFinding(Warning, "udp", "Raise net.core.rmem_max and net.core.wmem_max with sysctl, or bursts of packets are dropped.",
				"net.core.%s is %d, expected at least %d", name, limit, transport.SocketBufferBytes))
		}
	}
	return findings
}

// checkCertificateFile verifies the configured chain as client would, without a running server.
func checkCertificateFile(loaded *config.LoadedServer, client *http.Client) Finding {
	path := loaded.TLS.CertificateFile
	pair, err := tls.LoadX509KeyPair(path, loaded.TLS.KeyFile)
	if err != nil {
		return newFinding(Failed, "certificate", "Put the PEM certificate chain and its key at tls.certificate_file and tls.key_file.", "%s: %v", path, err)
	}
	options := x509.VerifyOptions{Intermediates: x509.NewCertPool()}
	if serverURL, err := url.Parse(loaded.Deployment.GetServer(loaded.ID).URL); err == nil {
		options.DNSName = serverURL.Hostname()
	}
	if clientTransport, isStandard := client.Transport.(*http.Transport); isStandard && clientTransport.TLSClientConfig != nil {
		options.Roots = clientTransport.TLSClientConfig.RootCAs
	}
	for _, encoded := range pair.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return explainCertificateError(path, err)
		}
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := pair.Leaf.Verify(options); err != nil {
		return explainCertificateError(path, err)
	}
	return checkExpiry(path, pair.Leaf)
}
