package parking

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/doctor"
	"example.com/meshrelay/internal/protocol/deployment"
)

// probeTimeout is the default of `meshrelay doctor`.
const probeTimeout = 5 * time.Second

// Check waits up to Timeout until every server is in order and reaches all others. It returns their findings, and those of the paths
// from this machine. It changes nothing.
func (operator *Operator) Check(ctx context.Context) ([]doctor.Finding, error) {
	source, servers := operator.Directory.Deployment, operator.listAllServers()
	serverFindings := make([]doctor.Finding, len(servers))
	fmt.Fprintf(operator.Output, "Waiting up to %v for %d servers.\n", operator.Timeout, len(servers))
	_ = operator.retryUntilTimeout(ctx, func() error { // serverFindings has the errors.
		return callServers(servers, func(index int, server deployment.Server) error {
			serverFindings[index] = operator.checkServer(ctx, server)
			if serverFindings[index].Severity != doctor.Passed {
				return errors.New(serverFindings[index].Detail)
			}
			return nil
		})
	})
	findings, err := doctor.RunChecks(ctx, doctor.Config{Deployment: source, HTTPClient: operator.Client, Timeout: probeTimeout})
	findings = append(findings, serverFindings...)
	if source.Parking.TargetRegion != "" {
		findings = append(findings, doctor.Finding{Severity: doctor.Failed, Check: "parking", Detail: "a parking into " + source.Parking.TargetRegion + " is unfinished",
			Remedy: "Repeat `meshrelay deployment park`, or undo it with --cancel."})
	}
	if parked := source.ListParkedRegions(); len(parked) > 0 {
		findings = append(findings, doctor.Finding{Severity: doctor.Warning, Check: "parking", Detail: "nobody can join in " + strings.Join(parked, ", "),
			Remedy: "Run `meshrelay deployment resume` before the next meeting."})
	}
	return findings, err
}

func (operator *Operator) checkServer(ctx context.Context, server deployment.Server) doctor.Finding {
	finding := doctor.Finding{Severity: doctor.Failed, Check: "server"}
	switch status, err := operator.fetchStatus(ctx, server); {
	case err != nil:
		finding.Detail, finding.Remedy = err.Error(), "On the server's host, read `cloud-init status --long` and `journalctl -u 'meshrelay-server@*'`."
	case len(status.UnreachableServers) > 0:
		finding.Detail = "has no link to " + strings.Join(status.UnreachableServers, ", ")
		finding.Remedy = "Start those servers, and open the UDP ports of ingest_address between all servers."
	case len(status.Problems) > 0:
		finding.Detail = fmt.Sprintf("reports %d problem(s), the first: %s", len(status.Problems), status.Problems[0].Detail)
		finding.Remedy = "The console lists all problems, and the runbooks explain them."
	case !operator.hasSharedName(ctx, server):
		finding.Detail = "has a certificate without the host name of link_url"
		finding.Remedy = "Add that name to the certificate. With ACME, let its port 80 lead only to running servers, and wait for the next order."
	default:
		finding.Severity, finding.Detail = doctor.Passed, "has caught up, reaches all others and reports no problem"
	}
	finding.Detail = server.Name + " " + finding.Detail
	return finding
}

// hasSharedName is false if link_url uses TLS, and the certificate of server lacks its host name. With ACME, a server starts with such a one.
func (operator *Operator) hasSharedName(ctx context.Context, server deployment.Server) bool {
	shared, err := url.Parse(operator.Directory.Deployment.LinkURL)
	if err != nil || shared.Scheme != "https" {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, server.URL+config.DeploymentPath, nil)
	if err != nil {
		return false
	}
	request.Close = true // A connection keeps the certificate of its handshake.
	response, err := operator.Client.Do(request)
	return err == nil && response.Body.Close() == nil && (response.TLS == nil || response.TLS.PeerCertificates[0].VerifyHostname(shared.Hostname()) == nil)
}
