package rtpoutput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpoutput"
	"example.com/meshrelay/internal/protocol/media"
)

func TestRepetitionLeavesOnlyAsTheBudgetPaysForIt(t *testing.T) {
	const repeatedCount = 25
	for _, isReplaced := range []bool{false, true} {
		packets, budgetCount, counter := recorder{}, 10, uint32(0)
		writer := rtpoutput.NewVideoWriter(1, packets.sendPacket)
		writer.SpendBudget = func(_ media.ChannelSet, packetCount, _ int) bool {
			if packetCount > budgetCount {
				return false
			}
			budgetCount -= packetCount
			return true
		}
		writeFrame := func(isKey bool, repeat media.Repeat) {
			frame := newFrame(1, media.MainVideo, counter, time.Duration(counter)*time.Second, []byte{0, 0, 1, 0x41, byte(counter + 1)})
			frame.Channels, frame.Header = media.MainChannel, media.Header{Codec: media.H264, IsKey: isKey, Repeat: repeat}
			writer.WriteFrame(frame)
			writer.SendBacklog()
			counter++
		}
		for index := range repeatedCount - 1 {
			writeFrame(index == 0, media.RepeatPart)
		}
		writeFrame(false, media.RepeatEnd)
		writeFrame(false, media.RepeatPart)
		if writeFrame(false, media.Original); len(packets[0]) != 10 {
			t.Fatalf("%d packets were sent, expected the 10 of the budget", len(packets[0]))
		}
		expectedCount := repeatedCount + 1
		if isReplaced {
			writeFrame(true, media.Original)
			expectedCount = 11
		}
		if budgetCount = 100; writer.SendBacklog() || len(packets[0]) != expectedCount || packets[0][expectedCount-1].Payload[1] != byte(counter) {
			t.Errorf("isReplaced %v: %d packets were sent, expected %d that end with the last frame", isReplaced, len(packets[0]), expectedCount)
		}
		for index, packet := range packets[0] {
			if packet.SequenceNumber != uint16(index+1) {
				t.Errorf("isReplaced %v: packet %d has the sequence number %d, expected %d", isReplaced, index, packet.SequenceNumber, index+1)
			}
		}
	}
}
