package cell

import (
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/wire"
)

func TestAllowanceFallsAtOnceAndRisesGradually(t *testing.T) {
	const floorRate, creditRate, memberCount = 1e6, 64e6, 1000
	var meter allowanceMeter
	now := clock.Instant(time.Hour)
	for _, step := range []struct {
		name                  string
		gap, duration         time.Duration
		incomeRate, idleShare float64
		expectedRate          float64
	}{
		{name: "floor", duration: time.Second, idleShare: 1, expectedRate: 1000},
		{name: "first credit", duration: 2 * allowanceDoublingTime, incomeRate: creditRate, idleShare: 1, expectedRate: 4000},
		{name: "steady credit", duration: 5 * time.Second, incomeRate: creditRate, idleShare: math.Inf(1), expectedRate: 64_000},
		{name: "busy processor", duration: tickInterval, incomeRate: creditRate, idleShare: fullAllowanceIdleShare / 2, expectedRate: 8000},
		{name: "pause", gap: time.Second, duration: tickInterval, incomeRate: creditRate, idleShare: 1, expectedRate: 1000},
		{name: "saturated processor", duration: time.Second, incomeRate: creditRate, expectedRate: 1000},
	} {
		now = now.Add(step.gap)
		for range step.duration / tickInterval {
			now = now.Add(tickInterval)
			meter.updateRates(now, step.incomeRate, floorRate, step.idleShare, memberCount)
		}
		if math.Abs(meter.rate-step.expectedRate) > 1 {
			t.Errorf("%s: the allowance is %.0f bytes per second, expected %.0f", step.name, meter.rate, step.expectedRate)
		}
	}
}

func TestOptionalPingIsAnsweredOnlyForAChange(t *testing.T) {
	ample, scarce := manifest.NewAllowance(10*wire.ScarceAllowanceRate), manifest.NewAllowance(wire.ScarceAllowanceRate/2)
	previous := wire.Status{Standing: wire.MemberStanding, Allowance: ample}
	for name, testCase := range map[string]struct {
		change                       func(status *wire.Status)
		isDueOnTCP, isDueWhileScarce bool
	}{
		"time":               {change: func(status *wire.Status) { status.PingTime, status.RegionTime, status.RedialSpread = 1, 2, time.Second }},
		"spare budget":       {change: func(status *wire.Status) { status.HasSpareBudget = true }, isDueOnTCP: true},
		"growth":             {change: func(status *wire.Status) { status.IsGrowing = true }, isDueOnTCP: true},
		"removal":            {func(status *wire.Status) { status.Standing = wire.RemovedStanding }, true, true},
		"drain":              {func(status *wire.Status) { status.Standing = wire.DrainingStanding }, true, true},
		"health":             {func(status *wire.Status) { status.Health = wire.CutOff }, true, true},
		"clock":              {func(status *wire.Status) { status.ClockID = 2 }, true, true},
		"uninformed servers": {func(status *wire.Status) { status.UninformedServers = 1 }, true, true},
	} {
		current := previous
		testCase.change(&current)
		isDueOnTCP, isDueOnUDP := isStatusDue(previous, current, true), isStatusDue(previous, current, false)
		current.Allowance = scarce
		if isDueWhileScarce := isStatusDue(previous, current, true); isDueOnTCP != testCase.isDueOnTCP || isDueWhileScarce != testCase.isDueWhileScarce || isDueOnUDP == current.IsGrowing {
			t.Errorf("%s: a Status is due on TCP: %t, with a scarce allowance: %t, on UDP: %t; expected %t, %t and %t",
				name, isDueOnTCP, isDueWhileScarce, isDueOnUDP, testCase.isDueOnTCP, testCase.isDueWhileScarce, !current.IsGrowing)
		}
	}
}
