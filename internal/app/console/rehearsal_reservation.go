package console

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/store"
)

// A server that is reserved for a rehearsal refuses commands, drains and other rehearsals. The server that starts a rehearsal reserves
// all servers first. Rehearsing servers then renew the reservations of those that take no part, since the two share no control log.
const (
	// startLeaseDuration covers the round of reservations and the round of switches.
	startLeaseDuration = 3 * queryTimeout
	// renewalInterval is well below the 1.5 s for which a starting server waits for silent ones.
	renewalInterval, renewalLeaseDuration = 500 * time.Millisecond, 3 * time.Second
)

// reservationRequest asks a server to hold a reservation for LeaseDuration.
type reservationRequest struct {
	Key           string        `json:"key"`
	LeaseDuration time.Duration `json:"lease_duration"`
	// ControlDigest is empty at the start. In a renewal, it describes the meeting's state as the caller has it.
	ControlDigest string `json:"control_digest"`
	// QueuedDuration is Server.GetQueuedDuration for the request that starts the rehearsal.
	QueuedDuration time.Duration `json:"queued_duration"`
}

type reservationResponse struct {
	// Conflict is why the rehearsal must not run, or empty. OtherKey is set if another rehearsal is the cause.
	Conflict string `json:"conflict"`
	OtherKey string `json:"other_key"`
	// Holdings is set at the start.
	Holdings store.Holdings `json:"holdings"`
}

var (
	conflictProcedure = procedure[reservationRequest, reservationResponse]{"rehearsal-conflict", queryTimeout, (*Console).reserveServer}
	// abortProcedure stops the rehearsal with a key, and no other.
	abortProcedure = procedure[string, struct{}]{"rehearsal-abort", queryTimeout, func(console *Console, key string) (struct{}, error) {
		console.ProcessState.mutex.Lock()
		defer console.ProcessState.mutex.Unlock()
		// A running stop request switches this server last. An earlier switch would close the listener before the response.
		if console.stopRequestCount.Load() == 0 || console.Rehearsal == nil || console.Rehearsal.getKey() != key {
			console.ProcessState.stopRehearsal(key)
		}
		return struct{}{}, nil
	}}
)

func getControlDigest(snapshot *control.Snapshot) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %d %v %q", snapshot.Meeting, snapshot.Version, snapshot.Phase, snapshot.GetRevokedSubjects())))
}

func (console *Console) reserveServer(request reservationRequest) (response reservationResponse, _ error) {
	state := console.ProcessState
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if response = console.checkReservation(request); response.Conflict == "" && state.rehearsal == nil {
		state.reservedKey, state.reservationEnd = request.Key, time.Now().Add(request.LeaseDuration)
	}
	if request.ControlDigest == "" {
		response.Holdings = console.Server.GetHoldings()
	}
	return response, nil
}

// checkReservation needs the mutex of ProcessState.
func (console *Console) checkReservation(request reservationRequest) (response reservationResponse) {
	state, isStart := console.ProcessState, request.ControlDigest == ""
	switch otherKey := state.getRehearsalKey(); {
	case slices.Contains(state.stoppedKeys, request.Key):
		response.Conflict = "it has been stopped"
	case time.Since(state.rehearsalStopTime) < request.QueuedDuration:
		response.Conflict = "a rehearsal was stopped while the request waited"
	case otherKey != "" && otherKey != request.Key:
		response.Conflict, response.OtherKey = "a rehearsal is already running", otherKey
	case state.rehearsal != nil:
	case isStart && state.isStopping:
		response.Conflict = "a drain is running"
	case isStart && console.isParking():
		response.Conflict = parkingConflict
	case isStart:
		response.Conflict = console.findRehearsalConflict()
	case console.Rehearsal == nil:
		response.Conflict = console.findRenewalConflict(request.ControlDigest)
	}
	return response
}

// findRenewalConflict returns why this server, which runs the meeting, needs the rehearsing ones back, or "".
func (console *Console) findRenewalConflict(controlDigest string) string {
	switch snapshot := console.getMeetingControl(); {
	case snapshot == nil:
	case console.isOnAir(snapshot):
		return "the meeting is live"
	case getControlDigest(snapshot) != controlDigest:
		return "the meeting has other commands"
	}
	return ""
}

