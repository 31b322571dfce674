package egress

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
)

const (
	// maxTransferAge bounds the time from minting to receipt. It allows for one lost message. Older income is destroyed,
	// and a sibling that cannot be heard within it is sent none.
	maxTransferAge    = 350 * time.Millisecond
	transferSlotCount = int(maxTransferAge/SlotDuration) + 1
	// A server lends loanShare of its spare floor in each slot to a sibling that needs to start its delivery.
	loanShare = 0.1
	// Without a group, it answers no handshake while that sibling has yieldingRatio times its weight: the floor pays for only one first cohort.
	yieldingRatio = 8
	// Nor does a server whose cells wait for another's credit, once its seeds have had seedReturnDuration to dial.
	seedReturnDuration = time.Second
	// floorUsage of the floor is minted. The rest covers the income that is in transit when a window starts.
	floorUsage = 0.95
	// keptFloorShare of a server's part of the floor is never transferred. It answers probes and first handshakes.
	keptFloorShare = 0.1
	// While the region's credit is ampleCreditRatio times its floor, the credit that leads a window pays for its bursts. A server
	// without a group then keeps its advanced floor, which is all that it has for the members of a failed server until they report.
	ampleCreditRatio = 4
	// idleWeight is added to the weight of every server, so that an empty region divides its floor evenly.
	idleWeight = 1.0
)

// stamp names a message by its sender's process and local time.
type stamp struct {
	processID uint32
	time      clock.Instant
}

func (own stamp) appendTo(buffer []byte) []byte {
	return binary.AppendVarint(binary.BigEndian.AppendUint32(buffer, own.processID), int64(own.time))
}

func readStamp(reader *binenc.Reader) stamp {
	return stamp{reader.ReadUint32(), clock.Instant(reader.ReadVarint())}
}

// totals is the bytes that one process has transferred to a server since its start.
type totals struct{ advancedFloor, floor, credit, loan uint64 }

// getIncomeSince returns what has been transferred after previous.
func (own totals) getIncomeSince(previous totals) income {
	return income{
		advancedFloor: getIncrease(previous.advancedFloor, own.advancedFloor), floor: getIncrease(previous.floor, own.floor),
		credit: getIncrease(previous.credit, own.credit),
	}
}

// transfer is a message as one receiver reads it.
type transfer struct {
	stamp
	usage        CellUsage
	mintedCredit uint64
	// debtBytes is what the sender has sent beyond the limits of its windows.
	debtBytes float64
	// isStarting is true while the sender awaits credit or has a queue of handshakes. With needsLoan, it has room for more of the floor.
	isStarting, needsLoan bool
	// wasSilent is the sender's Pool.wasSilent.
	wasSilent bool
	// echo is the newest message of the receiver that the sender had, so this one is younger.
	echo stamp
	totals
}

// sibling is another server of the region.
type sibling struct {
	sent totals
	// newest is the last message that arrived, and accepted the last one whose totals count.
	newest   stamp
	accepted transfer
	// hasUnknownCredit is true if some of the credit that it has minted since this server's start is not in regionCredit.
	hasUnknownCredit bool
}

// isCurrent reports whether everything that the sibling has sent after its accepted message is within maxTransferAge.
func (other *sibling) isCurrent(now clock.Instant) bool {
	return other.accepted.processID != 0 && now.Sub(other.accepted.echo.time) <= maxTransferAge
}

