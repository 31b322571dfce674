package gateway_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// Behind the relay, as on another machine, the gateway cannot see the encoder's socket, and a kill is the end of its packets.
func TestSessionEndsSoonAfterARemoteEncoderIsKilled(t *testing.T) {
	t.Parallel()
	const maxCloseDelay = 3 * time.Second
	var isKilled atomic.Bool
	test := startFFmpegBehindRelay(t, "-re "+pictureInput+" -re "+toneInput, func([]byte, bool) bool { return !isKilled.Load() })
	test.receiveFrames(25)
	isKilled.Store(true)
	time.Sleep(maxCloseDelay)
	if bug := knownbug.ExpectFailure(t, "n-input11", "^the session exists 3s after"); test.ingest.GetStatus().SessionID != "" {
		bug.Errorf("the session exists %v after the kill, expected its end, without which an export exits with 3", maxCloseDelay)
	}
}
