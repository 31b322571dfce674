package link

import (
	"testing"
	"time"
)

func TestLateDriverDoesNotOverflowAnIdleQueue(t *testing.T) {
	var idle channel
	idle.setRate(1e9, 50*time.Millisecond)
	idle.transmit(time.Second, 1000, nil)
	if _, queueDelay, result := idle.transmit(800*time.Millisecond, 1000, nil); result != passed || queueDelay > time.Millisecond {
		t.Errorf("the outcome is %v after a queue of %v, expected passed and under 1ms", result, queueDelay)
	}
}
