package allocator

// Budget is the egress that copies may take, in bytes per second. Each rate bounds the sum of a copy and all that precede it.
type Budget struct {
	// AudioRate applies to audio. VideoRate, which leaves room for all unplanned traffic, applies to video.
	AudioRate, VideoRate float64
	// LeafAudioRate also applies to LeafAudioClass, and LeafVideoRate to the classes after it. They earn less than they cost.
	LeafAudioRate, LeafVideoRate float64
	// FloorRate is the part of AudioRate that needs no credit.
	FloorRate float64
	// StartRate is the part of FloorRate that EarningClass takes before LeafAudioClass, to start the credit.
	StartRate float64
	// VideoShare of what audio leaves may be taken by video.
	VideoShare float64
}

func (budget *Budget) reduceVideo(rate float64) {
	budget.VideoRate, budget.LeafVideoRate = budget.VideoRate-rate, budget.LeafVideoRate-rate
}

// getEarningLimit returns the rate of EarningClass that precedes LeafAudioClass: StartRate, and all credit.
func (budget *Budget) getEarningLimit() float64 {
	return budget.StartRate + max(budget.AudioRate-budget.FloorRate, 0)
}

// classRates is the total rate of each class in bytes per second.
type classRates [classCount]float64

func (rates *classRates) sumAudio() float64 { return rates[MeshAudioClass] + rates[LeafAudioClass] }

// getClassLimit returns the rate that budget leaves to class after the classes that precede it.
func (budget *Budget) getClassLimit(class Class, rates *classRates) float64 {
	switch class {
	case MeshAudioClass:
		return budget.AudioRate
	case EarningClass:
		return max(budget.VideoShare*(budget.VideoRate-rates.sumAudio()), min(budget.getEarningLimit(), budget.AudioRate-rates[MeshAudioClass]))
	case LeafAudioClass:
		return min(budget.AudioRate, budget.LeafAudioRate) - rates[MeshAudioClass] - min(rates[EarningClass], budget.getEarningLimit())
	default:
		limit := budget.VideoShare*(min(budget.VideoRate, budget.LeafVideoRate)-rates.sumAudio()) - rates[EarningClass]
		for _, rate := range rates[PictureClass:class] {
			limit -= rate
		}
		return limit
	}
}
