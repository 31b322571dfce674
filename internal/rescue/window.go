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
	// outageUsage leaves further room in an outage, when the cells' views of each other's delivery differ most.
	outageUsage = 0.97
	// guaranteedFloorShare of the floor stays available through every window, whatever delivery does.
	guaranteedFloorShare = 0.5
)

type windowSlot struct {
	deliveredBytes float64
	// share is this cell's part of the region's fill rate.
	share float64
	// ownBytes is this cell's egress, and spentBytes the region's if all cells use their rates alike.
	ownBytes, spentBytes float64
	// siblingBytes is what the other cells' buckets filled with.
	siblingBytes float64
	// silentFloorBytes is the part of the floor that belongs to unreachable cells, which may be using it.
	silentFloorBytes float64
}

// addSlot adds the fields of slot that concern egress, and keeps the highest share.
func (sum *windowSlot) addSlot(slot *windowSlot) {
	sum.share, sum.ownBytes, sum.spentBytes = max(sum.share, slot.share), sum.ownBytes+slot.ownBytes, sum.spentBytes+slot.spentBytes
	sum.siblingBytes, sum.silentFloorBytes = sum.siblingBytes+slot.siblingBytes, sum.silentFloorBytes+slot.silentFloorBytes
}

// getOutageEgress returns the region's egress in the window that sum spans. In spentBytes,
// a backup with a tenth of the rate counts its burst in a failover tenfold, although no other cell has one.
// So the window's highest share applies instead, but not below the own egress plus the siblings' whole rate.
func (sum *windowSlot) getOutageEgress() float64 {
	return min(sum.spentBytes, max(sum.ownBytes/sum.share, sum.ownBytes+sum.siblingBytes))
}

// windowHistory holds a region's recent egress and delivery.
//
// A bucket that fills with the greater of the floor and the capped share of delivery is not enough. A
// window in which delivery starts or stops would get that share for one part and the floor for the other,
// which is more than either alone.
type windowHistory struct{ slotRing[windowSlot] }

// setRates moves to the slot of now, which gets deliveredRate. Slots that a pause has passed get none.
// cellRate is this cell's part of the fill rate regionRate, and silentFloor the floor of the unreachable cells.
func (history *windowHistory) setRates(now clock.Instant, deliveredRate, cellRate, regionRate, silentFloor float64) {
	history.advanceSlots(now, windowSlot{})
	slot := history.getSlot(0)
	slot.deliveredBytes, slot.siblingBytes = deliveredRate*SlotDuration.Seconds(), max(regionRate-cellRate, 0)*SlotDuration.Seconds()
	slot.silentFloorBytes, slot.share = silentFloor*SlotDuration.Seconds(), min(cellRate/regionRate, 1)
}

func (history *windowHistory) addEgress(byteCount float64) {
	slot := history.getSlot(0)
	slot.ownBytes, slot.spentBytes = slot.ownBytes+byteCount, slot.spentBytes+byteCount/slot.share
}

// getPendingBytes returns the delivery of each pending slot. A rate that is falling will fall further.
func (history *windowHistory) getPendingBytes() float64 {
	newestBytes, peakBytes := history.getSlot(0).deliveredBytes, 1.0
	for age := range 2 * reportSlotCount {
		peakBytes = max(peakBytes, history.getSlot(age).deliveredBytes)
	}
	return newestBytes * newestBytes / peakBytes
}

// getSpendableBytes returns what this cell may still spend in the current slot so that every window that contains it
// stays under the cap, even if nothing more is delivered. floorRate is in bytes per second.
func (history *windowHistory) getSpendableBytes(capShare, floorRate float64, hasOutage bool) float64 {
	pendingBytes := history.getPendingBytes()
	// deliveredSums[n] is the delivery of the n newest slots, the pending ones included.
	var deliveredSums [pendingSlotCount + windowSlotCount + leadSlotCount + 2]float64
	for index := range len(deliveredSums) - 1 {
		deliveredSums[index+1] = deliveredSums[index] + pendingBytes
		if index >= pendingSlotCount {
			deliveredSums[index+1] = deliveredSums[index] + history.getSlot(index-pendingSlotCount).deliveredBytes
		}
	}
	slotFloorBytes, spendableBytes := floorRate*SlotDuration.Seconds(), math.Inf(1)
	share, silentFloorBytes := history.getSlot(0).share, history.getSlot(0).silentFloorBytes
	var sum windowSlot
	// Each iteration is the window that starts with the slot at age.
	for age := range windowSlotCount {
		sum.addSlot(history.getSlot(age))
		end := pendingSlotCount + age + leadSlotCount + 1
		deliveredBytes := max(deliveredSums[end]-deliveredSums[max(end-windowSlotCount, 0)], deliveredSums[min(end, windowSlotCount)])
		limitBytes := max(windowFloorUsage*slotFloorBytes*float64(windowSlotCount), windowCapUsage*capShare*deliveredBytes)
		spentBytes, laterSlotCount := sum.spentBytes, float64(windowSlotCount-1-age)
		if hasOutage {
			limitBytes, spentBytes = outageUsage*limitBytes, sum.getOutageEgress()
		}
		spendableBytes = min(spendableBytes, share*(limitBytes-spentBytes-guaranteedFloorShare*slotFloorBytes*laterSlotCount))
		if sum.silentFloorBytes > 0 {
			// Each side of a partition computes the shares from its own delivery, so their sum can exceed 1.
			silentBytes := windowFloorUsage * (sum.silentFloorBytes + silentFloorBytes*laterSlotCount)
			spendableBytes = min(spendableBytes, limitBytes-silentBytes-sum.ownBytes-guaranteedFloorShare*(slotFloorBytes-silentFloorBytes)*laterSlotCount)
		}
	}
	return max(spendableBytes, 0)
}
