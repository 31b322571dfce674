package studio

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

// The transcoder is a script that reports its process group, and exits as ffmpeg does at a signal. The test is not parallel, since a
// concurrent fork would inherit the open script.
func TestTranscoderIsOutsideTheAgentsProcessGroupAndItsFailureInAStopIsLogged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ffmpeg")
	testutil.CheckNoError(t, os.WriteFile(path, []byte("#!/bin/sh\ncat >/dev/null\necho \"group $(cut -d' ' -f5 /proc/$$/stat).\" >&2\nexit 255\n"), 0o700))
	test := startTestServer(t, path)
	ctx, stopServer := context.WithCancel(t.Context())
	test.publishStream(ctx, "flv", nil, &testConnection{}, func(_ context.Context, handlePacket func(inputPacket, time.Duration) error) error {
		defer stopServer()
		return handlePacket(inputPacket{payload: []byte{aacHeader, framePacket, 0}, container: flvContainer{}}, 0)
	})
	test.waitForLog("its last frames are not published")
	if log := test.log.String(); !strings.Contains(log, "group ") || strings.Contains(log, fmt.Sprintf("group %d.", syscall.Getpgrp())) {
		t.Errorf("the log is %q, expected another process group than %d", log, syscall.Getpgrp())
	}
}
