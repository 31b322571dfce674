package native

import (
	"fmt"
	"io/fs"
	"os"

	"example.com/meshrelay/internal/base/node"
)

// deferredDirectory is a data directory that could not be created. Each request tries again, and it reads as empty until then.
type deferredDirectory struct {
	path   string
	opened *dataDirectory
}

func (directory *deferredDirectory) executeRequest(request node.DiskRequest) node.DiskResult {
	var err error
	if directory.opened == nil {
		directory.opened, err = openDataDirectory(directory.path)
	}
	if err == nil {
		return directory.opened.executeRequest(request)
	}
	switch _, statErr := os.Stat(directory.path); {
	case statErr != nil && request.Operation == node.DiskList:
		return node.DiskResult{}
	case statErr != nil && request.Operation == node.DiskRead:
		return node.DiskResult{Err: fs.ErrNotExist}
	default:
		return node.DiskResult{Err: fmt.Errorf("open data directory %s: %w", directory.path, err)}
	}
}

func (directory *deferredDirectory) closeDirectory() {
	if directory.opened != nil {
		directory.opened.closeDirectory()
	}
}
