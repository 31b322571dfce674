package recording_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/spool"
	"example.com/meshrelay/internal/testbed/testutil"
)

// Servers 0 and 1 save chunks 0 and 2, and the fallback region's servers 2 and 3 save chunk 1.
func TestServersExpectOnlyTheChunksThatTheirRegionSaved(t *testing.T) {
	const serverCount = 4
	var reported, expected [serverCount]ranges.Set
	now, stream := clock.Instant(0).Add(time.Hour), media.StreamID{Speaker: 1, Epoch: 1, Kind: media.Audio}
	speaker := spool.New(now, node.Environment{GetWallTime: time.Now, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, spool.Config{
		Speaker: 1, ServerCount: serverCount,
		Send: func(_ clock.Instant, server int, message []byte) {
			parsed, err := protocol.ParseMessage(message)
			testutil.CheckNoError(t, err)
			if poll, isPoll := parsed.(protocol.Poll); isPoll {
				reported[server].AddSet(poll.Saved)
			}
		},
	})
	speaker.SetFallbackServers(deployment.NewServerSet(2) | deployment.NewServerSet(3))
	for counter, servers := range [][]int{{0, 1}, {2, 3}, {0, 1}} {
		speaker.AddChunk(now, media.Chunk{Stream: stream, Counter: uint32(counter), Body: make([]byte, 20)}, now)
		for _, server := range servers {
			expected[server].AddCounter(stream, uint32(counter))
			speaker.HandleMessage(now, server, protocol.Acknowledgment{SendTime: now, Health: recording.Healthy, Durable: expected[server]}.AppendEncoding(nil))
		}
	}
	speaker.HandleTimeout(now.Add(time.Second))
	for server := range serverCount {
		if !slices.Equal(reported[server], expected[server]) {
			t.Errorf("the polls of server %d list %v as saved, expected %v", server, reported[server], expected[server])
		}
	}
}
