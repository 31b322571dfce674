//go:build linux

package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/script"
)

// runScript applies the plan's actions in real time until the end of the run.
func (worker *worker) runScript(ctx context.Context) error {
	end := worker.meeting.GetEndTime()
	if worker.clock.getTime() >= end {
		return nil
	}
	actions := script.New(worker.Plan, script.Config{
		GetSentBytes: worker.getSentBytes, Worker: worker.Index,
		GetWorker: func(host int) int { return worker.placement.Workers[host] },
	})
	if worker.clock.getTime() < 0 {
		if err := worker.clock.waitUntil(ctx, 0); err != nil {
			return err
		}
		if !worker.clock.isSynchronized.Load() {
			worker.noteProblem(errors.New("worker 0 answered no time request before the start, expected it to run with the same arguments"))
		}
	}
	for {
		now := min(actions.GetNextTime(), end)
		if err := worker.clock.waitUntil(ctx, now); err != nil || now == end {
			return err
		}
		worker.uploadedBytes = nil
		worker.applyActions(actions.Advance(now))
	}
}

// getSentBytes implements script.Config.GetSentBytes. It stops the loops once for all attendees.
func (worker *worker) getSentBytes(host int, at time.Duration) int64 {
	if role, _ := worker.Plan.LocateHost(host); role == link.Server {
		return worker.traffic.getSentBytes(host, at)
	}
	if worker.uploadedBytes == nil {
		worker.networkMutex.Lock()
		for _, local := range worker.placement.Hosts[worker.Index] {
			worker.uploadedBytes = append(worker.uploadedBytes, worker.network.GetHost(local).GetUploadedBytes())
		}
		worker.networkMutex.Unlock()
	}
	return worker.uploadedBytes[worker.placement.Slots[host]]
}

// applyActions changes links in every worker, since senders need the delay of each, and passes the
// other actions to the loops of this worker's hosts.
func (worker *worker) applyActions(actions []script.Action) {
	var linkChanges []script.Action
	for _, action := range actions {
		if action.Kind == script.SetAccess || action.Host == script.NoHost {
			linkChanges = append(linkChanges, action)
		} else if local := worker.hosts[action.Host]; local != nil && len(local.proxies) > 0 {
			for _, proxy := range local.proxies {
				proxy.loop.postTask(func() { proxy.applyAction(action) })
			}
		} else if local != nil {
			local.loop.postTask(func() { local.applyClientAction(action) })
		}
	}
	if linkChanges == nil {
		return
	}
	worker.networkMutex.Lock()
	defer worker.networkMutex.Unlock()
	for _, action := range linkChanges {
		action.ApplyToLinks(worker.clock.getTime(), worker.network)
		for _, network := range worker.networkCopies {
			action.ApplyToLinks(worker.clock.getTime(), network)
		}
	}
}

func (local *localHost) applyClientAction(action script.Action) {
	loop, running := local.loop, local.client
	local.advanceTime(loop.now)
	if action.Kind == script.Start {
		loop.worker.noteProblem(local.startClient(action.Host))
		return
	}
	if running == nil {
		return // Its start failed.
	}
	switch action.Kind {
	case script.Stop:
		running.stopProgram(action.IsSilent)
	case script.SetPaused:
		if action.IsOn {
			local.observer.BeginExemption()
		} else {
			local.observer.EndExemption()
		}
		running.setPaused(action.IsOn)
	case script.ChangeAddress:
		running.host.ChangeAddress()
	case script.SetLanguage:
		running.setLanguage(action.Language)
	case script.Rewind:
		running.startRewind(action.Offset, action.Speed)
	case script.SetMisbehavior:
		local.observer.SetMisbehaving(action.Mode != "")
		running.rewriter.SetMode(action.Mode)
	default:
		loop.worker.noteProblem(fmt.Errorf("action %+v is for host %d, expected a server", action, action.Host))
	}
}
