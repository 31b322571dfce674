package doctor

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/probe"
	"example.com/meshrelay/internal/driver/native"
)

const (
	// One hour of 12 speakers at 1.4 Mbit/s is 7 GiB. expectedFreeBytes holds three.
	expectedFreeBytes = 21 << 30
	// A chunk must be saved within 2 s, which includes two synchronizations in the worst case.
	maxSyncDuration = 250 * time.Millisecond
	// SyncSampleCount is the number of writes that Config.MeasureDisk makes.
	SyncSampleCount = 8
)

func checkServerHost(ctx context.Context, checkConfig *Config) []Finding {
	loaded, client := checkConfig.Server, checkConfig.HTTPClient
	findings := slices.Concat(checkDisk(ctx, checkConfig), checkSocketBuffers(), checkCongestionControl())
	if loaded.GetCertificateFiles().CertificateFile != "" {
		findings = append(findings, checkCertificateFile(loaded, client))
	}
	if region := loaded.Deployment.Regions[loaded.ID.Region]; region.CountServers() < 2 {
		findings = append(findings, newFinding(Warning, "deployment", "Add servers to the region: two to save chunks, three to keep saving while one is down.",
			"region %s has 1 server, so no chunk counts as saved", region.Name))
	}
	return findings
}

func checkDisk(ctx context.Context, checkConfig *Config) []Finding {
	ctx, cancel := context.WithTimeout(ctx, checkConfig.Timeout)
	defer cancel()
	disk, err := checkConfig.MeasureDisk(ctx, checkConfig.Server.DataDirectory)
	switch {
	case err != nil && ctx.Err() != nil:
		return []Finding{newFinding(Failed, "disk", "The disk is frozen or far too slow. Read the kernel's log, and look for a snapshot or backup that has frozen the file system.",
			"%d synchronized writes to %s have not completed after %v", SyncSampleCount, checkConfig.Server.DataDirectory, checkConfig.Timeout)}
	case err != nil:
		return []Finding{newFinding(Failed, "disk", "Set data_directory to a directory with free space that the server's user can write, and run this check as that user.", "%v", err)}
	}
	space := newFinding(Passed, "disk", "", "%s has %.1f GiB free", disk.Directory, float64(disk.FreeBytes)/(1<<30))
	if disk.FreeBytes < expectedFreeBytes {
		space.Severity, space.Remedy = Warning, "Free space, or set data_directory to a larger disk. Each speaker of the region needs 0.6 GiB an hour."
	}
	if disk.FreeBytes < probe.MinFreeBytes {
		space.Severity = Failed
	}
	speed := newFinding(Passed, "disk", "", "the slowest of %d synchronized writes took %v", SyncSampleCount, disk.SlowestSync.Round(100*time.Microsecond))
	if disk.SlowestSync > maxSyncDuration {
		speed.Severity, speed.Remedy = Warning, "Set data_directory to a local SSD. Live media does not wait for the disk, but \"saved\" does."
	}
	return []Finding{space, speed}
}

// checkSocketBuffers reads Linux's limits. Other systems have no such files, and get no finding.
func checkSocketBuffers() (findings []Finding) {
	for _, name := range []string{"rmem_max", "wmem_max"} {
		text, _ := os.ReadFile("/proc/sys/net/core/" + name)
		if limit, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && limit < native.SocketBufferBytes {
			findings = append(findings, newFinding(Warning, "udp", "Raise net.core.rmem_max and net.core.wmem_max with sysctl, or bursts of packets are dropped.",
				"net.core.%s is %d, expected at least %d", name, limit, native.SocketBufferBytes))
		}
	}
	return findings
}

// checkCongestionControl reads the algorithms that Linux lets a program without privileges select.
func checkCongestionControl() []Finding {
	text, err := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control")
	if err != nil || slices.Contains(strings.Fields(string(text)), native.CongestionControl) {
		return nil
	}
	const remedy = "Set net.ipv4.tcp_congestion_control to bbr with sysctl, or attendees on lossy paths without UDP lose media."
	return []Finding{newFinding(Warning, "tcp", remedy, "the allowed congestion control algorithms are %s, expected %s among them",
		strings.TrimSpace(string(text)), native.CongestionControl)}
}

// checkCertificateFile verifies the configured chain as client would, without a running server.
func checkCertificateFile(loaded *config.LoadedServer, client *http.Client) Finding {
	files := loaded.GetCertificateFiles()
	path := files.CertificateFile
	pair, err := tls.LoadX509KeyPair(path, files.KeyFile)
	if err != nil && files.ACME.DirectoryURL != "" {
		return newFinding(Failed, "certificate", "Start the server with TCP port 80 open. Its log says why ACME gave no certificate.", "%s: %v", path, err)
	}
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
	chains, err := pair.Leaf.Verify(options)
	if err != nil {
		return explainCertificateError(path, err)
	}
	return checkExpiry(path, chains)
}
