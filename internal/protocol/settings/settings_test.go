package settings_test

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
)

func TestAssignmentsChangeOnlyTheirKeys(t *testing.T) {
	actual, expected := settings.GetDefaults(), settings.GetDefaults()
	expected.Playout.Delay, expected.Mesh.MaxFanOut, expected.Backbone.Parity, expected.Egress.Cap = 300*time.Millisecond, 12, false, 0.5
	if err := actual.ApplyAssignments([]string{"playout.delay=300ms", "mesh.max_fan_out=12", "Backbone.Parity=false", "egress.cap=0.5"}); err != nil || actual != expected {
		t.Errorf("settings are %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestInvalidAssignmentsNameTheirKey(t *testing.T) {
	for _, assignment := range []string{
		"playout.delay", "delay=1s", "playout.delay=", "playout.delay=501ms", "playout.delay=300", "playout.unknown=1", "unknown.delay=1",
		"speaker.bitrate=4000001", "mesh.main_stripes=-1", "mesh.main_stripes=2.5", "egress.cap=[", "mesh.main_stripes=9", "mesh.thumbnail_stripes=6", "mesh.scheduler=per-chunk", "mesh.disabled_defence=storm", "egress.cap=.nan", "layout.thumbnail_count=7",
	} {
		actual := settings.GetDefaults()
		key, _, _ := strings.Cut(assignment, "=")
		if err := actual.ApplyAssignments([]string{assignment}); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("error for %q is %v, expected one that names %s", assignment, err, key)
		}
	}
}
