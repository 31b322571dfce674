package systemtest_test

import (
	"flag"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

var (
	parkingBytes         = flag.Int64("parking.bytes", 2_000_000_000, "size of the recording in BenchmarkParking")
	parkingAttendeeCount = flag.Int("parking.attendees", 100_000, "attendees in the report in BenchmarkParking, a multiple of 2,500")
)

// BenchmarkParking parks a region of three servers into another, and reports the largest home directory as a multiple of the recording.
func BenchmarkParking(b *testing.B) {
	meeting, cluster := writeLoopbackRegions(b, []string{"lab", "home"}, 3, requireProducer)
	chunkCount := writeRecording(b, meeting, cluster, *parkingBytes, 0, 1, 2)
	for _, server := range cluster.Servers {
		startProcess(b, nil, "server", "--config", config.GetServerConfigPath(meeting.directory, server.Name))
	}
	runCommand(b, "", executable, "deployment", "check", meeting.directory)
	link, err := config.ParseLink(issueLink(b, meeting.directory, "producer", "ann", "--region=home"))
	testutil.CheckNoError(b, err)
	producer := console.Client{HTTPClient: http.DefaultClient, ServerURL: link.ServerURL, Token: link.Token}
	_, err = producer.SubmitCommand(b.Context(), control.Action{Kind: control.GoLive})
	testutil.CheckNoError(b, err)
	for index := 0; index < *parkingAttendeeCount; index += batchSize {
		release := holdConnections(b, sendPageRequests(b, cluster, "q1", "/api/events", index, http.StatusOK))
		time.Sleep(2 * time.Second) // The report samples its audience.
		release()
	}
	_, err = producer.SubmitCommand(b.Context(), control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(b, err)
	startTime := time.Now()
	b.Log(runCommand(b, "", executable, "deployment", "park", meeting.directory, "home"))
	b.ReportMetric(time.Since(startTime).Seconds(), "s/parking")
	report, err := producer.FetchReport(b.Context(), statistics.Period{Meeting: "q1"})
	if testutil.CheckNoError(b, err); len(report.Attendees) != *parkingAttendeeCount {
		b.Errorf("the report has %d attendees and the warnings %q, expected %d", len(report.Attendees), report.Warnings, *parkingAttendeeCount)
	}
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