// DistributeIncome mints the income since its last call, and divides it among the servers in proportion to their
// weights. It appends the message for HandleTransfer of every sibling to buffer.
func (pool *Pool) DistributeIncome(now clock.Instant, buffer []byte) []byte {
	pool.lockAt(now)
	defer pool.mutex.Unlock()
	own := pool.sumCells()
	ownFloor := pool.mintFloor(own.AttendeeCount)
	credit := math.Floor(capUsage * pool.config.CapShare * pool.deliveredBytes)
	if now.Sub(pool.lastMint) > maxTransferAge {
		credit, pool.isFloorDivided = 0, false // The process was paused, and the partner may have taken the whole floor.
	}
	pool.updateDivision()
	kept := income{credit: credit, regionCredit: credit, raisedCredit: credit * pool.raisedBytes / max(pool.deliveredBytes, 1)}
	pool.lastMint, pool.deliveredBytes, pool.raisedBytes, pool.mintedCredit = now, 0, 0, pool.mintedCredit+uint64(credit)
	room := pool.history.computeHeadroom()
	if room.hasCredit {
		own.Weight += pool.getQueueWeight()
	} else if own.IsBeforeGoLive && own.HasGroup {
		own.Weight += JoinWeight * float64(len(pool.handshakes.tickets))
	}
	buffer = stamp{pool.config.ProcessID, now}.appendTo(buffer)
	buffer = binary.AppendUvarint(buffer, pool.mintedCredit)
	for _, value := range [...]float64{float64(own.AttendeeCount), own.Weight, own.ViewerWeight, own.AudioRate, own.SeedRate, room.debtBytes} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	if !own.IsAwaitingReturns || own.SeedReserveBytes > 0 {
		pool.lastFloorClaim = now
	}
	pool.isYielding = now.Sub(pool.lastFloorClaim) > seedReturnDuration || !own.HasGroup && slices.ContainsFunc(pool.siblings, func(other sibling) bool {
		return other.isCurrent(now) && other.accepted.isStarting && other.accepted.usage.Weight > yieldingRatio*(own.Weight+idleWeight)
	})
	isStarting := !pool.isYielding && (own.SeedReserveBytes > 0 || len(pool.handshakes.tickets) > 0 && !own.IsAwaitingReturns)
	buffer = binenc.AppendBool(binenc.AppendBool(buffer, isStarting), isStarting && !room.hasCredit && own.canUseLoan() && room.capBytes < room.newestBytes*(1-2*loanShare))

	buffer = binenc.AppendBool(buffer, pool.wasSilent)
	region, currentCount := own, 1
	region.Weight, pool.siblingDebtBytes, pool.siblingViewerWeight = region.Weight+idleWeight, 0, 0
	for index := range pool.siblings {
		// A silent sibling may be serving its attendees behind a partition, or they are about to move here.
		usage := pool.siblings[index].accepted.usage
		region.AttendeeCount, region.AudioRate = region.AttendeeCount+usage.AttendeeCount, max(region.AudioRate, usage.AudioRate)
		if pool.siblings[index].isCurrent(now) {
			region.Weight, region.SeedRate = region.Weight+usage.Weight+idleWeight, region.SeedRate+usage.SeedRate
			pool.siblingDebtBytes += pool.siblings[index].accepted.debtBytes
			pool.siblingViewerWeight += usage.ViewerWeight
			currentCount++
		}
	}
	pool.history.getSlot(0).hasAllSiblings = currentCount == len(pool.siblings)
	pool.history.wasRegionSilent = pool.wasRegionSilent(now)
	pool.history.getSlot(0).attendeeCount, pool.audioRate = region.AttendeeCount, region.AudioRate
	// The open windows have counted some of the floor in advance, so it is transferred only as far as they have not spent it.
	sharedFloor := min((1-keptFloorShare)*ownFloor, max(room.capBytes, 0))
	// What a receiver counts in advance is lost to its backup if it fails, so only the need of the seeds is advanced.
	advancedRate := region.SeedRate
	if pool.history.getIncomeRate().regionCredit > pool.history.getRegionFloorRate() {
		// So is that of audio which relies on credit, since each window has to pay for it until its credit passes the floor.
		advancedRate += max(region.AudioRate-floorBytesPerSecond/2, 0)
	}
	advancedShare := min(advancedRate/floorBytesPerSecond, advancedFloorShare)
	if !own.HasGroup && pool.history.getIncomeRate().regionCredit > ampleCreditRatio*pool.history.getRegionFloorRate() {
		sharedFloor, advancedShare = min(sharedFloor, (1-advancedFloorShare-keptFloorShare)*ownFloor), 0
	}
	pool.room.capBytes -= sharedFloor // addIncome computes the room again.
	for index := range pool.siblings {
		other := &pool.siblings[index]
		previous := other.sent
		if other.isCurrent(now) {
			share := (other.accepted.usage.Weight + idleWeight) / region.Weight
			other.sent.advancedFloor += uint64(share * sharedFloor * advancedShare)
			other.sent.floor += uint64(share * sharedFloor * (1 - advancedShare))
			other.sent.credit += uint64(share * credit)
			if other.accepted.needsLoan && !isStarting {
				other.sent.loan += pool.lendFloor()
			}
		}
		kept, buffer = kept.addIncome(other.sent.getIncomeSince(previous), -1), other.newest.appendTo(buffer)
		for _, total := range [...]uint64{other.sent.advancedFloor, other.sent.floor, other.sent.credit, other.sent.loan} {
			buffer = binary.BigEndian.AppendUint32(buffer, uint32(total))
		}
	}
	pool.addIncome(kept)
	return buffer
}

func (usage *CellUsage) canUseLoan() bool {
	return usage.SeedReserveBytes > 0 || usage.IsDeferringCredit
}

// lendFloor debits and returns one slot's loan to a sibling.
func (pool *Pool) lendFloor() uint64 {
	keptBytes := 2 * pool.reserves.depthBytes
	if pool.lastFloorClaim < pool.lastMint {
		keptBytes = pool.reserves.depthBytes // It sends only the audio of its plan.
	}
	byteCount := math.Floor(loanShare * max(pool.room.capBytes-keptBytes, 0))
	pool.history.getSlot(0).lentBytes += byteCount
	pool.room.capBytes -= byteCount
	return uint64(byteCount)
}

