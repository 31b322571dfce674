package campaign

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// A command is a Fault, so that shrinking and replay cover it. The server at Host gets it at Start, and Peer is whom it names.
const (
	GoLive        Kind = "go_live"
	EndMeeting    Kind = "end_meeting"
	MoveOnStage   Kind = "move_on_stage"
	MoveBackstage Kind = "move_backstage"
	Mute          Kind = "mute"
	Unmute        Kind = "unmute"
	Remove        Kind = "remove"
	DisableRewind Kind = "disable_rewind"
	EnableRewind  Kind = "enable_rewind"
	// CutRewind cuts the cutDuration before it.
	CutRewind Kind = "cut_rewind"
	// Delete deletes the recording on all servers.
	Delete Kind = "delete"
	// StartWaiting begins the meeting before it is live, with every speaker backstage.
	StartWaiting Kind = "start_waiting"
)

var actionKinds = map[Kind]control.ActionKind{
	GoLive: control.GoLive, EndMeeting: control.EndMeeting, MoveOnStage: control.MoveOnStage, MoveBackstage: control.MoveBackstage,
	Mute: control.MuteSpeaker, Unmute: control.UnmuteSpeaker, Remove: control.RevokeSubject,
	DisableRewind: control.DisableRewind, EnableRewind: control.EnableRewind, CutRewind: control.CutRewind,
}

const (
	// restoreDeadline is when the speakers must be on air again, counted from Meeting.Uptime. Their media is owed from 2 s later, which
	// ends the recoveryTime.
	restoreDeadline     = faultTime + recoveryTime - 2*time.Second
	restorePollInterval = 100 * time.Millisecond
)

func (kind Kind) isCommand() bool {
	return actionKinds[kind] != 0 || kind == Delete || kind == StartWaiting
}

func (kind Kind) hasTarget() bool {
	return actionKinds[kind] != 0 && kind != GoLive && kind != EndMeeting && !actionKinds[kind].IsRewindCommand()
}

func (fault Fault) getRequest() simulator.Request {
	cut := selectIf(fault.Kind == CutRewind, checker.Period{Start: fault.Start - cutDuration, End: fault.Start})
	return simulator.Request{Kind: actionKinds[fault.Kind], Target: selectIf(fault.Kind.hasTarget(), fault.Peer), Cut: cut}
}

// addCommand schedules the command, and tells the checker whose media it can keep from the attendees.
func (fault Fault) addCommand(options *simulator.Options, uptime time.Duration) {
	options.HasCommands, options.StartsWaiting = true, options.StartsWaiting || fault.Kind == StartWaiting
	if fault.Kind != StartWaiting {
		options.Faults = append(options.Faults, simulator.Fault{At: fault.Start, Apply: func(simulation *simulator.Simulation) {
			if fault.Kind == Delete {
				simulation.GetProducer().DeleteRecording()
			} else {
				simulation.GetProducer().GiveCommand(fault.Host, fault.getRequest())
			}
		}})
	}
	period := checker.Period{Start: fault.Start, End: uptime + restoreDeadline}
	switch fault.Kind {
	case StartWaiting:
		period.Start = 0
	case EndMeeting, Remove:
		period.End = plan.Never
	case MoveBackstage, Mute:
	default:
		return
	}
	for index, speaker := range options.Plan.Speakers {
		if !fault.Kind.hasTarget() || fault.Peer == options.Plan.GetSpeakerHost(index) {
			options.SourceOutages = append(options.SourceOutages, checker.SourceOutage{Period: period, Speaker: speaker.ID, Region: scenario.Any})
		}
	}
}

func (trial *Trial) hasFault(isMatch func(fault Fault) bool) bool {
	return slices.ContainsFunc(trial.Faults, isMatch)
}

func (trial *Trial) isRemoved(host int) bool {
	return trial.hasFault(func(fault Fault) bool { return fault.Kind == Remove && fault.Peer == host })
}

// stageRestorer is the producer after the faults. It waits until no command is pending, repeats each end and removal that was
// refused or lost, and puts the other speakers on air. What is owed afterwards thus follows from the trial alone.
type stageRestorer struct {
	trial *Trial
	// hasGivenCommands is true once it has done so, and isDone once those commands are complete.
	hasGivenCommands, isDone bool
}

func (restorer *stageRestorer) advance(simulation *simulator.Simulation) {
	producer := simulation.GetProducer()
	switch {
	case !producer.IsIdle():
	case restorer.hasGivenCommands:
		// A command that was complete can be lost with all disks, which the producer finds out later.
		requests := restorer.listRequests(producer, false)
		restorer.isDone = len(requests) == 0
		for _, request := range requests {
			producer.InsistOnCommand(request)
		}
	default:
		restorer.hasGivenCommands = true
		for _, request := range restorer.listRequests(producer, true) {
			producer.InsistOnCommand(request)
		}
	}
	if next := simulation.GetTime() + restorePollInterval; next <= restorer.trial.Meeting.Uptime+restoreDeadline {
		simulation.AddFault(simulator.Fault{At: next, Apply: restorer.advance})
	}
}

// listRequests repeats nothing that was accepted and not lost, and reverts nothing that was refused.
func (restorer *stageRestorer) listRequests(producer *simulator.Producer, includesReversals bool) (requests []simulator.Request) {
	trial, startsWaiting := restorer.trial, false
	addMissing := func(request simulator.Request) {
		if !producer.HasCommand(request, false) {
			requests = append(requests, request)
		}
	}
	for _, fault := range trial.Faults {
		startsWaiting = startsWaiting || fault.Kind == StartWaiting
		if fault.Kind == EndMeeting || fault.Kind == Remove {
			addMissing(fault.getRequest())
		}
	}
	if startsWaiting {
		addMissing(simulator.Request{Kind: control.GoLive})
	}
	for index := range trial.Plan.Speakers {
		host := trial.Plan.GetSpeakerHost(index)
		wasGiven := func(kind control.ActionKind) bool {
			return producer.HasCommand(simulator.Request{Kind: kind, Target: host}, true)
		}
		switch request := (simulator.Request{Kind: control.MoveOnStage, Target: host}); {
		case trial.isRemoved(host):
		case includesReversals && (wasGiven(control.MoveBackstage) || wasGiven(control.MuteSpeaker)):
			requests = append(requests, request)
		case startsWaiting:
			addMissing(request)
		}
	}
	return requests
}

// canOweNothing reports whether the trial's commands can leave a figure of the measured time without data.
func (trial *Trial) canOweNothing() bool {
	return trial.hasFault(func(fault Fault) bool {
		role, _ := trial.Plan.LocateHost(fault.Peer)
		return fault.Kind == EndMeeting || fault.Kind == Remove && role == link.Speaker
	})
}
