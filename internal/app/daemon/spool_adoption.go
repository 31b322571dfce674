package daemon

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/recording/epochlog"
	"example.com/meshrelay/internal/recording/segment"
)

// spoolDeploymentFileName holds the segment.DeploymentID of the spool directory that contains it.
const spoolDeploymentFileName = "deployment"

// adoptEarlierSpools moves to spoolDirectory what the same person spooled for the meeting before the deployment's keys were
// replaced. Only the servers can tell those keys from another installation's, so without an answer a later start does it.
func adoptEarlierSpools(participant *Participant, spoolDirectory string, logger *slog.Logger) {
	servers, root := &participant.Deployment.Deployment, filepath.Dir(spoolDirectory)
	// This fails if the file exists, and on a failing disk, which the spool reports.
	_ = durable.CreateFile(filepath.Join(spoolDirectory, spoolDeploymentFileName), 0o600, []byte(segment.ComputeDeploymentID(servers)))
	pattern := fmt.Sprintf("%s-????????-speaker-%d", participant.Deployment.Meeting, participant.Claims.Speaker)
	names, _ := fs.Glob(os.DirFS(root), pattern) // A meeting's name has no metacharacter.
	for _, name := range names {
		directory := filepath.Join(root, name)
		_, err := os.Stat(filepath.Join(directory, epochlog.GetFileName(participant.Claims)))
		if err != nil || directory == spoolDirectory || len(listSpoolFiles(directory)) == 0 {
			continue
		}
		id, err := os.ReadFile(filepath.Join(directory, spoolDeploymentFileName))
		if err == nil && !slices.Contains(archive.ListDeploymentIDs(context.Background(), servers, participant.HTTPClient), segment.DeploymentID(id)) {
			err = fmt.Errorf("no server that answered has been part of deployment %s", id)
		}
		if err == nil {
			err = moveSpoolFiles(directory, spoolDirectory)
		}
		if err != nil {
			logger.Warn("a spool of this meeting's name has other keys, and is not resent", "spool_directory", directory, "error", err)
		}
	}
}
