package egress

import (
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// ranksPerOctave ranks span a doubling of a subtree.
	ranksPerOctave = 2
	// VideoRankCount spans the subtrees of the largest cell.
	VideoRankCount = 24
	// maxRankFactor times rationSpendingDuration spans the time from a key frame to its credit.
	maxRankFactor = 3
	// The headroom is spent within rationSpendingDuration, since credit counts only once it has passed the floor of a whole window.
	rationSpendingDuration = 600 * time.Millisecond
	// About sentAudioShare of the planned audio is sent meanwhile, since single members get excerpts or wait for the credit.
	sentAudioShare = 0.5
	// Video leaves rationAudioDuration of the server's planned audio. Audio that costs far more than the floor depends on the credit
	// of that video, so a second of it counts as at most maxRationAudioShare of a window's limit.
	rationAudioDuration, maxRationAudioShare = 300 * time.Millisecond, 0.5
)

// RankedRates holds planned video in bytes per second, indexed by the result of GetVideoRank.
type RankedRates [VideoRankCount]float64

// GetVideoRank returns the rank of a copy of video that weight attendees play. A higher rank earns more credit for each byte.
func GetVideoRank(weight int) int {
	return min(int(ranksPerOctave*math.Log2(float64(max(weight, 1)))), VideoRankCount-1)
}

// VideoLimit is the video that all cells of a server can send beside their audio, while their plans cost more than the income.
type VideoLimit struct {
	// Rate is in bytes per second, and can be negative.
	Rate float64
	// AudioBytes is what each chunk leaves at SeedPriority.
	AudioBytes float64
	// PrecedingRates holds, for each rank, the CellUsage.VideoRates of the other cells that are paid before this cell's video of
	// that rank: all of a higher rank, and that of the same rank at a lower shard.
	PrecedingRates RankedRates
}

// GetVideoLimit returns the limit that the present headroom and the income of the last second give.
func (budget *Budget) GetVideoLimit(now clock.Instant) VideoLimit {
	spareBytes := budget.GetSpareBytes(now, SeedPriority)
	audioRate := min(budget.rates.serverAudioRate, maxRationAudioShare*budget.grant.room.newestBytes)
	audioBytes := rationAudioDuration.Seconds() * audioRate
	incomeRate := budget.GetServerRate() - budget.rates.income.advancedFloor // The headroom includes the advanced floor.
	return VideoLimit{
		Rate: (spareBytes-audioBytes)/rationSpendingDuration.Seconds() + incomeRate - sentAudioShare*audioRate, AudioBytes: audioBytes,
		PrecedingRates: budget.pool.sumPrecedingVideoRates(budget.shard, budget.IsOnFloor()),
	}
}

func (pool *Pool) sumPrecedingVideoRates(ownShard int, isOnFloor bool) (preceding RankedRates) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for shard := range pool.cells {
		for rank := 0; rank < VideoRankCount && shard != ownShard; rank++ {
			rates := &pool.cells[shard].VideoRates
			if preceding[rank] += rates.SumHigherRanks(rank, isOnFloor); shard < ownShard {
				preceding[rank] += rates[rank]
			}
		}
	}
	return preceding
}

// SumHigherRanks returns the rate that a copy of rank leaves to those that earn more. With isOnFloor, each counts in proportion to
// what it earns, up to maxRankFactor times, so that the headroom lasts longer for it.
func (rates *RankedRates) SumHigherRanks(rank int, isOnFloor bool) (sum float64) {
	factor := 1.0
	for _, rate := range rates[rank+1:] {
		if isOnFloor {
			factor = min(factor*math.Sqrt2, maxRankFactor)
		}
		sum += factor * rate
	}
	return sum
}
