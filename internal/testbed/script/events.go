package script

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

func (script *Script) startEvent(index int) {
	event := &script.plan.Events[index]
	switch event.Action {
	case scenario.ActionJoin, scenario.ActionSwitchSpeaker: // The plan's attendees and turns contain these.
	case scenario.ActionLeave:
		if event.IsSelectedAtRunTime() {
			for _, target := range slices.Backward(script.selectAttendees(index)) {
				script.insertStep(target.At, func() { script.stopHost(script.plan.GetAttendeeHost(target.Attendee), index, event.IsSilent) })
			}
		}
	case scenario.ActionRewind:
		for _, target := range slices.Backward(script.selectAttendees(index)) {
			script.insertStep(target.At, func() { script.startRewind(script.plan.GetAttendeeHost(target.Attendee), index) })
		}
	case scenario.ActionPartition, scenario.ActionDegradeBackbone:
		script.backboneEvents = append(script.backboneEvents, index)
		script.updateBackbone(index)
		script.insertStep(event.End, func() {
			script.backboneEvents = slices.DeleteFunc(script.backboneEvents, func(other int) bool { return other == index })
			script.updateBackbone(index)
		})
	default:
		hosts := script.selectHosts(index)
		for _, host := range hosts {
			script.startEffect(host, index)
		}
		script.insertStep(event.End, func() {
			for _, host := range hosts {
				script.endEffect(host, index)
			}
		})
	}
}

// startRewind draws the offset from the seed, the host and the event, so every worker draws the same.
func (script *Script) startRewind(host, index int) {
	if event := &script.plan.Events[index]; script.hosts[host].isRunning && script.findEffect(host, scenario.ActionPause) == nil {
		random := rand.New(rand.NewPCG(script.plan.Scenario.Seed, uint64(index)<<32|uint64(host)))
		script.emitAction(Action{Kind: Rewind, Host: host, Event: index, Offset: 1 + time.Duration(random.Int64N(int64(event.By))), Speed: event.Speed})
	}
}

func hasServer(event *plan.Event) bool {
	return event.Action == scenario.ActionKillServer || event.Action == scenario.ActionPauseServer || event.Action == scenario.ActionIsolateServer
}

// needsProgram reports whether an action affects only a running program, and ends with it.
func needsProgram(action scenario.Action) bool {
	return action == scenario.ActionPause || action == scenario.ActionPauseServer || action == scenario.ActionMisbehave || action == scenario.ActionChangeAddress ||
		action == scenario.ActionChangeLanguage
}

// listServers returns the hosts among which event selects its server.
func (script *Script) listServers(event *plan.Event) (hosts []int) {
	for index := range script.plan.Scenario.Regions[event.Server.Region].ServerCount {
		if event.Server.Index == index || event.Server.Index == scenario.BusiestServer {
			hosts = append(hosts, script.plan.GetServerHost(event.Server.Region, index))
		}
	}
	return hosts
}

func (script *Script) saveDisks(index int) {
	for _, host := range script.listServers(&script.plan.Events[index]) {
		script.emitAction(Action{Kind: SaveDisk, Host: host, Event: index})
	}
}

// readSentBytes returns the current count of each host that event can select.
func (script *Script) readSentBytes(event *plan.Event) map[int]int64 {
	counts := map[int]int64{}
	if hasServer(event) {
		for _, host := range script.listServers(event) {
			counts[host] = script.config.GetSentBytes(host, script.now)
		}
		return counts
	}
	for host := script.plan.GetAttendeeHost(0); host < len(script.hosts); host++ {
		if script.hosts[host].isRunning && (script.config.GetWorker == nil || script.config.GetWorker(host) == script.config.Worker) {
			counts[host] = script.config.GetSentBytes(host, script.now)
		}
	}
	return counts
}

// readWindowBytes is readSentBytes for the traffic window of the event at index.
func (script *Script) readWindowBytes(index int) map[int]int64 {
	counts := script.readSentBytes(&script.plan.Events[index])
	for host := range counts {
		counts[host] -= script.baselines[index][host]
	}
	delete(script.baselines, index)
	return counts
}

func (script *Script) selectAttendees(index int) []plan.Target {
	event := &script.plan.Events[index]
	if !event.IsSelectedAtRunTime() {
		return event.Targets
	}
	var uploads []plan.Upload
	for host, sentBytes := range script.readWindowBytes(index) { // The plan sorts the uploads.
		uploads = append(uploads, plan.Upload{Attendee: host - script.plan.GetAttendeeHost(0), SentBytes: sentBytes})
	}
	if script.config.GetWorker == nil {
		return script.plan.SelectTopUploaders(event, uploads)
	}
	return script.plan.SelectLocalTopUploaders(event, uploads, func(attendee int) int { return script.config.GetWorker(script.plan.GetAttendeeHost(attendee)) })
}

func (script *Script) selectHosts(index int) (hosts []int) {
	event := &script.plan.Events[index]
	switch {
	case event.Action == scenario.ActionRestartSpeaker || event.Action == scenario.ActionDegradeSpeaker:
		return []int{script.plan.GetSpeakerHost(event.Speaker)}
	case hasServer(event) && event.Server.Index == scenario.BusiestServer:
		counts := script.readWindowBytes(index)
		var sentBytes []int64
		for _, host := range script.listServers(event) {
			sentBytes = append(sentBytes, counts[host])
		}
		return []int{script.plan.GetServerHost(event.Server.Region, event.SelectServer(sentBytes))}
	case hasServer(event):
		return script.listServers(event)
	}
	for _, target := range script.selectAttendees(index) {
		hosts = append(hosts, script.plan.GetAttendeeHost(target.Attendee))
	}
	return hosts
}

