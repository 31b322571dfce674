package simulator

import (
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/script"
	"example.com/meshrelay/internal/testbed/simulator/engine"
)

// scheduleScript reads the plan's actions one step ahead. An action on one node becomes a timer of its
// shard, so that churn needs no barrier.
func (simulation *Simulation) scheduleScript(step time.Duration) {
	actions := script.New(simulation.options.Plan, script.Config{
		GetSentBytes: func(host int, _ time.Duration) int64 { return simulation.network.GetHost(host).GetUploadedBytes() },
	})
	var advanceScript func(now time.Duration)
	advanceScript = func(now time.Duration) {
		for _, action := range actions.Advance(now + step - 1) {
			simulation.noteAccessOutage(action)
			if action.Kind == script.SetAccess || action.Host == script.NoHost {
				simulation.engine.ScheduleAction(action.At, func(now time.Duration) { action.ApplyToLinks(now, simulation.network) })
				continue
			}
			target := &simulation.nodes[action.Host]
			target.shard.ScheduleTimer(action.At, engine.TimerFunc(func(time.Duration) { target.applyAction(action) }))
		}
		simulation.engine.ScheduleAction(now+step, advanceScript)
	}
	simulation.engine.ScheduleAction(0, advanceScript)
}

func (simulation *Simulation) noteAccessOutage(action script.Action) {
	run, blocksAccess := simulation.options.Plan, simulation.options.BlocksAccess
	if blocksAccess == nil || action.Event == script.NoEvent || action.Host == script.NoHost {
		return
	}
	event := &run.Events[action.Event]
	if role, index := run.LocateHost(action.Host); role == link.Attendee && action.At == event.Start && blocksAccess(event.Event) {
		outage := checker.AccessOutage{Period: checker.Period{Start: event.Start, End: event.End}, Role: checker.RoleAttendee, Index: index}
		simulation.AddAccessOutage(outage)
	}
}

// AddAccessOutage adds to Options.AccessOutages one that is known only at run time. A Fault may call it.
func (simulation *Simulation) AddAccessOutage(outage checker.AccessOutage) {
	simulation.addedOutages = append(simulation.addedOutages, outage)
}

func (target *Node) applyAction(action script.Action) {
	switch action.Kind {
	case script.Start:
		target.Start()
	case script.Stop:
		switch {
		case target.role == link.Server:
			target.CutPower()
		case target.role == link.Attendee && !action.IsSilent:
			target.Leave()
		default:
			target.Kill()
		}
	case script.SetPaused:
		target.SetPaused(action.IsOn)
	case script.ChangeAddress:
		target.host.ChangeAddress()
	case script.SetLanguage:
		target.SetLanguage(action.Language)
	case script.Rewind:
		target.Rewind(action.Offset, action.Speed)
	case script.SetMisbehavior:
		target.SetMisbehavior(action.Mode)
	case script.SetIsolated:
		target.SetBlocked(action.IsOn, action.IsOn)
		target.SetCutFromServers(action.IsCutFromServers)
	case script.SaveDisk:
		target.SaveDisk(action.Event)
	case script.RestoreDisk:
		if action.Disk == scenario.DiskEmpty {
			target.EraseDisk()
		} else {
			target.RestoreDisk(action.Event)
		}
	case script.SetAccess, script.SetBackbone, script.SetPartitioned: // These run at a barrier.
	}
}
