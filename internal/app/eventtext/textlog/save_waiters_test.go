package textlog

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestEachWaiterReturnsWhenItsOwnRecordIsOnTheSecondDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, canceledIndex = 20, 7
		store := NewStore(Config{DataDirectory: t.TempDir(), Meeting: testMeeting, Peers: []string{"b"}, Logger: slog.New(slog.DiscardHandler)})
		log := store.GetCurrentLog()
		for range recordCount {
			_, err := log.AppendRecord([]byte("record"), Bulk)
			testutil.CheckNoError(t, err)
		}
		time.Sleep(time.Second) // The file's writer ends.
		canceledContext, cancel := context.WithCancel(t.Context())
		results := make([]chan error, recordCount)
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(recordCount) {
			ctx := t.Context()
			if results[index] = make(chan error, 1); index == canceledIndex {
				ctx = canceledContext
			}
			go func() { results[index] <- log.WaitUntilSaved(ctx, index) }()
			synctest.Wait()
		}
		cancel()
		testutil.CheckError(t, <-results[canceledIndex], "canceled")
		if slices.ContainsFunc(log.saveWaiters, func(waiter saveWaiter) bool { return waiter.index == canceledIndex }) {
			t.Errorf("the waiters are %v, expected none for the canceled index %d", log.saveWaiters, canceledIndex)
		}
		for _, peerCount := range []int{0, 1, 12, recordCount} {
			log.noteReply("b", PushReply{Durable: Vector{log.origin: peerCount}})
			synctest.Wait()
			for index, result := range results {
				if hasReturned, expected := len(result) > 0, index < peerCount; hasReturned != expected && index != canceledIndex {
					t.Errorf("with %d records on the second disk, the return of waiter %d is %t, expected %t", peerCount, index, hasReturned, expected)
				}
			}
		}
		for index, result := range results {
			if index != canceledIndex {
				testutil.CheckNoError(t, <-result)
			}
		}
	})
}
