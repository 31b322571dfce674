package congestion_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
)

// addTimerEvents adds timers of 20 ms, each of which runs late by lateness, for duration. It returns the time of the last.
func addTimerEvents(processor *congestion.Processor, now clock.Instant, duration, lateness time.Duration) clock.Instant {
	for end := now.Add(duration); now < end; {
		deadline := now.Add(20 * time.Millisecond)
		now = deadline.Add(lateness)
		processor.AddEvent(now, deadline)
	}
	return now
}

func TestProcessorOverloadFollowsLateTimers(t *testing.T) {
	var processor congestion.Processor
	now := startTime
	for _, step := range []struct {
		duration, lateness time.Duration
		expected           bool
	}{{time.Minute, 16 * time.Millisecond, false}, {time.Minute, 100 * time.Millisecond, true}, {2 * time.Second, 0, true}, {time.Second, 0, false}} {
		if now = addTimerEvents(&processor, now, step.duration, step.lateness); processor.IsOverloaded() != step.expected {
			t.Errorf("IsOverloaded is %t after %v with a lateness of %v, expected %t", !step.expected, step.duration, step.lateness, step.expected)
		}
	}
}

func TestStallsHideNoNarrowDownlink(t *testing.T) {
	var processor congestion.Processor
	addTimerEvents(&processor, startTime, time.Minute, time.Second)
	for _, queue := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 5 * time.Second} {
		model := newDownlinkModel()
		model.rate, model.queue, model.DelayAllowance = offeredRate*3/4, queue, processor.GetDelayAllowance()
		model.sendFor(2 * time.Second)
		if capacity := model.GetCapacity(); capacity < model.rate*9/10 || capacity > model.rate*11/10 {
			t.Errorf("with a queue of %v the capacity is %d, expected within 10%% of %d", queue, capacity, model.rate)
		}
	}
}

func TestDelayThatStallsExplainIsNoOverloadOfTheDownlink(t *testing.T) {
	for lateness, expected := range map[time.Duration]bool{0: true, 50 * time.Millisecond: false} {
		var processor congestion.Processor
		addTimerEvents(&processor, startTime, time.Second, lateness)
		model := newDownlinkModel()
		start := model.now
		model.DelayAllowance, model.getDelay = processor.GetDelayAllowance(), func(int) time.Duration { return model.now.Sub(start) / 5 }
		if model.sendFor(time.Second); (model.GetOverloadCount() > 0) != expected {
			t.Errorf("with timers late by %v the overload count is %d, expected an overload: %t", lateness, model.GetOverloadCount(), expected)
		}
	}
}

func TestQueueThatGrowsAboveTheDelayAllowanceIsAnOverload(t *testing.T) {
	model := newDownlinkModel()
	model.sendFor(time.Second)
	start := model.now
	model.DelayAllowance = 250 * time.Millisecond
	model.getDelay = func(int) time.Duration { return 200*time.Millisecond + model.now.Sub(start)/5 }
	if model.sendFor(time.Second); model.GetOverloadCount() == 0 {
		t.Error("the overload count is 0 after a delay of 200 to 400 ms, expected at least 1")
	}
}

func TestOnlyInfrequentStallsAreIsolated(t *testing.T) {
	const stallCount, stallDuration = 20, 200 * time.Millisecond
	for interval, expected := range map[time.Duration]bool{5 * time.Second: true, time.Second: true, 400 * time.Millisecond: false} {
		var processor congestion.Processor
		now, isIsolated := startTime, false
		for range stallCount {
			deadline := addTimerEvents(&processor, now, interval-stallDuration, 0)
			now = deadline.Add(stallDuration)
			isIsolated = processor.AddEvent(now, deadline)
		}
		if isIsolated != expected {
			t.Errorf("AddEvent returned %t for stall %d at an interval of %v, expected %t", isIsolated, stallCount, interval, expected)
		}
	}
}
