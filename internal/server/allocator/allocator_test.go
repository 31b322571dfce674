package allocator_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/allocator"
)

const startTime = clock.Instant(time.Hour)

func newBudget(rate float64) allocator.Budget {
	return allocator.Budget{AudioRate: rate, VideoRate: rate, LeafAudioRate: math.Inf(1), LeafVideoRate: rate, FloorRate: rate, VideoShare: 1}
}

// newCapacity returns that of a cell that can pay sendRate now, and planRate with the credit of its plan.
func newCapacity(sendRate, planRate float64) allocator.Capacity {
	return allocator.Capacity{Send: newBudget(sendRate), Resume: newBudget(sendRate), Plan: newBudget(planRate), Admission: newBudget(planRate), CanPause: true, CanEarn: true}
}

// newCopy returns a copy in a group of its own, whose Index is id.
func newCopy(id int, level stripe.Level, weight int, rate float64) allocator.Copy {
	rank := allocator.GetRank(level, weight, true)
	return allocator.Copy{Index: id, Group: id, Rate: rate, Weight: weight, Rank: rank, GroupRank: rank, AdmissionTime: clock.Instant(id)}
}

// listStates returns the states of copies in the order of their Index.
func listStates(copies []allocator.Copy) (states []allocator.State) {
	for _, own := range slices.SortedFunc(slices.Values(copies), func(left, right allocator.Copy) int { return cmp.Compare(left.Index, right.Index) }) {
		states = append(states, own.State)
	}
	return states
}

func checkStates(t *testing.T, step string, copies []allocator.Copy, expected ...allocator.State) {
	t.Helper()
	if states := listStates(copies); !slices.Equal(states, expected) {
		t.Errorf("%s: the states are %v, expected %v", step, states, expected)
	}
}

func TestRanksFollowTheClassAndThenTheWeight(t *testing.T) {
	ranks := []allocator.Rank{
		allocator.GetRank(stripe.AudioLevel, 100, true), allocator.GetRank(stripe.AudioLevel, 2, true),
		allocator.GetRank(stripe.FullLevel, 200, true), allocator.GetRank(stripe.PictureLevel, 20, true), allocator.GetRank(stripe.ThumbnailLevel, 20, true),
		allocator.GetRank(stripe.FullLevel, 20, true), allocator.GetRank(stripe.AudioLevel, 1, true), allocator.GetRank(stripe.PictureLevel, 1, true),
		allocator.GetRank(stripe.FullLevel, 200, false), allocator.GetRank(stripe.FullLevel, 2, true), allocator.GetRank(stripe.ThumbnailLevel, 1, true),
		allocator.GetSecondAudioRank(), allocator.GetRank(stripe.FullLevel, 1, true),
	}
	if !slices.IsSorted(ranks) || len(slices.Compact(slices.Clone(ranks))) < len(ranks) || slices.Max(ranks) > allocator.LastRank {
		t.Errorf("the ranks are %v, expected them to increase up to %d", ranks, allocator.LastRank)
	}
}

func TestUnaffordableCopiesPauseAndStayInThePlan(t *testing.T) {
	copies := []allocator.Copy{newCopy(0, stripe.FullLevel, 1, 100), newCopy(1, stripe.FullLevel, 10, 100), newCopy(2, stripe.FullLevel, 500, 100), newCopy(3, stripe.AudioLevel, 500, 50)}
	now := startTime
	for range 50 {
		now = now.Add(100 * time.Millisecond)
		allocator.Allocate(now, copies, newCapacity(200, 1000))
	}
	checkStates(t, "without credit", copies, allocator.Paused, allocator.Paused, allocator.Sent, allocator.Sent)
	allocator.Allocate(now, copies, newCapacity(1000, 1000))
	checkStates(t, "with credit", copies, allocator.Sent, allocator.Sent, allocator.Sent, allocator.Sent)
}

func TestCopiesOfAGroupPauseTogether(t *testing.T) {
	copies := []allocator.Copy{newCopy(0, stripe.FullLevel, 500, 150), newCopy(1, stripe.FullLevel, 50, 100), newCopy(2, stripe.FullLevel, 50, 100)}
	copies[2].Group, copies[2].AdmissionTime = copies[1].Group, copies[1].AdmissionTime
	allocator.Allocate(startTime, copies, newCapacity(250, 1000))
	checkStates(t, "room for half of the group", copies, allocator.Sent, allocator.Paused, allocator.Paused)
}

func TestFirstEarningGroupIsSentBeyondTheRate(t *testing.T) {
	copies := []allocator.Copy{newCopy(0, stripe.FullLevel, 500, 300), newCopy(1, stripe.FullLevel, 50, 300)}
	allocator.Allocate(startTime, copies, newCapacity(100, 1000))
	checkStates(t, "room for a third of one", copies, allocator.Sent, allocator.Paused)
}

func TestPausedCopyResumesOnlyWithAReserve(t *testing.T) {
	copies := []allocator.Copy{newCopy(0, stripe.FullLevel, 500, 100), newCopy(1, stripe.FullLevel, 50, 100)}
	marginal := newCapacity(200, 1000)
	marginal.Resume = newBudget(150)
	allocator.Allocate(startTime, copies, marginal)
	checkStates(t, "new", copies, allocator.Sent, allocator.Paused)
	allocator.Allocate(startTime, copies, newCapacity(200, 1000))
	allocator.Allocate(startTime, copies, marginal)
	checkStates(t, "running", copies, allocator.Sent, allocator.Sent)
}