// mintFloor adds the floor of each slot that lacks it, and returns the fixed part of the current slot's.
func (pool *Pool) mintFloor(attendeeCount int) (ownFloor float64) {
	slotCount := int(min(pool.history.slotIndex-pool.mintedSlot, ringSlotCount))
	if slotCount == 0 {
		return 0
	}
	pool.mintedSlot = pool.history.slotIndex
	ownFloor = (1 - pool.division.getCededShare()) * floorUsage * floorBytesPerSecond * SlotDuration.Seconds() / float64(len(pool.siblings))
	for age := range slotCount {
		slot := pool.history.getSlot(age)
		slot.advancedFloor, slot.floor = slot.advancedFloor+advancedFloorShare*ownFloor, slot.floor+(1-advancedFloorShare)*ownFloor
		slot.cededShare = pool.division.getCededShare()
	}
	pool.history.getSlot(0).floor += getAttendeeFloor(attendeeCount)
	return ownFloor
}

// getAttendeeFloor returns what attendeeCount attendees add to the floor of one slot.
func getAttendeeFloor(attendeeCount int) float64 {
	return floorUsage * floorBytesPerAttendee * SlotDuration.Seconds() * float64(attendeeCount)
}

func (pool *Pool) addIncome(added income) {
	slot := pool.history.getSlot(0)
	slot.income = slot.addIncome(added, 1)
	pool.updateRoom()
}

// HandleTransfer takes a result of DistributeIncome of the sibling at serverIndex. Messages may be lost, repeated,
// delayed and reordered.
func (pool *Pool) HandleTransfer(now clock.Instant, serverIndex int, message []byte) error {
	pool.lockAt(now)
	defer pool.mutex.Unlock()
	received, err := parseTransfer(message, pool.config.ServerIndex, len(pool.siblings))
	if err != nil {
		return err
	}
	other := &pool.siblings[serverIndex]
	if received.processID != other.newest.processID || received.time > other.newest.time {
		other.newest = received.stamp
	}
	previous := other.accepted
	isSameProcess := received.processID == previous.processID
	// The clocks of two processes cannot be compared, but their echoes can.
	isNewer := received.time > previous.time && received.echo.time >= previous.echo.time
	if !isSameProcess {
		isNewer = previous.processID == 0 || received.echo.time > previous.echo.time
	}
	if received.echo.processID != pool.config.ProcessID || !isNewer {
		return nil
	}
	if isSameProcess && other.isCurrent(now) {
		added := received.getIncomeSince(previous.totals)
		added.regionCredit = getIncrease(previous.mintedCredit, received.mintedCredit)
		pool.history.getSlot(0).borrowedBytes += getIncrease(previous.loan, received.loan)
		pool.addIncome(added)
	} else if received.mintedCredit != previous.mintedCredit || !isSameProcess && previous.processID != 0 {
		other.hasUnknownCredit = true
	}
	other.accepted = received
	return nil
}

// getIncrease compares totals modulo 2^32. A message has no more of them, so that the entries of the largest region fit one packet.
func getIncrease(previous, current uint64) float64 { return float64(max(int32(current-previous), 0)) }

func parseTransfer(message []byte, receiverIndex, serverCount int) (transfer, error) {
	reader := binenc.NewReader(message)
	parsed := transfer{stamp: readStamp(&reader), mintedCredit: reader.ReadUvarint()}
	readRate := func() float64 { return float64(reader.ReadUvarint()) }
	parsed.usage = CellUsage{AttendeeCount: readAttendeeCount(&reader), Weight: readRate(), ViewerWeight: readRate(), AudioRate: readRate(), SeedRate: readRate()}
	parsed.debtBytes, parsed.isStarting, parsed.needsLoan = readRate(), reader.ReadBool(), reader.ReadBool()
	parsed.wasSilent = reader.ReadBool()
	readTotal := func() uint64 { return uint64(reader.ReadUint32()) }
	for index := range serverCount {
		echo, sent := readStamp(&reader), totals{readTotal(), readTotal(), readTotal(), readTotal()}
		if index == receiverIndex {
			parsed.echo, parsed.totals = echo, sent
		}
	}
	if reader.GetError() != nil || reader.GetRemainingBytes() > 0 {
		return transfer{}, fmt.Errorf("parse egress transfer: length is %d bytes, expected one entry for each of %d servers",
			len(message), serverCount)
	}
	return parsed, nil
}

func readAttendeeCount(reader *binenc.Reader) int {
	return int(min(reader.ReadUvarint(), math.MaxInt32))
}
