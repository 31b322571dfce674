package gateway

import (
	"sync/atomic"
	"time"
)

// dtlsRetransmissionTimeout is pion's first timeout of a flight (RFC 6347, section 4.2.4.1).
const dtlsRetransmissionTimeout = time.Second

// frameAcknowledger decides when a publisher gets an empty receiver report. If a retransmitted DTLS flight reaches ffmpeg after
// its handshake, its socket becomes blocking, and it reads one packet before each frame that it sends.
//
// All frames of one tick get one report, which drains the packets that precede the NACKs in the publisher's receive buffer.
type frameAcknowledger struct{ isEnabled, isDue atomic.Bool }

// noteHandshake enables the reports if a flight can have been retransmitted within duration.
func (acknowledger *frameAcknowledger) noteHandshake(duration time.Duration) {
	acknowledger.isEnabled.Store(duration >= dtlsRetransmissionTimeout)
}

func (acknowledger *frameAcknowledger) noteFrameEnd() { acknowledger.isDue.Store(true) }

// takeDueReport reports whether a frame has ended since the last report.
func (acknowledger *frameAcknowledger) takeDueReport() bool {
	return acknowledger.isEnabled.Load() && acknowledger.isDue.Swap(false)
}
