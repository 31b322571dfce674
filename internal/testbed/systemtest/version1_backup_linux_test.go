package systemtest_test

import (
	"testing"
)

func TestVersion1BackupExportsAfterAnUpgradeAndARestart(t *testing.T) {
	arguments := []string{"recording", "export", "--meeting=all-hands", "--no-mp4", "--out", t.TempDir()}
	for _, name := range []string{"europe-1", "europe-2", "asia-1", "asia-2"} {
		arguments = append(arguments, "--data-directory", "testdata/version1-backup/"+name)
	}
	startProcess(t, nil, arguments...).expectExit(t, unverifiedExitCode, "the export of 251 chunks is unverified")
}
