package console

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"time"

	"example.com/meshrelay/internal/protocol/control"
)

// A start and a go_live on different servers would both be accepted, and the start would end the live meeting. So the server
// that starts a meeting first reserves the others. A reserved server reports any go_live that it has, and refuses later ones.

var errStartReserved = fmt.Errorf("%w: another meeting is being started", control.ErrConflict)

type startReservation struct {
	Key string `json:"key"`
	// Meeting is the one that the start replaces. A server that runs another is not reserved.
	Meeting string `json:"meeting"`
	// LeaseDuration is 0 to release the reservation.
	LeaseDuration time.Duration `json:"lease_duration"`
}

var startReservationProcedure = procedure[startReservation, occupancy]{"start-reservation", queryTimeout, (*Console).holdStartReservation}

func (console *Console) holdStartReservation(request startReservation) (occupancy, error) {
	console.ProcessState.mutex.Lock()
	if console.startReservations == nil {
		console.startReservations = map[string]time.Time{}
	}
	if request.Meeting == console.period.Meeting {
		console.startReservations[request.Key] = time.Now().Add(request.LeaseDuration)
	}
	console.ProcessState.mutex.Unlock()
	return console.getOccupancy(struct{}{})
}

// isReservedForStart needs the mutex of ProcessState.
func (console *Console) isReservedForStart() bool {
	maps.DeleteFunc(console.startReservations, func(_ string, endTime time.Time) bool { return !time.Now().Before(endTime) })
	return len(console.startReservations) > 0
}

// reserveForStart reserves the servers that have answered in results, and replaces their answers by the later ones.
func (console *Console) reserveForStart(ctx context.Context, meeting string, results []peerResult[occupancy]) (release func()) {
	var targets []*peer
	var indexes []int
	for index, result := range results {
		if result.err == nil {
			targets, indexes = append(targets, result.server), append(indexes, index)
		}
	}
	// A canceled request could reach its server after the release.
	ctx = context.WithoutCancel(ctx)
	request := startReservation{Key: rand.Text(), Meeting: meeting, LeaseDuration: startLeaseDuration}
	for index, result := range startReservationProcedure.callAll(ctx, console, targets, request) {
		results[indexes[index]] = result
	}
	request.LeaseDuration = 0
	return func() { startReservationProcedure.callAll(ctx, console, targets, request) }
}
