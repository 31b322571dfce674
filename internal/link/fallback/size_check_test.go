package fallback_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/fallback"
)

func TestOnlyASizeLimitEndsUDP(t *testing.T) {
	const headerBytes, unpaddedBytes = 28, 37
	for name, path := range map[string]struct {
		state                          fallback.PathState
		mtu, burstBytes, maxProbeCount int
		isStreamExpected               bool
	}{
		"healthy":               {fallback.Established, 1500, 10_000, 0, false},
		"lossy":                 {fallback.Lossy, 1500, 10_000, 1, false},
		"rate-limited server":   {fallback.Dialing, 1500, 480, 60, false},
		"small MTU":             {fallback.Lossy, 320, 10_000, 60, true},
		"MTU below a handshake": {fallback.Dialing, 220, 10_000, 60, true},
	} {
		var selector fallback.Selector
		probeCount, random := 0, rand.New(rand.NewPCG(1, 2))
		for now := clock.Instant(time.Second); now < clock.Instant(30*time.Second) && !selector.IsStream(); now = now.Add(20 * time.Millisecond) {
			spareBytes := path.burstBytes
			selector.CheckDatagramSize(now, path.state, func(length int) {
				probeCount++
				if wireBytes := max(length, unpaddedBytes) + headerBytes; wireBytes <= min(path.mtu, spareBytes) {
					if spareBytes -= wireBytes; length >= fallback.ProbeBytes {
						selector.NoteLargeDatagram()
					}
					selector.NoteProbeReply()
				}
			})
			selector.Update(now, random, func() {})
		}
		if selector.ExcludesUDP() != path.isStreamExpected || probeCount > path.maxProbeCount {
			t.Errorf("%s: ExcludesUDP is %t after %d probes, expected %t after at most %d", name, selector.ExcludesUDP(), probeCount, path.isStreamExpected, path.maxProbeCount)
		}
	}
}
