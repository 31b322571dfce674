package systemtest_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// batchSize keeps one process within a descriptor limit of 10,000.
const batchSize = 2500

// sendPageRequests sends a request to path for batchSize people of the meeting with name, numbered from firstIndex, on a connection
// each, and expects a status. It returns the connections, which stay open.
func sendPageRequests(b *testing.B, cluster *config.Cluster, name, path string, firstIndex, expectedStatus int) []net.Conn {
	b.Helper()
	const workerCount = 16
	servers, connections := cluster.Deployment.Regions[0].Servers, make([]net.Conn, batchSize)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < batchSize && !b.Failed(); index += workerCount {
				claims := auth.Claims{Meeting: name, Subject: fmt.Sprintf("person-%d@example.com", firstIndex+index), Role: auth.Attendee, Expiry: auth.NoExpiry}
				token, _ := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims) // The status shows a failure.
				connection, err := net.Dial("tcp", strings.TrimPrefix(servers[index%len(servers)].URL, "http://"))
				if err != nil {
					b.Error(err)
					return
				}
				connections[index] = connection
				_, _ = io.WriteString(connection, "GET "+path+" HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer "+token+"\r\n\r\n")
				if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err != nil || response.StatusCode != expectedStatus { //nolint:bodyclose // It may be a stream.
					b.Errorf("response is %v with error %v, expected the status %d", response, err, expectedStatus)
				}
			}
		})
	}
	workers.Wait()
	return connections
}

// holdConnections passes connections to a process that keeps them open until release is called.
func holdConnections(b *testing.B, connections []net.Conn) (release func()) {
	b.Helper()
	if b.Failed() {
		b.FailNow()
	}
	holder := exec.Command("sleep", "1h")
	holder.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	for _, connection := range connections {
		tcp, _ := connection.(*net.TCPConn)
		file, err := tcp.File()
		testutil.CheckNoError(b, errors.Join(err, tcp.SetLinger(0), tcp.Close())) // Without TIME_WAIT, the ports are free again at once.
		holder.ExtraFiles = append(holder.ExtraFiles, file)
	}
	testutil.CheckNoError(b, holder.Start())
	for _, file := range holder.ExtraFiles {
		testutil.CheckNoError(b, file.Close())
	}
	release = sync.OnceFunc(func() { _, _ = holder.Process.Kill(), holder.Wait() })
	b.Cleanup(release)
	return release
}

// BenchmarkOperatorCommands times each command while pages follow the current meeting's events on eight servers. No media flows.
func BenchmarkOperatorCommands(b *testing.B) {
	for _, personCount := range []int{10_000, 100_000} {
		b.Run(fmt.Sprint("people=", personCount), func(b *testing.B) { measureOperatorCommands(b, personCount) })
	}
}

func writeRoster(b *testing.B, personCount int) (path string) {
	roster, path := []byte("email,name\n"), filepath.Join(b.TempDir(), "roster.csv")
	for index := range personCount {
		roster = fmt.Appendf(roster, "person-%[1]d@example.com,Person %[1]d\n", index)
	}
	testutil.CheckNoError(b, os.WriteFile(path, roster, 0o600))
	return path
}

func measureOperatorCommands(b *testing.B, personCount int) {
	for b.Loop() {
		meeting, cluster := writeLoopbackRegions(b, []string{"lab"}, 8, requireProducer)
		servers := startServers(b, meeting, cluster, "--log-level=info")
		measure := func(name string, action func()) {
			startTime := time.Now()
			action()
			b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
		}
		run := newCommandRunner(b, meeting, "meeting")
		measureCommand := func(arguments ...string) { measure(arguments[0], func() { run(0, "", arguments...) }) }
		run(0, "", "create", "q2")
		time.Sleep(time.Second) // Pages are answered from a cached state.
		measure("early-links", func() {
			for index := 0; index < personCount; index += batchSize {
				holdConnections(b, sendPageRequests(b, cluster, "q2", "/api/meeting", index, http.StatusConflict))()
			}
		})
		var releases []func()
		for index := 0; index < personCount; index += batchSize {
			releases = append(releases, holdConnections(b, sendPageRequests(b, cluster, "q1", "/api/events", index, http.StatusOK)))
		}
		link, err := config.ParseLink(meeting.issueLink(b, "producer", "ann"))
		testutil.CheckNoError(b, err)
		producer := console.Client{HTTPClient: http.DefaultClient, ServerURL: link.ServerURL, Token: link.Token}
		testutil.WaitUntil(b, "the console counts everybody", func() bool {
			state, err := producer.FetchLiveState(b.Context())
			return err == nil && state.Total.AttendeeCount == float64(personCount)
		})
		readCPUSeconds := func() (total float64) {
			for _, server := range servers {
				total += server.readCPUSeconds(b)
			}
			return total
		}
		measureCall := func(name string, call func() (any, error)) {
			measure(name, func() {
				_, err := call()
				testutil.CheckNoError(b, err)
			})
		}
		measureCall("go-live", func() (any, error) { return producer.SubmitCommand(b.Context(), control.Action{Kind: control.GoLive}) })
		startSeconds := readCPUSeconds()
		time.Sleep(2 * settleDuration)
		b.ReportMetric((readCPUSeconds()-startSeconds)/(2*settleDuration).Seconds(), "cores")
		measureCall("statistics", func() (any, error) { return producer.FetchLiveState(b.Context()) })
		measureCall("search", func() (any, error) { return producer.FindParticipants(b.Context(), "person") })
		measureCall("removal", func() (any, error) {
			return producer.SubmitCommand(b.Context(), control.Action{Kind: control.RevokeSubject, Text: "person-1@example.com"})
		})
		measure("report", func() {
			report, err := producer.FetchReport(b.Context(), statistics.Period{Meeting: "q1"})
			testutil.CheckNoError(b, err)
			if len(report.Attendees) != personCount {
				b.Errorf("the report has %d attendees and the warnings %q, expected %d", len(report.Attendees), report.Warnings, personCount)
			}
		})
		rosterPath := writeRoster(b, personCount)
		measure("token", func() { runCommand(b, "", executable, "token", meeting.directory, "--csv", rosterPath) })
		measureCommand("create", "q3")
		measureCommand("schedule", "q3", "--title", "Q3")
		measureCommand("retention", "90")
		measureCommand("list")
		measureCommand("end", "q1")
		measureCommand("start", "q2")
		for _, release := range releases {
			release()
		}
		measureCommand("delete", "q1", "--yes")
		edit := newCommandRunner(b, meeting, "deployment")
		for _, arguments := range [][]string{{"add-server", "lab", "127.0.0.1"}, {"replace-key", "lab-4"}, {"retire-server", "lab-4"}} {
			measure(arguments[0], func() { edit(0, "", append([]string{arguments[0], meeting.directory}, arguments[1:]...)...) })
		}
	}
}
