package daemon

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCachedResultFromBeforeAPauseIsNotReturnedAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callCount := 0
		getCallCount := cacheResult(func() int {
			if callCount++; callCount == 1 {
				time.Sleep(6 * statusCacheDuration) // The process is paused after the value was read.
			}
			return callCount
		})
		for index, expected := range []int{1, 2, 2} {
			if actual := getCallCount(); actual != expected {
				t.Errorf("call %d returns the result of reading %d, expected %d", index+1, actual, expected)
			}
		}
	})
}
