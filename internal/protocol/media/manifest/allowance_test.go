package manifest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/manifest"
)

func TestAllowanceRoundsDownByUnderATenth(t *testing.T) {
	for rate := 1.0; rate < 1e9; rate *= 1.37 {
		if rounded := manifest.NewAllowance(rate).GetRate(); rounded > rate || rounded < 0.9*rate {
			t.Errorf("NewAllowance(%v) has the rate %v, expected up to a tenth less", rate, rounded)
		}
	}
	if lowest, highest := manifest.NewAllowance(-1), manifest.NewAllowance(1e30); lowest != 0 || highest != 255 {
		t.Errorf("the allowances of -1 and 1e30 are %d and %d, expected 0 and 255", lowest, highest)
	}
}

func TestManifestsHaveNoAllowanceAfterAPauseOfTheSigner(t *testing.T) {
	for gap, expected := range map[time.Duration]manifest.Allowance{manifest.IdleInterval: 99, time.Second: 0} {
		builder := newBuilder()
		builder.SetAllowance(99)
		var parsed manifest.Manifest
		if err := manifest.Parse(builder.SealBatches(startTime.Add(gap))[0].Encoded, &parsed); err != nil || parsed.Allowance != expected {
			t.Errorf("after %v the allowance is %d with error %v, expected %d", gap, parsed.Allowance, err, expected)
		}
	}
}
