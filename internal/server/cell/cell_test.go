package cell_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The limits of docs/reference/promises.md.
const (
	minRetryHint          = 20 * time.Millisecond
	capWindow             = 5 * time.Second
	floorBytesPerSecond   = 16_000_000 / 8
	floorBytesPerAttendee = 2_000 / 8
)

const roundTrip = 2 * servertest.PacketDelay

// startClients returns a running meeting with count clients in each of the cells of serverIndexes.
func startClients(t *testing.T, count int, serverIndexes ...int) (meeting *servertest.Meeting, clients []*servertest.Client) {
	t.Helper()
	meeting = servertest.StartMeeting(t, 1)
	meeting.RunFor(servertest.WarmupDuration)
	for _, index := range serverIndexes {
		for range count {
			client, server := meeting.StartClient(), meeting.Servers[index]
			client.DialHost(server.CellHost, server.StaticKey, meeting.IssueAttendeeToken())
			if meeting.RunFor(2 * roundTrip); len(client.Sessions) != 1 {
				t.Fatalf("the client has %d sessions and the errors %v, expected 1 session", len(client.Sessions), client.CloseErrors)
			}
			clients = append(clients, client)
		}
	}
	return meeting, clients
}

func selectMessages(messages []servertest.Message, messageType wire.Type) []servertest.Message {
	return slices.DeleteFunc(slices.Clone(messages), func(message servertest.Message) bool { return message.Type != messageType })
}

func parseManifest(t *testing.T, message servertest.Message) (parsed manifest.Manifest) {
	t.Helper()
	testutil.CheckNoError(t, manifest.Parse(servertest.ParseMessage(message, wire.ParseManifest).Encoded, &parsed))
	return parsed
}

// fetchNewestManifests returns the manifests that the cell of client holds, the newest first.
func fetchNewestManifests(t *testing.T, meeting *servertest.Meeting, client *servertest.Client) (manifests []manifest.Manifest) {
	t.Helper()
	client.SendMessages(wire.ManifestRequest{End: clock.Never})
	for _, message := range slices.Backward(selectMessages(meeting.RecordMessages(roundTrip), wire.ManifestType)) {
		if message.To == client.Host {
			manifests = append(manifests, parseManifest(t, message))
		}
	}
	if len(manifests) == 0 {
		t.Fatal("the cell rescued no manifest, expected its recent ones")
	}
	return manifests
}

// listMainChunks returns the keys of the main video chunks that manifests announce.
func listMainChunks(manifests []manifest.Manifest) (keys []media.ChunkKey) {
	for _, announced := range manifests {
		for _, run := range announced.Runs {
			for index := 0; run.Stream.Kind == media.MainVideo && index < run.GetChunkCount(); index++ {
				keys = append(keys, media.NewChunkKey(run.Stream, run.FirstCounter+uint32(index)))
			}
		}
	}
	return keys
}

func checkRetryHints(t *testing.T, messages []servertest.Message) (refusals []wire.Refusal) {
	t.Helper()
	for _, message := range selectMessages(messages, wire.RefusalType) {
		refusal := servertest.ParseMessage(message, wire.ParseRefusal)
		if refusals = append(refusals, refusal); refusal.RetryAfter < minRetryHint {
			t.Fatalf("refusal is %+v, expected a RetryAfter of at least %v", refusal, minRetryHint)
		}
	}
	return refusals
}

func TestCellRefusesAnInvalidTokenWithTheCause(t *testing.T) {
	meeting, _ := startClients(t, 0)
	for expected, claims := range map[string]auth.Claims{
		`meeting "other"`: {Subject: "user", Role: auth.Attendee, Meeting: "other"},
		"operator role":   {Subject: "user", Role: auth.Operator},
		"moderator role":  {Subject: "user", Role: auth.Moderator},
		"expired":         {Subject: "user", Role: auth.Attendee, Expiry: time.Unix(1, 0)},
	} {
		client := meeting.StartClient()
		client.DialHost(meeting.Servers[0].CellHost, meeting.Servers[0].StaticKey, meeting.IssueToken(claims))
		meeting.RunFor(time.Second)
		refused, isRefused := errors.AsType[*session.RefusedError](errors.Join(client.CloseErrors...))
		if len(client.Sessions) > 0 || !isRefused || !strings.Contains(refused.Reason, expected) {
			t.Errorf("%+v gave %d sessions and the errors %v, expected a refusal with %q", claims, len(client.Sessions), client.CloseErrors, expected)
		}
	}
}

func TestCellSendsNothingUnasked(t *testing.T) {
	meeting, _ := startClients(t, 1, 0)
	if messages := meeting.RecordMessages(2 * time.Second); len(messages) > 0 {
		t.Errorf("the first of %d messages has type %d, expected no message", len(messages), messages[0].Type)
	}
}

