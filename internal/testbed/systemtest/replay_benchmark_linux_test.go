package systemtest_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// BenchmarkReplay reports the CPU time of one server with TLS and HTTP/2 for the access checks of 100,000 viewers, and for the video.
// Run it with -benchtime 1x.
func BenchmarkReplay(b *testing.B) {
	const viewerCount, downloadCount, connectionCount = 100_000, 4000, 50
	certificateFile, keyFile, _ := testutil.WriteCertificate(b)
	started := &load{b: b}
	started.meeting, started.cluster = writeLoopbackRegions(b, []string{"lab"}, 1, requireProducer, func(cluster *config.Cluster) {
		advertised := &cluster.Deployment.Regions[0].Servers[0]
		cluster.Servers[0].TLS, cluster.Agent.CAFile = config.TLS{CertificateFile: certificateFile, KeyFile: keyFile}, certificateFile
		advertised.URL = strings.Replace(advertised.URL, "http:", "https:", 1)
	})
	server := started.meeting.startServer(b, []string{"env", "GOMAXPROCS=1"}, 0, "--log-level=info")
	server.waitForLog(b, "server started")
	clients := make([]console.Client, connectionCount)
	for index := range clients {
		httpClient, err := httpapi.NewClient(certificateFile)
		testutil.CheckNoError(b, err)
		httpClient.Transport.(*http.Transport).ForceAttemptHTTP2 = true
		clients[index] = console.Client{HTTPClient: httpClient, ServerURL: started.cluster.Deployment.Regions[0].Servers[0].URL}
	}
	producer := clients[0]
	producer.Token = started.issueToken(auth.Claims{Subject: "ann", Role: auth.Producer})
	recordClips(b, started.meeting, started.cluster, producer, 30*time.Second)
	submitActions(b, producer, control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(b, producer.Call(b.Context(), http.MethodPost, replayPath, console.ReplayRequest{}, &struct{}{}))
	var playback replay.Playback
	testutil.WaitUntil(b, "the replay is published", func() bool { return producer.Call(b.Context(), http.MethodGet, playbackPath, nil, &playback) == nil })
	tokens := make([]string, viewerCount)
	for index := range tokens {
		tokens[index] = started.issueToken(auth.Claims{Subject: fmt.Sprint("viewer-", index), Role: auth.Attendee})
	}
	measureCPUSeconds := func(requestCount int, sendRequest func(client console.Client) error) float64 {
		var group errgroup.Group
		startSeconds := server.readCPUSeconds(b)
		for firstIndex, client := range clients {
			group.Go(func() (err error) {
				for index := firstIndex; index < requestCount && err == nil; index += connectionCount {
					client.Token = tokens[index]
					err = sendRequest(client)
				}
				return err
			})
		}
		testutil.CheckNoError(b, group.Wait())
		return server.readCPUSeconds(b) - startSeconds
	}
	for b.Loop() {
		b.ReportMetric(viewerCount/measureCPUSeconds(viewerCount, func(client console.Client) error {
			return client.Call(b.Context(), http.MethodGet, playbackPath, nil, &struct{}{})
		}), "checks/core-s")
		b.ReportMetric(viewerCount/measureCPUSeconds(viewerCount, func(client console.Client) error {
			return client.Call(b.Context(), http.MethodPost, playbackPath, replay.Viewing{Spans: [][2]int64{{0, 5}, {10, 15}, {20, 25}}}, &struct{}{})
		}), "viewings/core-s")
		testutil.WaitUntil(b, "the report has all viewers", func() bool {
			var report statistics.Report
			startSeconds := server.readCPUSeconds(b)
			testutil.CheckNoError(b, producer.Call(b.Context(), http.MethodGet, "console/report", nil, &report))
			b.ReportMetric(server.readCPUSeconds(b)-startSeconds, "core-s/report")
			return len(report.ReplayViewers) == viewerCount
		})
		var receivedBytes atomic.Int64
		seconds := measureCPUSeconds(downloadCount, func(client console.Client) error {
			response, err := httpapi.SendRequest(b.Context(), client.HTTPClient, http.MethodGet, client.ServerURL+playback.VideoPath, "", nil)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			byteCount, err := io.Copy(io.Discard, response.Body)
			receivedBytes.Add(byteCount)
			return err
		})
		b.ReportMetric(float64(receivedBytes.Load())/1e6/seconds, "MB/core-s")
		b.ReportMetric(float64(receivedBytes.Load())/1e6/downloadCount, "MB/download")
	}
}
