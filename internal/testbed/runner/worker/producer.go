//go:build linux

package worker

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/provision"
)

// commandTimeout is above the time for which a server holds the answer to a pending command.
const commandTimeout, commandRetryInterval = 3 * time.Second, 50 * time.Millisecond

// runProducer implements the scenario's go_live_at, on the worker of the first server. It returns the commands that it sent.
func (worker *worker) runProducer(ctx context.Context) []checker.Command {
	run := worker.Plan
	goLiveTime, startsWaiting := run.GetGoLiveTime()
	if !startsWaiting || worker.hosts[0] == nil {
		return nil
	}
	token, err := worker.credentials.IssueProducerToken()
	if err != nil {
		worker.noteProblem(err)
		return nil
	}
	var commands []checker.Command
	var requests sync.WaitGroup
	defer requests.Wait()
	giveCommand := func(at time.Duration, action control.Action, target checker.Host) {
		if worker.clock.waitUntil(ctx, at) == nil {
			// No server accepts it earlier, which is all that the checker needs to know of an on-air command.
			commands = append(commands, checker.NewCommand(action.Kind, target, at, len(run.Scenario.Regions)))
			requests.Go(func() { worker.noteProblem(worker.insistOnCommand(ctx, token, action)) })
		}
	}
	for index, speaker := range run.Speakers {
		action := control.Action{Kind: control.MoveOnStage, Subject: provision.GetSubject(run, run.GetSpeakerHost(index))}
		target := checker.Host{Role: checker.RoleSpeaker, Region: uint8(speaker.Region), Index: int32(index)}
		giveCommand(max(goLiveTime-provision.StagingLead, 0), action, target)
	}
	giveCommand(goLiveTime, control.Action{Kind: control.GoLive}, checker.Host{})
	return commands
}

// insistOnCommand sends action to each of the worker's servers in turn, until one accepts it or ctx ends.
func (worker *worker) insistOnCommand(ctx context.Context, token string, action control.Action) error {
	httpClient := &http.Client{Timeout: commandTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: worker.tlsConfig}}
	scheme := "https://"
	if worker.HasReverseProxy {
		scheme = "http://"
	}
	for attempt := 0; ; attempt++ {
		address := worker.servers[attempt%len(worker.servers)].process.addresses[0]
		_, err := console.Client{HTTPClient: httpClient, ServerURL: scheme + address.String(), Token: token}.SubmitCommand(ctx, action)
		if err == nil {
			return nil
		}
		if !timeutil.SleepUnlessDone(ctx, commandRetryInterval) {
			return fmt.Errorf("no server accepted %v: %w", action.Kind, err)
		}
	}
}
