package simulator

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/provision"
)

const (
	// pollInterval is the time between two requests for the outcomes, and between the attempts of InsistOnCommand.
	pollInterval = 20 * time.Millisecond
	// loadDuration is how long a server has run before it must know the commands on its disk.
	loadDuration = 2 * time.Second
)

// Request is a command before a server has answered.
type Request struct {
	Kind control.ActionKind
	// Target is the host index of the speaker or attendee that the command names. GoLive and EndMeeting ignore it.
	Target int
	// Cut is the span of a CutRewind, in run time.
	Cut checker.Period
}

// Producer gives commands through the calls behind the console's routes, and records every answer for the checker. It
// reaches every running server, also one that is cut off from the others.
type Producer struct {
	simulation *Simulation
	// requests, ids and commands have one element for each accepted command.
	requests  []Request
	ids       []control.EntryID
	commands  []checker.Command
	deletions []*deletionRecord
	// openCount counts the requests that wait for an answer.
	openCount int
	// responsiveTime is since when all servers have answered every poll.
	responsiveTime time.Duration
}

// callIngest runs call with a server's ingest machine, unless the server is down or paused.
func (target *Node) callIngest(call func(now clock.Instant, machine *ingest.Machine)) (isAnswered bool) {
	if !target.IsRunning() || target.machines[0].isPaused {
		return false
	}
	running, now := target.machines[0], target.shard.GetTime()
	machine, _ := running.handler.(*ingest.Machine)
	call(running.clock.ReadClock(now), machine)
	running.scheduleWake(max(running.clock.GetElapsed(machine.GetNextDeadline()), now))
	return true
}

func (producer *Producer) scheduleCall(delay time.Duration, call func()) {
	producer.simulation.AddFault(Fault{At: producer.simulation.GetTime() + delay, Apply: func(*Simulation) { call() }})
}

// GiveCommand sends request to the server at host. A server that is down refuses it, and a paused one answers when it goes on.
func (producer *Producer) GiveCommand(host int, request Request) {
	server := producer.simulation.GetNode(host)
	if server.IsRunning() && server.machines[0].isPaused {
		producer.repeatLater(func() { producer.GiveCommand(host, request) })
		return
	}
	producer.submitCommand(server, request)
}

// InsistOnCommand sends request to each server in turn, until one accepts it.
func (producer *Producer) InsistOnCommand(request Request) {
	for host := range producer.simulation.options.Plan.Servers {
		if producer.submitCommand(producer.simulation.GetNode(host), request) {
			return
		}
	}
	producer.repeatLater(func() { producer.InsistOnCommand(request) })
}

func (producer *Producer) repeatLater(call func()) {
	producer.openCount++
	producer.scheduleCall(pollInterval, func() {
		producer.openCount--
		call()
	})
}

// IsIdle reports whether every request has an answer, and every accepted command is complete or lost.
func (producer *Producer) IsIdle() bool {
	return producer.openCount == 0 && !slices.ContainsFunc(producer.commands, func(command checker.Command) bool {
		return command.CompleteTime == plan.Never && command.LostTime == plan.Never
	})
}

// HasCommand reports whether a server has accepted request. With includesLost false, a command that was lost does not count.
func (producer *Producer) HasCommand(request Request, includesLost bool) bool {
	for index, accepted := range producer.requests {
		if accepted == request && (includesLost || producer.commands[index].LostTime == plan.Never) {
			return true
		}
	}
	return false
}

