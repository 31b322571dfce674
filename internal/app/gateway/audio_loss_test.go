package gateway

import "testing"

func TestAudioLossExcludesSkippedSequenceNumbers(t *testing.T) {
	lostCount := 0
	meter := audioLossMeter{addLoss: func(packetCount int) { lostCount += packetCount }}
	for _, sequence := range []uint16{65533, 65534, 1, 2, 3} {
		meter.notePacket(sequence)
	}
	const minusOne = 1<<24 - 1
	for _, step := range []struct{ totalLost, expected int }{{minusOne, 0}, {2, 0}, {4, 2}, {3, 2}, {4, 2}, {1000, 5}} {
		if meter.handleReport(uint32(step.totalLost)); lostCount != step.expected {
			t.Errorf("after a report of %d, lostCount is %d, expected %d", step.totalLost, lostCount, step.expected)
		}
	}
}
