package server_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/wire"
)

// floodingClient is a session.Handler that keeps its established sessions.
type floodingClient struct {
	*session.Table
	sessions []*session.Session
}

func (*floodingClient) AcceptSession(clock.Instant, node.Endpoint, [32]byte, []byte) (any, error) {
	return nil, session.ErrIgnore
}

func (client *floodingClient) HandleEstablished(_ clock.Instant, established *session.Session) {
	client.sessions = append(client.sessions, established)
}

func (*floodingClient) HandleMessage(clock.Instant, *session.Session, uint32, []byte) {}

func (*floodingClient) HandleClosed(clock.Instant, *session.Session, error) {}

// sendMessage sends message once in each session, repeated to fill a packet.
func (client *floodingClient) sendMessage(now clock.Instant, message wire.Message) {
	plaintext := wire.AppendPacketHeader(nil, now)
	for encoded := message.AppendTo(nil); len(plaintext)+len(encoded) <= session.MaxPlaintextBytes; {
		plaintext = append(plaintext, encoded...)
	}
	for _, established := range client.sessions {
		client.Send(established, plaintext)
	}
}

// Every reply of a cell is paid from the budget that also pays for media.
func TestFloodOfOneClientLeavesTheBudgetToAttendees(t *testing.T) {
	const floodInterval = 200 * time.Microsecond
	type target struct {
		cell  node.Endpoint
		dial  func(token string)
		token string
	}
	for name, sendPacket := range map[string]func(now clock.Instant, client *floodingClient, target target){
		"padded probes":         func(_ clock.Instant, client *floodingClient, target target) { client.SendMTUProbe(target.cell) },
		"joins without a token": func(_ clock.Instant, _ *floodingClient, target target) { target.dial("mr1_invalid") },
		"joins with one token":  func(_ clock.Instant, _ *floodingClient, target target) { target.dial(target.token) },
		"requests for an offer": func(now clock.Instant, client *floodingClient, _ target) {
			client.sendMessage(now, wire.Demand{NeedsOffer: true})
		},
		"requests for manifests": func(now clock.Instant, client *floodingClient, _ target) {
			client.sendMessage(now, wire.ManifestRequest{End: clock.Never})
		},
		"pings":         func(now clock.Instant, client *floodingClient, _ target) { client.sendMessage(now, wire.Ping{}) },
		"packet trains": func(now clock.Instant, client *floodingClient, _ target) { client.sendMessage(now, wire.TrainPacket{}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meeting := startMeeting(t, 1)
			attendees := meeting.startAttendees(12)
			meeting.advanceTime(warmupDuration)
			for _, server := range meeting.deployment.Regions[0].Servers {
				host, client := meeting.addHost(), &floodingClient{}
				env := host.newEnvironment()
				client.Table = session.NewTable(env, session.Config{Keypair: session.GenerateKeypair(env.Suite, env.Entropy), Handler: client})
				host.startMachine(client)
				flooded := target{cell: node.Endpoint{Address: server.CellAddresses[0]}, token: meeting.issueToken(auth.Claims{Subject: "flooder", Role: auth.Attendee})}
				flooded.dial = func(token string) {
					client.Dial(meeting.now, session.DialRequest{RemoteKey: server.StaticKey, Endpoints: []node.Endpoint{flooded.cell}, Credential: []byte(token), Timeout: 200 * time.Millisecond})
				}
				flooded.dial(flooded.token)
				host.repeatTask(floodInterval, func(now clock.Instant) { sendPacket(now, client, flooded) })
			}
			shares := meeting.measurePlayedShares(attendees, 2*time.Second)
			if shares[media.Audio] < 0.999 || shares[media.MainVideo] < 0.99 {
				t.Errorf("attendees played %.3f of the audio and %.3f of the main video, expected 0.999 and 0.99", shares[media.Audio], shares[media.MainVideo])
			}
		})
	}
}