func (producer *Producer) submitCommand(server *Node, request Request) (isAccepted bool) {
	simulation, run := producer.simulation, producer.simulation.options.Plan
	action, target := control.Action{Kind: request.Kind}, checker.Host{}
	if request.Kind == control.CutRewind {
		runStart := server.getWallTime().Add(-simulation.GetTime())
		action.Text = control.FormatRewindCut(runStart.Add(request.Cut.Start-time.Millisecond), runStart.Add(request.Cut.End+2*time.Millisecond))
	} else if request.Kind != control.GoLive && request.Kind != control.EndMeeting && !request.Kind.IsRewindCommand() {
		// Normalize keeps the one of the two fields that the kind uses.
		action.Subject, action.Text = provision.GetSubject(run, request.Target), provision.GetSubject(run, request.Target)
		role, index := run.LocateHost(request.Target)
		target = checker.Host{Region: simulation.network.GetHost(request.Target).GetInfo().Region, Index: int32(index)}
		if role == link.Speaker {
			target.Role = checker.RoleSpeaker
		}
	}
	command := checker.NewCommand(request.Kind, target, simulation.GetTime(), len(run.Scenario.Regions))
	command.Region, command.Cut = int(server.host.GetInfo().Region), request.Cut
	var id control.EntryID
	server.callIngest(func(now clock.Instant, machine *ingest.Machine) {
		for index, earlier := range producer.ids {
			if _, isKnown := machine.GetOutcome(earlier); isKnown {
				command.Predecessors = append(command.Predecessors, index)
			}
		}
		var err error
		id, err = machine.SubmitAction(now, provision.ProducerSubject, action)
		isAccepted = err == nil
		server.newLogger().Info("the testbed has given a command", "command", &command, "predecessors", command.Predecessors, "refusal", err)
	})
	if !isAccepted {
		return false
	}
	producer.requests, producer.ids = append(producer.requests, request), append(producer.ids, id)
	producer.commands = append(producer.commands, command)
	if request.Kind == control.RevokeSubject && target.Role == checker.RoleAttendee {
		simulation.GetNode(request.Target).beginOutage(removedCause)
	}
	if len(producer.commands) == 1 {
		producer.responsiveTime = simulation.GetTime()
		producer.scheduleCall(0, producer.pollOutcomes)
	}
	return true
}

// pollOutcomes asks every server about every command.
func (producer *Producer) pollOutcomes() {
	simulation, isKnown := producer.simulation, make([]bool, len(producer.commands))
	now := simulation.GetTime()
	for host := range simulation.options.Plan.Servers {
		isAnswered := simulation.GetNode(host).callIngest(func(reading clock.Instant, machine *ingest.Machine) {
			for index, id := range producer.ids {
				command := &producer.commands[index]
				if outcome, hasOutcome := machine.GetOutcome(id); hasOutcome {
					isKnown[index] = true
					producer.noteOutcome(command, &outcome)
				} else if command.CompleteTime < now && machine.GetStatus(reading).IsReady {
					command.MissedTime = min(command.MissedTime, now)
				}
			}
		})
		if !isAnswered {
			producer.responsiveTime = now
		}
	}
	for index := range producer.commands {
		if !isKnown[index] && now-producer.responsiveTime >= loadDuration {
			producer.commands[index].LostTime = min(producer.commands[index].LostTime, now)
		}
	}
	producer.scheduleCall(pollInterval, producer.pollOutcomes)
}

func (producer *Producer) noteOutcome(command *checker.Command, outcome *control.Outcome) {
	simulation, now := producer.simulation, producer.simulation.GetTime()
	for region := range command.AppliedTimes {
		// A server that is down must catch up on a durable command before it airs anything again.
		canLackCommand := func(server deployment.ServerID) bool {
			target := simulation.GetNode(simulation.options.Plan.GetServerHost(int(server.Region), int(server.Index)))
			return int(server.Region) == region && (target.IsRunning() || !outcome.IsDurable())
		}
		if !slices.ContainsFunc(outcome.UnappliedServers, canLackCommand) {
			command.AppliedTimes[region] = min(command.AppliedTimes[region], now)
		}
		if !slices.Contains(outcome.LackingRegions, uint8(region)) {
			command.DurableTimes[region] = min(command.DurableTimes[region], now)
		}
	}
	if outcome.IsComplete() {
		command.CompleteTime = min(command.CompleteTime, now)
	}
	command.LostTime = plan.Never
}

// scheduleGoLive implements the scenario's go_live_at.
func (producer *Producer) scheduleGoLive() {
	simulation, run := producer.simulation, producer.simulation.options.Plan
	goLiveTime, startsWaiting := run.GetGoLiveTime()
	if !startsWaiting {
		return
	}
	simulation.AddFault(Fault{At: max(goLiveTime-provision.StagingLead, 0), Apply: func(*Simulation) {
		for index := range run.Speakers {
			producer.InsistOnCommand(Request{Kind: control.MoveOnStage, Target: run.GetSpeakerHost(index)})
		}
	}})
	simulation.AddFault(Fault{At: goLiveTime, Apply: func(*Simulation) { producer.InsistOnCommand(Request{Kind: control.GoLive}) }})
}

func (producer *Producer) reportCommands(shard *checker.Shard) {
	shard.NoteCommands(producer.commands, producer.listDeletions())
}
