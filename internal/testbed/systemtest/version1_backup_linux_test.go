package systemtest_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestVersion1BackupExportsAfterAnUpgradeAndARestart(t *testing.T) {
	knownbug.ExpectFailure(t, "n-admin4")
	arguments := []string{"recording", "export", "--meeting=all-hands", "--no-mp4", "--out", t.TempDir()}
	for _, name := range []string{"europe-1", "europe-2", "asia-1", "asia-2"} {
		arguments = append(arguments, "--data-directory", "testdata/version1-backup/"+name)
	}
	startProcess(t, nil, arguments...).expectExit(t, 0, "Exported every saved chunk: 251 chunks")
}