// reserveServers returns the servers that it has reserved, and a warning for each that does not answer. After an error the caller aborts key.
func (console *Console) reserveServers(ctx context.Context, key string) (reserved []*peer, warnings []string, err error) {
	arrivalTime, _ := ctx.Value(arrivalTimeKey{}).(time.Time)
	for deadline := time.Now().Add(settleTimeout); ; {
		reserved, warnings, err = nil, nil, nil
		request := reservationRequest{Key: key, LeaseDuration: startLeaseDuration, QueuedDuration: console.Server.GetQueuedDuration(arrivalTime)}
		results := conflictProcedure.callAll(ctx, console, console.peers, request)
		regionHoldings, isTransient := make([]store.Holdings, len(console.Deployment.Regions)), true
		for _, result := range results {
			regionHoldings[result.server.id.Region].AddHoldings(result.response.Holdings)
		}
		for _, result := range results {
			conflict := result.response.Conflict
			// Of two concurrent starts, the one with the lower key waits for the other to give up.
			isFinal := conflict != "" && key > result.response.OtherKey
			if count := result.response.Holdings.CountLackedChunks(regionHoldings[result.server.id.Region]); conflict == "" && count > 0 {
				conflict = fmt.Sprintf("the recording lacks %d chunk(s), and a rehearsal would pause its refill", count)
			}
			switch {
			case result.err != nil:
				warnings = append(warnings, fmt.Sprintf("Server %s takes no part (%v).", result.server.Name, result.err))
			case conflict == "":
				reserved = append(reserved, result.server)
			case isTransient:
				err, isTransient = newStartRefusal(result.server, conflict), !isFinal
			}
		}
		if err == nil || !isTransient || time.Now().After(deadline) || !timeutil.SleepUnlessDone(ctx, settlePollInterval) {
			return reserved, warnings, err
		}
	}
}

func newStartRefusal(server *peer, conflict string) error {
	return httpapi.NewProblem(http.StatusConflict, "the rehearsal cannot start, since on server %s %s", server.Name, conflict)
}

// guardRehearsal runs until ctx ends, or until it has ended the rehearsal. It returns at once for the meeting.
func (console *Console) guardRehearsal(ctx context.Context) {
	if console.Rehearsal == nil {
		return
	}
	if console.isOnAir(console.MeetingControl) { // A pending go_live took effect during the switch.
		console.EndRehearsal(ctx, "the meeting is live")
		return
	}
	var renewals sync.WaitGroup
	for _, other := range console.getPeersExceptSelf() {
		renewals.Go(func() { console.renewReservation(ctx, other) })
	}
	renewals.Wait()
}

// EndRehearsal stops the rehearsal that this server runs, on all servers, and logs cause.
func (console *Console) EndRehearsal(ctx context.Context, cause string) {
	console.abortRehearsal(ctx, console.self, cause)
}

func (console *Console) abortRehearsal(ctx context.Context, server *peer, conflict string) {
	if console.ProcessState.GetRehearsal() == console.Rehearsal {
		console.Logger.Info("the rehearsal ends early", "rehearsal", console.Rehearsal.ID, "peer", server.Name, "cause", conflict)
		abortProcedure.callAll(ctx, console, console.peers, console.Rehearsal.getKey())
	}
}

// renewReservation keeps other reserved while this server rehearses. It ends the rehearsal if other has stopped it, or needs the meeting.
func (console *Console) renewReservation(ctx context.Context, other *peer) {
	rehearsal := console.Rehearsal
	request := reservationRequest{Key: rehearsal.getKey(), ControlDigest: getControlDigest(console.MeetingControl)}
	for ; ctx.Err() == nil && console.ProcessState.GetRehearsal() == rehearsal; timeutil.SleepUnlessDone(ctx, renewalInterval) {
		if request.LeaseDuration = min(renewalLeaseDuration, time.Until(rehearsal.EndTime)); request.LeaseDuration <= 0 {
			return
		}
		response, err := conflictProcedure.call(ctx, console, other, request)
		if err == nil && response.Conflict != "" && request.Key > response.OtherKey {
			console.abortRehearsal(ctx, other, response.Conflict)
		}
	}
}
