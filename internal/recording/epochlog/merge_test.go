package epochlog_test

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/epochlog"
)

// singleFileDisk completes each request at once.
type singleFileDisk struct{ data []byte }

func (disk *singleFileDisk) Submit(request node.DiskRequest, done func(now clock.Instant, result node.DiskResult)) {
	if request.Operation == node.DiskReplace {
		disk.data = request.Data
	}
	done(0, node.DiskResult{Data: disk.data})
}

// runProgram adds a start at minute epoch of a boot, and returns the earlier and the later epoch of each link.
func (disk *singleFileDisk) runProgram(epoch media.Epoch, bootID uint64) (pairs [][2]media.Epoch) {
	elapsed := time.Duration(uint32(epoch)) * time.Minute
	log := epochlog.New(clock.Instant(elapsed), node.Environment{
		Disk: disk, BootID: bootID, Logger: slog.New(slog.DiscardHandler), GetWallTime: func() time.Time { return time.Unix(1e9, 0).Add(elapsed) },
	}, auth.Claims{})
	log.SetState(clock.Instant(elapsed+time.Second), epochlog.State{Epoch: epoch, OriginTime: clock.Instant(elapsed)})
	for _, link := range log.GetLinks() {
		pairs = append(pairs, [2]media.Epoch{link.Earlier, link.Later})
	}
	slices.SortFunc(pairs, func(left, right [2]media.Epoch) int {
		return cmp.Or(cmp.Compare(left[0], right[0]), cmp.Compare(left[1], right[1]))
	})
	return pairs
}

func TestMergedLogLinksOnlyStartsWhoseOrderIsKnown(t *testing.T) {
	for name, test := range map[string]struct {
		secondBootID uint64
		expected     [][2]media.Epoch
	}{
		"one boot":  {1, [][2]media.Epoch{{1, 2}, {1, 3}, {2, 3}, {2, 4}, {3, 4}, {4, 5}}},
		"two boots": {2, [][2]media.Epoch{{1, 2}, {1, 3}, {2, 4}, {3, 4}, {4, 5}}},
	} {
		for _, isTargetNewer := range []bool{false, true} {
			var target singleFileDisk
			target.runProgram(1, 1)
			source := target
			target.runProgram(2, 1)
			source.runProgram(3, test.secondBootID)
			if isTargetNewer {
				source, target = target, source
			}
			target.data = epochlog.MergeFiles(target.data, source.data)
			target.runProgram(4, test.secondBootID)
			target.data = epochlog.MergeFiles(target.data, source.data) // A read-only source is merged at each start.
			if actual := target.runProgram(5, test.secondBootID); !slices.Equal(actual, test.expected) {
				t.Errorf("%s, isTargetNewer %t: the links are %v, expected %v", name, isTargetNewer, actual, test.expected)
			}
		}
	}
}

func TestDamageToAMergedLogInventsNoOrder(t *testing.T) {
	var target, source singleFileDisk
	source.runProgram(1, 1)
	target.runProgram(2, 2)
	merged := epochlog.MergeFiles(target.data, source.data)
	for index := range merged {
		damaged := singleFileDisk{slices.Clone(merged)}
		damaged.data[index] ^= 0xff
		for _, pair := range damaged.runProgram(3, 2) {
			if pair[0] >= pair[1] {
				t.Errorf("damage at byte %d gives the link %v, expected ascending epochs", index, pair)
			}
		}
	}
}

func TestMergedLogNeedsAnEpochIfAnyBranchEndsOffline(t *testing.T) {
	var offline, online singleFileDisk
	offline.runProgram(1, 1)
	online.runProgram(media.NewEpoch(1, 2), 2)
	for index, data := range [][]byte{online.data, epochlog.MergeFiles(offline.data, online.data), epochlog.MergeFiles(online.data, offline.data)} {
		env := node.Environment{Disk: &singleFileDisk{data}, Logger: slog.New(slog.DiscardHandler), GetWallTime: func() time.Time { return time.Unix(1e9, 0) }}
		if actual, expected := epochlog.New(0, env, auth.Claims{}).NeedsEpoch(), index > 0; actual != expected {
			t.Errorf("NeedsEpoch of log %d is %t, expected %t", index, actual, expected)
		}
	}
}
