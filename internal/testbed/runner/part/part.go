// Package part is the file in which one worker stores its observations, and the merging of those files
// into a report.
package part

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/testbed/runner/sample"
)

const (
	formatVersion = 2
	fileExtension = ".part"
	// maxPartBytes bounds a decompressed part. One worker with 40,000 attendees writes a few MB.
	maxPartBytes = 1 << 30
)

// Part is one worker's output.
type Part struct {
	Version int
	// RunID is equal in all workers that were given the same run, workers and start time.
	RunID       uint64
	WorkerCount int
	// Scenario is the JSON of the scaled scenario, and Settings holds the KEY=VALUE assignments.
	Scenario []byte
	Settings []string
	// HasReverseProxy is true if the servers ran without TLS.
	HasReverseProxy bool
	// Summary is a packed and encoded checker.Summary.
	Summary    []byte
	Statistics Statistics
	Lags       Lags
	// Samples has the increase of the counters in each second of the run.
	Samples []sample.Sample
	// ReadTime is how long the worker took to read the RecordedBytes of its servers.
	ReadTime      time.Duration
	RecordedBytes int64
	// Problems lists the failures of the worker and its servers. Each makes the run invalid.
	Problems []string
	// StartDelay is how long after the start time the worker was ready, or negative.
	StartDelay time.Duration
}

// Statistics describes the testbed's own work in one worker.
type Statistics struct {
	Worker        int     `json:"worker"`
	Address       string  `json:"address"`
	AttendeeCount int     `json:"attendee_count"`
	ServerCount   int     `json:"server_count"`
	CoreCount     int     `json:"core_count"`
	CPUSeconds    float64 `json:"cpu_seconds"`
	// SentCount and ReceivedCount count the packets that hosts exchanged over real sockets.
	SentCount     int64 `json:"sent_packet_count"`
	ReceivedCount int64 `json:"received_packet_count"`
	// ClockErrorBound is the largest possible difference from the clock of worker 0.
	ClockErrorBound float64 `json:"clock_error_bound_ms"`
}

// WriteFile stores the part in directory, under a name that is unique to its worker.
func (part *Part) WriteFile(directory string) error {
	part.Version = formatVersion
	file, err := os.Create(filepath.Join(directory, fmt.Sprintf("worker-%04d%s", part.Statistics.Worker, fileExtension)))
	if err != nil {
		return fmt.Errorf("write part: %w", err)
	}
	compressor := gzip.NewWriter(file)
	if err := errors.Join(gob.NewEncoder(compressor).Encode(part), compressor.Close(), file.Close()); err != nil {
		return fmt.Errorf("write part %s: %w", file.Name(), err)
	}
	return nil
}

func readFile(path string) (*Part, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	part := &Part{}
	if err := gob.NewDecoder(io.LimitReader(decompressor, maxPartBytes)).Decode(part); err != nil {
		return nil, err
	}
	// Reading to the end verifies the checksum.
	if _, err := io.Copy(io.Discard, io.LimitReader(decompressor, maxPartBytes)); err != nil {
		return nil, err
	}
	if part.Version != formatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", part.Version, formatVersion)
	}
	return part, nil
}
