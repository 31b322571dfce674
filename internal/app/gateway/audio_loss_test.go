package gateway

import (
	"testing"

	"github.com/pion/rtcp"
)

func TestAudioLossExcludesSkippedSequenceNumbers(t *testing.T) {
	lostCount := 0
	meter := audioLossMeter{addLoss: func(packetCount int) { lostCount += packetCount }}
	for _, sequence := range []uint16{65533, 65534, 1, 2, 3} {
		meter.notePacket(sequence)
	}
	const minusOne = 1<<24 - 1
	for _, step := range []struct{ totalLost, expected int }{{minusOne, 0}, {2, 0}, {4, 2}, {3, 2}, {4, 2}, {1000, 5}} {
		if meter.handleReport(rtcp.ReceptionReport{TotalLost: uint32(step.totalLost)}); lostCount != step.expected {
			t.Errorf("after a report of %d, lostCount is %d, expected %d", step.totalLost, lostCount, step.expected)
		}
	}
}

func TestAudioLossContinuesAfterTheViewersCounterRestarts(t *testing.T) {
	lostCount, sequence := 0, uint16(65000)
	meter := audioLossMeter{addLoss: func(packetCount int) { lostCount += packetCount }}
	meter.notePacket(sequence)
	// Each step spans 256 sequence numbers, so without a restart fractionLost is a packet count.
	for _, step := range []struct {
		name                                            string
		skippedCount, totalLost, fractionLost, expected int
	}{
		{"loss", 10, 110, 110, 100},
		{"a restart", 0, 20, 40, 120},
		{"loss after the restart", 0, 30, 10, 130},
		{"a restart with a higher total", 0, 40, 80, 170},
		{"reordered packets", 0, 38, 0, 170},
		{"a restart after skipped sequence numbers", 50, 0, 0, 170},
		{"loss and skipped sequence numbers", 5, 105, 105, 270},
		{"a restart whose first report was lost", 0, 3, 0, 270},
		{"loss after the lost report", 0, 13, 10, 280},
	} {
		sequence += uint16(step.skippedCount)
		for range 256 - step.skippedCount {
			sequence++
			meter.notePacket(sequence)
		}
		meter.handleReport(rtcp.ReceptionReport{TotalLost: uint32(step.totalLost), FractionLost: uint8(step.fractionLost), LastSequenceNumber: uint32(sequence)})
		if lostCount != step.expected {
			t.Fatalf("after %s, lostCount is %d, expected %d", step.name, lostCount, step.expected)
		}
	}
}