func TestOnlyALastingExcessEvicts(t *testing.T) {
	copies := []allocator.Copy{newCopy(0, stripe.PictureLevel, 1, 100), newCopy(1, stripe.PictureLevel, 1, 100)}
	short := newCapacity(150, 1000)
	short.CanPause = false
	for _, step := range []struct {
		elapsed  time.Duration
		capacity allocator.Capacity
		expected allocator.State
	}{
		{0, short, allocator.Sent}, {time.Second, newCapacity(200, 200), allocator.Sent}, {2 * time.Second, short, allocator.Sent},
		{3 * time.Second, short, allocator.Sent}, {4 * time.Second, short, allocator.Evicted},
	} {
		allocator.Allocate(startTime.Add(step.elapsed), copies, step.capacity)
		checkStates(t, step.elapsed.String(), copies, allocator.Sent, step.expected)
	}
}

func TestVideoYieldsToAudioExceptForTheStartOfCredit(t *testing.T) {
	for startRate, expected := range map[float64][]allocator.State{
		0: {allocator.Sent, allocator.Sent, allocator.Paused}, 100: {allocator.Sent, allocator.Paused, allocator.Sent},
	} {
		copies := []allocator.Copy{newCopy(0, stripe.AudioLevel, 1, 100), newCopy(1, stripe.AudioLevel, 1, 100), newCopy(2, stripe.FullLevel, 500, 100)}
		capacity := newCapacity(200, 1000)
		capacity.Send.StartRate, capacity.Resume.StartRate = startRate, startRate
		allocator.Allocate(startTime, copies, capacity)
		checkStates(t, "audio takes the whole floor", copies, expected...)
	}
}

func TestNewCopiesDisplaceOnlyLaterRanks(t *testing.T) {
	copies := []allocator.Copy{newCopy(0, stripe.AudioLevel, 1, 100), newCopy(1, stripe.PictureLevel, 1, 300), newCopy(2, stripe.FullLevel, 1, 600)}
	allocation := allocator.Allocate(startTime, copies, newCapacity(1000, 1000))
	for level, expected := range map[stripe.Level]float64{stripe.AudioLevel: 900, stripe.PictureLevel: 600, stripe.FullLevel: 0} {
		if room := allocation.GetRoom(allocator.GetRank(level, 1, true), false); room != expected {
			t.Errorf("the room at level %d is %v, expected %v", level, room, expected)
		}
	}
}

// Only an earning group that begins in the first half of the rate may exceed it, and no copy of a later class is sent while an earning one is paused.
func TestSentVideoFitsWhatAudioLeavesOfRandomPlans(t *testing.T) {
	const maxCopyRate = 50
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		copies := make([]allocator.Copy, 1+random.IntN(60))
		for index := range copies {
			copies[index] = newCopy(index, stripe.Level(random.IntN(stripe.LevelCount)), 1<<random.IntN(8), float64(1+random.IntN(maxCopyRate)))
		}
		rate := float64(random.IntN(2000))
		allocation := allocator.Allocate(startTime, copies, newCapacity(rate, math.Inf(1)))
		videoRate, videoCount := 0.0, 0
		for _, own := range copies {
			if class := own.Rank.GetClass(); own.State == allocator.Sent && class != allocator.MeshAudioClass && class != allocator.LeafAudioClass {
				videoRate, videoCount = videoRate+own.Rate, videoCount+1
				if class != allocator.EarningClass && allocation.PausedEarningRate > 0 {
					t.Fatalf("seed %d: a copy of class %d is sent while %v of earning video is paused, expected none", seed, class, allocation.PausedEarningRate)
				}
			}
		}
		if limit := rate - allocation.AudioRate; videoCount > 0 && videoRate > max(limit, limit/2+maxCopyRate) {
			t.Fatalf("seed %d: %v of video is sent beside %v of audio, expected at most %v together", seed, videoRate, allocation.AudioRate, rate)
		}
	}
}

func TestPlayingCopyIsNotPaused(t *testing.T) {
	copies := []allocator.Copy{newCopy(0, stripe.FullLevel, 500, 100), newCopy(1, stripe.FullLevel, 50, 100), newCopy(2, stripe.FullLevel, 20, 100)}
	allocator.Allocate(startTime, copies, newCapacity(1000, 1000))
	copies[1].IsPlaying = true
	allocator.Allocate(startTime, copies, newCapacity(100, 1000))
	checkStates(t, "room for one", copies, allocator.Sent, allocator.Sent, allocator.Paused)
}

func TestFullCellAdmitsOnlyAudioThePictureAndEarningVideo(t *testing.T) {
	capacity := newCapacity(1000, 1000)
	capacity.IsFull = true
	allocation := allocator.Allocate(startTime, nil, capacity)
	for rank, expected := range map[allocator.Rank]float64{
		allocator.GetRank(stripe.AudioLevel, 1, true): 1000, allocator.GetRank(stripe.PictureLevel, 1, true): 1000, allocator.GetRank(stripe.FullLevel, 50, true): 1000,
		allocator.GetRank(stripe.ThumbnailLevel, 1, true): 0, allocator.GetRank(stripe.FullLevel, 2, true): 0,
	} {
		if room := allocation.GetRoom(rank, false); room != expected {
			t.Errorf("the room of class %d is %v, expected %v", rank.GetClass(), room, expected)
		}
	}
}
