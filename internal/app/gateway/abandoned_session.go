package gateway

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	abandonedCheckInterval = 100 * time.Millisecond
	// Counting checks makes a pause of this process no silence.
	abandonedCheckCount = 5
)

// CloseAbandonedSession ends the current session once no media arrives, if a page of this program has created it and hasPage
// returns false until then. A browser that exits sends no DELETE. It blocks until the session has ended or hasPage returns true.
func (ingest *Ingest) CloseAbandonedSession(hasPage func() bool) {
	ingest.mutex.Lock()
	session := ingest.session
	ingest.mutex.Unlock()
	if session != nil && session.isSameOrigin {
		ingest.closeSilentSession(session, hasPage)
	}
}

// closeSilentSession ends session once no media arrives, unless hasPublisher returns true before that.
func (ingest *Ingest) closeSilentSession(session *session, hasPublisher func() bool) {
	var lastPacketTime clock.Instant
	for unchangedCount := 0; !hasPublisher() && !isChannelClosed(session.closed); unchangedCount++ {
		ingest.callReceiver(session, func(clock.Instant) error {
			if packetTime := ingest.receiver.GetLastPacketTime(); packetTime != lastPacketTime {
				lastPacketTime, unchangedCount = packetTime, 0
			}
			return nil
		})
		if unchangedCount >= abandonedCheckCount {
			session.close()
		}
		time.Sleep(abandonedCheckInterval)
	}
}
