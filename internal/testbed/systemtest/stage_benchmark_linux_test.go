package systemtest_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/studio"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

// BenchmarkStage reports what a speaker with an RTMP encoder sends, what it receives of four other speakers, and the time of a cue.
// Run it with -benchtime 10x.
func BenchmarkStage(b *testing.B) {
	for _, attendeeCount := range []int{3, 30, 300} {
		b.Run(fmt.Sprint("attendees=", attendeeCount), func(b *testing.B) {
			const cueCount = 20
			load := startLoad(b, loadSpec{serverCount: 3})
			load.startSpeakers(shownSpeakerCount-1, true)
			load.cluster.Agent.ListenHTTP = netip.MustParseAddrPort("127.0.0.1:0")
			participant, err := daemon.ResolveParticipant(b.Context(), load.cluster.Agent, load.issueToken(auth.Claims{Subject: "studio", Role: auth.Speaker, Speaker: shownSpeakerCount}))
			testutil.CheckNoError(b, err)
			agent, err := daemon.StartSpeakerAgent(b.Context(), participant, daemon.SpeakerOptions{
				DataDirectory: b.TempDir(), StudioAddresses: studio.Addresses{RTMP: netip.MustParseAddrPort("127.0.0.1:0")},
			}, slog.New(slog.DiscardHandler))
			testutil.CheckNoError(b, err)
			b.Cleanup(agent.Stop)
			startStudioEncoder(b, "-c:v libx264 -preset veryfast -c:a aac -f flv "+regexp.MustCompile(`rtmp://\S+`).FindString(strings.Join(agent.Studio.DescribeInputs(), " ")))
			testutil.WaitUntil(b, "the encoder's media is saved", func() bool { return agent.GetStatus().Recording.SavedChunkCount > 0 })
			group, counters := load.startAudience(audienceSpec{Count: attendeeCount, JoinDuration: 2 * time.Second}), &agent.Host.Socket.Counters
			_, rates := measureRates(b, nil, func() int64 { return int64(counters.SentBytes.Load()) },
				func() int64 { return int64(counters.ReceivedBytes.Load()) }, func() int64 { return group.getTotals().PayloadBytes })
			producer := console.Client{HTTPClient: http.DefaultClient, ServerURL: load.cluster.Agent.Servers[0], Token: load.issueToken(auth.Claims{Subject: "producer", Role: auth.Producer})}
			durations := runArrivals(b, cueCount, 4*time.Second, func(int) error {
				return producer.Call(b.Context(), http.MethodPost, "console/cues", map[string]string{"subject": "studio", "text": "Two minutes"}, &struct{}{})
			})
			if len(durations) != cueCount {
				b.Fatalf("%d cues arrived, expected %d", len(durations), cueCount)
			}
			b.ReportMetric(rates[0], "Mbit/s-sent")
			b.ReportMetric(rates[1], "Mbit/s-received")
			b.ReportMetric(rates[2]/float64(attendeeCount), "Mbit/s/attendee")
			b.ReportMetric(float64(durations[cueCount/2].Milliseconds()), "ms-cue-p50")
		})
	}
}
