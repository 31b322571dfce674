package congestion

// A policer drops at least minPolicedLossCount packets and minPolicedLossPercent of a sample, in minSampleGapCount gaps. The loss burst of
// a radio link leaves one gap in each association of a link.
const minPolicedLossCount, minPolicedLossPercent, minSampleGapCount = 4, 10, 4

// LossSample counts the packets of one path, for about as long as a key frame takes. A gap is a sequence of lost packets.
type LossSample struct{ packetCount, lostCount, gapCount int }

// AddPackets counts packets that were sent, whether or not they have arrived.
func (sample *LossSample) AddPackets(packetCount int) { sample.packetCount += packetCount }

// AddGap counts lostCount consecutive packets as lost. It may be 0.
func (sample *LossSample) AddGap(lostCount int) {
	sample.lostCount, sample.gapCount = sample.lostCount+lostCount, sample.gapCount+min(lostCount, 1)
}

// IsPoliced reports whether the loss exceeds that of a radio link.
func (sample *LossSample) IsPoliced() bool {
	return sample.gapCount >= minSampleGapCount && sample.lostCount >= minPolicedLossCount && 100*sample.lostCount >= minPolicedLossPercent*sample.packetCount
}
