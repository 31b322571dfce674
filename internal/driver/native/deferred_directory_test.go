package native

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestDeferredDirectoryIsEmptyUntilItCanBeCreated(t *testing.T) {
	parentPath := filepath.Join(t.TempDir(), "parent")
	testutil.CheckNoError(t, os.WriteFile(parentPath, nil, 0o600))
	directory := &deferredDirectory{path: filepath.Join(parentPath, "spool")}
	defer directory.closeDirectory()
	read := node.DiskRequest{Operation: node.DiskRead, Name: "a", Length: 9}
	write := node.DiskRequest{Operation: node.DiskAppend, Name: "a", Data: []byte("data")}
	testutil.CheckNoError(t, directory.executeRequest(node.DiskRequest{Operation: node.DiskList}).Err)
	testutil.CheckError(t, directory.executeRequest(write).Err, "open data directory")
	if err := directory.executeRequest(read).Err; !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("read error is %v, expected %v", err, fs.ErrNotExist)
	}
	testutil.CheckNoError(t, os.Remove(parentPath))
	testutil.CheckNoError(t, directory.executeRequest(write).Err)
	if result := directory.executeRequest(read); string(result.Data) != "data" {
		t.Errorf("read result is %+v, expected the written data", result)
	}
}
