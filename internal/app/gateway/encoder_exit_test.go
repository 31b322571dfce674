//go:build unix

package gateway_test

import (
	"net/http/httptest"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/testbed/testutil"
)

// An export waits for the backlog of a connected encoder, and the ICE timeout takes 30 s.
func TestSessionEndsWhenItsEncoderIsKilledButNotWhenItIsPaused(t *testing.T) {
	t.Parallel()
	const pauseDuration, maxCloseDelay = 2 * time.Second, 3 * time.Second
	for name, config := range map[string]gateway.Config{"own port": {IsLocalOnly: true}, "shared port": serverConfig} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test := newFixture(t, config)
			server := httptest.NewServer(test.mux)
			t.Cleanup(server.Close)
			arguments := "-re " + toneInput + " -c:a libopus -ac 2 -b:a 48k -f whip -handshake_timeout 60000 -authorization " + validToken + " " + server.URL + "/whip"
			encoder := exec.CommandContext(t.Context(), testutil.FindWHIPEncoder(t), strings.Fields(arguments)...)
			testutil.CheckNoError(t, encoder.Start())
			test.receiveFrames(50)
			testutil.CheckNoError(t, encoder.Process.Signal(syscall.SIGSTOP))
			time.Sleep(pauseDuration)
			if test.ingest.GetStatus().SessionID == "" {
				t.Errorf("the session has ended after a pause of %v, expected that it continues", pauseDuration)
			}
			testutil.CheckNoError(t, encoder.Process.Kill())
			testutil.CheckError(t, encoder.Wait(), "killed")
			killTime, getStallDuration := time.Now(), testutil.MeasureStalls(t)
			for test.ingest.GetStatus().SessionID != "" {
				if elapsed := time.Since(killTime) - getStallDuration(); elapsed > maxCloseDelay {
					t.Fatalf("the session exists %v after the kill, expected its end within %v", elapsed, maxCloseDelay)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
}
