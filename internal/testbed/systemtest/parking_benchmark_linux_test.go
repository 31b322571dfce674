package systemtest_test

import (
	"flag"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
)

var parkingBytes = flag.Int64("parking.bytes", 2_000_000_000, "size of the recording in BenchmarkParking")

// BenchmarkParking parks a region of three servers into another, and reports the largest home directory as a multiple of the recording.
func BenchmarkParking(b *testing.B) {
	meeting, cluster := writeLoopbackRegions(b, []string{"lab", "home"}, 3, requireProducer)
	chunkCount := writeRecording(b, meeting, cluster, *parkingBytes, 0, 1, 2)
	for _, server := range cluster.Servers {
		startProcess(b, nil, "server", "--config", config.GetServerConfigPath(meeting.directory, server.Name))
	}
	runCommand(b, "", executable, "deployment", "check", meeting.directory)
	startTime := time.Now()
	b.Log(runCommand(b, "", executable, "deployment", "park", meeting.directory, "home"))
	b.ReportMetric(time.Since(startTime).Seconds(), "s/parking")
	var maxBytes float64
	for _, server := range cluster.Servers[3:] {
		directory := meeting.getDataDirectory(server.Name)
		if count := readStoredChunks(b, "earlier", directory).GetCounterCount(); count != uint64(chunkCount) {
			b.Errorf("%s has %d chunks, expected %d", filepath.Dir(directory), count, chunkCount)
		}
		sizeBytes, _ := strconv.ParseFloat(strings.Fields(runCommand(b, "", "du", "--bytes", "--summarize", directory))[0], 64) // du prints a number.
		maxBytes = max(maxBytes, sizeBytes)
	}
	b.ReportMetric(maxBytes/float64(*parkingBytes), "stored/recorded")
}
