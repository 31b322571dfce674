// Package provision creates the deployment, keys and tokens of a testbed run. They follow from a
// seed, so every worker derives the same ones. They protect nothing outside the run.
package provision

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/suite"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
)

// MeetingName is the meeting of every run.
const MeetingName = "bench"

// IngestPort is the emulated port of a server's ingest machine. Its cells have the following ports.
const IngestPort = 7000

const (
	// attendeesPerCell keeps a cell within about one core.
	attendeesPerCell = 2500
	maxCellCount     = 16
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
	attendeeCounts := make([]int, len(run.Scenario.Regions))
	for _, attendee := range run.Attendees {
		attendeeCounts[attendee.Region]++
	}
	servers := &deployment.Deployment{}
	for regionIndex, region := range run.Scenario.Regions {
		servers.Regions = append(servers.Regions, deployment.Region{Name: region.Name, ExpectedAttendeeCount: attendeeCounts[regionIndex]})
		cellCount := min(attendeeCounts[regionIndex]/(region.ServerCount*attendeesPerCell)+1, maxCellCount)
		for index := range region.ServerCount {
			address := network.GetHost(run.GetServerHost(regionIndex, index)).GetPublicAddress()
			server := deployment.Server{Name: fmt.Sprintf("region-%d-server-%d", regionIndex, index), IngestAddress: netip.AddrPortFrom(address, IngestPort)}
			for shard := range cellCount {
				server.CellAddresses = append(server.CellAddresses, netip.AddrPortFrom(address, uint16(IngestPort+1+shard)))
			}
			servers.Regions[regionIndex].Servers = append(servers.Regions[regionIndex].Servers, server)
		}
	}
	entropy := rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "meshrelay testbed keys %d %d", run.Scenario.Seed, startTime.UnixNano())))
	return &Credentials{
		Deployment: servers, Keys: auth.GenerateDeploymentKeys(primitives, entropy, servers),
		plan: run, primitives: primitives, expiry: startTime.Add(run.End + tokenMargin),
	}
}

// IssueToken returns the token of the attendee or speaker with the given host index. It is safe for
// concurrent use.
func (credentials *Credentials) IssueToken(host int) (string, error) {
	role, index := credentials.plan.LocateHost(host)
	claims := auth.Claims{Meeting: MeetingName, Expiry: credentials.expiry}
	switch role {
	case link.Attendee:
		claims.Role, claims.Region = auth.Attendee, credentials.Deployment.Regions[credentials.plan.Attendees[index].Region].Name
	case link.Speaker:
		speaker := credentials.plan.Speakers[index]
		claims.Role, claims.Region, claims.Speaker = auth.Speaker, credentials.Deployment.Regions[speaker.Region].Name, speaker.ID
	default:
		return "", fmt.Errorf("issue token: host %d is a server, expected an attendee or a speaker", host)
	}
	claims.Subject = fmt.Sprintf("%v-%d", claims.Role, index)
	claims.Name = claims.Subject
	return auth.IssueToken(credentials.primitives, credentials.Keys.AuthorityKey, claims)
}
