package congestion

// A policer drops at least minPolicedLossCount packets and minPolicedLossPercent of a sample.
const minPolicedLossCount, minPolicedLossPercent = 4, 10

// LossSample counts the packets of one path, for about as long as a key frame takes. A gap is a sequence of lost packets.
type LossSample struct{ packetCount, lostCount, gapCount int }

// AddPackets counts packets that were sent, whether or not they have arrived.
func (sample *LossSample) AddPackets(packetCount int) { sample.packetCount += packetCount }

// AddGap counts lostCount consecutive packets as lost. It may be 0.
func (sample *LossSample) AddGap(lostCount int) {
	sample.lostCount, sample.gapCount = sample.lostCount+lostCount, sample.gapCount+min(lostCount, 1)
}

// IsPoliced reports whether the loss is heavy, and has at least minGapCount gaps. The loss burst of a radio link leaves one in
// each association.
func (sample *LossSample) IsPoliced(minGapCount int) bool {
	return sample.gapCount >= minGapCount && sample.lostCount >= minPolicedLossCount && 100*sample.lostCount >= minPolicedLossPercent*sample.packetCount
}
