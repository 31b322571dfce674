package daemon

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestDeletedRecordingIsHealthyUnlessItsDiskFails(t *testing.T) {
	for _, test := range []struct {
		status   store.Status
		expected float64
	}{
		{store.Status{Health: recording.Healthy}, 1},
		{store.Status{Health: recording.Deleted}, 1},
		{store.Status{Health: recording.Deleted, DiskError: "no space left on device"}, 0},
		{store.Status{Health: recording.Incomplete}, 0},
		{store.Status{Health: recording.DiskSlow}, 0},
	} {
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
			collectRecording(metricSink{metrics: metrics}, &ingest.Status{Recording: test.status}, textlog.Health{}, 0)
		}))
		families, err := registry.Gather()
		testutil.CheckNoError(t, err)
		actual := -1.0
		for _, family := range families {
			if family.GetName() == "meshrelay_recording_healthy" {
				actual = family.GetMetric()[0].GetGauge().GetValue()
			}
		}
		if actual != test.expected {
			t.Errorf("recording_healthy is %v for %+v, expected %v", actual, test.status, test.expected)
		}
	}
}
