package systemtest_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

// serverPrefixVariable holds a command that runs the server of BenchmarkServerOverload, such as "taskset -c 0-2".
const serverPrefixVariable = "MESHRELAY_BENCHMARK_SERVER_PREFIX"

// startTLSLoad starts a speaker and one server with sign-in and an RSA certificate. The returned transport trusts that.
func startTLSLoad(b *testing.B) (*load, *http.Transport) {
	secretFile := filepath.Join(b.TempDir(), "client-secret.txt")
	testutil.CheckNoError(b, os.WriteFile(secretFile, []byte("secret"), 0o600))
	started := &load{b: b}
	started.meeting, started.cluster = writeLoopbackRegions(b, []string{"lab"}, 1, func(cluster *config.Cluster) {
		enableTLS(b, cluster)
		settings := &cluster.Servers[0].SignIn
		settings.Issuer, settings.CAFile, settings.ClientID, settings.ClientSecretFile = startIdentityProvider(b), cluster.Agent.CAFile, signInClientID, secretFile
		settings.Roles.Attendee = []config.Grant{{Kind: config.GrantEveryone}}
	})
	started.servers = []*process{started.meeting.startServer(b, strings.Fields("setsid "+os.Getenv(serverPrefixVariable)), 0, "--log-level=info")}
	started.servers[0].waitForLog(b, "server started")
	started.meeting.startSpeaker(b, []string{"setsid"})
	return started, http.DefaultClient.Transport.(*http.Transport)
}

// readRunQueueSeconds returns the time for which the threads of the process have waited for a core.
func (running *process) readRunQueueSeconds(b *testing.B) (total float64) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", running.command.Process.Pid))
	testutil.CheckNoError(b, err)
	for _, path := range paths {
		var runNanoseconds, waitNanoseconds float64
		text, _ := os.ReadFile(path) // The thread may have ended.
		_, _ = fmt.Sscan(string(text), &runNanoseconds, &waitNanoseconds)
		total += waitNanoseconds / 1e9
	}
	return total
}

// runArrivals calls visit count times, evenly over duration, and returns the sorted durations of the successful calls.
func runArrivals(b *testing.B, count int, duration time.Duration, visit func(index int) error) (durations []time.Duration) {
	var visits sync.WaitGroup
	var mutex sync.Mutex
	var firstFailure sync.Once
	startTime := time.Now()
	for index := range count {
		arrivalTime := startTime.Add(duration * time.Duration(index) / time.Duration(count))
		time.Sleep(time.Until(arrivalTime))
		visits.Go(func() {
			if err := visit(index); err != nil {
				firstFailure.Do(func() { b.Logf("the first failed visit: %v", err) })
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			durations = append(durations, time.Since(arrivalTime))
		})
	}
	b.ReportMetric(float64(count)/time.Since(startTime).Seconds(), "arrivals/s")
	visits.Wait()
	slices.Sort(durations)
	return durations
}

// BenchmarkServerOverload lets 750 people a second arrive at one server with TLS, and reports what that costs four attendees who
// already play, two of them over TCP. Run it with -benchtime 1x, and serverPrefixVariable.
func BenchmarkServerOverload(b *testing.B) {
	const arrivalRate, groupSize, audioFrameSeconds, completionTimeout = 750, 2, 0.02, 30 * time.Second
	for _, workload := range []struct {
		name          string
		seconds       int
		hasOneAddress bool
		visit         func(*visitor, context.Context) error
	}{
		{"idle", 10, false, func(*visitor, context.Context) error { return nil }},
		{"downloads", 10, false, (*visitor).downloadPage},
		{"sign-ins", 10, false, (*visitor).signIn},
		{"joins", 4, false, (*visitor).joinWithoutSharing},
		{"joins-from-one-address", 4, true, (*visitor).joinWithoutSharing},
	} {
		b.Run(workload.name, func(b *testing.B) {
			load, transport := startTLSLoad(b)
			groups := []*audience{load.startAudience(audienceSpec{Count: groupSize}), load.startAudience(audienceSpec{Count: groupSize, IsUDPBlocked: true})}
			visitors := make([]*visitor, arrivalRate*workload.seconds)
			for index := range visitors {
				visitors[index] = load.newVisitor(transport, workload.hasOneAddress)
			}
			time.Sleep(settleDuration)
			server, duration := load.servers[0], time.Duration(workload.seconds)*time.Second
			startTotals, startTime := []audienceTotals{groups[0].getTotals(), groups[1].getTotals()}, time.Now()
			startCPUSeconds, startRunQueueSeconds := server.readCPUSeconds(b), server.readRunQueueSeconds(b)
			ctx, cancel := context.WithTimeout(b.Context(), completionTimeout)
			defer cancel()
			durations := runArrivals(b, len(visitors), duration, func(index int) error { return workload.visit(visitors[index], ctx) })
			b.ReportMetric(1000*(server.readCPUSeconds(b)-startCPUSeconds)/float64(len(visitors)), "ms-CPU/visit")
			b.ReportMetric(server.readRunQueueSeconds(b)-startRunQueueSeconds, "s-run-queue")
			b.ReportMetric(server.readResidentKibibytes(b)/1024, "MiB")
			b.ReportMetric(100*float64(len(durations))/float64(len(visitors)), "%completed")
			if len(durations) > 0 {
				b.ReportMetric(durations[len(durations)/2].Seconds(), "s-p50")
				b.ReportMetric(durations[len(durations)*99/100].Seconds(), "s-p99")
			}
			var refusalCount int64
			for _, arrived := range visitors {
				refusalCount += arrived.refusalCount.Load()
			}
			b.ReportMetric(float64(refusalCount), "refusals")
			time.Sleep(2 * time.Second) // A gap is reported when audio resumes.
			for index, path := range []string{"UDP", "TCP"} {
				totals, seconds := groups[index].getTotals(), time.Since(startTime).Seconds()
				b.ReportMetric(float64(totals.SkippedAudioChunks-startTotals[index].SkippedAudioChunks)*audioFrameSeconds/groupSize, "s-skipped-"+path)
				b.ReportMetric(seconds-float64(totals.AudioFrames-startTotals[index].AudioFrames)*audioFrameSeconds/groupSize, "s-unplayed-"+path)
				b.ReportMetric(float64(totals.PayloadBytes-startTotals[index].PayloadBytes)*8/1e6/seconds/groupSize, "Mbit/s-"+path)
			}
		})
	}
}
