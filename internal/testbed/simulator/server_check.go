package simulator

import (
	"fmt"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/provision"
)

// checkPort is where a server answers the HTTP requests of attendee.Config.CheckServer. They cross the emulated network, and count as egress.
const checkPort = provision.IngestPort - 1

// checkBytes is the length of a request and of its response. The last byte of a response is 1 if the server admits attendees.
const checkBytes = 200

// ReceivePacket implements link.Receiver.
func (program *serverProgram) ReceivePacket(now time.Duration, port uint16, source node.Endpoint, data []byte) {
	if port != checkPort {
		program.machineSet.ReceivePacket(now, port, source, data)
		return
	}
	var response [checkBytes]byte
	if program.Cells[0].IsAdmitting() {
		response[checkBytes-1] = 1
	}
	program.DebitAdmissionCheck(program.machineSet[0].clock.ReadClock(now), string(data))
	program.machineSet[0].host.SendPacket(now, checkPort, source, response[:])
}

type checkRequest struct {
	serverName string
	sendTime   time.Duration
}

// checkClient is the HTTP client of an attendee's owner. It keeps each connection for as long as that answers.
type checkClient struct {
	*machine
	program *attendee.Attendee
	// subject stands for the token in a request.
	subject string
	// pendingRequests await their response.
	pendingRequests map[netip.AddrPort]checkRequest
}

func (client *checkClient) checkServer(server *deployment.Server) {
	endpoint := node.Endpoint{Address: netip.AddrPortFrom(server.IngestAddress.Addr(), checkPort), IsStream: true}
	if client.pendingRequests == nil {
		client.pendingRequests = map[netip.AddrPort]checkRequest{}
	}
	if _, isPending := client.pendingRequests[endpoint.Address]; isPending {
		client.CloseStream(endpoint)
	}
	client.pendingRequests[endpoint.Address] = checkRequest{server.Name, client.shard.GetTime()}
	client.SendPacket(endpoint, fmt.Appendf(nil, "%*s", checkBytes, client.subject))
}

// ReceivePacket implements link.Receiver.
func (client *checkClient) ReceivePacket(now time.Duration, port uint16, source node.Endpoint, data []byte) {
	request, isResponse := client.pendingRequests[source.Address]
	if !isResponse {
		client.machine.ReceivePacket(now, port, source, data)
		return
	}
	delete(client.pendingRequests, source.Address)
	if data[checkBytes-1] == 1 && now-request.sendTime < attendee.ServerCheckTimeout {
		client.Post(func(now clock.Instant) { client.program.HandleServerCheck(now, request.serverName, true) })
	}
}
