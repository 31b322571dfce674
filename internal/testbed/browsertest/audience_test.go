package browsertest

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// reportingHost is one socket with an attendee on each server. Its attendees join, acknowledge the
// tracker's directives and report once a second, as agents do. They carry no media.
type reportingHost struct {
	*session.Table
	sender    *peerlink.Sender
	attendees []*reportingAttendee
	// reportTime is when the next reports are due.
	reportTime clock.Instant
}

type reportingAttendee struct {
	link         peerlink.Link
	nextSequence uint16
}

func (*reportingHost) AcceptSession(clock.Instant, node.Endpoint, [32]byte, []byte) (any, error) {
	return nil, errors.New("this host has no peers")
}

func (*reportingHost) HandleClosed(clock.Instant, *session.Session, error) {}

func (host *reportingHost) HandleEstablished(_ clock.Instant, established *session.Session) {
	attendee := &reportingAttendee{link: peerlink.Link{Session: established}}
	established.Owner, host.attendees = attendee, append(host.attendees, attendee)
}

func (host *reportingHost) HandleMessage(now clock.Instant, source *session.Session, _ uint32, plaintext []byte) {
	attendee, packet := source.Owner.(*reportingAttendee), wire.NewPacketReader(plaintext)
	host.sender.BeginEvent(now)
	for messageType, body, isPresent := packet.ReadMessage(); isPresent; messageType, body, isPresent = packet.ReadMessage() {
		if directive, err := wire.ParseDirective(body); messageType == wire.DirectiveType && err == nil {
			if directive.Sequence == attendee.nextSequence {
				attendee.nextSequence++
			}
			peerlink.Send(host.sender, &attendee.link, wire.DirectiveAck{NextSequence: attendee.nextSequence})
		}
	}
	host.sender.Flush()
}

func (host *reportingHost) GetNextDeadline() clock.Instant {
	return min(host.reportTime, host.Table.GetNextDeadline())
}

func (host *reportingHost) HandleTimeout(now clock.Instant) {
	if host.Table.HandleTimeout(now); now < host.reportTime {
		return
	}
	const uplinkBytesPerSecond = 2_500_000
	host.reportTime = now.Add(time.Second)
	host.sender.BeginEvent(now)
	for _, attendee := range host.attendees {
		peerlink.Send(host.sender, &attendee.link, wire.Join{Reachability: wire.Open}) // A cell ignores a repeated Join.
		peerlink.Send(host.sender, &attendee.link, wire.Report{
			UplinkRate: uplinkBytesPerSecond, UploadLimit: uplinkBytesPerSecond, RoundTrip: 10 * time.Millisecond, MaxLevel: stripe.FullLevel,
		})
	}
	host.sender.Flush()
}

// startReportingHost joins the attendees from firstNumber to endNumber-1, one on each server.
func startReportingHost(t *testing.T, cluster *localcluster.Cluster, address netip.Addr, firstNumber, endNumber int) {
	driver, err := native.OpenHost(native.HostConfig{ListenAddress: netip.AddrPortFrom(address, 0)})
	testutil.CheckNoError(t, err)
	t.Cleanup(driver.Close)
	env, host := driver.GetEnvironment(), &reportingHost{}
	host.Table = session.NewTable(env, session.Config{Keypair: suite.GenerateKeypair(env.Suite, env.Entropy), Handler: host})
	host.sender = peerlink.NewSender()
	driver.Start(host)
	for number := firstNumber; number < endNumber; number++ {
		token, err := cluster.IssueToken(auth.Claims{Subject: fmt.Sprintf("person-%05d@example.com", number), Role: auth.Attendee})
		testutil.CheckNoError(t, err)
		server := cluster.Deployment.GetServer(cluster.Servers[number-firstNumber].ID)
		driver.Call(func(now clock.Instant) {
			host.Dial(now, session.DialRequest{RemoteKey: server.StaticKey, Endpoints: []node.Endpoint{{Address: server.CellAddresses[0]}}, Credential: []byte(token), Timeout: waitTimeout})
		})
	}
}

func TestConsoleFollows40000SessionsOnRealServers(t *testing.T) {
	if *measureDuration == 0 {
		t.Skip("needs -measure, and four idle cores")
	}
	const attendeeCount, siteCount = 40_000, 100
	var subnets strings.Builder
	subnets.WriteString("subnet,site,peering\n")
	for index := range siteCount {
		fmt.Fprintf(&subnets, "127.1.%d.0/24,office %d,on\n", index, index)
	}
	subnetMap := filepath.Join(t.TempDir(), "subnets.csv")
	testutil.CheckNoError(t, os.WriteFile(subnetMap, []byte(subnets.String()), 0o600))
	cluster := startCluster(t, localcluster.Config{RegionNames: referenceRegionNames, ServersPerRegion: 3, EditCluster: func(files *config.Cluster) {
		for index := range files.Servers {
			files.Servers[index].SubnetMapFile = subnetMap
		}
	}})
	page := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	for index, serverCount := 0, len(cluster.Servers); index*serverCount < attendeeCount; index++ {
		address := netip.AddrFrom4([4]byte{127, 1, byte(index % siteCount), byte(1 + index/siteCount)})
		startReportingHost(t, cluster, address, index*serverCount, min((index+1)*serverCount, attendeeCount))
		time.Sleep(30 * time.Millisecond) // 600 joins a second.
	}
	page.waitForText("#tiles", "40,000")
	page.waitForText("#site-count", "of 600 sites")
	page.checkUpdates(int(measureDuration.Seconds()))
	page.waitForText("#tiles", "40,000")
	page.saveScreenshot("console-40000-sessions")

	page.logDuration("finding and removing a participant", func() {
		page.submitText("search-text", "person-39990@")
		page.pressLabeledButton("Remove person-39990@example.com")
		page.pressButton("#confirm")
		page.waitForText("#tiles", "39,999")
	})
	operatorLink := issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	program := getProgram(t)
	for _, command := range []string{"diagnose", "erase"} {
		page.logDuration("meshrelay "+command, func() {
			if output, err := exec.CommandContext(t.Context(), program, command, "person-39991@example.com", operatorLink).CombinedOutput(); err != nil {
				t.Fatalf("%s failed with %v, expected success: %s", command, err, output)
			}
		})
	}
	page.logDuration("opening the report", func() {
		page.pressButton("#reports")
		page.waitForText("#attendee-count", "Showing 200 of 40,000")
	})
}
