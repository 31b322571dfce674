package egress

import "example.com/meshrelay/internal/base/clock"

// checkConnections remembers the attendees whose connection for admission checks has been debited. Behind a reverse proxy a
// server cannot see that connection, so it counts as open for one to two times HandshakeTimeout.
type checkConnections struct {
	current, previous map[string]bool
	// rotationTime is when current becomes previous.
	rotationTime clock.Instant
}

// addSubject reports whether subject had no connection.
func (connections *checkConnections) addSubject(now clock.Instant, subject string) (isNew bool) {
	if now >= connections.rotationTime {
		if now.Sub(connections.rotationTime) >= HandshakeTimeout {
			connections.current = nil
		}
		*connections = checkConnections{current: map[string]bool{}, previous: connections.current, rotationTime: now.Add(HandshakeTimeout)}
	}
	if connections.current[subject] || connections.previous[subject] {
		return false
	}
	connections.current[subject] = true
	return true
}

// DebitAdmissionCheck debits responseBytes that have answered the attendee with the authenticated subject, and handshakeBytes if it
// had to connect for that. Such a handshake has waited in no queue, and after a pause those of a whole region arrive together.
func (pool *Pool) DebitAdmissionCheck(now clock.Instant, subject string, responseBytes, handshakeBytes int) {
	pool.lockAt(now)
	defer pool.mutex.Unlock()
	if pool.checkConnections.addSubject(now, subject) {
		responseBytes += handshakeBytes
	}
	pool.debitBytes(float64(responseBytes))
}
