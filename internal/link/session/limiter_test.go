package session_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/session"
)

type subject string

func (name subject) GetSubject() string { return string(name) }

// subjectHandler takes each credential as a subject.
type subjectHandler struct{ *testHost }

func (handler subjectHandler) AcceptSession(_ clock.Instant, _ node.Endpoint, _ [32]byte, credential []byte) (any, error) {
	return subject(credential), handler.refusal
}

func TestFloodLimitsAnAddressOnlyWithoutDistinctSubjects(t *testing.T) {
	const floodRate, joinRate = 7500, 750
	for _, testCase := range []struct {
		name               string
		subjectCount       int
		refusal            error
		minCount, maxCount uint64
	}{
		{"an office", joinRate, nil, joinRate, joinRate},
		{"one valid token", 1, nil, 0, joinRate / 3},
		{"invalid tokens", joinRate, errors.New("token is invalid"), 0, joinRate / 3},
	} {
		network, client, server := newPair()
		server.table = session.NewTable(newEnvironment(server, network.primitives, 2), session.Config{Keypair: server.keypair, Handler: subjectHandler{server}, IsServer: true})
		server.refusal = testCase.refusal
		network.filter = func(*datagram) bool { return false }
		buildInitiation := func(source, credential string) datagram {
			client.table.Close(client.table.Dial(network.now, session.DialRequest{RemoteKey: server.keypair.Public, Endpoints: []node.Endpoint{server.endpoint}, Credential: []byte(credential)}))
			packet := network.getLastPacket()
			packet.source = node.Endpoint{Address: parseEndpoint(source).Address, IsStream: true} // A stream needs no cookie.
			return packet
		}
		flood := buildInitiation("198.51.100.1:1", "")
		for index := range 2 * floodRate {
			flood.data[30], flood.data[31] = byte(index), byte(index>>8)
			network.deliverPacket(flood)
			if joinIndex := index / (floodRate / joinRate); index >= floodRate && index%(floodRate/joinRate) == 0 {
				network.deliverPacket(buildInitiation(fmt.Sprint("192.0.2.1:", 1000+joinIndex), fmt.Sprint(joinIndex%testCase.subjectCount)))
			}
			network.advanceTime(time.Second / floodRate)
		}
		counters := server.table.GetCounters()
		count := counters.Accepted + counters.Refused
		if t.Logf("%s: %d handshakes", testCase.name, count); count < testCase.minCount || count > testCase.maxCount {
			t.Errorf("%s got %d handshakes in a second, expected %d to %d", testCase.name, count, testCase.minCount, testCase.maxCount)
		}
	}
}
