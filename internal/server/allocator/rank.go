package allocator

import (
	"math"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// EarningWeight is the number of players from which a copy of video earns more credit than it costs.
const EarningWeight = 6

// Class is the first key of the order in which copies are paid.
type Class uint8

// The classes, from the first.
const (
	// MeshAudioClass is audio that its receiver forwards.
	MeshAudioClass Class = iota
	// EarningClass is video with EarningWeight players, or half as many for the picture, in a cell whose delivery can raise the budget above the floor.
	// Only a part of it precedes LeafAudioClass; see Budget.getEarningLimit.
	EarningClass
	// LeafAudioClass is audio for one member.
	LeafAudioClass
	// PictureClass is any other copy of stripe.Fallback.
	PictureClass
	// MeshVideoClass is other video that its receiver forwards.
	MeshVideoClass
	// LeafThumbnailClass is thumbnails or middle video for one member.
	LeafThumbnailClass
	// SecondAudioClass is stripe.SecondBase, which duplicates audio that its receiver also has from a peer.
	SecondAudioClass
	// LeafMainClass is main video for one member.
	LeafMainClass
	classCount
)

func (class Class) isAudio() bool { return class == MeshAudioClass || class == LeafAudioClass }

const (
	// stepsPerOctave ranks of one class span a doubling of the weight.
	stepsPerOctave = 2
	// stepCount spans the weights of the largest cell.
	stepCount = 32
	rankCount = int(classCount) * stepCount
	// LastRank follows every copy.
	LastRank = Rank(rankCount - 1)
)

// Rank orders copies by Class, and then by the delivery for each byte of egress. A lower Rank is paid first.
type Rank uint16

// GetClass returns the class of rank.
func (rank Rank) GetClass() Class { return Class(rank / stepCount) }

// GetRank returns the rank of a copy that weight members play. level is the lowest that needs its stripe, and canEarn is Capacity.CanEarn.
func GetRank(level stripe.Level, weight int, canEarn bool) Rank {
	class, step := LeafMainClass, int(stepsPerOctave*math.Log2(float64(max(weight, 1))))
	switch {
	case level == stripe.AudioLevel && weight > 1:
		class = MeshAudioClass
	case level == stripe.AudioLevel:
		class = LeafAudioClass
	case canEarn && (weight >= EarningWeight || level == stripe.PictureLevel && 2*weight >= EarningWeight):
		class = EarningClass
	case level == stripe.PictureLevel:
		class = PictureClass
	case weight > 1:
		class = MeshVideoClass
	case level < stripe.FullLevel:
		class = LeafThumbnailClass
	}
	// A member that loses a lower level loses the higher ones with it.
	if level == stripe.PictureLevel {
		step += stepsPerOctave
	} else if level < stripe.FullLevel {
		step++
	}
	return newRank(class, step)
}

// GetSecondAudioRank returns the rank of a copy of stripe.SecondBase that no seed of video depends on.
func GetSecondAudioRank() Rank { return newRank(SecondAudioClass, 0) }

func newRank(class Class, step int) Rank {
	return Rank(int(class)*stepCount + stepCount - 1 - min(step, stepCount-1))
}
