package testutil

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

// FindSRTEncoder returns the first ffmpeg on PATH that has libsrt, or calls SkipOutsideCI.
func FindSRTEncoder(tb testing.TB) string {
	tb.Helper()
	for _, directory := range filepath.SplitList(os.Getenv("PATH")) {
		path := filepath.Join(directory, "ffmpeg")
		if protocols, err := exec.CommandContext(tb.Context(), path, "-protocols").Output(); err == nil && bytes.Contains(protocols, []byte(" srt\n")) {
			return path
		}
	}
	SkipOutsideCI(tb, "an ffmpeg with libsrt on PATH, such as Debian's")
	return ""
}

// ListFFmpegPrograms returns the resolved path of each ffmpeg on PATH, such as the newest and the distribution's.
func ListFFmpegPrograms(tb testing.TB) (resolvedPaths []string) {
	tb.Helper()
	paths := []string{FindProgram(tb, "ffmpeg")}
	for _, directory := range filepath.SplitList(os.Getenv("PATH")) {
		paths = append(paths, filepath.Join(directory, "ffmpeg"))
	}
	for _, path := range paths {
		if resolved, err := filepath.EvalSymlinks(path); err == nil && !slices.Contains(resolvedPaths, resolved) {
			resolvedPaths = append(resolvedPaths, resolved)
		}
	}
	return resolvedPaths
}
