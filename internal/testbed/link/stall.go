package link

import (
	"math/rand/v2"
	"time"
)

// StallPeriod is one stall of an access link.
type StallPeriod struct {
	Start, End time.Duration
}

// stallSchedule draws the stalls of a link in order. Schedules with equal arguments draw equal stalls.
type stallSchedule struct {
	Stall
	random *rand.Rand
	next   StallPeriod
}

// newStallSchedule returns nil if stall is the zero value.
func newStallSchedule(now time.Duration, stall Stall, seed uint64) *stallSchedule {
	if stall.Interval <= 0 || stall.Duration <= 0 {
		return nil
	}
	schedule := &stallSchedule{Stall: stall, random: rand.New(rand.NewPCG(seed, uint64(now))), next: StallPeriod{now, now}}
	schedule.drawNextStall()
	return schedule
}

// drawNextStall uses an exponential gap, whose mean makes the starts Interval apart on average.
func (schedule *stallSchedule) drawNextStall() {
	meanGap := max(schedule.Interval-schedule.Duration, 0)
	start := schedule.next.End + 1 + time.Duration(schedule.random.ExpFloat64()*float64(meanGap))
	schedule.next = StallPeriod{start, start + schedule.Duration}
}

// stallLog follows a host's stalls by the clock. Its channels draw the same ones, but only when packets pass.
type stallLog struct {
	schedule *stallSchedule
	started  []StallPeriod
}

func (host *Host) logStalls(now time.Duration) {
	for log := &host.stallLog; log.schedule != nil && log.schedule.next.Start <= now; log.schedule.drawNextStall() {
		log.started = append(log.started, log.schedule.next)
	}
}

// TakeStalls returns the stalls of the host's link that have started by now and that no earlier call has returned.
func (host *Host) TakeStalls(now time.Duration) (stalls []StallPeriod) {
	host.logStalls(now)
	stalls, host.stallLog.started = host.stallLog.started, nil
	return stalls
}
