package testutil

import (
	"bytes"
	"os/exec"
	"testing"
)

// FindWHIPEncoder returns the path of an ffmpeg that has the WHIP muxer, or calls SkipOutsideCI.
func FindWHIPEncoder(tb testing.TB) string {
	tb.Helper()
	path := FindProgram(tb, "ffmpeg")
	muxers, err := exec.CommandContext(tb.Context(), path, "-muxers").Output()
	CheckNoError(tb, err)
	if !bytes.Contains(muxers, []byte(" whip ")) {
		SkipOutsideCI(tb, "ffmpeg 8 or later, which has the WHIP muxer; set MESHRELAY_FFMPEG to one")
	}
	return path
}
