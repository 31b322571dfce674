package daemon

import (
	"os"
	"path/filepath"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/server/rewindstore"
)

// openRewindDisk returns the directory of the rewind segments, whose reads and writes delay no recording. Without it, the result is nil
// and the meeting goes on. With rewinding disabled, it removes what an earlier start has left.
func (process *Server) openRewindDisk() node.Disk {
	path := filepath.Join(process.Config.DataDirectory, rewindstore.DirectoryName)
	if !process.Config.Deployment.Settings.Rewind.Enabled {
		if err := os.RemoveAll(path); err != nil {
			process.Logger.Warn("the rewind segments of an earlier start cannot be removed", "error", err)
		}
		return nil
	}
	disk, err := native.OpenDisk(path, process.IngestHost.Loop)
	if err != nil {
		process.Logger.Error("this server's attendees cannot rewind", "error", err)
		return nil
	}
	process.AddCleanup(disk.Close)
	return disk
}
