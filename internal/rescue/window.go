package rescue

import (
	"math"
	"time"

	"example.com/meshrelay/internal/clock"
)

const (
	// windowSlotCount spans the window of the cap.
	windowSlotCount = int(5 * time.Second / SlotDuration)
	// leadSlotCount is how long before a window the delivery rate counts for it. The cap allows 2 s, of which
	// the age of the reports takes 1.1 s on average.
	leadSlotCount = 7
	// pendingSlotCount is how long the present rate stands for reports that have already arrived. The rate is
	// the mean of a second, so a report takes that long to enter the sum of the slots.
	pendingSlotCount = 5
	// windowCapUsage leaves room for false reports, and windowFloorUsage for bytes that wait in TCP queues.
	windowCapUsage   = 0.92
	windowFloorUsage = 0.98
	// guaranteedFloorShare of the floor stays available through every window, whatever delivery does.
	guaranteedFloorShare = 0.5
)

type windowSlot struct{ spentBytes, deliveredBytes float64 }

// windowHistory holds a region's recent egress and delivery.
//
// A bucket that fills with the greater of the floor and the capped share of delivery is not enough. A
// window in which delivery starts or stops would get that share for one part and the floor for the other,
// which is more than either alone.
type windowHistory struct{ slotRing[windowSlot] }

// setDelivery moves to the slot of now, which gets deliveredRate. Slots that a pause has passed get none.
func (history *windowHistory) setDelivery(now clock.Instant, deliveredRate float64) {
	history.advanceSlots(now, windowSlot{})
	history.getSlot(0).deliveredBytes = deliveredRate * SlotDuration.Seconds()
}

// getPendingBytes returns the delivery of each pending slot. A rate that is falling will fall further.
func (history *windowHistory) getPendingBytes() float64 {
	newestBytes, peakBytes := history.getSlot(0).deliveredBytes, 1.0
	for age := range 2 * reportSlotCount {
		peakBytes = max(peakBytes, history.getSlot(age).deliveredBytes)
	}
	return newestBytes * newestBytes / peakBytes
}

// getSpendableBytes returns what the current slot may still spend so that every window that contains it
// stays under the cap, even if nothing more is delivered. floorRate is in bytes per second.
func (history *windowHistory) getSpendableBytes(capShare, floorRate float64) float64 {
	pendingBytes := history.getPendingBytes()
	// deliveredSums[n] is the delivery of the n newest slots, the pending ones included.
	var deliveredSums [pendingSlotCount + windowSlotCount + leadSlotCount + 2]float64
	for index := range len(deliveredSums) - 1 {
		deliveredSums[index+1] = deliveredSums[index] + pendingBytes
		if index >= pendingSlotCount {
			deliveredSums[index+1] = deliveredSums[index] + history.getSlot(index-pendingSlotCount).deliveredBytes
		}
	}
	slotFloorBytes, spentBytes, spendableBytes := floorRate*SlotDuration.Seconds(), 0.0, math.Inf(1)
	// Each iteration is the window that starts with the slot at age.
	for age := range windowSlotCount {
		spentBytes += history.getSlot(age).spentBytes
		end := pendingSlotCount + age + leadSlotCount + 1
		deliveredBytes := max(deliveredSums[end]-deliveredSums[max(end-windowSlotCount, 0)], deliveredSums[min(end, windowSlotCount)])
		limitBytes := max(windowFloorUsage*slotFloorBytes*float64(windowSlotCount), windowCapUsage*capShare*deliveredBytes)
		spendableBytes = min(spendableBytes, limitBytes-spentBytes-guaranteedFloorShare*slotFloorBytes*float64(windowSlotCount-1-age))
	}
	return max(spendableBytes, 0)
}
