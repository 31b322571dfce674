package egress_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/egress"
)

func TestAdmissionChecksDebitOneHandshakeForEachConnection(t *testing.T) {
	const responseBytes, handshakeBytes = 400, 1700
	start := clock.Instant(time.Hour)
	pool := egress.NewPool(start, egress.PoolConfig{CapShare: 0.25, ServerCount: 1, CellCount: 1, ProcessID: 1})
	for _, check := range []struct {
		elapsed       time.Duration
		subject       string
		expectedBytes float64
	}{
		{0, "ann", responseBytes + handshakeBytes},
		{time.Second, "bob", responseBytes + handshakeBytes},
		{7 * time.Second, "ann", responseBytes},
		{egress.HandshakeTimeout + time.Second, "ann", responseBytes},
		{2*egress.HandshakeTimeout + time.Second, "ann", responseBytes + handshakeBytes},
		{5 * egress.HandshakeTimeout, "ann", responseBytes + handshakeBytes},
	} {
		now := start.Add(check.elapsed)
		getSpareBytes := func() float64 { return egress.NewBudget(pool, 0).GetSpareBytes(now, egress.EssentialPriority) }
		spareBytes := getSpareBytes()
		pool.DebitAdmissionCheck(now, check.subject, responseBytes, handshakeBytes)
		if debitedBytes := spareBytes - getSpareBytes(); debitedBytes != check.expectedBytes {
			t.Errorf("the check of %s at %v debited %v bytes, expected %v", check.subject, check.elapsed, debitedBytes, check.expectedBytes)
		}
	}
}
