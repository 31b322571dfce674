package servertest

import (
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/wire"
)

// Client sends what a test tells it to, and answers nothing.
type Client struct {
	*Host
	ID    wire.PeerID
	Table *session.Table
	// Sessions holds the sessions that were established, and CloseErrors why sessions or dials ended.
	Sessions    []*session.Session
	CloseErrors []error
}

// StartClient returns a client without sessions.
func (meeting *Meeting) StartClient() *Client {
	return meeting.StartClientWithKey([32]byte{0, 1, byte(len(meeting.hosts) >> 8), byte(len(meeting.hosts))})
}

// StartClientWithKey is StartClient with the private key that several clients may share.
func (meeting *Meeting) StartClientWithKey(privateKey [32]byte) *Client {
	return startClientOnHost(meeting.addHost(true), privateKey)
}

// StartClientAt is StartClient with address.
func (meeting *Meeting) StartClientAt(address netip.AddrPort) *Client {
	return startClientOnHost(meeting.addHostAt(address, true), [32]byte{0, 2, byte(len(meeting.hosts) >> 8), byte(len(meeting.hosts))})
}

func startClientOnHost(host *Host, privateKey [32]byte) *Client {
	client := &Client{Host: host}
	env := client.newEnvironment()
	keypair := suite.DeriveKeypair(env.Suite, privateKey)
	client.ID, client.Table = wire.GetPeerID(keypair.Public), session.NewTable(env, session.Config{Keypair: keypair, Handler: client})
	client.startMachine(client.Table)
	return client
}

// DialHost starts a handshake with remote, whose static key is remoteKey.
func (client *Client) DialHost(remote *Host, remoteKey [32]byte, token string) {
	client.Post(func(now clock.Instant) {
		client.Table.Dial(now, session.DialRequest{
			RemoteKey: remoteKey, Endpoints: []node.Endpoint{{Address: remote.Address}}, Credential: []byte(token), Timeout: 200 * time.Millisecond,
		})
	})
}

// SendMessages sends messages in one packet in each session.
func (client *Client) SendMessages(messages ...wire.Message) {
	plaintext := wire.AppendPacketHeader(nil, client.meeting.Now)
	for _, message := range messages {
		plaintext = message.AppendTo(plaintext)
	}
	for _, established := range client.Sessions {
		client.Table.Send(established, plaintext)
	}
}

// AcceptSession implements session.Handler.
func (*Client) AcceptSession(clock.Instant, node.Endpoint, [32]byte, []byte) (any, error) {
	return nil, session.ErrIgnore
}

// HandleEstablished implements session.Handler.
func (client *Client) HandleEstablished(_ clock.Instant, established *session.Session) {
	client.Sessions = append(client.Sessions, established)
}

// HandleMessage implements session.Handler.
func (*Client) HandleMessage(clock.Instant, *session.Session, uint32, []byte) {}

// HandleClosed implements session.Handler.
func (client *Client) HandleClosed(_ clock.Instant, _ *session.Session, err error) {
	client.CloseErrors = append(client.CloseErrors, err)
}
