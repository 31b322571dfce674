package daemon

import (
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestLossMarkerNeedsNoSpoolDirectoryAndWarnsItsSpeakerOnce(t *testing.T) {
	dataDirectory := t.TempDir()
	marker := newLossMarker(filepath.Join(dataDirectory, "speaker-1"), dataDirectory)
	testutil.CheckNoError(t, marker.createFile())
	otherMarker := newLossMarker(filepath.Join(dataDirectory, "speaker-2"), dataDirectory)
	actual, expected := [...]bool{otherMarker.removeFiles(), marker.removeFiles(), marker.removeFiles()}, [...]bool{false, true, false}
	if actual != expected {
		t.Errorf("removeFiles returns %v for another speaker and for two starts of the same one, expected %v", actual, expected)
	}
}