func TestLeaseCoversAdjacentManifestsUntilItExpires(t *testing.T) {
	meeting, clients := startClients(t, 1, 0)
	var messages []servertest.Message
	var renewalTime clock.Instant
	for range 3 {
		renewalTime = meeting.Now
		clients[0].SendMessages(wire.Demand{Stripes: stripe.GetMask(stripe.Base), Since: clock.Never})
		messages = append(messages, meeting.RecordMessages(peerlink.LeaseDuration/2)...)
	}
	messages = append(messages, meeting.RecordMessages(2*peerlink.LeaseDuration)...)
	if chunks := selectMessages(messages, wire.ChunkType); len(chunks) > 0 {
		t.Errorf("the cell sent %d video chunks, expected only the leased stripe", len(chunks))
	}
	manifests := selectMessages(messages, wire.ManifestType)
	if len(manifests) == 0 {
		t.Fatal("the cell sent no manifest, expected the leased stripe")
	}
	for index := 1; index < len(manifests); index++ {
		if end, start := parseManifest(t, manifests[index-1]).End, parseManifest(t, manifests[index]).Start; start != end {
			t.Fatalf("manifest %d starts at %d, expected the end %d of the previous one", index, start, end)
		}
	}
	if duration := manifests[len(manifests)-1].Time.Sub(renewalTime); (duration - peerlink.LeaseDuration).Abs() > 2*manifest.ActiveInterval {
		t.Errorf("the last manifest was sent %v after the last renewal, expected about %v", duration, peerlink.LeaseDuration)
	}
}

func TestCellRescuesExactlyTheRequestedChunk(t *testing.T) {
	meeting, clients := startClients(t, 1, 0)
	key := listMainChunks(fetchNewestManifests(t, meeting, clients[0]))[0]
	clients[0].SendMessages(wire.ChunkRequest{Key: key})
	messages := meeting.RecordMessages(time.Second)
	if len(messages) != 1 || messages[0].Type != wire.ChunkType {
		t.Fatalf("the answer has %d messages, expected one chunk", len(messages))
	}
	if chunk := servertest.ParseMessage(messages[0], wire.ParseChunk); chunk.Key != key || chunk.Cause != wire.RequestCause {
		t.Errorf("the chunk has key %d and cause %v, expected %d and %v", chunk.Key, chunk.Cause, key, wire.RequestCause)
	}
}

func TestRequestForUnknownMediaIsRefusedWithARetryHint(t *testing.T) {
	meeting, clients := startClients(t, 1, 0)
	for _, request := range []wire.Message{
		wire.ChunkRequest{Key: media.NewChunkKey(media.StreamID{Speaker: 9, Kind: media.MainVideo}, 1)},
		wire.ManifestRequest{Start: clock.Never - 1, End: clock.Never},
	} {
		clients[0].SendMessages(request)
		if refusals := checkRetryHints(t, meeting.RecordMessages(time.Second)); len(refusals) != 1 || refusals[0].Reason != wire.Unavailable {
			t.Errorf("the refusals of %+v are %+v, expected one with the reason Unavailable", request, refusals)
		}
	}
}

// Each client requests less than its fair share of video, and together they request over three times the
// floor. None reports delivery, so the floor is the cap.
func TestOverloadedCellsRescueAudioBeforeVideoWithinTheFloor(t *testing.T) {
	const clientsPerCell, requestInterval = 60, 100 * time.Millisecond
	meeting, clients := startClients(t, clientsPerCell, 0, 1)
	sentBytes := -meeting.Servers[0].CellHost.SentBytes - meeting.Servers[1].CellHost.SentBytes
	videoCount, refusalCount := 0, 0
	for start := meeting.Now; meeting.Now.Sub(start) < capWindow; {
		var requests []wire.Message
		manifests := fetchNewestManifests(t, meeting, clients[0])
		for _, key := range listMainChunks(manifests)[:6] {
			requests = append(requests, wire.ChunkRequest{Key: key})
		}
		requests = append(requests, wire.ManifestRequest{Start: manifests[0].Start, End: manifests[0].End})
		for _, client := range clients[1:] {
			client.SendMessages(requests...)
		}
		messages := meeting.RecordMessages(requestInterval - roundTrip)
		for _, client := range clients[1:] {
			if !slices.ContainsFunc(messages, func(message servertest.Message) bool {
				return message.To == client.Host && message.Type == wire.ManifestType
			}) {
				t.Fatalf("%v got no audio %v into the overload, expected every first request for audio to be served", client.Address, meeting.Now.Sub(start))
			}
		}
		videoCount += len(selectMessages(messages, wire.ChunkType))
		refusalCount += len(checkRetryHints(t, messages))
	}
	sentBytes += meeting.Servers[0].CellHost.SentBytes + meeting.Servers[1].CellHost.SentBytes
	if videoCount == 0 || refusalCount == 0 {
		t.Errorf("the cells rescued %d video chunks and sent %d refusals, expected some of both", videoCount, refusalCount)
	}
	if floor := int(capWindow.Seconds()) * (floorBytesPerSecond + floorBytesPerAttendee*len(clients)); sentBytes > floor {
		t.Errorf("the cells sent %d bytes in %v, expected at most the floor of %d", sentBytes, capWindow, floor)
	}
}