// findEffect returns the latest event with action that is in effect on host, or nil.
func (script *Script) findEffect(host int, action scenario.Action) *plan.Event {
	for _, index := range slices.Backward(script.hosts[host].events) {
		if event := &script.plan.Events[index]; event.Action == action {
			return event
		}
	}
	return nil
}

func (script *Script) startEffect(host, index int) {
	event, state := &script.plan.Events[index], &script.hosts[host]
	switch {
	case needsProgram(event.Action) && !state.isRunning:
	case event.Action == scenario.ActionChangeAddress:
		script.emitAction(Action{Kind: ChangeAddress, Host: host, Event: index})
	case event.Action == scenario.ActionChangeLanguage:
		if script.findEffect(host, scenario.ActionPause) == nil { // Nobody operates a frozen page.
			script.emitAction(Action{Kind: SetLanguage, Host: host, Event: index, Language: event.Language})
		}
	default:
		wasInEffect := script.findEffect(host, event.Action) != nil
		state.events = append(state.events, index)
		script.updateHost(host, index, wasInEffect)
		if event.Disk == scenario.DiskOld || event.Disk == scenario.DiskEmpty {
			script.emitAction(Action{Kind: RestoreDisk, Host: host, Event: index, Disk: event.Disk})
		}
	}
}

func (script *Script) endEffect(host, index int) {
	state := &script.hosts[host]
	if position := slices.Index(state.events, index); position >= 0 {
		state.events = slices.Delete(state.events, position, position+1)
		script.updateHost(host, index, true)
	}
}

// updateHost emits the combined effect on host of all events with the action of the event at index.
func (script *Script) updateHost(host, index int, wasInEffect bool) {
	action := script.plan.Events[index].Action
	latest := script.findEffect(host, action)
	switch {
	case action == scenario.ActionDegrade || action == scenario.ActionDegradeSpeaker:
		script.emitAction(Action{Kind: SetAccess, Host: host, Event: index, Access: script.computeAccess(host)})
	case action == scenario.ActionMisbehave && latest != nil:
		script.emitAction(Action{Kind: SetMisbehavior, Host: host, Event: index, Mode: latest.Mode})
	case action == scenario.ActionMisbehave:
		script.emitAction(Action{Kind: SetMisbehavior, Host: host, Event: index})
	case action == scenario.ActionIsolateServer:
		script.updateIsolation(host, index)
	case wasInEffect == (latest != nil):
	case action == scenario.ActionPause || action == scenario.ActionPauseServer:
		script.emitAction(Action{Kind: SetPaused, Host: host, Event: index, IsOn: latest != nil})
	case latest != nil:
		script.stopHost(host, index, true)
	default:
		script.startHost(host, index)
	}
}

// updateIsolation emits the isolation of host if the event at index has changed it.
func (script *Script) updateIsolation(host, index int) {
	state, action := &script.hosts[host], Action{Kind: SetIsolated, Host: host, Event: index}
	for _, other := range state.events {
		if event := &script.plan.Events[other]; event.Action == scenario.ActionIsolateServer {
			action.IsOn = action.IsOn || !event.IsFromServersOnly
			action.IsCutFromServers = action.IsCutFromServers || event.IsFromServersOnly
		}
	}
	if action.IsOn != state.isIsolated || action.IsCutFromServers != state.isCutFromServers {
		state.isIsolated, state.isCutFromServers = action.IsOn, action.IsCutFromServers
		script.emitAction(action)
	}
}

func (script *Script) computeAccess(host int) link.Access {
	access := script.plan.Scenario.SpeakerAccess
	if role, index := script.plan.LocateHost(host); role == link.Attendee {
		access = script.plan.Scenario.AccessClasses[script.plan.Attendees[index].Class].Access
	}
	for _, index := range script.hosts[host].events {
		access = script.plan.Events[index].Access.ApplyTo(access)
	}
	return plan.ConvertAccess(access)
}

func affectsPair(event *plan.Event, pair [2]int) bool {
	if event.Action == scenario.ActionPartition {
		return slices.Contains(event.Regions, pair[0]) != slices.Contains(event.Regions, pair[1])
	}
	return event.Between == pair || event.Between == [2]int{pair[1], pair[0]}
}

// updateBackbone emits the state of every link that the event at index affects.
func (script *Script) updateBackbone(index int) {
	event := &script.plan.Events[index]
	for second, links := range script.plan.Scenario.Backbone {
		for first, backbone := range links[:second] {
			pair, isPartitioned := [2]int{first, second}, false
			if !affectsPair(event, pair) {
				continue
			}
			for _, otherIndex := range script.backboneEvents {
				if other := &script.plan.Events[otherIndex]; affectsPair(other, pair) {
					backbone, isPartitioned = other.Link.ApplyTo(backbone), isPartitioned || other.Action == scenario.ActionPartition
				}
			}
			if event.Action == scenario.ActionPartition {
				script.emitAction(Action{Kind: SetPartitioned, Host: NoHost, Event: index, Regions: pair, IsOn: isPartitioned})
			} else {
				script.emitAction(Action{Kind: SetBackbone, Host: NoHost, Event: index, Regions: pair, Backbone: plan.ConvertBackbone(backbone)})
			}
		}
	}
}
