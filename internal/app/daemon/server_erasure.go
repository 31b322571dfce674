package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/control"
)

// rewriteTimeout bounds the wait for a write of a log.
const rewriteTimeout = 2 * time.Second

// RedactControlLogs rewrites the logs of the meetings that the server does not run, and waits for that of the one it runs.
// It also removes the erased people's questions.
func (process consoleServer) RedactControlLogs(erasures control.Erasures) error {
	if process.mode.rehearsal != nil {
		return nil // The server that follows the rehearsal does it.
	}
	process.earlierLogMutex.Lock()
	defer process.earlierLogMutex.Unlock()
	directory := process.Config.DataDirectory
	entries, err := os.ReadDir(directory)
	failures := []error{err, process.text.store.ApplyPolicies()}
	for _, entry := range entries {
		if !control.IsFileName(entry.Name()) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		redacted, err := readRedactedLog(path, erasures)
		if entry.Name() == control.GetFileName(process.Config.Deployment.Meeting) {
			if !waitUntil(rewriteTimeout, func() bool {
				redacted, err = readRedactedLog(path, erasures)
				return redacted == nil
			}) {
				err = fmt.Errorf("%s was not rewritten within %v", path, rewriteTimeout)
			}
		} else if redacted != nil {
			err = process.replaceDataFile(entry.Name(), redacted)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// replaceDataFile writes through the ingest host, which holds the lock of the data directory.
func (process *Server) replaceDataFile(name string, data []byte) error {
	results := make(chan error, 1)
	process.IngestHost.Post(func(clock.Instant) {
		request := node.DiskRequest{Operation: node.DiskReplace, Name: name, Data: data}
		process.IngestHost.GetEnvironment().Disk.Submit(request, func(_ clock.Instant, result node.DiskResult) { results <- result.Err })
	})
	select {
	case err := <-results:
		return err
	case <-time.After(rewriteTimeout):
		return fmt.Errorf("%s was not rewritten within %v", name, rewriteTimeout)
	}
}

// readRedactedLog returns nil if the file at path needs no change, or is damaged.
func readRedactedLog(path string, erasures control.Erasures) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := control.ParseFile(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !erasures.RedactEntries(file.Entries) {
		return nil, nil
	}
	return control.EncodeFile(file), nil
}
