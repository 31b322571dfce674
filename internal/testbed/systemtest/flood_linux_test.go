package systemtest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// packetList is a node.Network that keeps the packets that are sent.
type packetList struct {
	node.Network
	packets [][]byte
}

func (list *packetList) SendPacket(_ node.Endpoint, packet []byte) {
	list.packets = append(list.packets, bytes.Clone(packet))
}

// buildFloodPackets returns distinct initiations with token and with an invalid one, padded probes, and
// packets of every type that are truncated or oversized.
func buildFloodPackets(server deployment.Server, token string) [][]byte {
	list, target := &packetList{}, node.Endpoint{Address: server.CellAddresses[0]}
	env := native.NewEnvironment(list, nil, nil)
	table := session.NewTable(env, session.Config{Keypair: suite.GenerateKeypair(env.Suite, env.Entropy)})
	for index := range 3000 {
		table.Dial(0, session.DialRequest{RemoteKey: server.StaticKey, Endpoints: []node.Endpoint{target}, Credential: []byte(token[:len(token)-index%2])})
		malformed := append(bytes.Clone(list.packets[len(list.packets)-1]), make([]byte, 9000)...)
		malformed[0] = byte(index)
		list.packets = append(list.packets, malformed[:rand.IntN([]int{300, 1500, 9000}[index%3])])
		table.SendMTUProbe(target)
	}
	return list.packets
}

// sendFlood repeats packets to server's first cell and its ingest port, about 10,000 a second to each.
func sendFlood(ctx context.Context, t *testing.T, server deployment.Server, packets [][]byte) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Error(err)
		return
	}
	defer socket.Close()
	for index := 0; ctx.Err() == nil; index++ {
		_, _ = socket.WriteToUDPAddrPort(packets[index%len(packets)], server.CellAddresses[0]) // Loss is part of a flood.
		_, _ = socket.WriteToUDPAddrPort(packets[index%len(packets)], server.IngestAddress)
		if index%20 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestServerPlaysAndAdmitsInBoundedMemoryDuringAFlood(t *testing.T) {
	const maxResidentBytes = 200 << 20
	meeting, cluster := writeLoopbackMeeting(t, 1)
	server, advertised := startServers(t, meeting, cluster)[0], cluster.Deployment.Regions[0].Servers[0]
	meeting.startSpeaker(t, nil)
	earlyAttendee := meeting.startAttendee(t, nil)
	link, err := config.ParseLink(issueLink(t, meeting.directory, "attendee", "flooder"))
	testutil.CheckNoError(t, err)
	packets := buildFloodPackets(advertised, link.Token)

	ctx, cancel := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	flood.Go(func() { sendFlood(ctx, t, advertised, packets) })
	earlyAttendee.waitForPlayout(t)
	meeting.startAttendee(t, nil).waitForPlayout(t)

	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", server.command.Process.Pid))
	testutil.CheckNoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	if t.Logf("peak resident memory is %d KiB", kibibytes); err != nil || kibibytes<<10 > maxResidentBytes {
		t.Errorf("peak resident memory is %d KiB with error %v, expected at most %d bytes", kibibytes, err, maxResidentBytes)
	}
}

func TestUnfinishedRequestBodyIsDisconnectedAndAnEventStreamIsNot(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 1)
	startServers(t, meeting, cluster)
	sendRequest := func(text string) net.Conn {
		connection, err := net.Dial("tcp", strings.TrimPrefix(cluster.Deployment.Regions[0].Servers[0].URL, "http://"))
		testutil.CheckNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		testutil.CheckNoError(t, connection.SetDeadline(time.Now().Add(testutil.Timeout)))
		_, err = io.WriteString(connection, text)
		testutil.CheckNoError(t, err)
		return connection
	}
	events := sendRequest("GET /api/events HTTP/1.0\r\nAuthorization: Bearer " + issueTokens(t, cluster)["attendee"] + "\r\n\r\n")
	_, err := io.ReadAll(sendRequest("POST /api/peer/1/status HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n{"))
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, events.SetDeadline(time.Now().Add(time.Second)))
	if text, err := io.ReadAll(events); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the event stream ended with %q and error %v, expected it to stay open", text, err)
	}
}
