// Package provision creates the deployment, keys and tokens of a testbed run. They follow from a
// seed, so every worker derives the same ones. They protect nothing outside the run.
package provision

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
)

// MeetingName is the meeting of every run.
const MeetingName = "bench"

// IngestPort is the emulated port of a server's ingest machine. Its cells have the following ports.
const IngestPort = 7000

const (
	// maxCellCount is the most cell addresses that a configuration file may have.
	maxCellCount = 64
	// tokenMargin keeps tokens valid on a host whose clock is wrong by the largest offset.
	tokenMargin = 48 * time.Hour
)

// Credentials holds what the nodes of a run need to authenticate each other.
type Credentials struct {
	// Deployment has the servers' emulated addresses, and no URLs.
	Deployment *deployment.Deployment
	Keys       auth.DeploymentKeys
	plan       *plan.Plan
	primitives suite.Suite
	expiry     time.Time
}

// New returns the credentials of run, whose hosts are in network. startTime is the calendar time at
// the start of the run.
func New(run *plan.Plan, network *link.Network, primitives suite.Suite, startTime time.Time) *Credentials {
	servers := &deployment.Deployment{}
	for regionIndex, region := range run.Scenario.Regions {
		// A region without servers would count as parked in ListGuestRegions.
		servers.Regions = append(servers.Regions, deployment.Region{Name: region.Name, Servers: make([]deployment.Server, region.ServerCount)})
		if region.FallbackRegion != nil {
			servers.Regions[regionIndex].FallbackRegion = run.Scenario.Regions[*region.FallbackRegion].Name
		}
	}
	for regionIndex, region := range run.Scenario.Regions {
		cellCount := min(run.GetServerCoreCount(regionIndex)-1, maxCellCount) // A server would leave further cells idle.
		cellCount *= 1 + len(servers.ListGuestRegions(regionIndex))
		for index := range region.ServerCount {
			address := network.GetHost(run.GetServerHost(regionIndex, index)).GetPublicAddress()
			server := deployment.Server{Name: fmt.Sprintf("region-%d-server-%d", regionIndex, index), IngestAddress: netip.AddrPortFrom(address, IngestPort)}
			for shard := range cellCount {
				server.CellAddresses = append(server.CellAddresses, netip.AddrPortFrom(address, uint16(IngestPort+1+shard)))
			}
			servers.Regions[regionIndex].Servers[index] = server
		}
	}
	entropy := rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "meshrelay testbed keys %d %d", run.Scenario.Seed, startTime.UnixNano())))
	return &Credentials{
		Deployment: servers, Keys: auth.GenerateDeploymentKeys(primitives, entropy, servers),
		plan: run, primitives: primitives, expiry: startTime.Add(run.End + tokenMargin),
	}
}

// StagingLead is how long before a scenario's go_live_at the producer brings the speakers on stage.
const StagingLead = 3 * time.Second

// ProducerSubject is the subject of the producer's token.
const ProducerSubject = "producer"

// GetSubject returns the subject of the token of the attendee or speaker with the given host index.
func GetSubject(run *plan.Plan, host int) string {
	role, index := run.LocateHost(host)
	if role == link.Speaker {
		return fmt.Sprintf("%v-%d", auth.Speaker, index)
	}
	return fmt.Sprintf("%v-%d", auth.Attendee, index)
}

// IssueProducerToken returns the token with which a run gives its commands.
func (credentials *Credentials) IssueProducerToken() (string, error) {
	claims := auth.Claims{Meeting: MeetingName, Expiry: credentials.expiry, Role: auth.Producer, Subject: ProducerSubject}
	return auth.IssueToken(credentials.primitives, credentials.Keys.AuthorityKey, claims)
}

// IssueToken returns the token of the attendee or speaker with the given host index. It is safe for
// concurrent use.
func (credentials *Credentials) IssueToken(host int) (string, error) {
	role, index := credentials.plan.LocateHost(host)
	claims := auth.Claims{Meeting: MeetingName, Expiry: credentials.expiry}
	switch role {
	case link.Attendee:
		claims.Role, claims.Region = auth.Attendee, credentials.Deployment.Regions[credentials.plan.Attendees[index].Region].Name
		if credentials.plan.Attendees[index].IsOfficeRelay {
			claims.Role = auth.Relay
		}
	case link.Speaker:
		speaker := credentials.plan.Speakers[index]
		claims.Role, claims.Region, claims.Speaker = auth.Speaker, credentials.Deployment.Regions[speaker.Region].Name, speaker.ID
		if claims.Language = speaker.Language; speaker.IsInterpreter() {
			claims.Role = auth.Interpreter
		}
	default:
		return "", fmt.Errorf("issue token: host %d is a server, expected an attendee or a speaker", host)
	}
	claims.Subject = GetSubject(credentials.plan, host)
	claims.Name = claims.Subject
	return auth.IssueToken(credentials.primitives, credentials.Keys.AuthorityKey, claims)
}
