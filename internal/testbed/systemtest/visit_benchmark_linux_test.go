package systemtest_test

import (
	"testing"
	"time"
)

// BenchmarkServerVisits reports a server's processor time for the HTTP requests that precede a join, with TLS and an RSA certificate:
// for a browser's first visit, and for its second, when the page's files are cached. Run it with -benchtime 1x.
func BenchmarkServerVisits(b *testing.B) {
	const visitorCount, duration = 500, 5 * time.Second
	load, transport := startTLSLoad(b)
	visitors := make([]*visitor, visitorCount)
	for index := range visitors {
		visitors[index] = load.newVisitor(transport, false)
	}
	measureCPUSeconds := func(visit func(index int) error) float64 {
		startSeconds := load.servers[0].readCPUSeconds(b)
		if completedCount := len(runArrivals(b, visitorCount, duration, visit)); completedCount != visitorCount {
			b.Fatalf("%d visits completed, expected %d", completedCount, visitorCount)
		}
		return load.servers[0].readCPUSeconds(b) - startSeconds
	}
	time.Sleep(settleDuration)
	idleSeconds := measureCPUSeconds(func(int) error { return nil })
	for _, unit := range []string{"ms-CPU/first-visit", "ms-CPU/cached-visit"} {
		seconds := measureCPUSeconds(func(index int) error { return visitors[index].downloadPage(b.Context()) })
		b.ReportMetric(1000*(seconds-idleSeconds)/visitorCount, unit)
	}
}
