package cell

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// viewerReservationDuration spans ICE and DTLS with two retransmissions. A viewer that never connects keeps others out for that long.
const viewerReservationDuration = 4 * time.Second

type viewerReservation struct {
	subject string
	expiry  clock.Instant
}

// viewerReservations holds the admitted viewers that have not connected yet, oldest first. Each has the budget for its audio.
type viewerReservations struct{ pending []viewerReservation }

// countReservations removes those that have expired, and returns the number of the others.
func (held *viewerReservations) countReservations(now clock.Instant) int {
	held.pending = slices.DeleteFunc(held.pending, func(reservation viewerReservation) bool { return now >= reservation.expiry })
	return len(held.pending)
}

// addReservation replaces the oldest reservation of subject if that has maxSubjectSessionCount.
func (held *viewerReservations) addReservation(now clock.Instant, subject string) {
	subjectCount := 0
	for _, reservation := range held.pending {
		if reservation.subject == subject {
			subjectCount++
		}
	}
	if subjectCount >= maxSubjectSessionCount {
		held.takeReservation(now, subject)
	}
	held.pending = append(held.pending, viewerReservation{subject: subject, expiry: now.Add(viewerReservationDuration)})
}

// takeReservation removes the oldest reservation of subject, and reports whether there was one.
func (held *viewerReservations) takeReservation(now clock.Instant, subject string) bool {
	index := slices.IndexFunc(held.pending, func(reservation viewerReservation) bool {
		return reservation.subject == subject && now < reservation.expiry
	})
	if index >= 0 {
		held.pending = slices.Delete(held.pending, index, index+1)
	}
	return index >= 0
}
