package systemtest_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestBackupOfAnEarlierReleaseDoesNotRevealVotersAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	files := copyReleasedFiles(t, "version3")
	files.startServers()
	files.waitUntilVotersAreMasked("deployment/servers/europe-2/data")
	if bug := knownbug.ExpectFailure(t, "n-text2", "^the backup has a computable ID"); files.hasComputableID("backup") {
		bug.Error("the backup has a computable ID of a voter after the servers have masked theirs, expected none")
	}
}
