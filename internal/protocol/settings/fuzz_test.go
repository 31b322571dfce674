package settings_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/settings"
)

func FuzzAcceptedAssignmentsAreIdempotent(f *testing.F) {
	for _, assignment := range []string{"playout.delay=300ms", "Backbone.Parity=false", "egress.cap=.nan", "mesh.max_fan_out=12", "mesh.main_stripes=&a [*a]"} {
		f.Add(assignment)
	}
	f.Fuzz(func(t *testing.T, assignment string) {
		expected := settings.GetDefaults()
		if expected.ApplyAssignments([]string{assignment}) != nil {
			return
		}
		actual := expected
		if err := actual.ApplyAssignments([]string{assignment}); err != nil || actual != expected {
			t.Fatalf("applying %q again gives %+v with error %v, expected %+v", assignment, actual, err, expected)
		}
	})
}
