package textlog

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestBulkRecordsShareOnePushPerIntervalAndDelayNoImmediateRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount, recordCount, recordInterval = 29, 1000, time.Millisecond
		var pushCount atomic.Int64
		var peerVectors sync.Map
		var store *Store
		config := Config{
			DataDirectory: t.TempDir(), Meeting: testMeeting, Logger: slog.New(slog.DiscardHandler), GetPolicies: func() func(string) Policy { return nil },
			SendPush: func(_ context.Context, peer string, push Push) (PushReply, error) {
				if push.IsCatchUpQuery {
					return PushReply{}, nil
				}
				held := store.readHeld(push.Meeting)
				pushCount.Add(1)
				peerVectors.Store(peer, held)
				return PushReply{Held: held, Durable: held}, nil
			},
		}
		for index := range peerCount {
			config.Peers = append(config.Peers, fmt.Sprint(index))
		}
		store = NewStore(config)
		var running sync.WaitGroup
		running.Go(func() { store.Run(t.Context()) })
		t.Cleanup(running.Wait)
		defer time.Sleep(time.Second) // The file's writer ends.
		log := store.GetCurrentLog()
		appendRecord := func(urgency Urgency) int {
			index, err := log.AppendRecord([]byte("record"), urgency)
			testutil.CheckNoError(t, err)
			return index
		}
		checkPeersAfter := func(delay time.Duration) {
			time.Sleep(delay)
			synctest.Wait()
			held, _ := log.getVectors()
			for _, peer := range config.Peers {
				value, _ := peerVectors.Load(peer)
				if actual, _ := value.(Vector); !actual.includesVector(held) {
					t.Errorf("server %s has %v after %v, expected %v", peer, actual, delay, held)
				}
			}
		}

		for range recordCount {
			index := appendRecord(Bulk)
			running.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 2*batchInterval)
				defer cancel()
				if log.WaitUntilSaved(ctx, index) != nil {
					t.Errorf("record %d is unsaved after %v, expected it saved", index, 2*batchInterval)
				}
			})
			time.Sleep(recordInterval)
		}
		if actual, limit := pushCount.Load(), int64(recordCount*recordInterval/batchInterval); actual > limit {
			t.Errorf("the push count is %d, expected at most %d", actual, limit)
		}
		checkPeersAfter(peerCount * batchInterval)
		appendRecord(Bulk)
		synctest.Wait()
		appendRecord(Immediate)
		checkPeersAfter(batchInterval)
	})
}

func TestImmediateRecordBehindManyPushesWaitsForNoDisk(t *testing.T) {
	runClusterWithUrgency(t, Bulk, func(t *testing.T, cluster *testCluster) {
		const pushCount, payloadBytes, maxDelay = 50, 512, 4 * batchInterval
		time.Sleep(settleDuration)
		log := cluster.getServer("a").GetCurrentLog()
		for range pushCount * maxPushBytes / payloadBytes {
			_, err := log.AppendRecord(bytes.Repeat([]byte{'q'}, payloadBytes), Bulk)
			testutil.CheckNoError(t, err)
		}
		index, err := log.AppendRecord([]byte("caption"), Immediate)
		testutil.CheckNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), maxDelay)
		defer cancel()
		testutil.CheckNoError(t, log.WaitUntilSaved(ctx, index))
		<-ctx.Done()
		for _, name := range serverNames {
			if count := cluster.getServer(name).GetCurrentLog().CountRecords(); count != index+1 {
				t.Errorf("server %s has %d records after %v, expected %d", name, count, maxDelay, index+1)
			}
		}
	})
}
