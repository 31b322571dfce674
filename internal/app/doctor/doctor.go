// Package doctor checks whether this machine can take part in a meeting, and says what to change. It
// contacts only the servers of the given deployment.
package doctor

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/probe"
	"example.com/meshrelay/internal/protocol/deployment"
)

// Severity is the outcome of a check.
type Severity string

// The outcomes of a check.
const (
	Passed Severity = "ok"
	// Warning means that a meeting works, at lower quality or higher server egress.
	Warning Severity = "WARN"
	// Failed means that some part of a meeting does not work.
	Failed Severity = "FAIL"
)

// Finding is the result of one check.
type Finding struct {
	Severity Severity
	// Check names the check, and Detail states what was measured.
	Check, Detail string
	// Remedy says what to change. It is empty if Severity is Passed.
	Remedy string
}

func newFinding(severity Severity, check, remedy, format string, arguments ...any) Finding {
	return Finding{Severity: severity, Check: check, Detail: fmt.Sprintf(format, arguments...), Remedy: remedy}
}

// Config selects what RunChecks examines.
type Config struct {
	Deployment *config.Deployment
	// Region limits the checks to the servers of the region with this name, and of its fallback region. Empty selects all.
	Region     string
	HTTPClient *http.Client
	// Server adds the checks of a server's host. It is nil on an attendee's or speaker's machine.
	Server *config.LoadedServer
	// MeasureDisk returns the result of probe.MeasureDisk, or fails when ctx ends. It is needed with Server.
	MeasureDisk func(ctx context.Context, directory string) (probe.Disk, error)
	// Token is checked unless it is empty.
	Token string
	// Timeout bounds the wait for each server.
	Timeout time.Duration
}

// getDeploymentView returns the addresses at which this machine reaches the servers.
func (checkConfig *Config) getDeploymentView() *deployment.Deployment {
	if checkConfig.Server != nil {
		return checkConfig.Server.GetDeploymentView()
	}
	return &checkConfig.Deployment.Deployment
}

// RunChecks returns its findings within about Config.Timeout, or twice that on a server's host.
// The error is for a check that cannot run.
func RunChecks(ctx context.Context, checkConfig Config) ([]Finding, error) {
	var servers []deployment.Server
	var fallbackName string
	if index, err := checkConfig.Deployment.FindRegion(checkConfig.Region); err == nil {
		fallbackName = checkConfig.Deployment.Regions[index].FallbackRegion
	}
	for _, region := range checkConfig.getDeploymentView().Regions {
		if checkConfig.Region == "" || strings.EqualFold(checkConfig.Region, region.Name) || region.Name == fallbackName {
			servers = append(servers, region.ListServers()...)
		}
	}
	if len(servers) == 0 {
		_, err := checkConfig.Deployment.FindUnparkedRegion(checkConfig.Region)
		return nil, err
	}
	var findings []Finding
	if checkConfig.Server != nil {
		findings = checkServerHost(ctx, &checkConfig)
	}
	ctx, cancel := context.WithTimeout(ctx, checkConfig.Timeout)
	defer cancel()
	webResults := make([]webResult, len(servers))
	var workers sync.WaitGroup
	for index := range servers {
		workers.Go(func() { webResults[index] = checkWeb(ctx, &checkConfig, &servers[index]) })
	}
	var privateHosts map[string]bool
	workers.Go(func() { privateHosts = classifyHosts(ctx, checkConfig.Deployment.LinkURL, servers) })
	paths, err := probePaths(ctx, checkConfig.HTTPClient, servers)
	if workers.Wait(); err != nil {
		return nil, err
	}
	for index := range servers {
		findings = append(findings, webResults[index].findings...)
		findings = append(findings, paths.checkServer(&servers[index], webResults[index].isReachable, checkConfig.Server != nil)...)
	}
	if checkConfig.Server == nil {
		findings = append(findings, paths.checkNAT()...)
		findings = append(findings, paths.checkStreamAddress()...)
		findings = append(findings, checkAddressSpaces(checkConfig.Deployment.LinkURL, servers, privateHosts)...)
	}
	clockFindings, serverTime := checkClock(webResults, checkConfig.Server != nil)
	findings = append(findings, clockFindings...)
	if checkConfig.Token != "" {
		findings = append(findings, checkToken(checkConfig.Deployment, checkConfig.Token, serverTime, webResults))
	}
	return findings, nil
}

// WriteReport writes one line per finding, and each distinct remedy once. It returns an error if a
// check failed.
func WriteReport(output io.Writer, findings []Finding) error {
	var remedies []string
	counts := map[Severity]int{}
	for _, finding := range findings {
		counts[finding.Severity]++
		reference := ""
		if finding.Remedy != "" {
			if !slices.Contains(remedies, finding.Remedy) {
				remedies = append(remedies, finding.Remedy)
			}
			reference = fmt.Sprintf(" [%d]", 1+slices.Index(remedies, finding.Remedy))
		}
		fmt.Fprintf(output, "%-4s  %-11s  %s%s\n", finding.Severity, finding.Check, finding.Detail, reference)
	}
	if len(remedies) > 0 {
		fmt.Fprintln(output, "\nWhat to change:")
	}
	for index, remedy := range remedies {
		fmt.Fprintf(output, "[%d] %s\n", index+1, remedy)
	}
	if counts[Failed] > 0 {
		return fmt.Errorf("%d of %d checks failed", counts[Failed], len(findings))
	}
	return nil
}

// FetchDeployment returns the deployment from the first of serverURLs that publishes it. If none does,
// it returns nil and a finding for each.
func FetchDeployment(ctx context.Context, checkConfig *Config, serverURLs []string) (*config.Deployment, []Finding) {
	var findings []Finding
	for _, serverURL := range serverURLs {
		fetchCtx, cancel := context.WithTimeout(ctx, checkConfig.Timeout)
		fetched, err := config.FetchDeployment(fetchCtx, checkConfig.HTTPClient, serverURL)
		if cancel(); err == nil {
			return fetched, nil
		}
		findings = append(findings, explainRequestError(serverURL, err))
	}
	return nil, findings
}
