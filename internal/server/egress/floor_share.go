package egress

// minKeptFloorShare pays for probes and first handshakes, whatever the partner uses.
const minKeptFloorShare = 0.1

// FloorDivision describes the partner of an account: the fallback region's account for the same attendees, or the reverse.
// Both fields are shares of the region's floor, and 0 while the partner is not heard.
type FloorDivision struct {
	// PartnerShare is 0 unless the fallback region has attendees. The two accounts' values then add up to 1.
	PartnerShare float64
	// PartnerUse is the sum of GetFloorUse of the partner's servers.
	PartnerUse float64
}

// getCededShare returns the share of the floor that is not minted.
func (division FloorDivision) getCededShare() float64 {
	return max(division.PartnerShare, min(division.PartnerUse, 1-minKeptFloorShare))
}

// CedeFloor leaves the partner's part of the region's floor unminted from now on.
func (pool *Pool) CedeFloor(division FloorDivision) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.division = division
}

// updateDivision follows the minting of the floor, so that a split also divides that of a pause.
func (pool *Pool) updateDivision() {
	isSplit := pool.division.PartnerShare > 0
	if isSplit && !pool.isFloorDivided {
		pool.history.divideUnspentFloor(pool.division)
	}
	pool.isFloorDivided = isSplit
}

// divideUnspentFloor runs when a split begins. Until then both accounts have minted the floor that neither has spent, and the
// floor that windows count in advance. Each keeps only its share of both.
func (history *windowHistory) divideUnspentFloor(division FloorDivision) {
	for age := range floorLeadSlotCount {
		if slot := history.getSlot(age); slot.cededShare < division.PartnerShare {
			slot.advancedFloor, slot.cededShare = slot.advancedFloor*(1-division.PartnerShare)/(1-slot.cededShare), division.PartnerShare
		}
	}
	// A partner that was not heard may have spent what this account has left, at about its present rate.
	keptShare, unspentBytes := (1-division.PartnerShare)*(1-division.PartnerUse), 0.0
	for age := range windowSlotCount + 1 {
		slot := history.getSlot(age)
		unspentBytes += slot.floor + history.getSlot(age+floorLeadSlotCount).advancedFloor + slot.borrowedBytes - slot.lentBytes - slot.sentBytes
		slot.cededBytes += (1 - keptShare) * max(unspentBytes-slot.cededBytes, 0)
	}
}
