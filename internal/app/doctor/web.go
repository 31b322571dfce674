package doctor

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/protocol/deployment"
)

// maxClockError is well above the error of the Date header, which has a resolution of 1 s.
const maxClockError = 30 * time.Second

// webResult is what one server's URL revealed.
type webResult struct {
	findings    []Finding
	serverName  string
	isReachable bool
	// clockOffset is the server's calendar time minus this machine's, if hasClockOffset.
	clockOffset    time.Duration
	hasClockOffset bool
	token          tokenAnswer
}

func checkWeb(ctx context.Context, checkConfig *Config, server *deployment.Server) webResult {
	result := webResult{serverName: server.Name}
	addFinding := func(finding Finding) { result.findings = append(result.findings, finding) }
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+daemon.ReadinessPath, nil)
	if err != nil {
		addFinding(explainRequestError(server.Name, err))
		return result
	}
	client := *checkConfig.HTTPClient
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	response, err := client.Do(request)
	if err != nil {
		addFinding(explainRequestError(server.Name, err))
		return result
	}
	defer response.Body.Close()
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		result.clockOffset, result.hasClockOffset = time.Until(date.Add(time.Second/2)), true
	}
	result.isReachable = true
	if response.StatusCode == http.StatusOK {
		addFinding(newFinding(Passed, "server", "", "%s: %s is ready", server.Name, server.URL))
		result.token = fetchTokenAnswer(ctx, checkConfig, &client, server.URL)
	} else {
		body, _ := io.ReadAll(io.LimitReader(response.Body, 100)) // The status alone is the finding.
		addFinding(newFinding(Failed, "server", "Read the server's log. If a proxy gave this answer, let it pass the server's URL.",
			"%s: %s answers %s: %q", server.Name, request.URL, response.Status, bytes.TrimSpace(body)))
	}
	if response.TLS != nil {
		addFinding(checkExpiry(server.Name, response.TLS.VerifiedChains))
	} else if !server.IngestAddress.Addr().IsLoopback() {
		addFinding(newFinding(Warning, "certificate", "Give the server an https URL and a certificate. Over http, tokens and the deployment's keys can be read and replaced on the path.",
			"%s: %s does not use TLS", server.Name, server.URL))
	}
	addFinding(checkProtocolVersion(ctx, &client, server))
	addFinding(checkEventStream(ctx, &client, server))
	result.findings = append(result.findings, checkDescription(ctx, checkConfig, &client, server)...)
	return result
}

// explainRequestError returns the finding for a failed HTTP request to the server with serverName.
func explainRequestError(serverName string, err error) Finding {
	if failure, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err); isCertificateError {
		return explainCertificateError(serverName, failure.Err)
	}
	return newFinding(Failed, "server", "Check that the server runs, and allow TCP to the port of its URL. Behind an HTTP proxy, set HTTPS_PROXY.", "%s: %v", serverName, err)
}

func explainCertificateError(name string, err error) Finding {
	remedy := "Put the intermediate certificates in the server's tls.certificate_file. For a private authority, or a proxy that inspects TLS, install its root certificate or name it in ca_file."
	if _, isHostnameError := errors.AsType[x509.HostnameError](err); isHostnameError {
		remedy = "Install a certificate for the host name of the server's URL."
	} else if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid && invalid.Reason == x509.Expired {
		remedy = "Check this machine's date. If it is right, renew the certificate."
	}
	return newFinding(Failed, "certificate", remedy, "%s: %v", name, err)
}

// checkExpiry judges the one of the verified chains that is valid longest.
func checkExpiry(name string, chains [][]*x509.Certificate) Finding {
	chain := slices.MaxFunc(chains, func(left, right []*x509.Certificate) int {
		return monitor.SelectFirstToExpire(left).NotAfter.Compare(monitor.SelectFirstToExpire(right).NotAfter)
	})
	certificate := monitor.SelectFirstToExpire(chain)
	finding := newFinding(Passed, "certificate", "", "%s: valid until %s", name, certificate.NotAfter.Format(time.DateOnly))
	if certificate != chain[0] {
		finding.Detail += fmt.Sprintf(", when its issuer %q expires", certificate.Subject)
	}
	if time.Until(certificate.NotAfter) < monitor.RenewalMargin {
		finding.Severity, finding.Remedy = Warning, "Renew the certificate before the meeting. The server reads the new file without a restart."
	}
	return finding
}

// checkClock compares calendar times, and returns the time of the server that differs most, or the zero value.
// Servers use calendar time for token expiry and to detect asymmetric paths, and every machine for certificates.
func checkClock(results []webResult, isServerHost bool) (findings []Finding, serverTime time.Time) {
	var worst webResult
	for _, result := range results {
		if result.hasClockOffset && result.clockOffset.Abs() >= worst.clockOffset.Abs() {
			worst = result
		}
	}
	if !worst.hasClockOffset {
		return nil, time.Time{}
	}
	serverTime = time.Now().Add(worst.clockOffset)
	if worst.clockOffset.Abs() <= maxClockError {
		return []Finding{newFinding(Passed, "clock", "", "within %v of every server that answered", worst.clockOffset.Abs().Truncate(time.Second)+time.Second)}, serverTime
	}
	severity := Warning
	if isServerHost {
		severity = Failed
	}
	return []Finding{newFinding(severity, "clock", "Turn on time synchronization (NTP) on this machine and on the servers. Token and certificate expiry depend on it.",
		"%s's time minus this machine's is %v", worst.serverName, worst.clockOffset.Round(time.Second))}, serverTime
}
