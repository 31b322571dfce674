// Package servertest runs one region's servers, a speaker and attendees on a virtual clock and a network
// without loss. Unlike the simulator, it lets a test send any packet and rewrite any message. It is for
// tests only.
package servertest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/server"
	"example.com/meshrelay/internal/server/subnet"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/standin"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	// WarmupDuration covers the servers' start, the joins and the first played frames.
	WarmupDuration = 4 * time.Second
	// FrameInterval is the time between the speaker's frames of each kind.
	FrameInterval = 20 * time.Millisecond

	meetingName     = "test"
	serverCount     = 2
	largeFrameBytes = 60_000
)

// frameBytes gives about the reference bit rates at FrameInterval.
var frameBytes = [media.RecordedKindCount]int{media.Audio: 100, media.MainVideo: 3000, media.ThumbnailVideo: 375}

var wallTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Meeting is one region with one speaker, all of whose frames are key frames.
type Meeting struct {
	// WallClockOffset is added to the calendar time, which otherwise stands still.
	WallClockOffset time.Duration

	testutil.Scheduler[clock.Instant]
	Random  *rand.Rand
	Servers [serverCount]Server
	// LargeFrameCount is how many of the next main frames have largeFrameBytes.
	LargeFrameCount int

	tb         testing.TB
	hosts      map[netip.AddrPort]*Host
	deployment deployment.Deployment
	keys       auth.DeploymentKeys
	// payloads holds every published frame.
	payloads     map[string]bool
	subjectCount int
	// messages is nil outside RecordMessages.
	messages []Message
}

// Server is a server with one cell.
type Server struct {
	*server.Server
	StaticKey            [32]byte
	IngestHost, CellHost *Host
}

// StartMeeting starts the servers and the speaker.
func StartMeeting(tb testing.TB, seed uint64) *Meeting { return StartMeetingWithSubnets(tb, seed, "") }

// StartMeetingWithSubnets is StartMeeting with further rows of subnet, site and peering in the subnet map.
func StartMeetingWithSubnets(tb testing.TB, seed uint64, rows string) *Meeting {
	meeting := &Meeting{tb: tb, Random: rand.New(rand.NewPCG(seed, 0)), hosts: map[netip.AddrPort]*Host{}, payloads: map[string]bool{}}
	meeting.Now = clock.Instant(time.Hour)
	region := deployment.Region{Name: "europe"}
	for index := range meeting.Servers {
		added := &meeting.Servers[index]
		added.IngestHost, added.CellHost = meeting.addHost(false), meeting.addHost(true)
		region.Servers = append(region.Servers, deployment.Server{
			Name: fmt.Sprint("europe-", index), IngestAddress: added.IngestHost.Address, CellAddresses: []netip.AddrPort{added.CellHost.Address},
		})
	}
	meeting.deployment.Regions = []deployment.Region{region}
	meeting.keys = auth.GenerateDeploymentKeys(standin.Suite{}, meeting.Servers[0].IngestHost.newEnvironment().Entropy, &meeting.deployment)
	subnets, err := subnet.Read("subnets.csv", strings.NewReader(fmt.Sprintf("subnet,site,peering\n%v/32,office,on\n%s", siteAddress, rows)), nil)
	testutil.CheckNoError(tb, err)
	for index := range meeting.Servers {
		added := &meeting.Servers[index]
		added.StaticKey = meeting.deployment.Regions[0].Servers[index].StaticKey
		added.Server = server.New(meeting.Now, server.Config{
			Deployment: &meeting.deployment, ID: deployment.ServerID{Index: uint8(index)}, Secrets: meeting.keys.Servers[0][index],
			Settings: settings.GetDefaults(), Subnets: subnets, Meeting: meetingName, StartLive: true,
		}, added.IngestHost.newEnvironment(), []node.Environment{added.CellHost.newEnvironment()})
		added.IngestHost.startMachine(added.Ingest)
		added.CellHost.startMachine(added.Cells[0])
	}
	meeting.startSpeaker()
	return meeting
}

// IssueToken signs claims. An empty Meeting or a zero Expiry gets a valid value.
func (meeting *Meeting) IssueToken(claims auth.Claims) string {
	claims.Meeting, claims.Expiry = cmp.Or(claims.Meeting, meetingName), cmp.Or(claims.Expiry, wallTime.Add(time.Hour))
	token, err := auth.IssueToken(standin.Suite{}, meeting.keys.AuthorityKey, claims)
	testutil.CheckNoError(meeting.tb, err)
	return token
}

// ReplaceTokenKey makes IssueToken sign with a new key, and the servers accept only that. Existing sessions go on.
func (meeting *Meeting) ReplaceTokenKey() {
	var other deployment.Deployment
	meeting.keys.AuthorityKey = auth.GenerateDeploymentKeys(standin.Suite{}, meeting.Servers[0].IngestHost.newEnvironment().Entropy, &other).AuthorityKey
	meeting.deployment.TokenKeys = other.GetTokenKeys()
}

func (meeting *Meeting) startSpeaker() {
	host := meeting.addHost(false)
	program := speaker.New(meeting.Now, host.newEnvironment(), speaker.Config{
		Deployment: &meeting.deployment, Token: meeting.IssueToken(auth.Claims{Subject: "speaker", Role: auth.Speaker, Speaker: 1}),
		Settings: settings.GetDefaults(), RequestKeyFrame: func(clock.Instant, media.Kind) {},
	})
	host.startMachine(program)
	host.RepeatTask(FrameInterval, func(now clock.Instant) {
		for kind, size := range frameBytes {
			if media.Kind(kind) == media.MainVideo && meeting.LargeFrameCount > 0 {
				size, meeting.LargeFrameCount = largeFrameBytes, meeting.LargeFrameCount-1
			}
			payload := fmt.Appendf(make([]byte, size-20), "%20d", now)
			meeting.payloads[string(payload)] = true
			_ = program.PublishFrame(now, media.Frame{Kind: media.Kind(kind), IsKey: true, Level: 25, CaptureTime: now, Payload: payload}) // It fails until a server is ready.
		}
	})
}
